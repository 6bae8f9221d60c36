//! Puts grants into words: how buckets are given out, and where a route ends for a tablet that does not get one.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Value;
use itertools::Itertools;

use crate::expr::encode::{push_keys, read_tuple};
use crate::expr::{COMMON_SLOT, Expr, Function, LASTING_SLOT, Outcome, is_true, json};
use crate::leaves::{Document, Field, TablePattern};
use crate::plan::joins::{Hop, Role, parts};
use crate::plan::selection::Shape;
use crate::plan::{Denial, Grant, InputValue, Plan, Route, Slot, Step, Stream, Tree};
use crate::resolve::querier::Querier;
use crate::resolve::{Limits, LookupRow, Search, Verdict, Walk, unmarked};

const KEYS_NAMED: usize = 5;

type Lookup<'a> = &'a mut dyn FnMut(usize, &str, &mut dyn FnMut(&str));

/// The buckets of one definition that hold a source row.
#[derive(Clone, Debug, Default)]
pub struct RowPlace<'a> {
    pub definition: usize,
    /// The row's schema and table.
    pub table: (&'a str, &'a str),
    /// The parameters of each bucket.
    pub keys: BTreeSet<String>,
    /// Whether `keys` have the row's own values even where the buckets' names are sealed.
    pub is_unsealed: bool,
}

#[derive(Clone, Default)]
struct Path {
    /// The values that each step so far has produced.
    values: Vec<Vec<Value<'static>>>,
    /// Why it was denied. It goes on even so, to show whether that mattered.
    denial: Option<String>,
}

impl Plan {
    /// For each definition, the ways in which its buckets are given out, with each lookup known only by its table. They can be
    /// compared between plans.
    pub fn grant_descriptions(&self) -> Vec<BTreeSet<String>> {
        let mut described = vec![BTreeSet::new(); self.definitions.len()];
        for (grant, route) in self.described_grants() {
            described[grant.definition].insert(route);
        }
        described
    }

    pub(crate) fn described_grants(&self) -> impl Iterator<Item = (&Grant, String)> {
        self.streams.iter().flat_map(move |(name, stream)| {
            stream.grants.iter().map(move |grant| {
                let words = Words { plan: self, stream, route: &grant.route, is_for_people: false };
                let to_whom = if stream.is_default { "everyone" } else { name };
                (grant, format!("{} {to_whom}: {}", stream.is_default, words.route()))
            })
        })
    }

    /// What a row of the lookup's table needs, to be found under one of these keys.
    fn wanted_row(&self, lookup: usize, keys: &BTreeSet<String>) -> String {
        let selections = &self.definitions[lookup].selections;
        let texts = |exprs: &[Expr<Field>]| Vec::from_iter(exprs.iter().map(|it| format!("`{}`", plain(it))));
        let columns: BTreeSet<_> = selections.iter().map(|it| texts(&it.keys).join(" and ")).collect();
        let conditions: BTreeSet<_> = selections.iter().map(|it| texts(&it.filters).join(" and ")).collect();
        let mut words = format!("row of {}", self.definitions[lookup].tables[0]);
        if !columns.contains("") {
            words += &format!(" with {} in {}", list(keys, "or"), Vec::from_iter(columns).join(" or "));
        }
        if !conditions.contains("") {
            words += &format!(" that passes {}", Vec::from_iter(conditions).join(", or "));
        }
        words
    }

    /// What one part of a bucket's parameters is to a row in it, as in "`crew`" or "`crew` in public.orders". `None` for the parts by which
    /// ingest keeps a denial.
    fn name_of_part(&self, row: &RowPlace, nth: usize) -> Option<String> {
        if self.slots_of(row.definition).contains(&nth) {
            return Some("time slot".into());
        }
        let all = &self.definitions[row.definition].selections;
        let is_known = all.iter().any(|it| it.table.matches(row.table.0, row.table.1));
        let own = all.iter().filter(|it| !is_known || it.table.matches(row.table.0, row.table.1));
        let names = own.filter_map(|query| match *self.origins(query).get(nth)? {
            (link, _) if link.role == Some(Role::Denial) => None,
            (link, value) if std::ptr::eq(link, query) => Some(format!("`{}`", plain(value))),
            (link, value) => Some(format!("`{}` in {}", plain(value), link.table)),
        });
        Some(names.unique().join(" or ")).filter(|it| !it.is_empty())
    }

