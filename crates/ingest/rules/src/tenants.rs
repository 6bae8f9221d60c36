//! Tenants: groups of sharded rows that live on one shard at a time, their *home*.
//!
//! The config's `homes` and `of_user` queries become [links](Role::Parent), so ingest can read them in its row index.

use bucketsync_model::{Fingerprint, Value};

use crate::encode::{push_string, read_tuple};
use crate::plan::Stream;
use crate::querier::Instance;
use crate::resolve::Search;
use crate::{
    ColumnType, Definition, Diagnostic, Fault, JsonObject, Limits, Plan, Reference, Severity, SourceTable,
};

/// A config's `tenants`, compiled.
#[derive(Debug)]
pub struct Tenants {
    pub column: String,
    /// The index of the definition that has each tenant's homes under its [`home_key`].
    pub homes: usize,
    /// Its routes end in the tenants that a user can write to.
    pub(crate) of_user: Stream,
}

impl Tenants {
    /// The indexes of the definitions that [`Plan::tenants_of`] reads.
    pub fn lookups(&self) -> impl Iterator<Item = usize> {
        self.of_user.grants.iter().flat_map(|grant| grant.route.lookups())
    }
}

/// A tenant's key in [`Tenants::homes`]. Tenants are compared as text.
pub fn home_key(tenant: &str) -> String {
    let mut key = String::from("[");
    push_string(&mut key, tenant);
    key + "]"
}

/// Reads a result of [`Tenants::homes`]: a tenant, and the id of its source unless that is NULL.
pub fn read_home(result: &str) -> Option<(String, Option<String>)> {
    let mut texts = read_tuple(result).ok()?.into_iter().map(text);
    Some((texts.next()??, texts.next()?))
}

fn text(value: Value) -> Option<String> {
    if let Value::Text(text) = value { Some(text.into_owned()) } else { None }
}

impl Definition {
    /// Whether it reads sharded tables under `tenants`, and so has only the rows that are at their tenant's home.
    pub fn is_by_tenant(&self) -> bool {
        self.selections.iter().any(|it| it.table.tag.tenant_column.is_some())
    }

    /// Whether it serves `homes` or `of_user`.
    pub fn locates_tenants(&self) -> bool {
        self.selections.iter().any(|it| it.locates_tenants)
    }
}

impl Plan {
    /// `None` if the config has no `tenants`, reads no sharded table, or was compiled for one connection.
    pub fn tenants(&self) -> Option<&Tenants> {
        self.tenants.as_ref()
    }

    /// Two plans that agree in this give each row the same home.
    pub fn tenancy(&self) -> Option<(&str, Fingerprint)> {
        self.tenants().map(|it| (&*it.column, self.definitions[it.homes].fingerprint))
    }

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

    /// The sharded tables whose rows cannot be told to be one tenant's, or be followed from one shard to another.
    pub(crate) fn tenant_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (nth, definition) in self.definitions.iter().enumerate() {
            for pattern in &definition.tables {
                let Some(column) = &pattern.tag.tenant_column else { continue };
                let mut read = tables.iter().filter(|it| pattern.reads(it));
                faults.extend(read.find_map(|it| unfit(it, column)).map(|(message, fix)| Fault {
                    definition: nth,
                    tables: vec![pattern.clone()],
                    error: Diagnostic {
                        severity: Severity::Error,
                        message,
                        fix,
                        place: pattern.place.clone(),
                    },
                }));
            }
        }
        faults
    }
}

/// What is wrong with a sharded table, and the fix. A column that is missing is reported like any other.
fn unfit(table: &SourceTable, column: &str) -> Option<(String, String)> {
    use ColumnType::{BigInteger, CaselessText, CollatedText, FoldedText, Integer, LooseText, Text, Uuid};
    let name = &table.name;
    if table.has_documents() {
        return Some(("`tenants` cannot have shards in MongoDB".into(), "remove `tenants`".into()));
    }
    if table.key.is_empty() {
        let message = format!("with `tenants`, each sharded table needs a key, and `{name}` has none");
        return Some((message, "give it a primary key".into()));
    }
    let found = table.columns.iter().find(|it| it.name == column)?;
    let is_plain = matches!(
        found.class,
        Integer | BigInteger | Uuid | Text | CollatedText | CaselessText | LooseText | FoldedText
    );
    if !is_plain {
        let message = format!("the tenant column `{name}.{column}` has the type {}", found.type_name);
        return Some((message, "identify tenants by an integer, text or a UUID".into()));
    }
    found.is_nullable.then(|| {
        let message =
            format!("the tenant column `{name}.{column}` can be NULL, and such a row would have no home");
        (message, "make the column NOT NULL".into())
    })
}
