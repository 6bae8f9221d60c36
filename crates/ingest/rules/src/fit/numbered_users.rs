//! Keeps a group whole for a user whose `sub` is a number, where documents have her id both as 7 and as "7".
//!
//! A node would give her the buckets of both, and so the last rows or the totals of each. So a grouped query files the string under the
//! number too, and she gets only that bucket. Nothing but the user's id may lead there, since any other 7 must not find the string.

use crate::expr::Expr;
use crate::leaves::Document;
use crate::plan::{Plan, Slot};

impl Plan {
    pub(super) fn number_users_of_groups(&mut self) {
        let is_user_id = |value: &Expr<Slot>| matches!(*value, Expr::Leaf(Slot::Connection(it)) if self.inputs[it].value.is_member_named(&Document::Claims, "sub"));
        let of_definition = |definition: usize| {
            let queries = &self.definitions[definition].selections;
            let grants =
                || self.routed().flat_map(|it| &it.grants).filter(move |it| it.definition == definition);
            let is_numbered = |nth: &usize| {
                queries.iter().all(|it| {
                    it.grouping.is_some() && it.hops.is_empty() && self.has_bson_type((it, &it.keys[*nth]))
                }) && grants().all(|it| !it.has_merged_keys && is_user_id(&it.route.parameters[*nth]))
            };
            Vec::from_iter((0..queries.iter().map(|it| it.keys.len()).min().unwrap_or(0)).filter(is_numbered))
        };
        let all = Vec::from_iter((0..self.definitions.len()).map(of_definition));
        for (definition, numbered) in self.definitions.iter_mut().zip(all) {
            definition.selections.iter_mut().for_each(|it| it.lookalikes.numbered.clone_from(&numbered));
        }
    }
}