    /// Says which parent a row lacks, or which row denies it, if the hop leads nowhere from these keys.
    pub fn describe_dead_end(&self, hop: &Hop, keys: &BTreeSet<String>) -> String {
        if hop.is_anti_join() {
            return format!("it is denied to everyone by a {}", self.wanted_row(hop.link, keys));
        }
        let results = match &self.definitions[hop.link].selections[0].shape {
            Shape::Tuple(results) => {
                results.iter().map(|it| format!(", and whose `{}` has a value", plain(it))).collect()
            }
            Shape::Object { .. } => String::new(),
        };
        format!("it finds no {}{results}", self.wanted_row(hop.link, keys))
    }

    /// The tables that some query gives to every user, with no condition on the request or on any row.
    pub fn unrestricted_tables(&self) -> Vec<&TablePattern> {
        let reads_request = |expr: &Expr<Slot>| expr.any_leaf(|slot| !matches!(slot, Slot::Produced { .. }));
        let unconditional = |definition: usize| {
            let is_whole = |hop: &Hop| self.definitions[hop.link].selections[0].filters.is_empty();
            let selections = self.definitions[definition].selections.iter();
            selections.filter(move |it| it.filters.is_empty() && it.hops.iter().all(is_whole))
        };
        // A constant in a key is a condition too.
        let is_open =
            |exprs: &[Expr<Slot>]| !exprs.iter().any(|it| reads_request(it) || it.as_literal().is_some());
        let grants = self.streams.values().flat_map(|stream| &stream.grants).filter(|grant| {
            is_open(&grant.route.parameters)
                && grant.route.steps.iter().all(|step| match step {
                    Step::Lookup { definition, key } => {
                        is_open(key) && unconditional(*definition).count() > 0
                    }
                    Step::Require(_) | Step::Each(_) | Step::Tree(_) | Step::Unless(_) => false,
                })
        });
        grants.flat_map(|grant| unconditional(grant.definition)).map(|selection| &selection.table).collect()
    }
}

impl Querier {
    /// Why each query that gives out buckets of the row's definition gives this tablet none of the row's.
    /// `lookup` is as for [`Querier::resolve`], which must have succeeded under the same limits.
    pub fn denials(
        &self,
        plan: &Plan,
        limits: Limits,
        row: &RowPlace,
        mut lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Vec<String> {
        let (definition, wanted) = (row.definition, &row.keys);
        let (mut denials, clock) = (BTreeSet::new(), self.clock());
        // Of the ways to a timed grant's slots, only the usual one for the row says anything of it.
        let is_in =
            |at, slot: i64| wanted.iter().any(|key| part_of_key(key, at) == Some(format!("[{slot}]")));
        let slots = plan.slots_of(definition);
        let is_usual = |route: &Route, at: usize| {
            let slot = [COMMON_SLOT, LASTING_SLOT].into_iter().find(|&slot| is_in(at, slot));
            route.parameters[at].as_literal() == slot.map(Value::Integer).as_ref()
        };
        let is_for_it = |grant: &&Grant| {
            grant.definition == definition && slots.iter().all(|&at| is_usual(&grant.route, at))
        };
        for (name, stream) in &plan.streams {
            let active = self.active(plan).find(|active| active.name == name);
            for grant in stream.grants.iter().filter(is_for_it) {
                let mut deny = |why: &str| {
                    denials
                        .insert(format!("`{name}`, line {}: {why}", grant.origin.for_table(row.table).line))
                };
                match &active {
                    None => _ = deny("the tablet does not subscribe to it"),
                    Some(it) if it.instances().next().is_none() => {
                        _ = deny("the subscription is over a limit")
                    }
                    Some(_) => {}
                }
                for instance in active.iter().flat_map(|active| active.instances()) {
                    let words = Words { plan, stream, route: &grant.route, is_for_people: true };
                    let walk = self.walk(plan, name, grant, instance, clock.as_ref());
                    let trace = Trace {
                        words,
                        walk,
                        row,
                        connection: &self.connection_values,
                        subscription: instance.values,
                    };
                    deny(&trace.follow(limits, &mut lookup));
                }
            }
        }
        denials.into_iter().collect()
    }
}

struct Words<'a> {
    plan: &'a Plan,
    stream: &'a Stream,
    route: &'a Route,
    /// Otherwise the words are compared between plans, and a lookup's result is called by its number.
    is_for_people: bool,
}

