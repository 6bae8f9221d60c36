//! Turns what is left of a [`Branch`], once the synced table is taken out, into the steps of a [`Route`].

use indexmap::IndexSet;

use super::anti_joins::AntiJoin;
use super::cut::{Key, Part};
use super::denials::{Untied, substitute};
use super::order::Order;
use crate::dialect::Revision;
use crate::expr::{Expr, Function, Polarity};
use crate::leaves::Document;
use crate::parse::branch::{Branch, any_term};
use crate::parse::query::{Arm, Dependency, Owners, Scalar, SourceId, Sources, Term, Test, equal, is_null};
use crate::plan::anti_joins::BY_VALUES;
use crate::plan::joins::Role;
use crate::plan::selection::{Selection, Shape};
use crate::plan::{Denial, Input, Route, Slot, Step, Tree};
use crate::typing::heeding_claims;

/// Where a route registers the lookups and inputs that it shares with others.
pub trait Registry {
    fn lookup(&mut self, selection: Selection) -> usize;
    fn input(&mut self, input: Input) -> Slot;
}

/// Plans how a request gets to `parameters`, through what is left of a branch.
pub fn route(
    mut branch: Branch,
    parameters: &[Scalar],
    sources: &Sources,
    revision: Revision,
    registry: &mut impl Registry,
) -> Route {
    // A NULL among the parameters gives no bucket in any case.
    let nulls = Vec::from_iter(parameters.iter().cloned().map(is_null));
    branch.denials.retain(|denial| !denial.tests.iter().any(|test| nulls.contains(&test.value)));
    plan(
        branch,
        parameters,
        sources,
        Setting { revision, denies: false, is_negated: false, is_given_claims: false, from_class: None },
        registry,
    )
}

/// The two routes of an anti-join's denial. The first reads its table from a class. The second looks it up, if the class says to.
pub fn anti_join(
    AntiJoin { table, denial, .. }: &AntiJoin,
    sources: &Sources,
    revision: Revision,
    registry: &mut impl Registry,
) -> [Route; 2] {
    let setting =
        Setting { revision, denies: true, is_negated: true, is_given_claims: false, from_class: None };
    let mut by_values = denial.clone();
    let value = equal(Expr::Leaf(Term::Argument(0)), Expr::text(BY_VALUES));
    by_values.tests.push(Test { value, span: sources.span(*table) });
    [
        plan(denial.clone(), &[], sources, Setting { from_class: Some(*table), ..setting }, registry),
        plan(by_values, &[], sources, setting, registry),
    ]
}

#[derive(Clone, Copy)]
struct Setting {
    revision: Revision,
    /// Whether the route is within a denial.
    denies: bool,
    /// Whether it is within an odd number of them, where more rows give fewer buckets.
    is_negated: bool,
    /// Whether an argument may come from a claim.
    is_given_claims: bool,
    /// The table of an anti-join, if it is to be read from the class that is argument 0.
    from_class: Option<SourceId>,
}

