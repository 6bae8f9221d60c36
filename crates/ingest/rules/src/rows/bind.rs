//! Fits a plan's selections to the columns of one table.

use std::cell::LazyCell;

use bucketsync_model::{Tag, Tagged, Value};
use indexmap::{IndexMap, IndexSet};

use super::loops::level_of;
use super::tested::Tester;
use super::{
    Bound, BoundSelection, BoundShape, BoundTable, Cell, Entry, HiddenColumn, Level, MissingColumn, Object,
    Remedy, Renamed, Star, View,
};
use crate::expr::encode::push_string;
use crate::expr::{Collation, Expr, Function, Mark, Polarity};
use crate::fit::letter_case::{CASES, Partner};
use crate::fit::members::is_member;
use crate::leaves::Field;
use crate::plan::masks::{StarLimit, find_masks};
use crate::plan::selection::{Member, Selection, Shape, mask};
use crate::plan::{Plan, Route, Slot, Step, notes};
use crate::source_types::ColumnType;
use crate::typing::{Database, as_synced};

impl Plan {
    /// Prepares to evaluate rows of one table, whose values will come in the order of `columns`.
    pub fn bind(&self, schema: &str, table: &str, columns: &[impl AsRef<str>]) -> BoundTable {
        let columns = columns.iter().map(|name| (name.as_ref(), Star::Always)).collect();
        self.bind_views(
            &[View { schema, table, columns, ..View::default() }],
            &[],
            &[],
            0..self.definitions.len(),
        )
    }

    /// As [`Plan::bind`], for only some definition indexes, which must rise. Each query reads the table through the first
    /// of `views` that it names. Some of the columns may have had other names.
    pub fn bind_views(
        &self,
        views: &[View],
        renamed: &[Renamed],
        limits: &[StarLimit],
        definitions: impl IntoIterator<Item = usize>,
    ) -> BoundTable {
        let mut bound = BoundTable {
            definitions: Vec::new(),
            selections: Vec::new(),
            objects: IndexSet::new(),
            reads: vec![false; views[0].columns.len()],
            reads_by_name: vec![false; views[0].columns.len()],
            misread: views[0].misread_columns(),
            missing: Vec::new(),
            hidden: Vec::new(),
            has_masked_id: false,
            tenant_column: None,
        };
        let [lower, upper] = CASES.map(|case| LazyCell::new(move || self.partners(case)));
        for index in definitions {
            let selections: Vec<_> = (self.definitions[index].selections.iter().enumerate())
                .filter_map(|(query, selection)| {
                    let view = views.iter().find(|it| selection.table.matches(it.schema, it.table))?;
                    let is_time = |nth: usize| view.types.get(nth).is_some_and(|it| matches!(it.0, ColumnType::Date | ColumnType::Timestamp | ColumnType::LocalTimestamp));
                    let reads_time = |field: &Field| matches!(field, Field::Column(name) if view.columns.iter().position(|it| it.0 == name).is_some_and(is_time));
                    let is_filed_twice = view.has_synced_keys && selection.keys.iter().any(|it| it.any_leaf(reads_time)) && self.is_keyed_by_requests(index);
                    Some([false].into_iter().chain(is_filed_twice.then_some(true)).map(move |it| (query, selection, view, it)))
                })
                .flatten()
                .flat_map(|(query, selection, view, has_synced_keys)| {
                    let (columns, stars): (Vec<_>, Vec<_>) = view.columns.iter().copied().unzip();
                    let binder = Binder {
                        source_id: &self.source_id,
 schema: view.schema,
                        table: view.table,
                        columns: &columns,
                        key: &view.key,
                        sorted_key: if view.sorted_key.is_empty() { &view.key } else { &view.sorted_key },
                        id_columns: &view.id_columns,
                        starred_fields: view.starred_fields,
                        document: stars.iter().position(|star| *star == Star::Fields),
                        stars,
                        tester: Tester::new(&view.types, self),
                        is_meant: view.named_by.admits(&selection.table),
                        renamed,
                        limits,
                        selection,
                        has_booleans: self.reads_documents(selection),
                        shares_typed_buckets: self.definitions[index].selections.iter().any(|it| self.reads_documents(it)),
                        has_text_members: self.has_text_members(selection),
                        requested_keys: self.keys_that_only_requests_meet(index),
                        is_searched: &|| self.may_search_results(index),
                        respells: self.dialect.respells_numbers(),
                        into: &mut bound,
                    };
                    binder.bind(query, has_synced_keys, |case| if case == Function::Lower { lower[index] } else { upper[index] })
                })
                .collect();
            if !selections.is_empty() {
                bound.definitions.push(index);
                bound.selections.push(selections);
            }
        }
        bound
    }

