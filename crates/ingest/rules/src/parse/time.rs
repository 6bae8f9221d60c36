//! Lowers Postgres's dates, intervals and clock.
//!
//! Columns have no types here, so an operator is one of time if an operand is written as a time or an interval. A comparison
//! with the clock is rearranged until the clock is alone on its left, from where the times of its changes can be solved for.

use bucketsync_model::Value;
use sqlparser::ast;

use super::logic::Logic;
use super::lower::Lowerer;
use super::query::{Condition, ItemKind, Query, Scalar, Source};
use super::scalar::{UNPLACED, refuse};
use super::sql;
use crate::diagnostic::report::{Checked, Problem, Span};
use crate::dialect::Revision;
use crate::expr::{Clock, Expr, Function as F, Interval, check_constant};

/// Each step can add to the times at which a comparison has to be tried.
const MAX_STEPS: usize = 8;

const COMPARE_IT: &str = "compare a column with the clock, as in `at > now() - interval '30 days'`, `day = current_date` or \
                          `at >= date_trunc('month', now())`";

fn misplaced_clock(span: &Span) -> Problem {
    Problem::new(
        span.clone(),
        "the clock can only be shifted, truncated and compared with a time",
        COMPARE_IT,
    )
}

/// Refuses a value that changes all the time, since every row would have to be sent again and again.
pub fn check_still(value: &Scalar, span: &Span) -> Checked<()> {
    if value.is_running() { Err(misplaced_clock(span)) } else { Ok(()) }
}

/// [`check_still`] for all of a query but its tests.
pub fn check_values(query: &Query) -> Checked<()> {
    for item in &query.items {
        if let ItemKind::Value { value, .. } = &item.kind {
            check_still(value, &item.span)?;
        }
    }
    query.sources.0.iter().try_for_each(|source| match source {
        Source::Table(_) => Ok(()),
        Source::Each { array, span, .. } if array.reads_clock() => Err(misplaced_clock(span)),
        Source::Each { .. } => Ok(()),
        Source::Tree(tree) => {
            tree.arms().flat_map(|it| &it.values).try_for_each(|it| check_still(it, &tree.span))
        }
    })
}

impl Scalar {
    fn gives(&self, is_wanted: fn(F) -> bool) -> bool {
        matches!(self, Expr::Call(function, arguments) if is_wanted(*function)
            || matches!(function, F::Coalesce | F::Case | F::Nullif) && arguments.iter().any(|it| it.gives(is_wanted)))
    }

    pub fn wrapped(self, function: F) -> Self {
        Expr::Call(function, vec![self])
    }

    /// With each comparison left to the source's clock alone.
    pub fn as_filed(&self) -> Self {
        match self {
            Expr::Call(F::CompareTimes, _) if self.reads_clock() => self.clone().wrapped(F::AsFiled),
            Expr::Call(function, arguments) => {
                Expr::Call(*function, arguments.iter().map(Self::as_filed).collect())
            }
            _ => self.clone(),
        }
    }

    /// Prepares it for a `NOT` that takes NULL as false. As in Postgres, that must not make an unknown time pass.
    pub fn prepare_negation(&mut self, logic: Logic) {
        match self {
            _ if logic != Logic::TwoValued => {}
            Expr::Call(F::And | F::Or | F::Not, operands) => {
                operands.iter_mut().for_each(|it| it.prepare_negation(logic));
            }
            Expr::Call(F::TrueIfUnknown, operand) => *self = operand.remove(0),
            _ if self.is_time_test() => *self = std::mem::replace(self, Expr::NULL).wrapped(F::TrueIfUnknown),
            _ => {}
        }
    }

    /// In two-valued logic, the three-valued operators come only from tests of times.
    fn is_time_test(&self) -> bool {
        match self {
            Expr::Call(F::Equal, sides) if sides[0].gives(F::gives_time) => true,
            // A `coalesce` of one value is the operand of `IS TRUE` or a relative.
            Expr::Call(function, arguments) if tells_null_from_false(*function) && arguments.len() > 1 => {
                arguments.iter().any(Self::is_time_test)
            }
            _ => matches!(self, Expr::Call(F::CompareTimes | F::SqlAnd | F::SqlOr | F::SqlNot, _)),
        }
    }

