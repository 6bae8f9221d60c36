//! The ways to compile a config: a new one, a stored one, and one that replaces another and keeps its joins.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, Fingerprint, Joins, Layout};

use super::{Known, compile, compile_knowing};
use crate::diagnostic::{Diagnostic, Diagnostics};
use crate::dialect::Revision;
use crate::expr::{Expr, Function};
use crate::leaves::{Field, TablePattern};
use crate::parse::config::{Buckets, Joining};
use crate::plan::joins::Role;
use crate::plan::{Definition, Plan};

impl Plan {
    /// Reports every problem that it finds, not only the first. It joins only the streams that ask for that.
    pub fn compile(config: &str) -> Result<Self, Diagnostics> {
        Self::compile_for(config, &Layout::default())
    }

    /// As [`Plan::compile`], which is for one connection, but for these sources.
    pub fn compile_for(config: &str, layout: &Layout) -> Result<Self, Diagnostics> {
        crate::compile::compile(config, None, &|_, asked| asked.unwrap_or(Joining::Never), layout)
    }

    /// Compiles a config that has been deployed, as it was compiled then. What a deploy would now refuse is among its
    /// [`Plan::faults`].
    pub fn compile_stored(catalog: &Catalog) -> Result<Self, Diagnostics> {
        Ok(Self::compile_unsealed(catalog)?.sealed(catalog.seals.clone()))
    }

    /// The same, with every value in its buckets' names.
    pub fn compile_unsealed(catalog: &Catalog) -> Result<Self, Diagnostics> {
        match Revision::numbered(catalog.language_revision) {
            Some(revision) => {
                Self::compile_with(&catalog.config, Some(revision), &catalog.joins, &catalog.layout)
                    .map(|it| it.fitted(catalog.fit.clone()))
            }
            None => Err(Diagnostics(vec![Diagnostic {
                severity: crate::Severity::Error,
                message: "a newer release deployed this config".into(),
                fix: "upgrade this node".into(),
                place: crate::Place { line: 1, column: 1, bytes: 0..0 },
            }])),
        }
    }

    /// As [`Plan::compile`], and joins every stream that does not forbid it.
    pub fn compile_joined(config: &str) -> Result<Self, Diagnostics> {
        Self::compile_joined_for(config, &Layout::default())
    }

    pub fn compile_joined_for(config: &str, layout: &Layout) -> Result<Self, Diagnostics> {
        compile(config, None, &|_, asked| asked.unwrap_or(Joining::ByNames), layout)
    }

    /// Compiles a config that is to replace the `active` one. A stream that is in service unjoined stays so, and so keeps its
    /// buckets, even if it is edited or renamed.
    pub fn compile_after(config: &str, active: &Catalog, layout: &Layout) -> Result<Self, Diagnostics> {
        let unsealed = Catalog { seals: Default::default(), ..active.clone() };
        let (unjoined, plain) = (Self::unjoined_streams(&unsealed), Self::compile_for(config, layout)?);
        let in_service = BTreeSet::from_iter(unjoined.values().flatten());
        compile(
            config,
            None,
            &|name, asked| {
                let is_new =
                    !unjoined.contains_key(name) && !plain.granted(name).any(|it| in_service.contains(&it));
                asked.unwrap_or(if is_new || active.joins.streams.contains(name) {
                    Joining::ByNames
                } else {
                    Joining::Never
                })
            },
            layout,
        )
    }

    /// Compiles a config that an earlier release deployed, and whose catalog is lost.
    pub fn compile_resumed(config: &str, layout: &Layout) -> Result<Self, Diagnostics> {
        compile(config, Some(Revision::Spares), &|_, asked| asked.unwrap_or(Joining::ByNames), layout)
    }

    /// Compiles a config to be deployed again with the joins that it had.
    pub fn compile_again(earlier: &Catalog, layout: &Layout) -> Result<Self, Diagnostics> {
        Self::compile_with(&earlier.config, None, &earlier.joins, layout)
    }

    pub(crate) fn compile_with(
        config: &str,
        stored_as: Option<Revision>,
        joins: &Joins,
        layout: &Layout,
    ) -> Result<Self, Diagnostics> {
        let may_join = |name: &str, asked| match asked {
            _ if !joins.streams.contains(name) => Joining::Never,
            Some(Joining::All) => Joining::All,
            _ => Joining::ByNames,
        };
        compile_knowing(
            config,
            stored_as,
            &may_join,
            Known { ambiguous_keys: &joins.ambiguous_keys, layout },
            Buckets::Plain,
        )
    }

