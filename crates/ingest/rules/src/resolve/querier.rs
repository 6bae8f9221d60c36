//! What is kept of a request: its subscriptions, and the few values that queries read from it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::Value;
use serde::{Deserialize, Serialize};

use super::LimitError;
use super::user_id::NumberedUser;
use crate::expr::{Clock, Expr, Function};
use crate::leaves::Document;
use crate::plan::{InputValue, Plan, Stream};

/// Each subscription that fails has the buckets worked out again. So after this many, those that are too large by themselves fail
/// together, and then all that are left over.
const MAX_LONE_FAILURES: usize = 8;

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

/// One entry of a request's `streams.subscriptions`.
#[derive(Clone, Copy, Debug)]
pub struct Subscription<'a> {
    pub stream: &'a str,
    pub parameters: Option<&'a JsonObject>,
    pub override_priority: Option<u32>,
}

/// All of a request that rules can see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker {
    pub claims: JsonObject,
    pub parameters: JsonObject,
    /// Whether it takes the streams that need no subscription.
    pub defaults: bool,
    /// The streams that the client subscribes to, each with its parameters, and any priority of its own.
    pub subscriptions: Vec<(String, JsonObject, Option<u8>)>,
}

impl Asker {
    /// The start of the token's subject.
    pub fn user_for_messages(&self) -> String {
        match self.claims.get("sub") {
            Some(serde_json::Value::String(user)) => format!("{user:.200}"),
            other => format!("{:.200}", other.map(ToString::to_string).unwrap_or_default()),
        }
    }

    /// `now` is as for [`Querier::set_time`].
    pub fn querier(&self, plan: &Plan, now: i64) -> Querier {
        let subscriptions = self.subscriptions.iter().map(|(stream, parameters, priority)| Subscription {
            stream,
            parameters: Some(parameters),
            override_priority: priority.map(u32::from),
        });
        let subscriptions = Vec::from_iter(subscriptions);
        Querier {
            now: Some(now),
            ..plan.querier(&self.claims, Some(&self.parameters), self.defaults, &subscriptions)
        }
    }
}

/// What one tablet asked for. Only meaningful with the plan that made it.
#[derive(Clone, Debug, PartialEq)]
pub struct Querier {
    include_defaults: bool,
    /// The value of each of the plan's inputs. One that no active stream reads is NULL.
    pub(crate) connection_values: Box<[InputValue]>,
    pub(super) numbered_user: Option<Box<NumberedUser>>,
    /// The request's subscriptions, sorted by stream and then by index.
    subscriptions: Box<[Subscribed]>,
    now: Option<i64>,
    checks_grants: bool,
    wants_spares: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct Subscribed {
    stream: u32,
    index: u32,
    override_priority: Option<u32>,
    values: Box<[InputValue]>,
    /// The limit that it has passed.
    failure: Option<Arc<str>>,
}

/// Why a tablet has a bucket. Serializes as the protocol's `{"default":0}` or `{"sub":0}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Reference {
    /// An index into [`Querier::streams`].
    Default(u32),
    /// An index into the request's subscriptions.
    Sub(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StreamStatus<'a> {
    pub name: &'a str,
    pub is_default: bool,
    pub errors: Vec<SubscriptionError<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SubscriptionError<'a> {
    /// An index into the request's subscriptions, or `None` for the default subscription.
    pub subscription: Option<u32>,
    pub message: &'a str,
}

/// A stream that the tablet follows.
pub struct Active<'a> {
    pub name: &'a str,
    pub stream: &'a Stream,
    default: Option<Reference>,
    explicit: &'a [Subscribed],
}

/// A default or explicit subscription.
#[derive(Clone, Copy)]
pub struct Instance<'a> {
    pub reference: Reference,
    pub override_priority: Option<u32>,
    pub values: &'a [InputValue],
}

