//! The loops over a row's arrays. What needs no element of a loop is worked out once outside it, so that a row costs
//! no more than its size, however many elements it has.

use std::borrow::Cow;
use std::cell::{self, OnceCell, RefCell};
use std::collections::HashSet;

use bucketsync_model::Value;

use super::{Bound, BoundSelection, BoundShape, Cell, Failed, Row};
use crate::expr::encode::push_key;
use crate::expr::{Expr, Failure, Function, Outcome, json};

/// How many bytes one query may go through again for the elements of one row, as `instr(body, tag.value)` does.
const MAX_SCANNED_BYTES: usize = 256 << 20;
pub const TOO_MUCH_WORK: Failure = "it reads over 256 MiB of the row, counted again for each array element";

/// What an expression inside a loop reads.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    /// A column outside all loops, or the element of the innermost.
    Cell(Cell),
    /// `is_scanned` if its use takes time in proportion to its size.
    Outer { at: Shared, is_scanned: bool },
    /// Whether `needle` is an element of an array from outside the loop.
    Among { needle: Box<Expr<Part>>, array: Shared },
    /// An extraction from JSON that comes from outside the loop.
    Member { function: Function, json: Shared, selector: Box<Expr<Part>> },
}

/// An index into [`BoundSelection::shared`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shared {
    level: usize,
    index: usize,
}

/// How many loops must be open to evaluate it.
pub fn level_of(expr: &Expr<Cell>) -> usize {
    let mut level = 0;
    expr.visit_leaves(&mut |cell| {
        if let Cell::Element(index) = cell {
            level = level.max(index + 1);
        }
    });
    level
}

impl BoundSelection {
    /// Moves what each loop repeats to the level that it depends on.
    pub(super) fn hoist(&mut self) {
        let innermost = self.levels.len() - 1;
        let mut shared = vec![Vec::new(); self.levels.len()];
        let mut hoist = |bound: &mut Bound, level, is_scanned| {
            bound.in_loop = (level > 0).then(|| hoisted(&bound.expr, level, is_scanned, &mut shared));
        };
        for (nth, level) in self.levels.iter_mut().enumerate() {
            level.filters.iter_mut().for_each(|filter| hoist(filter, nth, false));
            level.expands.iter_mut().for_each(|array| hoist(array, nth, true));
        }
        let results = if let BoundShape::Tuple(values) = &mut self.shape { &mut values[..] } else { &mut [] };
        self.keys
            .iter_mut()
            .chain(results)
            .chain(&mut self.required)
            .for_each(|value| hoist(value, innermost, true));
        self.shared = shared;
    }
}

fn hoisted(expr: &Expr<Cell>, level: usize, is_scanned: bool, shared: &mut [Vec<Expr<Part>>]) -> Expr<Part> {
    use Function as F;
    let share = |expr, shared: &mut [Vec<_>]| {
        let level = level_of(expr);
        let value = hoisted(expr, level, false, shared);
        shared[level].push(value);
        Shared { level, index: shared[level].len() - 1 }
    };
    match expr {
        Expr::Literal(literal) => Expr::Literal(literal.clone()),
        _ if level_of(expr) < level && !expr.reads_clock() => {
            Expr::Leaf(Part::Outer { at: share(expr, shared), is_scanned })
        }
        Expr::Leaf(cell) => Expr::Leaf(Part::Cell(*cell)),
        Expr::Call(F::InJson, sides) if sides.len() == 2 && level_of(&sides[1]) < level => {
            let needle = hoisted(&sides[0], level, true, shared).into();
            Expr::Leaf(Part::Among { needle, array: share(&sides[1], shared) })
        }
        // The array has one answer for a NULL, and one for any other value.
        Expr::Call(F::IfNotFound, sides) if level_of(&sides[1]) < level => {
            let answer = |needle| Expr::Call(F::IfNotFound, vec![needle, sides[1].clone()]);
            let is_null = Expr::Call(F::Is, vec![sides[0].clone(), Expr::NULL]);
            let choice = Expr::Call(F::Case, vec![is_null, answer(Expr::NULL), answer(Expr::integer(0))]);
            hoisted(&choice, level, is_scanned, shared)
        }
        // The comparison must stay a call.
        Expr::Call(guard, arguments)
            if guard.wraps_a_comparison()
                && let Expr::Call(test, sides) = &arguments[0] =>
        {
            let sides = sides.iter().map(|it| hoisted(it, level, !test.is_comparison(), shared));
            let test = Expr::Call(*test, sides.collect());
            let otherwise = arguments[1..].iter().map(|it| hoisted(it, level, false, shared));
            Expr::Call(*guard, [test].into_iter().chain(otherwise).collect())
        }
        Expr::Call(function, sides)
            if function.extraction().is_some() && sides.len() == 2 && level_of(&sides[0]) < level =>
        {
            let selector = hoisted(&sides[1], level, true, shared).into();
            Expr::Leaf(Part::Member { function: *function, json: share(&sides[0], shared), selector })
        }
        Expr::Call(function, arguments) => {
            // A comparison stops at the end of its shorter side.
            let compares = function.is_comparison();
            Expr::Call(*function, arguments.iter().map(|it| hoisted(it, level, !compares, shared)).collect())
        }
    }
}