fn plan(
    mut branch: Branch,
    parameters: &[Scalar],
    sources: &Sources,
    setting: Setting,
    registry: &mut impl Registry,
) -> Route {
    let Setting { revision, denies, .. } = setting;
    let mut router = Router { sources, setting, registry, steps: Vec::new(), stops: Vec::new() };
    let mut order = Order::new(&branch, parameters, sources, revision);
    loop {
        let known = order.known();
        let ready = branch.tests.extract_if(.., |test| sources.owners(&test.value).is_subset(&known));
        let conditions: Vec<_> = ready.map(|test| router.test(&test.value)).collect();
        if !conditions.is_empty() {
            router.steps.push(Step::Require(conditions));
        }
        let is_unknown = |term: &Term| term.source().is_some_and(|id| branch.sources.contains(&id));
        let ready = branch.denials.extract_if(.., |denial| !any_term(denial, sources, &is_unknown));
        let denials: Vec<_> = ready.map(|denial| router.denial(&denial)).collect();
        if !denials.is_empty() {
            router.steps.push(Step::Unless(denials));
        }
        let Some(source) = order.next(&branch) else { break };
        let mut compared = Vec::new();
        let (step, part) = match sources.array(source) {
            Some(array) => {
                branch.sources.remove(&source);
                (Step::Each(router.on_route(array, true)), None)
            }
            None if let Some(tree) = sources.tree(source) => {
                branch.sources.remove(&source);
                let [seeds, rounds] = [&tree.seeds, &tree.rounds]
                    .map(|arms| arms.iter().map(|arm| router.arm(source, arm)).collect());
                (Step::Tree(Tree { seeds, rounds }), None)
            }
            None => {
                let mut part = Part::take(source, &mut branch, sources, |owners| owners.is_subset(&known));
                let checks = part.filters.iter_mut().filter_map(|it| node_check(it, setting.is_negated));
                branch.tests.extend(checks.map(|value| Test { value, span: sources.span(source) }));
                let mut key = Vec::new();
                if setting.from_class == Some(source) {
                    // Ingest has matched the arguments. The other keys become the link's first results.
                    let argument = |key: &Key| {
                        if let Expr::Leaf(Term::Argument(nth)) = key.other.value { Some(nth) } else { None }
                    };
                    compared.extend(part.keys.extract_if(.., |it| argument(it).is_none()));
                    part.keys.sort_by_key(argument);
                    key.push(Expr::Leaf(Slot::Argument(0)));
                }
                let looked_up = if key.is_empty() { &part.keys } else { &compared };
                key.extend(looked_up.iter().map(|key| router.on_route(&key.other.value, false)));
                // The definition depends on what later steps read from it, so it is filled in last.
                (Step::Lookup { definition: usize::MAX, key }, Some(part))
            }
        };
        let is_of_claims = sources.array(source).is_some_and(|array| router.may_read_claims(array));
        router.stops.push(Producer {
            source,
            is_of_claims,
            step: router.steps.len(),
            part,
            compared,
            results: IndexSet::new(),
        });
        router.steps.push(step);
    }
    assert!(
        branch.tests.is_empty() && branch.sources.is_empty() && branch.denials.is_empty(),
        "a route must cover its whole branch"
    );

    let parameters = parameters.iter().map(|parameter| router.on_route(parameter, false)).collect();
    let Router { mut steps, stops, .. } = router;
    for Producer { source, step, part, compared, results, .. } in stops {
        if let (Some(part), Step::Lookup { definition, .. }) = (part, &mut steps[step]) {
            let results =
                compared.iter().map(|it| &it.row).chain(&results).map(|it| part.on_row(it)).collect();
            let role = (setting.from_class == Some(source)).then_some(Role::Denial);
            *definition =
                registry.lookup(Selection { denies, role, ..part.selection(Shape::Tuple(results), sources) });
        }
    }
    Route { steps, parameters }
}

/// The source's clock stops while the source is away. So if a lookup's filter reads the clock, the route tests it again by the
/// node's. A row grants only if both agree, and denies if either says so, for which it has to be filed ahead of its time.
fn node_check(filter: &mut Scalar, is_negated: bool) -> Option<Scalar> {
    let test = Some(&*filter).filter(|it| it.reads_clock_outside(Some(Function::AsFiled)))?.clone();
    if !is_negated {
        return Some(test.wrapped(Function::AboutNow));
    }
    *filter = test.clone().wrapped(Function::NowOrLater);
    Some(Expr::Call(
        Function::Or,
        vec![test.clone().wrapped(Function::AsFiled), test.wrapped(Function::JustNow)],
    ))
}

/// For each claim that it reads, a value that is NULL only if the token lacks that claim.
fn claims_as_json(value: &Scalar) -> Vec<Scalar> {
    match value {
        _ if value.is_subject() || !value.any_leaf(|term| *term == Term::Document(Document::Claims)) => {
            Vec::new()
        }
        // One of the two gives text for a JSON null.
        Expr::Call(function, sides) if let Some(counterpart) = function.counterpart_extraction() => {
            vec![Expr::Call(Function::Coalesce, vec![value.clone(), Expr::Call(counterpart, sides.clone())])]
        }
        Expr::Call(_, arguments) => arguments.iter().flat_map(claims_as_json).collect(),
        _ => Vec::new(),
    }
}