impl<'a> Active<'a> {
    /// Leaves out those that have passed a limit.
    pub fn instances(&self) -> impl Iterator<Item = Instance<'a>> + use<'a> {
        let values = &self.stream.default_values;
        let default = self.default.map(|reference| Instance { reference, override_priority: None, values });
        let explicit = self.explicit.iter().filter(|it| it.failure.is_none());
        default.into_iter().chain(explicit.map(|explicit| Instance {
            reference: Reference::Sub(explicit.index),
            override_priority: explicit.override_priority,
            values: &explicit.values,
        }))
    }
}

/// An object that is turned into text when an expression first reads it.
struct LazyJson<'a>(Option<&'a JsonObject>, OnceCell<String>);

impl<'a> LazyJson<'a> {
    fn new(object: Option<&'a JsonObject>) -> Self {
        Self(object, OnceCell::new())
    }

    fn text(&self) -> &str {
        let write = |object| serde_json::to_string(object).expect("JSON values have a JSON form");
        self.0.map_or("{}", |object| self.1.get_or_init(|| write(object)))
    }
}

impl Plan {
    /// Keeps what the plan needs from one request. A bad subscription gets an error in [`Querier::streams`], and
    /// one to an unknown stream is left out.
    pub fn querier(
        &self,
        claims: &JsonObject,
        parameters: Option<&JsonObject>,
        include_defaults: bool,
        subscriptions: &[Subscription],
    ) -> Querier {
        let subscribed = subscriptions.iter().zip(0..).filter_map(|(subscription, index)| {
            let (position, _, stream) = self.streams.get_full(subscription.stream)?;
            let parameters = LazyJson::new(subscription.parameters);
            let values = stream.subscription_inputs.iter().map(|input| input.evaluate(|_| parameters.text()));
            let override_priority = subscription.override_priority;
            Some(Subscribed {
                stream: position as u32,
                index,
                override_priority,
                values: values.collect(),
                failure: None,
            })
        });
        let mut subscriptions: Box<[_]> = subscribed.collect();
        subscriptions.sort_by_key(|subscribed| subscribed.stream);
        let mut querier = Querier {
            include_defaults,
            connection_values: Box::default(),
            numbered_user: NumberedUser::of(claims).map(Box::new),
            subscriptions,
            now: None,
            checks_grants: true,
            wants_spares: false,
        };

        let claims = NumberedUser::with_text_id(querier.numbered_user.as_deref(), claims);
        let (claims, parameters) = (LazyJson::new(Some(&claims)), LazyJson::new(parameters));
        let document = |name| if name == Document::Claims { claims.text() } else { parameters.text() };
        let mut values = vec![None; self.inputs.len()];
        for &index in querier.active(self).flat_map(|active| &active.stream.connection_inputs) {
            values[index].get_or_insert_with(|| match &self.inputs[index].value {
                Expr::Call(Function::NumberOfUser, _) => {
                    Ok(querier.numbered_user.as_ref().and_then(|it| it.as_in_token()).unwrap_or_default())
                }
                _ => self.inputs[index].evaluate(document),
            });
        }
        querier.connection_values =
            values.into_iter().map(|value| value.unwrap_or(Ok(Value::Null))).collect();
        querier
    }
}

impl Querier {
    /// Sets what `now()` is, in microseconds since 1970. Without it, whatever reads the clock grants nothing.
    pub fn set_time(&mut self, now: i64) {
        self.now = Some(now);
    }

    /// For asking what rows would grant, if they were in their lookups although their time is over or has not come.
    pub fn ignoring_times_of_grants(self) -> Self {
        Self { checks_grants: false, ..self }
    }

    /// Also gives the buckets that have the rows of timed grants once more, by their ends.
    pub fn with_spares(self) -> Self {
        Self { wants_spares: true, ..self }
    }