    /// Gives Postgres's logic to the operators above a test of times, for use as a value. Returns whether it has such a test.
    pub fn keep_unknown_times(&mut self) -> bool {
        match self {
            Expr::Call(F::TrueIfUnknown, operand) => *self = operand.remove(0),
            Expr::Call(function @ (F::And | F::Or | F::Not), operands) => {
                let has_test = operands.iter_mut().fold(false, |found, it| it.keep_unknown_times() | found);
                if has_test {
                    *function = match function {
                        F::And => F::SqlAnd,
                        F::Or => F::SqlOr,
                        _ => F::SqlNot,
                    };
                }
            }
            _ => {}
        }
        self.is_time_test()
    }
}

pub fn tells_null_from_false(function: F) -> bool {
    matches!(function, F::Equal | F::NotEqual | F::Is | F::Coalesce | F::Nullif | F::Case)
}

impl Condition {
    /// As [`Scalar::prepare_negation`].
    pub fn prepare_negation(&mut self, logic: Logic) {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().for_each(|it| it.prepare_negation(logic)),
            Self::Not(inner) => inner.prepare_negation(logic),
            Self::Test(test) => test.value.prepare_negation(logic),
            Self::Present(..) | Self::Subquery { .. } => {}
        }
    }
}

pub fn cast(data_type: &ast::DataType) -> Option<F> {
    Some(match data_type.to_string().to_ascii_lowercase().as_str() {
        "date" => F::CastDate,
        "timestamp" | "timestamp without time zone" => F::CastTimestamp,
        "timestamptz" | "timestamp with time zone" => F::CastTimestamptz,
        "interval" => F::CastInterval,
        _ => return None,
    })
}

/// The orderings under which a comparison holds.
fn operator(function: F) -> Option<&'static str> {
    Some(match function {
        F::Equal => "=",
        F::NotEqual => "<>",
        F::Less => "<",
        F::LessOrEqual => "<=",
        F::Greater => ">",
        F::GreaterOrEqual => ">=",
        _ => return None,
    })
}