    /// Whether a node may look into an array that this lookup gives.
    fn may_search_results(&self, lookup: usize) -> bool {
        let routes = self.routed().flat_map(|it| &it.grants).map(|it| &it.route);
        routes.filter(|it| it.lookups().contains(&lookup)).flat_map(Route::routes).any(|route| {
            let searches = |it: &&Expr<Slot>| it.calls(Function::InJson) || it.calls(Function::Overlaps);
            let expands = |it: &Step| matches!(it, Step::Each(array) if array.any_leaf(|it| matches!(it, Slot::Produced { .. } | Slot::Argument(_))));
            route.values().iter().any(searches) || route.steps.iter().any(expands)
        })
    }

    /// Whether no other row's value leads to a definition's buckets.
    fn is_keyed_by_requests(&self, definition: usize) -> bool {
        let mut grants = self.streams.values().flat_map(|it| &it.grants);
        let own = &self.definitions[definition];
        !own.is_joined()
            && own.role().is_none()
            && grants.all(|it| {
                !it.route.lookups().into_iter().chain([it.definition]).skip(1).any(|it| it == definition)
            })
    }
}

pub(super) struct Binder<'a> {
    source_id: &'a str,
    schema: &'a str,
    table: &'a str,
    columns: &'a [&'a str],
    key: &'a [usize],
    pub sorted_key: &'a [usize],
    id_columns: &'a [usize],
    pub starred_fields: Option<&'a std::collections::BTreeSet<String>>,
    stars: Vec<Star>,
    pub tester: Tester<'a>,
    /// False if the query's pattern only seems to name the table.
    is_meant: bool,
    renamed: &'a [Renamed<'a>],
    limits: &'a [StarLimit],
    pub selection: &'a Selection,
    /// Whether its keys [tell true from 1](crate::fit::booleans), and whether those of any query with the same buckets do.
    has_booleans: bool,
    shares_typed_buckets: bool,
    has_text_members: bool,
    /// As [`Plan::keys_that_only_requests_meet`].
    requested_keys: Vec<bool>,
    /// As [`Plan::may_search_results`].
    is_searched: &'a dyn Fn() -> bool,
    pub respells: bool,
    /// The column that has all of a row's fields, if rows are documents.
    pub document: Option<usize>,
    into: &'a mut BoundTable,
}