    /// The plan to deploy instead of this one, if it has a parent whose key `may_repeat`. That is asked of the link, its table and
    /// the columns of its key.
    pub fn without_ambiguous_parents(
        &self,
        may_repeat: &dyn Fn(&Definition, &TablePattern, &[&str]) -> bool,
    ) -> Option<Self> {
        let parents =
            self.definitions.iter().filter(|it| it.role() == Some(Role::Parent) && !it.locates_tenants());
        let ambiguous = parents.map(|it| (it, &it.selections[0])).filter(|(link, selection)| {
            may_repeat(link, &selection.table, &Vec::from_iter(selection.keys.iter().filter_map(column_of)))
        });
        let keys = Vec::from_iter(ambiguous.map(|(_, selection)| selection.key_name()));
        let mut joins = (!keys.is_empty()).then(|| self.joins())?;
        joins.ambiguous_keys.extend(keys);
        // Other joins may take it over a limit of the compiler.
        let plan = Self::compile_with(self.queries.config(), Some(self.revision), &joins, &self.layout)
            .ok()
            .or_else(|| self.compile_unjoined())?;
        Some(plan.without_ambiguous_parents(may_repeat).unwrap_or(plan))
    }

    /// The streams of a stored config that could be joined and are not, each with the definitions that it gives out.
    pub fn unjoined_streams(catalog: &Catalog) -> BTreeMap<String, Vec<Fingerprint>> {
        let (Ok(stored), Ok(joined)) = (
            Self::compile_stored(catalog),
            compile_knowing(
                &catalog.config,
                None,
                &|_, _| Joining::ByNames,
                Known { ambiguous_keys: &catalog.joins.ambiguous_keys, layout: &catalog.layout },
                Buckets::Plain,
            ),
        ) else {
            return BTreeMap::new();
        };
        let names = &joined.joins().streams - &catalog.joins.streams;
        names.into_iter().map(|name| (name.clone(), stored.granted(&name).collect())).collect()
    }

    /// The streams of a stored config of which `join_at_ingest: all` would join more, each with the definitions that it gives out.
    pub fn streams_with_memberships(catalog: &Catalog) -> BTreeMap<String, Vec<Fingerprint>> {
        let with = |joining| {
            compile_knowing(
                &catalog.config,
                None,
                &|_, asked| asked.map_or(joining, |it| it.max(joining)),
                Known { ambiguous_keys: &catalog.joins.ambiguous_keys, layout: &catalog.layout },
                Buckets::Plain,
            )
        };
        let (Ok(stored), Ok(some), Ok(all)) =
            (Self::compile_stored(catalog), with(Joining::ByNames), with(Joining::All))
        else {
            return BTreeMap::new();
        };
        let names = stored.stream_names().filter(|name| !some.granted(name).eq(all.granted(name)));
        names.map(|name| (name.to_owned(), stored.granted(name).collect())).collect()
    }

    /// The same config with no join and no seal, which gives everyone the same rows. `None` if that is this plan.
    pub fn unjoined(&self) -> Option<Self> {
        (self.definitions.iter().any(Definition::is_joined) || !self.seals.is_empty())
            .then(|| self.compile_unjoined())
            .flatten()
            .map(|it| it.fitted(self.fit()))
    }

    fn compile_unjoined(&self) -> Option<Self> {
        compile(self.queries.config(), Some(self.revision), &|_, _| Joining::Never, &self.layout).ok()
    }

    /// The same config with no join or fit, and with no definition that two of its lines share.
    pub fn by_line(&self) -> Result<Self, Diagnostics> {
        compile_knowing(
            self.queries.config(),
            Some(self.revision),
            &|_, _| Joining::Never,
            Known::only(&self.layout),
            Buckets::ByLine,
        )
    }

    fn granted(&self, stream: &str) -> impl Iterator<Item = Fingerprint> {
        self.definitions_of(stream).map(|it| it.fingerprint)
    }
}

fn column_of(key: &Expr<Field>) -> Option<&str> {
    match key {
        Expr::Leaf(Field::Column(name)) => Some(name),
        Expr::Call(Function::CastText | Function::CastInteger, operand) => column_of(&operand[0]),
        _ => None,
    }
}