/// A node does not know whose way to count a computed start or length, so it takes only those that all sources count alike.
fn with_checked_substrings<Leaf>(value: Expr<Leaf>) -> Expr<Leaf> {
    let Expr::Call(function, arguments) = value else { return value };
    let is_computed =
        function == Function::Substring && arguments[1..].iter().any(|it| it.as_literal().is_none());
    let arguments = arguments.into_iter().map(with_checked_substrings).collect();
    Expr::Call(if is_computed { Function::SubstringWithin } else { function }, arguments)
}

/// The user's id names a member as a key in every config, and never as a path. Otherwise the user `$.ann` would read Ann's entry.
fn with_user_as_key(value: Scalar) -> Scalar {
    let Expr::Call(function, arguments) = value else { return value };
    let mut arguments = Vec::from_iter(arguments.into_iter().map(with_user_as_key));
    if function.extraction().is_some() && arguments[1].gives_the_user() && !arguments[1].is_written_path() {
        arguments[1] = arguments[1].clone().wrapped(Function::AsKey);
    }
    Expr::Call(function, arguments)
}

struct Router<'a, R> {
    sources: &'a Sources,
    setting: Setting,
    registry: &'a mut R,
    steps: Vec<Step>,
    stops: Vec<Producer>,
}

/// A step that produces values.
struct Producer {
    source: SourceId,
    /// Whether it gives the elements of a claim.
    is_of_claims: bool,
    step: usize,
    /// The part of the branch that is looked up, if this is a lookup.
    part: Option<Part>,
    /// For a table that is read from a class, the keys whose values come before the `results`.
    compared: Vec<Key>,
    results: IndexSet<Scalar>,
}