fn mirrored(operator: &'static str) -> &'static str {
    match operator {
        "<" => ">",
        "<=" => ">=",
        ">" => "<",
        ">=" => "<=",
        symmetric => symmetric,
    }
}

fn is_interval(value: &Scalar) -> bool {
    value.gives(F::gives_interval)
}

fn is_time(value: &Scalar) -> bool {
    value.gives(F::gives_time)
}

/// Whether an operator on it is one of time.
pub fn is_temporal(value: &Scalar) -> bool {
    is_time(value) || is_interval(value) || value.is_running()
}

fn as_number(value: &Scalar) -> Option<f64> {
    match value.as_literal()? {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Real(real) => Some(*real),
        _ => None,
    }
}

fn constant_interval(value: &Scalar) -> Option<Interval> {
    match value.eval(&|_| Err("it is no constant")).ok()? {
        Value::Text(text) => Interval::parse(&text).ok(),
        _ => None,
    }
}

fn is_length(value: &Scalar) -> bool {
    is_interval(value) || constant_interval(value).is_some()
}

/// Whether a subtraction that is compared with `other` is of two times, and not of a time and a length.
fn is_difference(sides: &[Scalar], other: &Scalar) -> bool {
    let counts_days = as_number(other).is_some() && is_time(&sides[0]);
    let is_shift = is_time(other) || is_length(&sides[1]) || as_number(&sides[1]).is_some();
    !is_shift && (is_length(other) || counts_days || is_time(&sides[1]))
}

/// How many steps lead from `now()` to it, if it is such a chain.
fn steps_from_clock(value: &Scalar) -> Option<usize> {
    match value {
        Expr::Call(F::Now, _) => Some(0),
        Expr::Call(function, arguments) if function.gives_time() && *function != F::ToTimestamp => {
            steps_from_clock(&arguments[0])
                .filter(|_| !arguments[1..].iter().any(Expr::reads_clock))
                .map(|it| it + 1)
        }
        _ => None,
    }
}

/// The sign of `a - b`, if it never changes.
fn fixed_order(a: &Scalar, b: &Scalar) -> Option<i64> {
    let ahead = |a: &Scalar, b: &Scalar| match a {
        Expr::Call(function @ (F::TimeAdd | F::TimeSubtract), sum) if sum[0] == *b => {
            let days = as_number(&sum[1]).map(|days| Interval { days: days as i64, ..Interval::default() });
            let Interval { months, days, micros } = days.or_else(|| constant_interval(&sum[1]))?;
            let (least, most) =
                (months.min(days).min(micros).signum(), months.max(days).max(micros).signum());
            (most - least < 2)
                .then_some((least + most).signum() * if *function == F::TimeAdd { 1 } else { -1 })
        }
        _ => (a == b).then_some(0),
    };
    ahead(a, b).or_else(|| ahead(b, a).map(|sign| -sign))
}

impl Lowerer<'_, '_, '_> {
    /// Constants are checked but not folded, which would lose their type.
    pub fn time_call(&mut self, function: F, arguments: impl Into<Vec<Scalar>>) -> Checked<Scalar> {
        let mut arguments = arguments.into();
        let takes_time = (function.gives_time() || function == F::Epoch) && function != F::ToTimestamp;
        if let Some(first) = arguments.first_mut().filter(|_| takes_time) {
            *first = match std::mem::replace(first, Expr::NULL) {
                // Postgres gives a constant this type, whatever its text looks like.
                time @ Expr::Literal(_) if function == F::AtTimeZone => {
                    self.time_call(F::CastTimestamptz, [time])?
                }
                time => self.read_as_time(time)?,
            };
        }
        let fails = |reason| Problem::new(UNPLACED, reason, "correct the constant");
        for (nth, argument) in arguments.iter().enumerate() {
            argument.as_literal().map_or(Ok(()), |it| check_constant(function, nth, it)).map_err(fails)?;
        }
        self.report.reads_clock |= arguments.iter().any(Expr::reads_clock);
        let call = self.copied(Expr::Call(function, arguments), &UNPLACED)?;
        let trial = match steps_from_clock(&call) {
            Some(steps) if steps > MAX_STEPS => {
                return refuse("the clock goes through more than 8 operations", "add the intervals up first");
            }
            Some(_) => Expr::Call(F::CompareTimes, vec![call.clone(), Expr::text("="), Expr::text("epoch")]),
            None => call.clone(),
        };
        if !trial.any_leaf(|_| true) && !trial.is_running() {
            trial.eval_at(Some(&Clock::at(0)), &|_| Ok(Value::Null)).map_err(fails)?;
        }
        Ok(call)
    }

    /// Marks the constants at the end of 9999 that a column is compared with. Earlier revisions, like PowerSync, take them for `infinity` too.
    pub fn keep_finite(&mut self, function: F, arguments: &mut [Scalar]) {
        if self.context.revision < Revision::Deadlines
            || !(function.is_comparison() || matches!(function, F::InList | F::Nullif))
            || arguments.iter().any(|it| matches!(it, Expr::Call(function, _) if !function.knows_far_times()))
        {
            return;
        }
        for argument in arguments {
            if matches!(argument.as_literal(), Some(Value::Text(text)) if text.starts_with("9999-12-31")) {
                *argument = argument.clone().wrapped(F::Finite);
            }
        }
    }

    /// Where a time is wanted, `due + 7` and `start + length` are sums of times.
    fn read_as_time(&mut self, value: Scalar) -> Checked<Scalar> {
        match value {
            Expr::Call(F::Add, sides) => self.time_call(F::TimeAdd, sides),
            Expr::Call(F::Subtract, sides) => self.time_call(F::TimeSubtract, sides),
            Expr::Call(function @ (F::Coalesce | F::Case), arguments) => {
                self.map_results(function, arguments, Self::read_as_time)
            }
            _ if is_interval(&value) => refuse("this is an interval, where a time is needed", COMPARE_IT),
            _ => Ok(value),
        }
    }

    /// Maps each value that a `CASE` or a `coalesce` can give.
    fn map_results(
        &mut self,
        function: F,
        arguments: Vec<Scalar>,
        mut map: impl FnMut(&mut Self, Scalar) -> Checked<Scalar>,
    ) -> Checked<Scalar> {
        let count = arguments.len();
        let arguments = arguments.into_iter().enumerate().map(|(nth, argument)| {
            let is_condition = function == F::Case && nth.is_multiple_of(2) && nth + 1 < count;
            if is_condition { Ok(argument) } else { map(self, argument) }
        });
        Ok(Expr::Call(function, arguments.collect::<Checked<_>>()?))
    }

    /// For the forms that have syntax of their own.
    pub fn time_syntax(&mut self, expr: &ast::Expr) -> Checked<Option<Scalar>> {
        let (function, arguments) = match expr {
            ast::Expr::Interval(ast::Interval {
                value,
                leading_field,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }) => match (self.scalar(value)?.as_literal(), leading_field) {
                (Some(Value::Text(text)), None) => (F::CastInterval, vec![Expr::text(text)]),
                (Some(Value::Text(count)), Some(unit)) if count.parse::<i64>().is_ok() => {
                    (F::CastInterval, vec![Expr::text(&format!("{count} {unit}"))])
                }
                _ => {
                    return refuse(
                        "this is not how Postgres writes an interval",
                        "write `interval '30 days'`",
                    );
                }
            },
            ast::Expr::TypedString(ast::TypedString { data_type, value, .. })
                if let Some((function, text)) = cast(data_type).zip(value.clone().into_string()) =>
            {
                (function, vec![Expr::text(&text)])
            }
            ast::Expr::AtTimeZone { timestamp, time_zone } => {
                (F::AtTimeZone, vec![self.scalar(timestamp)?, self.scalar(time_zone)?])
            }
            ast::Expr::Extract { field: ast::DateTimeField::Epoch, expr, .. } => {
                (F::Epoch, vec![self.scalar(expr)?])
            }
            ast::Expr::Extract { .. } => return no_part_of_a_time(),
            _ => return Ok(None),
        };
        self.time_call(function, arguments).map(Some)
    }

    /// `None` if no function of time has this name.
    pub fn time_function(&mut self, name: &str, call: &ast::Function) -> Checked<Option<Scalar>> {
        let now = Expr::Call(F::Now, Vec::new());
        let arguments = match name {
            "current_timestamp" | "localtimestamp" | "current_date"
                if call.args == ast::FunctionArguments::None =>
            {
                Vec::new()
            }
            "current_time" | "localtime" | "timeofday" => {
                return refuse(
                    "a time of day comes round for ever, so rows cannot be indexed by it",
                    COMPARE_IT,
                );
            }
            "age" => return refuse("`age` is not supported", COMPARE_IT),
            "make_interval" => return self.make_interval(call).map(Some),
            "now"
            | "transaction_timestamp"
            | "statement_timestamp"
            | "clock_timestamp"
            | "current_timestamp"
            | "localtimestamp"
            | "current_date"
            | "date"
            | "date_trunc"
            | "date_part"
            | "timezone"
            | "to_timestamp" => self.arguments_of(call)?,
            _ => return Ok(None),
        };
        let lowered = match (name, &arguments[..]) {
            ("current_date", []) => self.time_call(F::CastDate, [now]),
            ("localtimestamp", []) => self.time_call(F::CastTimestamp, [now]),
            ("date", [_]) => self.time_call(F::CastDate, arguments),
            ("to_timestamp", [_]) => self.time_call(F::ToTimestamp, arguments),
            ("timezone", [zone, time]) => self.time_call(F::AtTimeZone, [time.clone(), zone.clone()]),
            ("date_part", [part, time]) if *part == Expr::text("epoch") => {
                self.time_call(F::Epoch, [time.clone()])
            }
            ("date_part", _) => no_part_of_a_time(),
            ("date_trunc", [unit, time]) => self.time_call(F::DateTrunc, [time.clone(), unit.clone()]),
            ("date_trunc", [unit, time, zone]) => {
                let is_short = |unit: &str| Interval::of_unit(unit).is_some_and(|it| it.micros > 0);
                if !matches!(unit.as_literal(), Some(Value::Text(unit)) if !is_short(unit)) {
                    return refuse(
                        "with a time zone, the unit must be 'day' or longer",
                        "leave the zone out",
                    );
                }
                let instant = self.time_call(F::CastTimestamptz, [time.clone()])?;
                let local = self.time_call(F::AtTimeZone, [instant, zone.clone()])?;
                let start = self.time_call(F::DateTrunc, [local, unit.clone()])?;
                self.time_call(F::AtTimeZone, [start, zone.clone()])
            }
            ("date" | "to_timestamp" | "timezone" | "date_trunc", _) | (_, [_, ..]) => {
                refuse(format!("`{name}` has the wrong number of arguments"), COMPARE_IT)
            }
            _ => self.time_call(F::Now, []),
        };
        lowered.map(Some)
    }

    /// SQLite's `unixepoch()`, if that is what the arguments make it.
    pub fn unixepoch_of_clock(&mut self, arguments: &[Scalar]) -> Checked<Option<Scalar>> {
        let time = match arguments {
            [time] if time.is_running() => time.clone(),
            _ if arguments.is_empty() || arguments == [Expr::text("now")] => Expr::Call(F::Now, Vec::new()),
            _ => return Ok(None),
        };
        let second = self.time_call(F::DateTrunc, [time, Expr::text("second")])?;
        self.time_call(F::Epoch, [second]).map(Some)
    }

    fn make_interval(&mut self, call: &ast::Function) -> Checked<Scalar> {
        const UNITS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let (mut positional, mut units) = (call.clone(), Vec::new());
        if let ast::FunctionArguments::List(list) = &mut positional.args {
            for (nth, argument) in list.args.iter_mut().enumerate() {
                units.push(UNITS.get(nth));
                if let ast::FunctionArg::Named { name, arg, .. } = argument {
                    units[nth] = UNITS.iter().find(|it| **it == sql::name(name));
                    *argument = ast::FunctionArg::Unnamed(arg.clone());
                }
            }
        }
        let mut sum = None;
        for (count, unit) in self.arguments_of(&positional)?.into_iter().zip(units) {
            let Some(unit) = unit else {
                return refuse("`make_interval` has no such argument", format!("use {}", UNITS.join(", ")));
            };
            let part = self.time_call(F::IntervalTimes, [Expr::text(&format!("1 {unit}")), count])?;
            sum = Some(match sum {
                Some(sum) => self.time_call(F::IntervalAdd, [sum, part])?,
                None => part,
            });
        }
        sum.map_or_else(|| self.time_call(F::CastInterval, [Expr::text("0")]), Ok)
    }

    /// Lowers an operator that has a [temporal](is_temporal) operand. `None` if it means what it does for other values.
    pub fn time_operator(
        &mut self,
        function: F,
        operands: &[Scalar],
        span: &Span,
    ) -> Checked<Option<Scalar>> {
        let lowered = match (function, operands) {
            (F::InList, [needle, items @ ..]) => {
                let tests =
                    items.iter().map(|item| self.call(F::Equal, vec![needle.clone(), item.clone()], span));
                let tests = tests.collect::<Checked<Vec<_>>>()?;
                // The dialect's own OR can be split into branches, and SQL's keeps a NULL.
                let any = Expr::Call(F::SqlOr, tests.clone());
                Ok(if self.sources.is_local(&any) {
                    any
                } else {
                    Expr::Call(self.context.logic.connectives().or, tests)
                })
            }
            (F::InJson, [needle, _]) if !matches!(needle, Expr::Call(F::CastDate, _)) => {
                refuse("of times, only a date can be looked for in an array", "cast it with `::date`")
            }
            (_, [a, b]) if let Some(operator) = operator(function) => {
                self.compare_times(a.clone(), operator, b.clone())
            }
            (F::Add | F::Subtract | F::Multiply | F::Divide, [a, b])
                if [a, b].into_iter().any(|it| is_time(it) || is_interval(it)) =>
            {
                self.time_arithmetic(function, a.clone(), b.clone())
            }
            _ => return Ok(None),
        };
        lowered
            .map(Some)
            .map_err(|it| if it.span == UNPLACED { Problem { span: span.clone(), ..it } } else { it })
    }

    fn time_arithmetic(&mut self, function: F, a: Scalar, b: Scalar) -> Checked<Scalar> {
        match (function, is_interval(&a), is_interval(&b)) {
            (F::Add, true, true) => self.time_call(F::IntervalAdd, [a, b]),
            (F::Subtract, is_difference, true) if is_difference || a == Expr::integer(0) => {
                let negated = self.time_call(F::IntervalTimes, [b, Expr::integer(-1)])?;
                if is_difference { self.time_call(F::IntervalAdd, [a, negated]) } else { Ok(negated) }
            }
            (F::Add, is_swapped, _) if is_swapped || is_time(&b) => self.time_call(F::TimeAdd, [b, a]),
            (F::Add, ..) => self.time_call(F::TimeAdd, [a, b]),
            (F::Subtract, ..) => self.time_call(F::TimeSubtract, [a, b]),
            (F::Multiply, true, false) => self.time_call(F::IntervalTimes, [a, b]),
            (F::Multiply, false, true) => self.time_call(F::IntervalTimes, [b, a]),
            (F::Divide, true, false) => {
                let factor = self.build(F::Divide, [Expr::literal(Value::Real(1.0)), b])?;
                self.time_call(F::IntervalTimes, [a, factor])
            }
            _ => refuse(
                "only an interval can be multiplied or divided, and by a number",
                "write `n * interval '1 day'`",
            ),
        }
    }

    fn compare_times(&mut self, a: Scalar, operator: &'static str, b: Scalar) -> Checked<Scalar> {
        let is_choice = |it: &Scalar| matches!(it, Expr::Call(F::Coalesce | F::Case, _)) && it.is_running();
        let rank =
            |it: &Scalar| (is_choice(it), it.is_running(), !is_interval(it) && as_number(it).is_none());
        if rank(&b) > rank(&a) {
            return self.compare_times(b, mirrored(operator), a);
        }
        let b = match (&a, b.as_literal()) {
            // As in Postgres, a constant takes the other side's type.
            (Expr::Call(cast @ (F::CastDate | F::CastTimestamp), _), Some(Value::Text(_))) => {
                self.time_call(*cast, [b])?
            }
            _ => self.copied(b, &UNPLACED)?,
        };
        let is_running = a.is_running();
        match a {
            Expr::Call(F::Coalesce, mut choices) if is_running => {
                let rest = choices.split_off(choices.iter().position(Expr::is_running).unwrap_or_default());
                let Ok([clock]) = <[Scalar; 1]>::try_from(rest) else {
                    return Err(misplaced_clock(&UNPLACED));
                };
                // A comparison is NULL only if one of its sides is.
                let tests =
                    choices.into_iter().chain([clock]).map(|it| self.compare_times(it, operator, b.clone()));
                Ok(Expr::Call(F::Coalesce, tests.collect::<Checked<_>>()?).wrapped(F::SqlOr))
            }
            Expr::Call(F::Case, arguments) if is_running => {
                let compare = |lowerer: &mut Self, result| lowerer.compare_times(result, operator, b.clone());
                Ok(self.map_results(F::Case, arguments, compare)?.wrapped(F::SqlOr))
            }
            _ if b.is_running() => match fixed_order(&a, &b) {
                Some(sign) => {
                    Ok(Expr::integer(operator.contains(['<', '=', '>'][(sign + 1) as usize]).into()))
                }
                None => refuse("the clock is on both sides of this comparison", COMPARE_IT),
            },
            // `now() - at < interval '1 day'`, and `due - current_date <= 7`.
            Expr::Call(F::TimeSubtract | F::Subtract, mut sides) if is_difference(&sides, &b) => {
                let length = if is_length(&b) { self.time_call(F::IntervalLength, [b])? } else { b };
                let (start, end) = (sides.remove(1), sides.remove(0));
                let (end, start) = match end.is_running() {
                    true => (self.time_call(F::TimeSubtract, [end, length])?, start),
                    false => (end, self.time_call(F::TimeAdd, [start, length])?),
                };
                self.compare_times(end, operator, start)
            }
            Expr::Call(function, _) if is_running && !function.gives_time() => {
                self.compare_seconds(a, operator, b)
            }
            _ if is_running && steps_from_clock(&a).is_none() => Err(misplaced_clock(&UNPLACED)),
            // Equal times then have equal text, and so can be a bucket's key.
            _ if !is_running && operator == "=" => {
                let sides =
                    [self.time_call(F::CastTimestamptz, [a])?, self.time_call(F::CastTimestamptz, [b])?];
                Ok(Expr::Call(F::Equal, sides.into()))
            }
            _ => {
                let sides = [self.read_as_time(a)?, Expr::text(operator), self.read_as_time(b)?];
                self.time_call(F::CompareTimes, sides)
            }
        }
    }

    /// Moves the arithmetic around `extract(epoch FROM now())` to the other side.
    fn compare_seconds(&mut self, seconds: Scalar, operator: &'static str, other: Scalar) -> Checked<Scalar> {
        let Expr::Call(function, mut operands) = seconds else { return Err(misplaced_clock(&UNPLACED)) };
        let is_first = operands.first().is_some_and(Expr::is_running);
        operands.sort_by_key(Expr::is_running);
        let (Some(running), still) = (operands.pop(), operands.pop()) else {
            return Err(misplaced_clock(&UNPLACED));
        };
        let (operator, other) = match (function, still) {
            (F::Epoch, _) => {
                let is_difference = matches!(&running, Expr::Call(F::TimeSubtract, sides)
                    if !is_interval(&sides[1]) && sides[1].as_literal().is_none());
                let other = match is_difference {
                    true => self.time_call(F::IntervalTimes, [Expr::text("1 second"), other])?,
                    false => self.time_call(F::ToTimestamp, [other])?,
                };
                return self.compare_times(running, operator, other);
            }
            (F::Add, Some(term)) => (operator, self.build(F::Subtract, [other, term])?),
            (F::Subtract, Some(term)) if is_first => (operator, self.build(F::Add, [other, term])?),
            (F::Subtract, Some(term)) => (mirrored(operator), self.build(F::Subtract, [term, other])?),
            (F::Multiply, Some(factor)) if let Some(factor) = as_number(&factor).filter(|it| *it > 0.0) => {
                (operator, self.build(F::Divide, [other, Expr::literal(Value::Real(factor))])?)
            }
            (F::CastInteger | F::CastReal | F::CastNumeric, _) => {
                return refuse("the clock cannot be cast to a number", "leave the cast out");
            }
            _ => return Err(misplaced_clock(&UNPLACED)),
        };
        self.compare_seconds(running, operator, other)
    }
}

fn no_part_of_a_time<T>() -> Checked<T> {
    refuse(
        "of the parts of a time, only `epoch` is supported",
        "for the same year or month, write `date_trunc('month', at) = date_trunc('month', now())`",
    )
}
