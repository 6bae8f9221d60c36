//! Tenants: groups of sharded rows that live on one shard at a time, their *home*.
//!
//! The config's `homes` and `of_user` queries become [links](Role::Parent), so ingest can read them in its row index.

mod reach;

use bucketsync_model::{Fingerprint, Value};

use super::{Definition, Plan};
use crate::expr::encode::{push_string, read_tuple};
use crate::plan::Stream;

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

pub(crate) fn text(value: Value) -> Option<String> {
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
}
