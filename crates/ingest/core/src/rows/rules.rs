//! The active, pending, rebuilt and standby configs, compiled, as one set of definitions to evaluate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use bucketsync_model::{BucketPattern, Catalog, Fit, Layout, WRITE_CHECKPOINT_PREFIX};
use bucketsync_rules::{
    BoundTable, Definition, Fault, NamedBy, Plan, Remedy, SourceTable, Star, TablePattern, View,
};
use bucketsync_source_api::{Column, ColumnType, Pattern, Table, TableName, ValueOptions, Wanted};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use crate::config::deployed::Configs;
use crate::index::record::DefinitionId;
use crate::rows::joins::Joins;
use crate::rows::outputs::Target;
use crate::rows::overlaps::{Order, Overlaps};
use crate::schema::UNQUALIFIED;
use crate::table::{CopyReason, Evolution, Readers, SyncedTable};

/// Write checkpoints are stored as the outputs of a definition that is always there.
pub const WRITE_CHECKPOINTS: DefinitionId = 0;

/// One config. A definition that several have belongs to the first of their layers.
struct Layer {
    plan: Plan,
    /// A fit rewrites a plan's queries, so only one without any can tell which it needs.
    unfitted: LazyLock<Plan, Box<dyn FnOnce() -> Plan + Send>>,
    readers: ReaderIndex,
    /// By definition index.
    targets: Arc<[Option<Target>]>,
    /// By definition index, whichever layer each belongs to. A partial standby lacks some.
    ids: Vec<Option<DefinitionId>>,
}

/// Some of the queries that read one table.
pub struct Binding {
    pub table: BoundTable,
    pub values: ValueOptions,
    /// By definition index.
    pub targets: Arc<[Option<Target>]>,
    pub is_active: bool,
}

impl Binding {
    pub fn definitions(&self) -> impl Iterator<Item = DefinitionId> {
        self.table.definitions().iter().flat_map(|&nth| &self.targets[nth]).map(|target| target.id)
    }
}

/// What some definitions make of a table.
pub struct Usage {
    /// Those that it has every deciding column of.
    pub definitions: BTreeSet<DefinitionId>,
    /// The names that they pass through and it lacks, each with the number of the column that stands in for it.
    pub missing: BTreeMap<String, Option<i16>>,
    /// The number of each column that `*` leaves out beside a mask, once for each query.
    pub hidden: Vec<i16>,
    /// For each column, whether it decides a row's outputs or identifies it. Without a key, all of them do.
    matters: Vec<bool>,
}

impl Usage {
    /// Those of the table's columns that matter.
    pub fn columns<'t, C>(&self, all: &'t [C]) -> impl Iterator<Item = &'t C> {
        all.iter().zip(&self.matters).filter(|(_, matters)| **matters).map(|(column, _)| column)
    }
}

/// The definitions of one plan, by the tables that they read.
pub struct ReaderIndex {
    by_name: HashMap<TableName, Vec<usize>>,
    wildcards: Vec<(TablePattern, usize)>,
}

impl ReaderIndex {
    pub fn new(plan: &Plan) -> Self {
        let mut index = Self { by_name: HashMap::default(), wildcards: Vec::new() };
        for (nth, definition) in plan.definitions().iter().enumerate() {
            for pattern in &definition.tables {
                if pattern.is_wildcard() {
                    index.wildcards.push((pattern.clone(), nth));
                } else {
                    let name = TableName { schema: pattern.schema.clone(), name: pattern.table.clone() };
                    index.by_name.entry(name).or_default().push(nth);
                }
            }
        }
        index
    }

    /// The indexes of the definitions that read a table with any of these names, rising.
    pub fn of<'a>(&self, names: impl Iterator<Item = &'a TableName>) -> Vec<usize> {
        let mut readers = Vec::new();
        for name in names {
            readers.extend(self.by_name.get(name).into_iter().flatten());
            let wildcards =
                self.wildcards.iter().filter(|(pattern, _)| pattern.matches(&name.schema, &name.name));
            readers.extend(wildcards.map(|(_, definition)| definition));
        }
        readers.sort_unstable();
        readers.dedup();
        readers
    }
}

#[derive(Default)]
pub struct Rules {
    active: Option<Layer>,
    pending: Option<Layer>,
    /// The active config, for the sake of the definitions that are being built again.
    rebuilt: Option<Layer>,
    standbys: Vec<Layer>,
    targets: BTreeMap<DefinitionId, Target>,
    overlaps: Overlaps,
    joins: Joins,
    wanted: Arc<Wanted>,
}