    /// Gives up the subscription that is to blame for an error of [`Querier::reach`], which from now on has that error and no bucket.
    /// Returns false if none is to blame.
    pub fn fail_subscription(&mut self, error: &LimitError) -> bool {
        if !error.oversized.is_empty() {
            let messages = BTreeMap::from_iter(
                error.oversized.iter().map(|it| (it.subscription, Arc::from(it.to_string()))),
            );
            for subscribed in self.subscriptions.iter_mut().filter(|it| it.failure.is_none()) {
                subscribed.failure = messages.get(&Some(subscribed.index)).cloned();
            }
            return true;
        }
        let is_alone = !self.has_many_failures();
        let first = if is_alone { error.subscription } else { error.stopped_at };
        let Some(at) = self.subscriptions.iter().position(|it| Some(it.index) == first) else { return false };
        let (end, message) =
            (if is_alone { at + 1 } else { self.subscriptions.len() }, Arc::from(error.to_string()));
        self.subscriptions[at..end]
            .iter_mut()
            .for_each(|it| _ = it.failure.get_or_insert_with(|| Arc::clone(&message)));
        true
    }

    /// Gives up the subscriptions that `other` has, which must be of the same request.
    pub fn copy_failures(&mut self, other: &Self) {
        let failed = BTreeMap::from_iter(
            other.subscriptions.iter().filter_map(|it| Some((it.index, it.failure.as_ref()?))),
        );
        self.subscriptions.iter_mut().for_each(|it| it.failure = failed.get(&it.index).copied().cloned());
    }

    /// The error of each subscription that has passed a limit.
    pub fn failures(&self) -> impl Iterator<Item = &str> {
        self.subscriptions.iter().filter_map(|it| it.failure.as_deref())
    }

    pub(super) fn has_many_failures(&self) -> bool {
        self.failures().count() >= MAX_LONE_FAILURES
    }

    pub(crate) fn has_subscriptions(&self) -> bool {
        !self.subscriptions.is_empty()
    }

    pub(crate) fn clock(&self) -> Option<Clock> {
        let mut clock = Clock::at(self.now?);
        (clock.checks_grants, clock.wants_spares) = (self.checks_grants, self.wants_spares);
        Some(clock)
    }

    /// About the memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        let values = self.subscriptions.iter().flat_map(|each| &each.values).chain(&self.connection_values);
        let text = |value: &InputValue| match value {
            Ok(Value::Text(text)) => text.len(),
            Ok(Value::Blob(bytes)) => bytes.len(),
            Ok(_) => 0,
            Err(message) => message.len(),
        };
        size_of_val(&*self.subscriptions)
            + values.map(|value| size_of_val(value) + text(value)).sum::<usize>()
    }

    /// The checkpoint's `streams` list.
    pub fn streams<'a>(&'a self, plan: &'a Plan) -> Vec<StreamStatus<'a>> {
        let statuses = self.active(plan).map(|active| {
            let errors = active.instances().filter_map(|instance| {
                let shared =
                    active.stream.connection_inputs.iter().map(|index| &self.connection_values[*index]);
                let message = instance.values.iter().chain(shared).find_map(|value| value.as_ref().err())?;
                let subscription =
                    if let Reference::Sub(index) = instance.reference { Some(index) } else { None };
                Some(SubscriptionError { subscription, message })
            });
            let too_large = active.explicit.iter().filter_map(|it| {
                Some(SubscriptionError { subscription: Some(it.index), message: it.failure.as_deref()? })
            });
            let errors = errors.chain(too_large).collect();
            StreamStatus { name: active.name, is_default: active.stream.is_default, errors }
        });
        statuses.collect()
    }

    /// The streams that this request syncs, in the order of [`Querier::streams`].
    pub(crate) fn active<'a>(&'a self, plan: &'a Plan) -> impl Iterator<Item = Active<'a>> {
        let (mut rest, mut listed) = (&self.subscriptions[..], 0);
        plan.streams.iter().zip(0..).filter_map(move |((name, stream), position)| {
            let explicit;
            (explicit, rest) = rest.split_at(rest.partition_point(|next| next.stream == position));
            let default = (self.include_defaults && stream.is_default).then_some(Reference::Default(listed));
            (default.is_some() || !explicit.is_empty()).then(|| {
                listed += 1;
                Active { name, stream, default, explicit }
            })
        })
    }
}
