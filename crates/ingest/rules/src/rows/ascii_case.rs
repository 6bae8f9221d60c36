//! Under Postgres's collation C, `lower` and `upper` change only the letters of ASCII.

use super::tested::Tester;
use super::{BoundSelection, BoundShape, Cell};
use crate::expr::{Expr, Function as F};
use crate::fit::letter_case::{CASES, Partner, of_ascii};

/// A denial's row is filed in each combination of this many values' two forms. Any more change form with the last.
const MAX_COMBINED: usize = 5;

impl Tester<'_> {
    /// Gives that meaning to every comparison in a value.
    pub(super) fn heeding_ascii_case(&self, value: Expr<Cell>) -> Expr<Cell> {
        let Expr::Call(function, arguments) = value else { return value };
        let mut arguments = Vec::from_iter(arguments.into_iter().map(|it| self.heeding_ascii_case(it)));
        if function.compares() {
            self.heed_ascii_case(function, &mut arguments);
        }
        Expr::Call(function, arguments)
    }

    fn heed_ascii_case(&self, function: F, sides: &mut [Expr<Cell>]) {
        // `ILIKE` has one collation for both sides.
        if function != F::Like || sides.iter().all(|it| self.has_ascii_case(it) != Some(false)) {
            sides.iter_mut().for_each(|it| self.keep_to_ascii_in_both_cases(it));
        }
    }

    pub(super) fn keep_to_ascii_in_both_cases(&self, value: &mut Expr<Cell>) {
        CASES.into_iter().for_each(|case| self.keep_to_ascii(value, case));
    }

    /// Gives it to the keys and results, as far as their partners have it too. A denial misses no partner in either case.
    /// `other_forms` has those that its row is filed under for another reason, each with the place of the value that it stands in for.
    pub(super) fn in_ascii_case(
        &self,
        mut selection: BoundSelection,
        mut other_forms: Vec<(usize, Expr<Cell>)>,
        partners: impl Fn(F) -> Partner,
    ) -> Vec<BoundSelection> {
        let denies = selection.denies;
        for (nth, value) in selection.matched_values().enumerate() {
            let is_plain = !CASES.iter().any(|it| value.calls(*it));
            if is_plain && !(denies && self.has_ascii_case(value) == Some(true)) {
                continue;
            }
            for case in CASES {
                let mut other = value.clone();
                match partners(case) {
                    Partner::Exact => self.keep_to_ascii(value, case),
                    Partner::Denied if is_plain => {
                        other = as_nodes_have_it(other, case);
                        if self.has_simple_case {
                            other.simplify_case();
                        }
                        other_forms.push((nth, other));
                    }
                    _ => {
                        self.keep_to_ascii(&mut other, case);
                        other_forms.extend((denies && other != *value).then_some((nth, other)));
                    }
                }
            }
        }
        let combinations = (0..1 << other_forms.len().min(MAX_COMBINED)).map(|chosen: usize| {
            let mut counterpart = selection.clone();
            for (bit, (nth, form)) in other_forms.iter().enumerate() {
                if chosen >> bit.min(MAX_COMBINED - 1) & 1 == 1 {
                    *counterpart.matched_values().nth(*nth).expect("it is a copy") = form.clone();
                }
            }
            counterpart
        });
        combinations.collect()
    }

    fn keep_to_ascii(&self, value: &mut Expr<Cell>, case: F) {
        let Expr::Call(function, arguments) = value else { return };
        // A test decides for itself.
        if function.is_comparison() || matches!(function, F::InList | F::Like) {
            return;
        }
        if *function == case && self.has_ascii_case(&arguments[0]) == Some(true) {
            *function = of_ascii(case);
        }
        arguments.iter_mut().for_each(|it| self.keep_to_ascii(it, case));
    }

    /// Whether the text that a value is made of is under that collation. `None` if none of it has a collation.
    pub(super) fn has_ascii_case(&self, value: &Expr<Cell>) -> Option<bool> {
        match value {
            Expr::Leaf(Cell::Element(nth)) => self.ascii_elements[*nth],
            Expr::Leaf(Cell::Column(index) | Cell::Tested(index)) => {
                let (class, modifier) = *self.types.get(*index)?;
                (modifier.has_ascii_case() || class.is_collatable()).then_some(modifier.has_ascii_case())
            }
            Expr::Call(function, _) if function.gives_number() => None,
            Expr::Call(F::Case, arms) => {
                arms.chunks(2).filter_map(|it| self.has_ascii_case(it.last()?)).min()
            }
            Expr::Call(_, arguments) => arguments.iter().filter_map(|it| self.has_ascii_case(it)).min(),
            Expr::Literal(_) => None,
        }
    }
}

impl BoundSelection {
    pub(super) fn matched_values(&mut self) -> impl Iterator<Item = &mut Expr<Cell>> {
        let results = if let BoundShape::Tuple(values) = &mut self.shape { &mut values[..] } else { &mut [] };
        let arrays = self.levels.iter_mut().flat_map(|it| &mut it.expands);
        self.keys.iter_mut().chain(results).chain(arrays).map(|it| &mut it.expr)
    }
}

/// What a node makes of any text of which the source would make this one, as it makes 'éa' for 'Éa'.
fn as_nodes_have_it(text: Expr<Cell>, case: F) -> Expr<Cell> {
    let [by_source, by_node] = [of_ascii(case), case].map(|it| Expr::Call(it, vec![text.clone()]));
    Expr::Call(F::Case, vec![Expr::Call(F::Equal, vec![by_source, text.clone()]), by_node, text])
}