impl Rules {
    /// Fails only for configs that another version of this program stored.
    pub fn compile(configs: &Configs) -> Result<Self, String> {
        Self::compile_for(configs, &Layout::default(), 0)
    }

    /// Has every definition, but only the tables of the `nth` source of `layout`.
    pub fn compile_for(configs: &Configs, layout: &Layout, nth: usize) -> Result<Self, String> {
        let active = configs.active_definitions();
        let write_checkpoints = Target {
            id: WRITE_CHECKPOINTS,
            prefix: WRITE_CHECKPOINT_PREFIX.into(),
            is_active: true,
            is_by_tenant: false,
        };
        let targets: BTreeMap<_, _> = (configs.definitions.iter())
            .map(|(&id, prefix)| Target {
                id,
                prefix: prefix.clone(),
                is_active: active.contains_key(&id),
                is_by_tenant: false,
            })
            .chain([write_checkpoints])
            .map(|target| (target.id, target))
            .collect();
        let mut taken = BTreeSet::new();
        let mut layer = |catalog: &Catalog, is_partial| {
            Layer::compile(catalog, (layout, nth), is_partial, &mut taken, &targets)
        };
        let mut rules = Self {
            active: configs.active.as_ref().map(|it| layer(it, false)).transpose()?,
            pending: configs.pending.as_ref().map(|it| layer(it, false)).transpose()?,
            rebuilt: configs.rebuilt().map(|it| layer(&it, false)).transpose()?,
            standbys: configs
                .standbys()
                .map(|it| layer(&it.catalog, it.is_partial))
                .collect::<Result<_, _>>()?,
            targets,
            overlaps: Overlaps::default(),
            joins: Joins::default(),
            wanted: Arc::default(),
        };
        let by_tenant =
            rules.definitions().filter(|(_, it)| it.is_by_tenant).map(|(_, it)| (it.id, it.clone()));
        rules.targets.extend(by_tenant.collect_vec());
        let orders = rules.layers().map(|(layer, is_active)| Order::new(&layer.plan, &layer.ids, is_active));
        let mut joins = Joins::default();
        rules.layers().for_each(|(layer, _)| joins.add(&layer.plan, &layer.ids));
        let wanted = wanted_by(rules.definitions().map(|(definition, _)| definition)).into();
        Ok(Self { overlaps: Overlaps::new(orders), joins, wanted, ..rules })
    }

    /// The tables that have [readers](Self::readers).
    pub fn wanted(&self) -> &Arc<Wanted> {
        &self.wanted
    }

    /// The definition of `homes`, if any config has `tenants`.
    pub fn homes(&self) -> Option<&Target> {
        self.layers().find_map(|(layer, _)| self.target(layer.ids[layer.plan.tenants()?.homes]?))
    }

    pub fn joins(&self) -> &Joins {
        &self.joins
    }

    pub fn overlaps(&self) -> &Overlaps {
        &self.overlaps
    }

    pub fn active_plan(&self) -> Option<&Plan> {
        Some(&self.active.as_ref()?.plan)
    }

    pub fn pending_plan(&self) -> Option<&Plan> {
        Some(&self.pending.as_ref()?.plan)
    }

    pub fn unfitted_active_plan(&self) -> Option<&Plan> {
        Some(&self.active.as_ref()?.unfitted)
    }

    pub fn unfitted_pending_plan(&self) -> Option<&Plan> {
        Some(&self.pending.as_ref()?.unfitted)
    }