impl Words<'_> {
    fn route(&self) -> String {
        // Two lookups may be of one table, so its name does not say which step a value comes from.
        let spell = |exprs: &[Expr<Slot>]| {
            let mut steps = Vec::new();
            for expr in exprs {
                expr.visit_leaves(&mut |slot| {
                    if let Slot::Produced { step, .. } = slot {
                        steps.push(*step);
                    }
                });
            }
            format!("{} {steps:?}", self.all(exprs))
        };
        let inner = |route| Words { route, ..*self }.route();
        let steps = self.route.steps.iter().map(|step| match step {
            Step::Require(conditions) => format!("if {}", spell(conditions)),
            Step::Each(array) => format!("each of {}", spell(std::slice::from_ref(array))),
            Step::Lookup { definition, key } => format!("{} by {}", self.table(*definition), spell(key)),
            Step::Tree(tree) => format!(
                "tree {:?}",
                [&tree.seeds, &tree.rounds].map(|it| Vec::from_iter(it.iter().map(inner)))
            ),
            Step::Unless(denials) => {
                let denials =
                    denials.iter().map(|it| [spell(&it.arguments), inner(&it.route), spell(&it.probe)]);
                format!("unless {:?}", Vec::from_iter(denials))
            }
        });
        format!("{}: {}", steps.collect::<Vec<_>>().join("; "), spell(&self.route.parameters))
    }

    fn tree(&self, tree: &Tree) -> String {
        format!("the recursive query{}", self.of_tables(tree.lookups()))
    }

    fn of_tables(&self, lookups: Vec<usize>) -> String {
        let tables = Vec::from_iter(BTreeSet::from_iter(lookups.into_iter().map(|it| self.table(it))));
        if tables.is_empty() { String::new() } else { format!(" of {}", tables.join(" and ")) }
    }

    /// Why a denial stops a path, if it does.
    fn verdict(&self, denial: &Denial, verdict: Verdict) -> Option<String> {
        let why = match &verdict {
            Verdict::Passes => return None,
            Verdict::InDoubt => "cannot be evaluated for some row or input, and so it holds".into(),
            Verdict::Denied(derivation)
                if let Some(LookupRow { definition, key, row }) = derivation.last() =>
            {
                let gives =
                    if row == "[]" { String::new() } else { format!(", which gives {}", values_of(row)) };
                format!("finds a {}{gives}", self.plan.wanted_row(*definition, &[key.clone()].into()))
            }
            Verdict::Denied(_) => "holds".into(),
        };
        Some(format!("it is denied: the negated subquery{} {why}", self.of_tables(denial.route.lookups())))
    }

    fn expr(&self, expr: &Expr<Slot>) -> String {
        let name = |slot: &Slot| match *slot {
            Slot::Connection(index) => self.plan.inputs[index].value.to_string(),
            Slot::Subscription(index) => self.stream.subscription_inputs[index].value.to_string(),
            Slot::Produced { step, column } => match &self.route.steps[step] {
                Step::Lookup { definition, .. }
                    if self.is_for_people
                        && let Some(result) =
                            self.plan.definitions[*definition].selections[0].results().get(column) =>
                {
                    format!("<{} from {}>", plain(result), self.table(*definition))
                }
                Step::Lookup { definition, .. } => {
                    format!("<result {} from {}>", column + 1, self.table(*definition))
                }
                Step::Each(array) => format!("<an element of {}>", self.expr(array)),
                Step::Tree(tree) => format!("<column {} of {}>", column + 1, self.tree(tree)),
                Step::Require(_) | Step::Unless(_) => unreachable!("a condition produces nothing"),
            },
            Slot::Argument(index) => format!("<argument {}>", index + 1),
        };
        let text = expr.map_leaves(&mut |slot| Expr::Leaf(name(slot))).to_string();
        if self.is_for_people {
            text.replace("(auth.parameters() ->> 'sub')", "auth.user_id()")
        } else {
            text
        }
    }

    fn all(&self, exprs: &[Expr<Slot>]) -> String {
        exprs.iter().map(|expr| self.expr(expr)).collect::<Vec<_>>().join(", ")
    }

    fn table(&self, lookup: usize) -> String {
        self.plan.definitions[lookup].tables.first().map(ToString::to_string).unwrap_or_default()
    }

    /// Names what the app passes to the lookups, which is then as likely at fault as their rows.
    fn app_parameters(&self, steps: &[Step]) -> String {
        let is_from_app = |slot: &Slot| match *slot {
            Slot::Connection(index) => self.plan.inputs[index].value.any_leaf(|it| *it != Document::Claims),
            Slot::Subscription(_) => true,
            Slot::Produced { .. } | Slot::Argument(_) => false,
        };
        let read = steps.iter().flat_map(|step| match step {
            Step::Lookup { key, .. } => &key[..],
            Step::Each(array) => std::slice::from_ref(array),
            Step::Require(_) | Step::Tree(_) | Step::Unless(_) => &[],
        });
        match &read.filter(|expr| expr.any_leaf(is_from_app)).cloned().collect::<Vec<_>>()[..] {
            [] => String::new(),
            exprs => format!("; the app chooses what is looked up, with `{}`", self.all(exprs)),
        }
    }
}

