//! Finds the tenants that a user can write to.

use super::querier::{Instance, JsonObject, Reference};
use super::{Limits, Search};
use crate::expr::encode::read_tuple;
use crate::plan::Plan;
use crate::plan::tenants::text;

impl Plan {
    /// The tenants that `of_user` gives for a user, or `None` if there are too many. The other arguments are as for a
    /// [`Querier`](crate::Querier).
    pub fn tenants_of(
        &self,
        user_id: &str,
        now: i64,
        mut lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Option<Vec<String>> {
        let stream = &self.tenants()?.of_user;
        let claims = JsonObject::from_iter([("sub".into(), user_id.into())]);
        let mut querier = self.querier(&claims, None, false, &[]);
        querier.set_time(now);
        let claims = serde_json::Value::Object(claims).to_string();
        for &index in &stream.connection_inputs {
            querier.connection_values[index] = self.inputs[index].evaluate(|_| &claims);
        }
        let (clock, mut search) = (querier.clock(), Search::new(Limits::default(), &mut lookup, None));
        let instance = Instance { reference: Reference::Default(0), override_priority: None, values: &[] };
        for grant in &stream.grants {
            search.walk(&querier.walk(self, "of_user", grant, instance, clock.as_ref())).ok()?;
        }
        let found = search.finish(clock.as_ref()).buckets;
        found.iter().map(|it| text(read_tuple(&it.parameters).ok()?.pop()?)).collect()
    }
}