    /// The active config's and then the pending one's, as far as there are any.
    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.active.iter().chain(&self.pending).map(|layer| &layer.plan)
    }

    pub fn standby_plans(&self) -> impl Iterator<Item = &Plan> {
        self.standbys.iter().map(|layer| &layer.plan)
    }

    /// The definitions that a standby config has and the active one lacks, each with its plan and its index there.
    pub fn standby_definitions(&self) -> impl Iterator<Item = (&Plan, usize, &Target)> {
        self.standbys.iter().flat_map(|layer| {
            let all = layer
                .ids
                .iter()
                .enumerate()
                .filter_map(|(index, id)| Some((&layer.plan, index, &self.targets[&(*id)?])));
            all.filter(|(.., target)| !target.is_active)
        })
    }

    /// Those of every config, each once.
    pub fn definitions(&self) -> impl Iterator<Item = (&Definition, &Target)> {
        self.definitions_with_plans().map(|(_, definition, target)| (definition, target))
    }

    pub fn definitions_with_plans(&self) -> impl Iterator<Item = (&Plan, &Definition, &Target)> {
        self.layers().flat_map(|(layer, _)| {
            let all = layer.plan.definitions().iter().zip(&*layer.targets);
            all.filter_map(|(definition, target)| Some((&layer.plan, definition, target.as_ref()?)))
        })
    }

    /// With the plan that its rows are written by.
    pub fn definition(&self, id: DefinitionId) -> Option<(&Plan, &Definition)> {
        self.layers().find_map(|(layer, _)| {
            let index = layer.targets.iter().position(|it| it.as_ref().is_some_and(|it| it.id == id))?;
            Some((&layer.plan, &layer.plan.definitions()[index]))
        })
    }

    /// By its index in the active plan.
    pub fn active_target(&self, definition: usize) -> Option<&Target> {
        self.active.as_ref()?.targets[definition].as_ref()
    }

    /// The pending config's definitions that take over the active one's buckets.
    pub fn kept_definitions(&self) -> impl Iterator<Item = &Definition> {
        let all = self.pending.iter().flat_map(|layer| layer.plan.definitions().iter().zip(&*layer.targets));
        all.filter_map(|(definition, target)| target.is_none().then_some(definition))
    }

    /// The plan of the config that is active or will be.
    pub fn newest_plan(&self) -> Option<&Plan> {
        self.plans().last()
    }

    /// `None` for a definition that has been retired.
    pub fn target(&self, id: DefinitionId) -> Option<&Target> {
        self.targets.get(&id)
    }

    /// The definitions that are evaluated on source rows.
    pub fn targets(&self) -> impl Iterator<Item = &Target> {
        self.targets.values().filter(|target| target.id != WRITE_CHECKPOINTS)
    }

    /// The definitions that read a table with these names.
    pub fn readers<'a>(
        &self,
        names: impl Iterator<Item = &'a TableName> + Clone,
    ) -> impl Iterator<Item = &Target> {
        self.layers().flat_map(move |(layer, _)| {
            layer.readers.of(names.clone()).into_iter().flat_map(|definition| &layer.targets[definition])
        })
    }

    /// The buckets that a table can feed, as it is described now. One with no description can feed any of its readers'.
    pub fn buckets_fed_by(&self, table: &SyncedTable) -> Readers {
        let mut fed = Readers::default();
        for (layer, _) in self.layers() {
            for index in layer.readers.of(table.names()) {
                let (Some(target), definition) = (&layer.targets[index], &layer.plan.definitions()[index])
                else {
                    continue;
                };
                let described = table.description.as_ref().filter(|_| definition.is_keyed_by_table_names());
                let patterns = described.map_or([BucketPattern::ALL].into(), |it| {
                    let bound = layer.plan.bind_views(&views(it, |_| Star::Never), &[], &[], [index]);
                    bound.bucket_patterns(index, definition)
                });
                fed.extend(patterns.into_iter().map(|pattern| (target.id, pattern)));
            }
        }
        fed
    }

    /// Whether the pending config cannot become active until this table has been copied.
    pub fn delays_deploy(&self, table: &SyncedTable) -> bool {
        let is_read = || self.pending.iter().any(|layer| !layer.readers.of(table.names()).is_empty());
        // A partition that has left no longer has the names under which it was read.
        table.urgency().is_some() && (table.description.is_none() || is_read())
    }

    /// How urgent it is if what we hold of this table is wrong.
    pub fn urgency_of_fault(&self, table: &SyncedTable) -> CopyReason {
        if self.readers(table.names()).any(|reader| reader.is_active) {
            CopyReason::Repair
        } else {
            CopyReason::Check
        }
    }

    /// What a deploy would refuse in each config. A definition is judged only by the config that it belongs to. `others` are
    /// the tables of the other sources.
    pub fn faults(
        &self,
        tables: &[SourceTable],
        others: &[SourceTable],
        has_ascii_case: bool,
    ) -> Vec<(&Target, Fault)> {
        let all = self.layers().flat_map(|(layer, _)| {
            let faults =
                layer.plan.faults(tables).into_iter().chain(layer.plan.case_faults(tables, has_ascii_case));
            let faults = faults.chain(layer.plan.faults_across(tables, others));
            faults.filter_map(|fault| Some((layer.targets[fault.definition].as_ref()?, fault)))
        });
        all.collect()
    }

    /// Leaves out each definition that does not fit the table's columns, or needs one which the table lacks. With NULL in
    /// its place, a condition such as `NOT private` would hand out rows.
    pub fn bind(
        &self,
        table: &Table,
        evolution: &Evolution,
        wanted: impl Fn(&Target) -> bool,
    ) -> Vec<Binding> {
        let (mut bindings, renamed) = (Vec::new(), evolution.renamed(table));
        for (layer, is_active) in self.layers() {
            let is_faulty = |target: &Target| evolution.faulty_readers.contains(&target.id);
            let wanted = layer.readers_of(table).filter(|(_, target)| wanted(target) && !is_faulty(target));
            let mut by_views = BTreeMap::<_, Vec<_>>::new();
            for (definition, target) in wanted {
                let is_outgoing = evolution.outgoing_stars.iter().any(|it| it.0 == target.id);
                by_views.entry(is_outgoing.then_some(target.id)).or_default().push(definition);
            }
            for (outgoing, definitions) in by_views {
                let views = views_for(table, evolution, outgoing);
                let bind = |them: &[usize]| {
                    layer.plan.bind_views(&views, &renamed, &evolution.star_limits, them.to_vec())
                };
                let mut table = bind(&definitions);
                if !table.is_sound() {
                    let resolves = |&definition: &usize| bind(&[definition]).is_sound();
                    table = bind(&definitions.into_iter().filter(resolves).collect_vec());
                }
                if !table.is_empty() {
                    let (values, targets) = (layer.plan.value_options(), layer.targets.clone());
                    bindings.push(Binding { table, values, targets, is_active });
                }
            }
        }
        bindings
    }

    /// Each reader's queries on the table, whether or not it has their columns.
    pub fn bind_each(
        &self,
        table: &Table,
        evolution: &Evolution,
    ) -> impl Iterator<Item = (&Target, BoundTable)> + use<'_> {
        let (mut all, renamed) = (Vec::new(), evolution.renamed(table));
        for (layer, _) in self.layers() {
            all.extend(layer.readers_of(table).map(|(definition, target)| {
                let views = views_for(table, evolution, Some(target.id));
                (target, layer.plan.bind_views(&views, &renamed, &evolution.star_limits, [definition]))
            }));
        }
        all.into_iter()
    }

    /// The readers of a table that none of its `bindings` covers, because it lacks a column that decides their rows or
    /// has one of a type that they do not fit.
    pub fn lapsed_readers(&self, table: &Table, bindings: &[Binding]) -> Vec<DefinitionId> {
        let bound: HashSet<_> = bindings.iter().flat_map(Binding::definitions).collect();
        self.readers(table.names()).map(|it| it.id).filter(|id| !bound.contains(id)).collect()
    }

    pub fn usage(&self, table: &Table, evolution: &Evolution, wanted: impl Fn(&Target) -> bool) -> Usage {
        let bindings = self.bind(table, evolution, wanted);
        let is_read = |index| bindings.iter().any(|binding| binding.table.reads()[index]);
        let stand_in = |remedy| {
            if let Remedy::Follow(index) = remedy { Some(table.columns[index].number) } else { None }
        };
        let missing = bindings.iter().flat_map(|it| it.table.missing_columns());
        let hidden = bindings.iter().flat_map(|it| it.table.hidden_columns());
        Usage {
            definitions: bindings.iter().flat_map(Binding::definitions).collect(),
            missing: missing.map(|it| (it.name.clone(), stand_in(it.remedy))).collect(),
            hidden: hidden.map(|it| table.columns[it.column].number).collect(),
            matters: (0..table.columns.len())
                .map(|it| is_read(it) || table.identity.key().is_none_or(|key| key.contains(&it)))
                .collect(),
        }
    }

    fn layers(&self) -> impl Iterator<Item = (&Layer, bool)> {
        let unserved =
            self.pending.iter().chain(&self.rebuilt).chain(&self.standbys).map(|layer| (layer, false));
        self.active.iter().map(|layer| (layer, true)).chain(unserved)
    }
}