/// One grant, followed for one subscription a whole step at a time, to find the first step that no path gets past.
struct Trace<'a> {
    words: Words<'a>,
    walk: Walk<'a>,
    row: &'a RowPlace<'a>,
    connection: &'a [InputValue],
    subscription: &'a [InputValue],
}

impl Trace<'_> {
    fn follow(&self, limits: Limits, lookup: Lookup) -> String {
        let (route, mut paths) = (self.words.route, vec![Path::default()]);
        // A parameter that comes straight from the request is at fault whatever the lookups hold.
        let is_direct = |expr: &Expr<Slot>| !expr.any_leaf(|slot| matches!(slot, Slot::Produced { .. }));
        if let Some(why) = self.unfit_parameter(&paths, is_direct, &BTreeMap::new()) {
            return why;
        }
        let (mut searched, most) = (BTreeMap::new(), limits.buckets.saturating_add(limits.lookup_results));
        for (nth, step) in route.steps.iter().enumerate() {
            let (mut next, mut keys) = (Vec::new(), BTreeSet::new());
            let mut go_on = |path: &Path, values: Vec<Value>| {
                if next.len() <= most {
                    let mut path = path.clone();
                    path.values.push(values.into_iter().map(Value::into_owned).collect());
                    next.push(path);
                }
            };
            let why = match step {
                Step::Require(conditions) => {
                    for condition in conditions {
                        paths.retain(|path| self.eval(condition, path).is_ok_and(|value| is_true(&value)));
                        if paths.is_empty() {
                            return format!("`{}` is not true", self.words.expr(condition));
                        }
                    }
                    paths.iter_mut().for_each(|path| path.values.push(Vec::new()));
                    continue;
                }
                Step::Unless(denials) => {
                    let mut reasons = Vec::new();
                    let mut search = Search::new(limits, &mut *lookup, Some(&mut reasons));
                    for path in &mut paths {
                        let mut judge = |denial| match search
                            .judge(&self.walk, denial, |it| self.eval(it, path).map(Value::into_owned))
                        {
                            Ok(verdict) => self.words.verdict(denial, verdict),
                            Err(error) => Some(error.to_string()),
                        };
                        path.denial = path.denial.clone().or_else(|| denials.iter().find_map(&mut judge));
                        path.values.push(Vec::new());
                    }
                    continue;
                }
                Step::Tree(tree) => {
                    let grown = match Search::new(limits, &mut *lookup, None).grow(&self.walk, tree) {
                        Ok(grown) => grown,
                        Err(error) => return error.to_string(),
                    };
                    for (path, row) in paths
                        .iter()
                        .flat_map(|path| grown.rows.values().map(move |row| (path, row)))
                        .take(most + 1)
                    {
                        go_on(path, row.values.clone());
                    }
                    format!("{} has no row to start from", self.words.tree(tree))
                }
                Step::Each(array) => {
                    for path in &paths {
                        let array = self.eval(array, path).unwrap_or_default();
                        json::elements(&array)
                            .unwrap_or_default()
                            .into_iter()
                            .for_each(|it| go_on(path, vec![it]));
                    }
                    format!("`{}` has no element", self.words.expr(array))
                }
                Step::Lookup { definition, key: key_exprs } => {
                    for path in &paths {
                        for key in self.walk.granting_keys(*definition, key_exprs, &path.values) {
                            lookup(*definition, &key, &mut |row| {
                                read_tuple(row).into_iter().for_each(|it| go_on(path, it))
                            });
                        }
                        keys.extend(self.key(key_exprs, path));
                    }
                    if keys.is_empty() {
                        return self.null_in(key_exprs, &paths[0]);
                    }
                    let wanted_row = self.words.plan.wanted_row(*definition, &keys);
                    let chosen = self.words.app_parameters(&route.steps[..=nth]);
                    searched.insert(nth, format!("each {wanted_row}{chosen}"));
                    format!("it finds no {wanted_row}{chosen}")
                }
            };
            match next.len() {
                0 => return why,
                count if count > most => return "none of its many paths leads to the row".into(),
                _ => paths = next,
            }
        }
        let definition = &self.words.plan.definitions[self.row.definition];
        let is_wanted = |path: &&Path| {
            let name = |key| if self.row.is_unsealed { key } else { definition.name_for(key) };
            let keys = self.walk.granting_keys(self.row.definition, &route.parameters, &path.values);
            keys.into_iter().any(|key| self.row.keys.contains(&name(key)))
        };
        if let Some(denial) = paths.iter().filter(is_wanted).find_map(|path| path.denial.clone()) {
            return denial;
        }
        self.unfit_parameter(&paths, |_| true, &searched).unwrap_or_else(|| self.unfit_together(&paths))
    }

    /// The values that the row has for one of its buckets' parameters. `None` if they are sealed.
    fn row_values(&self, nth: usize) -> Option<BTreeSet<String>> {
        let seal = self.words.plan.definitions[self.row.definition].seal();
        let is_known = self.row.is_unsealed || seal.is_none_or(|it| !it.hidden.contains(&nth));
        is_known.then(|| self.row.keys.iter().filter_map(|key| part_of_key(key, nth)).collect())
    }

    /// Blames the first of the bucket's parameters that no path gives a value of the row's. `searched` describes each step
    /// that is a lookup.
    fn unfit_parameter(
        &self,
        paths: &[Path],
        is_known: impl Fn(&Expr<Slot>) -> bool,
        searched: &BTreeMap<usize, String>,
    ) -> Option<String> {
        let mut known = self.words.route.parameters.iter().enumerate().filter(|(_, expr)| is_known(expr));
        known.find_map(|(nth, expr)| {
            let (name, alone) = (self.words.plan.name_of_part(self.row, nth)?, std::slice::from_ref(expr));
            let given: BTreeSet<_> = paths.iter().filter_map(|path| self.key(alone, path)).collect();
            let parameters = &self.words.route.parameters;
            let keys = paths
                .iter()
                .flat_map(|it| self.walk.granting_keys(self.row.definition, parameters, &it.values));
            let spelt = BTreeSet::from_iter(keys.filter_map(|key| part_of_key(&key, nth)));
            if given.is_empty() {
                return Some(self.null_in(alone, &paths[0]));
            }
            let needed = self
                .row_values(nth)
                .filter(|it| it.is_disjoint(if spelt.is_empty() { &given } else { &spelt }))?;
            let user = match *expr {
                Expr::Leaf(Slot::Produced { step, .. }) if let Some(rows) = searched.get(&step) => {
                    format!("the user has only {}, from {rows}", list(&given, "and"))
                }
                Expr::Literal(_) => format!("the query asks for {}", list(&given, "or")),
                _ => format!("`{}` is {}", self.words.expr(expr), list(&given, "or")),
            };
            Some(format!("the row's {name} is {}, but {user}", list(&needed, "or")))
        })
    }

    /// For when no parameter can be blamed by itself.
    fn unfit_together(&self, paths: &[Path]) -> String {
        let parameters = self.words.route.parameters.iter().enumerate();
        let (places, (values, names)): (Vec<_>, (Vec<_>, Vec<_>)) = parameters
            .filter_map(|(nth, value)| {
                Some((nth, (value.clone(), self.words.plan.name_of_part(self.row, nth)?)))
            })
            .unzip();
        let given = paths.iter().filter_map(|path| self.key(&values, path)).collect();
        let (names, given) = (names.join(" and "), list(&given, "and"));
        let of_row = |key: &String| {
            let parts = parts(key);
            format!("[{}]", places.iter().filter_map(|&nth| parts.get(nth)).join(","))
        };
        let verb = if places.len() == 1 { "is" } else { "are" };
        if places.iter().any(|&nth| self.row_values(nth).is_none()) {
            return format!("the user has only {given}, and the row's {names} {verb} something else");
        }
        let needed = self.row.keys.iter().map(of_row).collect();
        format!("the row's {names} {verb} {}, but the user has only {given}", list(&needed, "or"))
    }

    fn eval<'a>(&'a self, expr: &'a Expr<Slot>, path: &'a Path) -> Outcome<'a> {
        expr.eval_at(self.walk.clock, &|slot| {
            let value = match *slot {
                Slot::Connection(index) => self.connection[index].as_ref().ok(),
                Slot::Subscription(index) => self.subscription[index].as_ref().ok(),
                Slot::Produced { step, column } => path.values[step].get(column),
                Slot::Argument(_) => None,
            };
            value.map(|it| unmarked(it.borrowed())).ok_or("an input has no value")
        })
    }

    fn key(&self, values: &[Expr<Slot>], path: &Path) -> Option<String> {
        let mut key = String::new();
        push_keys(&mut key, values.iter().map(|value| self.eval(value, path))).ok()?.then_some(key)
    }

    /// Says which of these values is NULL, and so keeps them from making a key.
    fn null_in(&self, values: &[Expr<Slot>], path: &Path) -> String {
        let unfit = values.iter().find(|value| self.key(std::slice::from_ref(value), path).is_none());
        format!(
            "`{}` has no value",
            unfit.map_or_else(|| self.words.all(values), |value| self.words.expr(value))
        )
    }
}