/// One pass through a level.
pub struct Frame<'f> {
    pub level: usize,
    row: &'f Row<'f>,
    outer: Option<&'f Frame<'f>>,
    element: Value<'f>,
    /// For each level.
    shared: &'f [Vec<Expr<Part>>],
    /// One for each of this level's shared expressions. Each waits for its first use, since it may fail.
    known: Vec<Known>,
    scanned_bytes: &'f cell::Cell<usize>,
}

#[derive(Clone, Default)]
struct Known {
    value: OnceCell<Outcome<'static>>,
    elements: OnceCell<Result<HashSet<Box<str>>, Failure>>,
    members: RefCell<json::Members>,
}

impl<'f> Frame<'f> {
    pub fn outermost(
        selection: &'f BoundSelection,
        row: &'f Row,
        scanned_bytes: &'f cell::Cell<usize>,
    ) -> Self {
        let (shared, element) = (&selection.shared[..], Value::Null);
        let known = vec![Known::default(); shared[0].len()];
        Self { level: 0, row, outer: None, element, shared, known, scanned_bytes }
    }

    pub fn inner(&'f self, element: Value<'f>) -> Self {
        let level = self.level + 1;
        let known = vec![Known::default(); self.shared[level].len()];
        Self { level, outer: Some(self), element, known, ..*self }
    }

    /// `bound` must be of this level.
    #[inline]
    pub fn eval<'t: 'f>(&'f self, bound: &'t Bound) -> Result<Value<'f>, Failed<'t>> {
        match &bound.in_loop {
            None => bound.eval(self.row),
            Some(expr) => self.value_of(expr).map_err(|reason| (bound, reason)),
        }
    }

    fn value_of(&'f self, expr: &'f Expr<Part>) -> Outcome<'f> {
        expr.eval_at(self.row.clock.as_ref(), &|part| self.read(part))
    }

    fn read(&'f self, part: &'f Part) -> Outcome<'f> {
        match part {
            Part::Cell(Cell::Element(_)) => Ok(self.element.borrowed()),
            Part::Cell(cell) => self.row.read(*cell),
            Part::Outer { at, is_scanned } => {
                let (value, _) = self.outer_value(*at)?;
                let bytes = match &value {
                    Value::Text(text) if *is_scanned => text.len(),
                    Value::Blob(blob) if *is_scanned => blob.len(),
                    _ => 0,
                };
                self.count_scanned(bytes).map(|()| value)
            }
            Part::Member { function, json, selector } => {
                let how = function.extraction().expect("it extracts");
                match (self.outer_value(*json)?, self.value_of(selector)?) {
                    ((Value::Null, _), _) | (_, Value::Null) => Ok(Value::Null),
                    ((Value::Text(Cow::Borrowed(json)), known), selector) => {
                        let (member, bytes) = known.members.borrow_mut().extract(json, &selector, how);
                        self.count_scanned(bytes).and(member)
                    }
                    ((other, _), selector) => {
                        self.count_scanned(if let Value::Blob(blob) = &other { blob.len() } else { 0 })?;
                        json::extract(other, &selector, how)
                    }
                }
            }
            Part::Among { needle, array } => match (self.value_of(needle)?, self.outer_value(*array)?) {
                (Value::Null, _) | (_, (Value::Null, _)) => Ok(Value::Null),
                (needle, (array, known)) => {
                    let elements = known.elements.get_or_init(|| json::element_keys(&array));
                    let mut key = String::new();
                    push_key(&mut key, &needle);
                    Ok(Value::Integer(elements.as_ref().map_err(|it| *it)?.contains(&*key).into()))
                }
            },
        }
    }

    fn count_scanned(&self, bytes: usize) -> Result<(), Failure> {
        self.scanned_bytes.update(|sum| sum + bytes);
        if self.scanned_bytes.get() > MAX_SCANNED_BYTES { Err(TOO_MUCH_WORK) } else { Ok(()) }
    }

    fn outer_value(&'f self, Shared { level, index }: Shared) -> Result<(Value<'f>, &'f Known), Failure> {
        let mut frames = std::iter::successors(Some(self), |frame| frame.outer);
        let frame = frames.find(|frame| frame.level == level).expect("its loop is open");
        let known = &frame.known[index];
        let value =
            known.value.get_or_init(|| frame.value_of(&self.shared[level][index]).map(Value::into_owned));
        Ok((value.as_ref().map_err(|it| *it)?.borrowed(), known))
    }
}