impl Layer {
    /// Its own definitions that read a table, each after its index in the plan.
    fn readers_of(&self, table: &Table) -> impl Iterator<Item = (usize, &Target)> + use<'_> {
        self.readers.of(table.names()).into_iter().filter_map(|it| Some((it, self.targets[it].as_ref()?)))
    }

    fn compile(
        catalog: &Catalog,
        (layout, nth): (&Layout, usize),
        is_partial: bool,
        taken: &mut BTreeSet<DefinitionId>,
        all: &BTreeMap<DefinitionId, Target>,
    ) -> Result<Self, String> {
        let error = |why: &dyn std::fmt::Display| {
            format!(
                "sync config {} does not compile as it did when it was deployed; deploy it again, which renames every bucket: {why}",
                catalog.version
            )
        };
        let plan = Plan::compile_stored(catalog).map_err(|why| error(&why))?.of_source(layout, nth);
        let by_prefix: HashMap<_, _> = all.values().map(|target| (&target.prefix, target)).collect();
        let mut ids = Vec::new();
        let targets = plan.definitions().iter().map(|definition| {
            let target =
                catalog.prefixes.get(&definition.fingerprint).and_then(|it| by_prefix.get(it).copied());
            if target.is_none() && !is_partial {
                return Err(error(&format_args!("`{}` has changed meaning", definition.name)));
            }
            ids.push(target.map(|target| target.id));
            let own = target.filter(|target| taken.insert(target.id));
            Ok(own.map(|it| Target { is_by_tenant: definition.is_by_tenant(), ..it.clone() }))
        });
        let targets = targets.collect::<Result<_, String>>()?;
        let (catalog, layout) = (Catalog { fit: Fit::default(), ..catalog.clone() }, layout.clone());
        let unfitted = LazyLock::new(Box::new(move || {
            Plan::compile_unsealed(&catalog).expect("it has compiled with its fit").of_source(&layout, nth)
        }) as _);
        Ok(Self { targets, ids, readers: ReaderIndex::new(&plan), plan, unfitted })
    }
}