/// One value of a key, as a key of its own.
fn part_of_key(key: &str, nth: usize) -> Option<String> {
    let (mut part, value) = (String::new(), read_tuple(key).ok()?.into_iter().nth(nth)?);
    push_keys::<()>(&mut part, [Ok(value)].into_iter()).ok()?.then_some(part)
}

/// An expression on a row, with no quotes around the columns that need none, and without the cast that makes a column a key.
fn plain(value: &Expr<Field>) -> String {
    let value = match value {
        Expr::Call(Function::CastText, operand) if matches!(operand[0], Expr::Leaf(_)) => &operand[0],
        value => value,
    };
    let name = |field: &Field| match field {
        Field::Column(name) if name.chars().all(|it| matches!(it, 'a'..='z' | '0'..='9' | '_')) => {
            name.clone()
        }
        field => field.to_string(),
    };
    value.map_leaves(&mut |field| Expr::Leaf(name(field))).to_string()
}

/// A key's one value by itself, or its several in brackets.
fn values_of(key: &str) -> String {
    match &parts(key)[..] {
        [value] => (*value).into(),
        values => format!("({})", values.join(", ")),
    }
}

/// The first few keys, as in "1, 2 and 4".
fn list(keys: &BTreeSet<String>, conjunction: &str) -> String {
    let mut named = Vec::from_iter(keys.iter().take(KEYS_NAMED).map(|it| values_of(it)));
    named.extend((keys.len() > KEYS_NAMED).then(|| format!("{} more", keys.len() - KEYS_NAMED)));
    match &named[..] {
        [rest @ .., last] if !rest.is_empty() => format!("{} {conjunction} {last}", rest.join(", ")),
        _ => named.concat(),
    }
}