impl<'a> Binder<'a> {
    fn starred(&self, is_wanted: impl Fn(Star) -> bool) -> Vec<&'a str> {
        let columns = self.columns.iter().zip(&self.stars);
        columns.filter(|(_, star)| is_wanted(**star)).map(|(name, _)| *name).collect()
    }

    /// What `*` gives. A renamed column that the query cannot do without keeps its name there too, as it does in a view.
    fn star_names(&self, members: &[Member]) -> Vec<&'a str> {
        let mut names = self.starred(|star| star != Star::Never);
        for renamed in self.renamed.iter().filter(|it| it.is_followed && self.needs(it.from, members)) {
            names
                .iter_mut()
                .filter(|it| **it == self.columns[renamed.column])
                .for_each(|it| *it = renamed.from);
        }
        names
    }

    /// Whether the column filters, groups, identifies or masks.
    fn needs(&self, column: &str, members: &[Member]) -> bool {
        let is_in = |expr: &Expr<Field>| {
            let mut is_named = false;
            expr.map_leaves(&mut |field| -> Expr<Cell> {
                is_named |= matches!(field, Field::Column(name) if name == column);
                Expr::NULL
            });
            is_named
        };
        let (Selection { expansions, filters, keys, .. }, mut masks, mut id) =
            (self.selection, Vec::new(), None);
        for member in members {
            if let Member::Named(name, value) = member {
                find_masks(value, &mut masks);
                id = id.or((name == "id").then_some(value));
            }
        }
        masks.contains(&column)
            || id.map_or(column == "id", is_in)
            || expansions.iter().chain(filters).chain(keys).any(is_in)
            || self.selection.grouping.iter().flat_map(|it| it.values()).any(is_in)
    }

    fn bind(
        mut self,
        query: usize,
        has_synced_keys: bool,
        partners: impl Fn(Function) -> Partner,
    ) -> Vec<BoundSelection> {
        let Selection { expansions, filters, keys, shape, order, .. } = self.selection;
        if let Some(name) = &self.selection.table.tag.tenant_column
            && let Some(Expr::Leaf(Cell::Column(index))) = self.followed_column(name, Remedy::None)
        {
            self.into.tenant_column = Some(index);
        }
        for array in expansions {
            let array = self.expr(array).expr;
            self.tester.expand(&array);
        }
        let expands = expansions.iter().map(|array| Some(self.array(array))).chain([None]);
        let mut levels: Vec<_> = expands.map(|expands| Level { filters: Vec::new(), expands }).collect();
        if !self.is_meant {
            levels[0].filters.push(Bound {
                expr: Expr::NULL,
                text: "its database is named".into(),
                in_loop: None,
            });
        }
        let polarity = if self.selection.denies { Polarity::False } else { Polarity::True };
        for filter in filters {
            // A row that fails even with NULL for an absent field is not worth a report.
            let lenient =
                (self.needs_its_fields(filter) && !self.selection.denies).then(|| self.expr(filter));
            let lenient = lenient.map(|it| Bound { expr: self.tester.condition(&it.expr, polarity), ..it });
            for filter in lenient.into_iter().chain([self.filter(filter, polarity)]) {
                levels[level_of(&filter.expr)].filters.push(filter);
            }
        }
        let (notes, required) = (self.collation_notes(), self.required_results());
        let mut other_spellings = self.other_spellings(&notes);
        let shares_typed_buckets = self.shares_typed_buckets;
        // `WHERE bucket.admin` compares no field, so it holds for both true and 1.
        for (nth, key) in keys.iter().enumerate().filter(|_| shares_typed_buckets) {
            if let Some(flag @ Value::Integer(0 | 1)) = key.as_literal() {
                let is_tagged = key.mark() == Mark::Boolean && self.has_booleans;
                let other = if is_tagged { flag.clone() } else { Tagged::put(Tag::Boolean, flag.clone()) };
                other_spellings.push((nth, Expr::literal(other)));
            } else if !self.has_booleans {
                let key = self.expr(key).expr;
                other_spellings.extend(self.tester.as_boolean_key(&key).map(|it| (nth, it)));
            }
        }
        let shape = match shape {
            Shape::Tuple(values) => {
                BoundShape::Tuple(values.iter().chain(&notes).map(|value| self.result(value)).collect())
            }
            // A row that is counted is not sent, and so has no type.
            Shape::Object { members, .. }
                if let Some(grouping) = self.selection.grouping.as_ref().filter(|it| it.has_totals()) =>
            {
                let is_total = |it: &&Member| matches!(it, Member::Named(name, _) if grouping.totals().iter().any(|it| it.name == *name));
                let mut object =
                    self.object("", &Vec::from_iter(members.iter().filter(|it| !is_total(it)).cloned()));
                object.hides_key = false;
                object.id = object.id.map(|id| self.id_of_group(id, grouping, members));
                BoundShape::Object(self.into.objects.insert_full(object).0)
            }
            Shape::Object { rename, members } => {
                let object = self.object(rename.as_deref().unwrap_or(self.table), members);
                BoundShape::Object(self.into.objects.insert_full(object).0)
            }
        };
        let numbered = &self.selection.numbered_flags;
        let keys = keys.iter().enumerate().map(|(nth, key)| match self.condition(key) {
            it if numbered.contains(&nth) => {
                Bound { expr: Expr::Call(Function::Untagged, vec![it.expr]), ..it }
            }
            it => it,
        });
        let keys = keys
            .map(|it| if has_synced_keys { Bound { expr: as_synced(it.expr), ..it } } else { it })
            .collect();
        let (line, order) = (self.selection.table.place.line, *order);
        let mut bound = BoundSelection {
            line,
            query,
            order,
            levels,
            keys,
            shape,
            denies: self.selection.denies,
            is_collated: !notes.is_empty(),
            required,
            is_joined: !self.selection.hops.is_empty()
                || self.selection.role.is_some()
                || self.selection.grouping.is_some(),
            group: self.group(),
            seal: self.selection.seal.clone().filter(|_| self.selection.hops.is_empty()),
            shared: Vec::new(),
        };
        for (nth, spelling) in self.selection.spellings.stored() {
            bound.matched_values().skip(nth).take(1).for_each(|it| *it = spelling.applied_to(it.clone()));
        }
        other_spellings.extend(bound.mark_lookalikes(&self.selection.lookalikes));
        let mut all = self.tester.in_ascii_case(bound, other_spellings, partners);
        all.iter_mut().for_each(BoundSelection::hoist);
        all
    }

    /// The [notes](crate::plan::notes) of a denial's lookup, unless all of its text is compared exactly.
    fn collation_notes(&mut self) -> Vec<Expr<Field>> {
        let selection = self.selection;
        let values = selection.results().iter().chain(&selection.keys).filter(|_| selection.denies);
        let digits = String::from_iter(values.map(|value| {
            let bound = self.expr(value).expr;
            // MySQL compares a member and a request's text under `utf8mb4_bin`, which pads.
            let pads = self.tester.database == Database::MySql
                && is_member(value)
                && self.meets_only_requests(value);
            let collation = self.tester.collation(&bound);
            char::from(notes::digit(Collation {
                ignores_padding: pads || collation.ignores_padding,
                ..collation
            }))
        }));
        if digits.bytes().all(|it| it == notes::digit(Collation::default())) {
            return Vec::new();
        }
        [vec![Expr::text(&digits)], selection.keys.clone()].concat()
    }

    /// A denial's row is also filed under the text of each JSON member among its keys and results, or under the number that the text spells.
    fn other_spellings(&mut self, notes: &[Expr<Field>]) -> Vec<(usize, Expr<Cell>)> {
        let selection = self.selection;
        let matched =
            selection.keys.iter().chain(selection.results()).chain(notes).filter(|_| selection.denies);
        let spelt = matched.enumerate().filter_map(|(nth, value)| {
            let bound = self.expr(value).expr;
            let other = match self.meets_only_requests(value) {
                true if self.document.is_none() && is_member(value) => {
                    Some(self.tester.fraction_or_text(&bound))
                }
                true => None,
                false => self.tester.other_spelling(&bound),
            };
            Some((nth, other?))
        });
        spelt.collect()
    }

    /// Whether it is a denial's key that needs few other spellings, since a node looks for each of the request's.
    fn meets_only_requests(&self, value: &Expr<Field>) -> bool {
        self.selection.meets_only_requests(value, &self.requested_keys)
    }

    /// The results of a grant's lookup that are NULL for an absent field, in a form that fails for one.
    fn required_results(&mut self) -> Vec<Bound> {
        let selection = self.selection;
        let is_grant = self.document.is_some() && !selection.denies && selection.role.is_none();
        let results = selection.results().iter().filter(|it| is_grant && !it.reads_clock());
        // The synced form of a subdocument leaves out its binaries, which are not absent for that.
        let strict = results.map(|it| {
            let strict = self.strict(it, &|_| true);
            Bound { expr: self.tester.key(&strict), ..self.expr(it) }
        });
        strict.collect()
    }

    fn object(&mut self, object_type: &str, members: &[Member]) -> Object {
        if let Some(column) = self.document {
            return self.document_object(object_type, members, column);
        }
        self.limit_star(members);
        let star_gives_id = self.selection.leaves_id_to_star();
        let made_id = (star_gives_id && self.makes_ids_of_key()).then(|| self.id_of_key(members));
        if made_id.is_some() {
            self.columns
                .iter()
                .zip(&mut self.stars)
                .filter(|it| *it.0 == "id")
                .for_each(|it| *it.1 = Star::Never);
        }
        // A value that is left out keeps its name from `*`, since it may have been a mask.
        let mut values: IndexMap<_, Option<Bound>> = IndexMap::new();
        for member in members {
            match member {
                Member::Named(name, value) => values.extend([(name.as_str(), self.member(name, value))]),
                Member::AllColumns => {
                    for name in self.star_names(members) {
                        values.insert(name, Some(self.expr(&Expr::Leaf(Field::Column(name.to_owned())))));
                    }
                }
                Member::OtherColumns => {
                    let starred = self.star_names(members);
                    for name in starred.into_iter().filter(|name| !name.starts_with('_')) {
                        let column = self.expr(&Expr::Leaf(Field::Column(name.to_owned())));
                        let value = values.entry(name).or_insert_with(|| Some(column.clone()));
                        if let Some(value) = value.as_mut().filter(|value| **value != column) {
                            value.expr =
                                Expr::Call(Function::Coalesce, vec![value.expr.clone(), column.expr]);
                        }
                    }
                }
            }
        }
        let mut values: IndexMap<_, _> =
            values.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
        if star_gives_id && made_id.is_none() && !values.contains_key("id") {
            self.into.has_masked_id |= self.columns.contains(&"id");
            if self.renamed.iter().any(|it| it.from == "id") {
                values.insert("id", self.expr(&Expr::Leaf(Field::Column("id".into()))));
            }
        }
        for value in values.values_mut().filter(|_| self.respells) {
            value.expr = value.expr.clone().respelt();
        }
        let id = values.get("id").map(|id| self.tester.id(id));
        let made_id = made_id.flatten();
        let sends = |column: &usize| values.values().any(|it| spells(&it.expr, *column));
        let is_in_id = |it| made_id.is_some() && (self.id_columns.is_empty() || self.id_columns.contains(it));
        let hides_key = self.key.len() <= 1 && !self.key.iter().any(|it| is_in_id(it) || sends(it));
        let id = id.or(made_id);
        let mut sparse = self.starred(|star| star == Star::UnlessNull);
        sparse
            .retain(|name| !members.iter().any(|it| matches!(it, Member::Named(named, _) if named == name)));
        let members = values.into_iter().map(|(name, value)| {
            let mut key = String::new();
            push_string(&mut key, name);
            Entry { key: key + ":", value, is_sparse: sparse.contains(&name) }
        });
        Object {
            object_type: object_type.to_owned(),
            id,
            members: members.collect(),
            others: None,
            hides_key,
        }
    }

    /// A table that has not been given [its own way](View::id_columns) does so while it has never had an `id`.
    fn makes_ids_of_key(&self) -> bool {
        !self.id_columns.is_empty()
            || !self.columns.contains(&"id") && self.renamed.iter().all(|it| it.from != "id")
    }

    /// There is none if the query hides a part of the key.
    fn id_of_key(&mut self, members: &[Member]) -> Option<Bound> {
        let key = if self.id_columns.is_empty() { self.key } else { self.id_columns };
        let is_hidden = |&column: &usize| {
            self.stars[column] == Star::Never || mask(members, self.columns[column]).is_some()
        };
        if key.is_empty() || key.iter().any(is_hidden) {
            self.into.has_masked_id |= !key.is_empty();
            return None;
        }
        let parts = Vec::from_iter(key.iter().map(|&column| self.read(column)));
        let expr = Expr::Call(Function::IdOfKey, parts.iter().map(|it| self.tester.key(it)).collect());
        Some(Bound { expr, text: "the table's key".into(), in_loop: None })
    }

    fn limit_star(&mut self, members: &[Member]) {
        let skips_private = !members.iter().any(|it| matches!(it, Member::AllColumns));
        for (column, name) in self.columns.iter().enumerate() {
            if self.stars[column] == Star::Never || skips_private && name.starts_with('_') {
                continue;
            }
            if let Some(limit) = self.limits.iter().find(|it| it.hides(&self.selection.table, members, name))
            {
                self.stars[column] = Star::Never;
                let mask = limit.mask.name.clone();
                self.into.hidden.push(HiddenColumn { column, place: self.selection.place_of(&mask), mask });
            }
        }
    }

    /// Binds a selected value. Returns `None` if the value is left out, for want of a column that it is made from.
    fn member(&mut self, name: &str, value: &Expr<Field>) -> Option<Bound> {
        let mut masks = Vec::new();
        find_masks(value, &mut masks);
        let mut is_whole = true;
        let expr = value.map_leaves(&mut |field| match field {
            Field::Column(column) if name != "id" && !masks.contains(&column.as_str()) => {
                let passed = self.followed_column(column, Remedy::LeaveOut);
                is_whole &= passed.is_some();
                passed.unwrap_or(Expr::NULL)
            }
            _ => self.field(field),
        });
        is_whole.then(|| Bound { expr: self.tester.synced(&expr), text: value.to_string(), in_loop: None })
    }

    /// Binds what decides where a row goes.
    fn deciding(&mut self, expr: &Expr<Field>) -> Bound {
        let bound = self.expr(expr);
        if self.needs_its_fields(expr) {
            Bound { expr: self.strict(expr, &|_| true), ..bound }
        } else {
            bound
        }
    }

    pub(super) fn expr(&mut self, expr: &Expr<Field>) -> Bound {
        Bound { expr: expr.map_leaves(&mut |field| self.field(field)), text: expr.to_string(), in_loop: None }
    }

    pub(super) fn condition(&mut self, expr: &Expr<Field>) -> Bound {
        let bound = self.deciding(expr);
        let is_text = self.has_text_members || self.document.is_none() && self.meets_only_requests(expr);
        let expr = match self.has_booleans {
            true => self.tester.typed_key(&bound.expr),
            false if is_text && is_member(expr) => self.tester.text_key(&bound.expr),
            false => self.tester.key(&bound.expr),
        };
        Bound { expr, ..bound }
    }

    /// A node would not look into an array's further dimensions.
    fn result(&mut self, expr: &Expr<Field>) -> Bound {
        let (plain, bound) = (self.expr(expr).expr, self.condition(expr));
        match self.tester.type_of_value(&plain).has_dimensions() && (self.is_searched)() {
            true => Bound { expr: Expr::Call(Function::OnlyFlat, vec![bound.expr]), ..bound },
            false => bound,
        }
    }

    /// A value that documents are put in order by, with its BSON type.
    pub(super) fn typed(&mut self, expr: &Expr<Field>) -> Bound {
        let bound = self.deciding(expr);
        Bound { expr: self.tester.typed_key(&bound.expr), ..bound }
    }

    fn array(&mut self, expr: &Expr<Field>) -> Bound {
        let bound = self.deciding(expr);
        Bound { expr: self.tester.array(&bound.expr), ..bound }
    }

    fn filter(&mut self, expr: &Expr<Field>, polarity: Polarity) -> Bound {
        let bound = self.deciding(expr);
        Bound { expr: self.tester.condition(&bound.expr, polarity), ..bound }
    }

    fn field(&mut self, field: &Field) -> Expr<Cell> {
        match field {
            Field::Column(name) => self.followed_column(name, Remedy::None).unwrap_or(Expr::NULL),
            Field::Element(index) => Expr::Leaf(Cell::Element(*index)),
            Field::Shard => Expr::text(self.source_id),
            Field::Schema => Expr::text(self.schema),
            Field::TableName => Expr::text(self.table),
            Field::TableSuffix => Expr::text(self.selection.table.suffix(self.table)),
        }
    }

    fn column(&mut self, name: &str) -> Option<Expr<Cell>> {
        let field = self.document_field(Function::Field, name);
        field.or_else(|| self.columns.iter().position(|column| *column == name).map(|index| self.read(index)))
    }

    /// A column may be found under a later name.
    fn followed_column(&mut self, name: &str, otherwise: Remedy) -> Option<Expr<Cell>> {
        self.column(name).or_else(|| {
            let is_visible = |it: &Renamed| !self.columns[it.column].is_empty();
            let followed = self
                .renamed
                .iter()
                .find(|it| it.is_followed && it.from == name && is_visible(it))
                .map(|it| it.column);
            self.note_missing(name, followed.map_or(otherwise, Remedy::Follow));
            followed
                .inspect(|&index| self.into.reads[index] = true)
                .map(|index| Expr::Leaf(Cell::Column(index)))
        })
    }

    pub(super) fn read(&mut self, index: usize) -> Expr<Cell> {
        (self.into.reads[index], self.into.reads_by_name[index]) = (true, true);
        Expr::Leaf(Cell::Column(index))
    }

    fn note_missing(&mut self, name: &str, remedy: Remedy) {
        let (place, missing) = (self.selection.place_of(name), &mut self.into.missing);
        match missing.iter_mut().find(|it| it.name == name && it.place == place) {
            Some(noted) if remedy == Remedy::None => noted.remedy = remedy,
            Some(_) => {}
            None => missing.push(MissingColumn { name: name.to_owned(), place, remedy }),
        }
    }
}

/// Whether a selected value is this column, or its text.
fn spells(value: &Expr<Cell>, column: usize) -> bool {
    match value {
        Expr::Leaf(Cell::Column(index) | Cell::Tested(index)) => *index == column,
        Expr::Call(Function::CastText | Function::Sent, arguments) => spells(&arguments[0], column),
        _ => false,
    }
}