/// A table under each of its names, nearest first. Through a table that it inherits from, a query sees only that one's
/// columns.
pub fn views(table: &Table, star: impl Fn(&str) -> Star) -> Vec<View<'_>> {
    let types =
        table.columns.iter().enumerate().map(|(nth, it)| (&it.class, table.modifier(nth))).collect_vec();
    // A table is also bound with no columns, to learn which ones queries name.
    let key = table.identity.key().filter(|_| !table.columns.is_empty()).unwrap_or_default().to_vec();
    let views = table.names().enumerate().map(|(nth, name)| {
        let inherited = nth.checked_sub(1).and_then(|ancestor| table.alias_columns.get(ancestor));
        let columns = table.columns.iter().map(|Column { name, class, .. }| match inherited {
            _ if *class == ColumnType::Document => (name.as_str(), Star::Fields),
            _ if name.is_empty() => ("", Star::Never),
            Some(names) if !names.contains(name) => ("", Star::Never),
            _ => (name.as_str(), star(name)),
        });
        View {
            schema: &name.schema,
            table: &name.name,
            columns: columns.collect(),
            types: types.clone(),
            key: key.clone(),
            sorted_key: key
                .iter()
                .copied()
                .sorted_by_key(|&it| table.decoder.as_ref().map(|of| of.place_in_key(it)))
                .collect(),
            id_columns: Vec::new(),
            starred_fields: None,
            has_synced_keys: false,
            named_by: match nth {
                _ if !table.is_public_an_alias || name.schema != UNQUALIFIED => NamedBy::Any,
                0 => NamedBy::Wildcard,
                _ => NamedBy::Name,
            },
        }
    });
    views.collect()
}

/// The [`views`], with what `*` makes of each column. A `reader` that a pending config replaces may get fewer.
fn views_for<'t>(table: &'t Table, evolution: &'t Evolution, reader: Option<DefinitionId>) -> Vec<View<'t>> {
    let views = views(table, |name| match reader {
        Some(reader) if evolution.keeps_back(reader, name) => Star::Never,
        _ if evolution.sparse_columns.contains(name) => Star::UnlessNull,
        _ => Star::Always,
    });
    let views = views.into_iter().zip(table.names()).map(|(view, name)| View {
        has_synced_keys: evolution.has_synced_keys,
        starred_fields: reader.and_then(|it| evolution.outgoing_star(it)),
        id_columns: evolution.id_rule(name).map_or(Vec::new(), |it| it.indexes_in(table)),
        ..view
    });
    views.collect()
}

/// Whether a definition reads a table that has any of these names.
pub fn reads<'a>(definition: &Definition, mut names: impl Iterator<Item = &'a TableName>) -> bool {
    names.any(|name| definition.tables.iter().any(|pattern| pattern.matches(&name.schema, &name.name)))
}

pub fn wanted_by<'a>(definitions: impl IntoIterator<Item = &'a Definition>) -> Wanted {
    let mut wanted = Wanted::default();
    for pattern in definitions.into_iter().flat_map(|it| &it.tables) {
        let (schema, table) = (pattern.schema.clone(), pattern.table.clone());
        match pattern.is_wildcard() {
            true => wanted.wildcards.insert(Pattern { schema, table }),
            false => wanted.names.insert(TableName { schema, name: table }),
        };
    }
    wanted
}
