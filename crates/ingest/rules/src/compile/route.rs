//! Turns what is left of a [`Branch`], once the synced table is taken out, into the steps of a [`Route`].

use indexmap::IndexSet;

use super::branch::Branch;
use super::cut::Part;
use super::order::Order;
use super::query::{Dependency, Owners, Scalar, SourceId, Sources, Term};
use crate::Revision;
use crate::expr::{Expr, Function};
use crate::plan::{Document, Input, Route, Slot, Step};
use crate::selection::{Selection, Shape};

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
    let mut router = Router { sources, registry, steps: Vec::new(), stops: Vec::new() };
    let mut order = Order::new(&branch, parameters, sources, revision);
    loop {
        let known = order.known();
        let ready = branch.tests.extract_if(.., |test| sources.owners(&test.value).is_subset(&known));
        let conditions: Vec<_> = ready.map(|test| router.on_route(&test.value, false)).collect();
        if !conditions.is_empty() {
            router.steps.push(Step::Require(conditions));
        }
        let Some(source) = order.next(&branch) else { break };
        let (step, part) = match sources.array(source) {
            Some(array) => {
                branch.sources.remove(&source);
                (Step::Each(router.on_route(array, true)), None)
            }
            None => {
                let part = Part::take(source, &mut branch, sources, |owners| owners.is_subset(&known));
                let key = part.keys.iter().map(|key| router.on_route(&key.other.value, false)).collect();
                // The definition depends on what later steps read from it, so it is filled in last.
                (Step::Lookup { definition: usize::MAX, key }, Some(part))
            }
        };
        let is_of_claims = sources.array(source).is_some_and(|array| router.reads_claims(array));
        router.stops.push(Producer {
            source,
            is_of_claims,
            step: router.steps.len(),
            part,
            results: IndexSet::new(),
        });
        router.steps.push(step);
    }
    assert!(branch.tests.is_empty() && branch.sources.is_empty(), "a route must cover its whole branch");

    let parameters = parameters.iter().map(|parameter| router.on_route(parameter, false)).collect();
    let Router { mut steps, stops, .. } = router;
    for Producer { step, part, results, .. } in stops {
        if let (Some(part), Step::Lookup { definition, .. }) = (part, &mut steps[step]) {
            let results = results.iter().map(|result| part.on_row(result)).collect();
            *definition = registry.lookup(part.selection(Shape::Tuple(results), sources));
        }
    }
    Route { steps, parameters }
}

struct Router<'a, R> {
    sources: &'a Sources,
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
    results: IndexSet<Scalar>,
}

impl<R: Registry> Router<'_, R> {
    fn on_route(&mut self, value: &Scalar, is_expanded: bool) -> Expr<Slot> {
        self.with_slots(&self.with_numeric_claims(value), is_expanded)
    }

    /// An issuer may send `"1"` for 1, and as text that would sort above every number.
    fn with_numeric_claims(&self, value: &Scalar) -> Scalar {
        use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
        let Expr::Call(function, arguments) = value else { return value.clone() };
        let call = Expr::Call(*function, arguments.iter().map(|it| self.with_numeric_claims(it)).collect());
        match function {
            Less | LessOrEqual | Greater | GreaterOrEqual if self.reads_claims(value) => {
                Expr::Call(Function::Numerically, vec![call])
            }
            _ => call,
        }
    }

    fn reads_claims(&self, value: &Scalar) -> bool {
        value.any_leaf(|term| match term {
            Term::Element(id) => self.stops.iter().any(|stop| stop.source == *id && stop.is_of_claims),
            term => *term == Term::Document(Document::Claims),
        })
    }

    /// Replaces the largest parts that need only a lookup's row, or only the request, by their stored values.
    fn with_slots(&mut self, value: &Scalar, is_expanded: bool) -> Expr<Slot> {
        let owners = self.sources.owners(value);
        let reads = |wanted: bool| {
            value.any_leaf(
                |term| matches!(term, Term::Document(name) if (*name == Document::Subscription) == wanted),
            )
        };
        if owners == Owners::from([Dependency::Request]) && reads(true) != reads(false) {
            let value = value.map_leaves(&mut |term| match term {
                Term::Document(document) => Expr::Leaf(*document),
                _ => unreachable!("{term:?} is not of a request"),
            });
            return Expr::Leaf(self.registry.input(Input { value, is_expanded }));
        }
        let source = match (self.sources.sole_table(&owners), value) {
            (Some(table), _) => table,
            (None, Expr::Leaf(Term::Element(each))) => *each,
            (None, Expr::Leaf(term)) => unreachable!("{term:?} is not on a route"),
            (None, Expr::Literal(literal)) => return Expr::Literal(literal.clone()),
            (None, Expr::Call(function, arguments)) => {
                return Expr::Call(
                    *function,
                    arguments.iter().map(|each| self.with_slots(each, false)).collect(),
                );
            }
        };
        let stop =
            self.stops.iter_mut().find(|stop| stop.source == source).expect("a source precedes its uses");
        Expr::Leaf(Slot::Produced { step: stop.step, column: stop.results.insert_full(value.clone()).0 })
    }
}
