//! A token's `sub` is text to every query, even if the token has a number there. An id that spells an integer also finds that integer.
//!
//! Nodes know no column's type, so they look under both spellings, unless the query shows that a key cannot be an integer.

use std::borrow::Cow;

use bucketsync_model::Value;

use super::querier::JsonObject;
use super::walk::Walk;
use crate::expr::{Expr, Function, json, spelt_integer};
use crate::fit::members::is_member;
use crate::leaves::{Document, Field};
use crate::plan::{Plan, Slot, Step};

/// The id of a user whom a number can stand for.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct NumberedUser {
    text: Value<'static>,
    number: Value<'static>,
    is_number_in_token: bool,
}

impl NumberedUser {
    pub fn of(claims: &JsonObject) -> Option<Self> {
        let (text, number, is_number_in_token) = match claims.get("sub")? {
            serde_json::Value::String(text) => (Cow::from(text), spelt_integer(text)?, false),
            serde_json::Value::Number(number) => {
                let text = number.to_string();
                let number = json::to_value(&text).ok()?.into_owned();
                (text.into(), number, true)
            }
            _ => return None,
        };
        Some(Self { text: Value::Text(text.into_owned().into()), number, is_number_in_token })
    }

    /// The claims as queries read them.
    pub fn with_text_id<'c>(user: Option<&Self>, claims: &'c JsonObject) -> Cow<'c, JsonObject> {
        let mut claims = Cow::Borrowed(claims);
        if let Some(Self { text: Value::Text(text), is_number_in_token: true, .. }) = user {
            claims.to_mut().insert("sub".into(), (**text).into());
        }
        claims
    }

    pub fn as_in_token(&self) -> Option<Value<'static>> {
        self.is_number_in_token.then(|| self.number.clone())
    }

    pub fn integer_in_token(&self) -> Option<Value<'static>> {
        self.as_in_token().filter(|it| !matches!(it, Value::Real(_)))
    }

    /// Whether this part of a definition's key may have the number. JSON and documents tell 7 from "7", so there the token decides.
    /// So it does if the part `is_shared`.
    fn may_be_in(&self, plan: &Plan, definition: usize, nth: usize, is_shared: bool) -> bool {
        if is_shared && !self.is_number_in_token {
            return false;
        }
        plan.definitions[definition].selections.iter().any(|selection| {
            let Some((selection, value)) = plan.parameters_of(selection).get(nth).copied() else {
                return false;
            };
            let is_untyped = plan.reads_documents(selection)
                || is_member(value)
                || value.any_leaf(|it| matches!(it, Field::Element(_)));
            match value {
                Expr::Call(function, _) if function.makes_text() || *function == Function::Hex => false,
                Expr::Call(function, _) if function.gives_number() => true,
                _ => self.is_number_in_token || !is_untyped,
            }
        })
    }
}

impl Walk<'_> {
    /// The number that this `part` of a definition's key also stands for, if `expr` has given the user's id for it.
    pub(super) fn user_number(
        &self,
        (definition, nth): (usize, usize),
        expr: &Expr<Slot>,
        part: &Value,
    ) -> Option<Value<'static>> {
        let user = self.numbered_user.filter(|it| it.text == *part)?;
        let is_shared =
            || definition == self.grant.definition && self.arguments.is_none() && self.has_others_in(nth);
        (self.may_give_user_id(expr) && user.may_be_in(self.plan, definition, nth, is_shared()))
            .then(|| user.number.clone())
    }

    /// Whether another parameter query of the bucket definition gives something else for this parameter, such as a team's number.
    fn has_others_in(&self, nth: usize) -> bool {
        let stream = self.plan.streams.get(self.stream).filter(|it| it.is_bucket_definition);
        stream.into_iter().flat_map(|it| &it.grants).any(|grant| {
            let walk = Self { grant, route: &grant.route, ..*self };
            grant.origin.query != self.grant.origin.query
                && grant.route.parameters.get(nth).is_some_and(|it| !walk.may_give_user_id(it))
        })
    }

    fn may_give_user_id(&self, value: &Expr<Slot>) -> bool {
        passes_on(value, &|value| match *value {
            Expr::Leaf(Slot::Connection(index)) => {
                passes_on(&self.plan.inputs[index].value, &|it| it.is_member_named(&Document::Claims, "sub"))
            }
            Expr::Leaf(Slot::Produced { step, column }) if let Step::Tree(tree) = &self.route.steps[step] => {
                tree.seeds
                    .iter()
                    .any(|route| Self { route, ..*self }.may_give_user_id(&route.parameters[column]))
            }
            Expr::Leaf(Slot::Argument(_)) => self.reads_request(value),
            _ => false,
        })
    }
}

/// Whether it may give, unchanged, a value for which `test` holds.
fn passes_on<Leaf>(value: &Expr<Leaf>, test: &impl Fn(&Expr<Leaf>) -> bool) -> bool {
    value.any_choice(&|it| match it {
        Expr::Call(
            Function::Untagged | Function::NoBoolean | Function::MarkedLookalike | Function::NoLookalike,
            operand,
        ) => passes_on(&operand[0], test),
        _ => test(it),
    })
}