impl<R: Registry> Router<'_, R> {
    /// A user's own deny list is read whole, in a few lookups. Any other is looked up anew for each outer value.
    fn denial(&mut self, denial: &Branch) -> Denial {
        let (list, setting) = (
            Untied::new(denial, self.sources, true),
            Setting { denies: true, is_negated: !self.setting.is_negated, ..self.setting },
        );
        let is_personal = list.arguments.is_empty()
            && Order::new(&list.branch, &list.results, &list.sources, setting.revision)
                .stays_personal(&list.branch);
        let Untied { branch, sources, arguments, results, probe } =
            if is_personal { list } else { Untied::new(denial, self.sources, false) };
        let setting =
            Setting { is_given_claims: arguments.iter().any(|it| self.may_read_claims(it)), ..setting };
        Denial {
            arguments: arguments.iter().map(|it| self.on_route(it, false)).collect(),
            route: plan(branch, &results, &sources, setting, self.registry),
            probe: probe.iter().map(|it| self.on_route(it, false)).collect(),
        }
    }

    fn arm(&mut self, tree: SourceId, Arm { branch, values }: &Arm) -> Route {
        let (mut branch, mut sources) = (branch.clone(), self.sources.clone());
        let setting = Setting { is_given_claims: self.has_claims(tree), ..self.setting };
        let mut with_arguments = |value: &Scalar| {
            value.map_leaves(&mut |term| match *term {
                Term::Cell(id, column) if id == tree => Expr::Leaf(Term::Argument(column)),
                _ => Expr::Leaf(term.clone()),
            })
        };
        substitute(
            std::slice::from_mut(&mut branch),
            &mut sources,
            &|term| term.source() == Some(tree),
            &mut with_arguments,
        );
        plan(branch, &Vec::from_iter(values.iter().map(with_arguments)), &sources, setting, self.registry)
    }

    fn on_route(&mut self, value: &Scalar, is_expanded: bool) -> Expr<Slot> {
        let value = self.heeding_claims(value, None);
        self.with_slots(&value, is_expanded)
    }

    fn test(&mut self, value: &Scalar) -> Expr<Slot> {
        let polarity = if self.setting.is_negated { Polarity::False } else { Polarity::True };
        let value = self.heeding_claims(value, Some(polarity));
        self.with_slots(&value, false)
    }

    fn heeding_claims(&mut self, value: &Scalar, polarity: Option<Polarity>) -> Scalar {
        let value = heeding_claims(value, polarity, &|term| self.is_claim(term), Scalar::is_subject);
        self.add_unguarded_orders(&value);
        with_user_as_key(value)
    }

    /// An order of a claim that spells no number grants nothing. As an input that fails, it still tells the client why.
    fn add_unguarded_orders(&mut self, value: &Scalar) {
        let Expr::Call(function, arguments) = value else { return };
        arguments.iter().for_each(|it| self.add_unguarded_orders(it));
        if *function == Function::Numerically
            && self.sources.owners(value) == Owners::from([Dependency::Request])
        {
            self.with_slots(&arguments[0].clone().wrapped(Function::Numerically), false);
        }
    }

    fn has_claims(&self, tree: SourceId) -> bool {
        self.sources.tree(tree).is_some_and(|it| it.has_claims)
    }

    fn may_read_claims(&self, value: &Scalar) -> bool {
        value.any_leaf(|term| self.is_claim(term))
    }

    /// A client's parameter is read as a claim is.
    fn is_claim(&self, term: &Term) -> bool {
        match term {
            Term::Element(id) => self.stops.iter().any(|stop| stop.source == *id && stop.is_of_claims),
            Term::Cell(id, _) => self.has_claims(*id),
            Term::Argument(_) => self.setting.is_given_claims,
            term => matches!(term, Term::Document(_)),
        }
    }

    /// Replaces the largest parts that need only a lookup's row, or only the request, by their stored values.
    fn with_slots(&mut self, value: &Scalar, is_expanded: bool) -> Expr<Slot> {
        let is_timed = value.reads_clock_outside(Some(Function::AsFiled));
        let owners = if is_timed { Owners::new() } else { self.sources.owners(value) };
        let reads = |wanted: bool| {
            value.any_leaf(
                |term| matches!(term, Term::Document(name) if (*name == Document::Subscription) == wanted),
            )
        };
        if owners == Owners::from([Dependency::Request])
            && reads(true) != reads(false)
            && !value.any_leaf(|term| matches!(term, Term::Argument(_)))
        {
            // A token must not escape a denial by lacking the claim that it goes by.
            let needed = if self.setting.is_negated { claims_as_json(value) } else { Vec::new() };
            let mut input = |value: &Scalar, is_expanded| {
                let value = value.map_leaves(&mut |term| match term {
                    Term::Document(document) => Expr::Leaf(*document),
                    _ => unreachable!("{term:?} is not of a request"),
                });
                Expr::Leaf(self.registry.input(Input { value: with_checked_substrings(value), is_expanded }))
            };
            return needed.iter().fold(input(value, is_expanded), |value, claim| {
                Expr::Call(Function::Present, vec![value, input(claim, false)])
            });
        }
        let source = match (self.sources.sole_table(&owners), value) {
            (Some(table), _) => table,
            (None, Expr::Leaf(Term::Element(id) | Term::Cell(id, _))) => *id,
            (None, Expr::Leaf(Term::Argument(index))) => return Expr::Leaf(Slot::Argument(*index)),
            (None, Expr::Leaf(term)) => unreachable!("{term:?} is not on a route"),
            (None, Expr::Literal(literal)) => return Expr::Literal(literal.clone()),
            (None, Expr::Call(function, arguments)) => {
                let arguments = arguments.iter().map(|each| self.with_slots(each, false));
                return with_checked_substrings(Expr::Call(*function, arguments.collect()));
            }
        };
        let stop =
            self.stops.iter_mut().find(|stop| stop.source == source).expect("a source precedes its uses");
        let column = match value {
            Expr::Leaf(Term::Cell(_, column)) => *column,
            _ => stop.compared.len() + stop.results.insert_full(value.clone()).0,
        };
        Expr::Leaf(Slot::Produced { step: stop.step, column })
    }
}
