//! Evaluates the functions of time. The time is an input: nothing here reads a real clock.
//!
//! The compiler lets `now()` stand only at the start of a chain of [`Step`]s on the left of a comparison. So an expression
//! has one value for a whole stretch of time, and evaluating it also tells when that stretch ends.

use std::cell::Cell;
use std::cmp::Ordering;

use bucketsync_model::Value;

use super::calendar::{Kind, Step, Time};
use super::interval::{DAY, Interval, SECOND};
use super::scalar::{as_real, boolean, is_true, parse_number};
use super::{Expr, Failure, Function, Outcome, text};

/// A node ends a grant this long after its own clock says so. The leader has usually done it by then, in the checkpoint that
/// also begins any grant that follows on.
const GRACE: i64 = 5 * SECOND;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
/// An end is [near](Function::SlotsOf) for this long, in which rows that end within one step share a bucket. That makes up to 150
/// buckets, and with the [`GRACE`] a row is at most 9 s late.
const NEAR: i64 = 10 * MINUTE;
const NEAR_STEP: i64 = 4 * SECOND;
/// A grant of at most this length that ends on the hour is near from its start, so that a row for one day or shift is sent once.
const NEAR_ON_THE_HOUR: i64 = 25 * HOUR;
/// The slots of the rows that never end, and of those whose end is not near.
pub const LASTING_SLOT: i64 = 0;
pub const COMMON_SLOT: i64 = -1;
/// How far off an end may be, and the step to which its [deadline](Function::DeadlineOf) is then rounded down. Each step is half of the
/// distance before, so a deadline passes only if the source's clock has stood still for at least that step. There are under 500.
const DEADLINE_STEPS: [(i64, i64); 2] = [(DAY, NEAR / 2), (100 * DAY, DAY / 2)];
/// A clock is taken to be between 1970 and about the year 4000.
const CLOCK_RANGE: (i64, i64) = (0, 741_442 * DAY);
/// How many stretches of time are looked through for one row.
pub const MAX_STRETCHES: usize = 256;
pub const TOO_MANY_STRETCHES: Failure =
    "its conditions on the clock change over 256 times, or take over a million comparisons";

/// The time that expressions see, and how long what they made of it holds. Both are microseconds since 1970.
#[derive(Debug)]
pub struct Clock {
    now: Cell<i64>,
    until: Cell<i64>,
    readings: Cell<usize>,
    /// Whether a row that a lookup gives has to hold [about now](Function::AboutNow) as well.
    pub checks_grants: bool,
    /// As [`Function::WantsSpares`].
    pub wants_spares: bool,
}

impl Clock {
    pub fn at(now: i64) -> Self {
        Self {
            now: now.into(),
            until: i64::MAX.into(),
            readings: 0.into(),
            checks_grants: true,
            wants_spares: false,
        }
    }

    pub fn set(&self, now: i64) {
        self.now.set(now);
        self.until.set(i64::MAX);
    }

    fn read(&self) -> i64 {
        self.readings.update(|count| count + 1);
        self.now.get().clamp(CLOCK_RANGE.0, CLOCK_RANGE.1)
    }

    pub fn readings(&self) -> usize {
        self.readings.get()
    }

    /// The first time at which any evaluation so far may come out otherwise, or `i64::MAX`.
    pub fn until(&self) -> i64 {
        self.until.get()
    }

    fn note_change(&self, at: i64) {
        if at <= CLOCK_RANGE.1 {
            self.until.update(|until| until.min(at));
        }
    }
}

impl<Leaf> Expr<Leaf> {
    pub fn reads_clock(&self) -> bool {
        self.reads_clock_outside(None)
    }

    /// Whether it changes all the time, as `now()` does and no comparison with it does.
    pub fn is_running(&self) -> bool {
        self.reads_clock_outside(Some(Function::CompareTimes))
    }

    pub fn reads_clock_outside(&self, wrapper: Option<Function>) -> bool {
        matches!(self, Self::Call(function, arguments) if *function == Function::Now
            || Some(*function) != wrapper && arguments.iter().any(|it| it.reads_clock_outside(wrapper)))
    }
}

/// `function` must be [of time](Function::is_of_time).
pub fn call<'a, Leaf>(
    function: Function,
    arguments: &'a [Expr<Leaf>],
    clock: Option<&Clock>,
    eval: &dyn Fn(&'a Expr<Leaf>, Option<&Clock>) -> Outcome<'a>,
) -> Outcome<'a> {
    match (Evaluator { clock, eval }).call(function, arguments) {
        Ok(value) => Ok(value),
        Err(None) => Ok(Value::Null),
        Err(Some(failure)) => Err(failure),
    }
}

/// In seconds.
fn own_slot(end: i64) -> Option<i64> {
    (end < i64::MAX).then(|| (end + (-end).rem_euclid(NEAR_STEP)) / SECOND)
}

/// The error `None` is a NULL, which every function here passes on.
type Strict<T> = Result<T, Option<Failure>>;

struct Evaluator<'a, 'e, Leaf> {
    clock: Option<&'e Clock>,
    eval: &'e dyn Fn(&'a Expr<Leaf>, Option<&Clock>) -> Outcome<'a>,
}

/// A time, and the steps that are still to be applied to it. Its kind is that of the result.
struct Chain {
    start: Time,
    steps: Vec<Step>,
    is_of_clock: bool,
    /// Whether it starts at a date such as MySQL's `0000-00-00`, which can only be compared.
    is_impossible: bool,
}

impl Chain {
    fn at(start: Time) -> Self {
        Self { start, steps: Vec::new(), is_of_clock: false, is_impossible: false }
    }

    fn apply(&self, start: i128) -> i128 {
        self.steps.iter().fold(start, |micros, step| step.apply(micros))
    }

    fn end(&self) -> Time {
        Time { micros: self.apply(self.start.micros), ..self.start }
    }

    /// As [`Step::crossings`], in order.
    fn crossings(&self, mut targets: Vec<i128>) -> Vec<i128> {
        for step in self.steps.iter().rev() {
            let count = targets.len();
            (0..count).for_each(|nth| step.crossings(targets[nth], &mut targets));
            targets.drain(..count);
            targets.sort_unstable();
            targets.dedup();
        }
        targets
    }
}

impl<'a, Leaf> Evaluator<'a, '_, Leaf> {
    fn call(&self, function: Function, arguments: &'a [Expr<Leaf>]) -> Strict<Value<'a>> {
        use Function as F;
        Ok(match function {
            F::CompareTimes => boolean(self.compare(arguments)?),
            F::AsFiled => self.value(&arguments[0])?,
            F::TrueIfUnknown => match (self.eval)(&arguments[0], self.clock)? {
                Value::Null => boolean(true),
                known => known,
            },
            F::AboutNow if !self.clock()?.checks_grants => boolean(true),
            F::AboutNow => boolean(self.holds_within(&arguments[0], -GRACE, Some(GRACE))?),
            F::JustNow => boolean(self.holds_within(&arguments[0], -GRACE, Some(-GRACE))?),
            F::NowOrLater => boolean(self.holds_within(&arguments[0], 0, None)?),
            F::EndOf => match self.end_of(&arguments[0])? {
                i64::MAX => Value::Real(f64::INFINITY),
                end => Value::Real(end as f64 / 1e6),
            },
            F::OwnSlotOf => Value::Integer(own_slot(self.end_of(&arguments[0])?).ok_or(None)?),
            F::SlotsOf | F::DeadlineOf | F::LegacySlotOf | F::LegacyDeadlineOf => {
                self.file_by_end(function, arguments)?
            }
            F::WantsSpares => boolean(self.clock()?.wants_spares),
            F::Epoch => Value::Real(self.chain(&arguments[0])?.end().seconds()),
            _ if function.gives_interval() => {
                Value::Text(self.make_interval(function, arguments)?.to_string().into())
            }
            _ => match self.make_chain(function, arguments)? {
                Chain { is_of_clock: true, .. } => Err("the clock is read outside a comparison")?,
                chain => chain.end().value(),
            },
        })
    }

    fn clock(&self) -> Strict<&Clock> {
        self.clock.ok_or(Some("the time is not known"))
    }

    fn value(&self, expr: &'a Expr<Leaf>) -> Strict<Value<'a>> {
        Some((self.eval)(expr, self.clock)?).filter(|it| *it != Value::Null).ok_or(None)
    }

    fn number(&self, expr: &'a Expr<Leaf>) -> Strict<f64> {
        Ok(match self.value(expr)? {
            Value::Text(text) => as_real(&parse_number(&text)?),
            number => as_real(&number),
        })
    }

    fn compare(&self, arguments: &'a [Expr<Leaf>]) -> Strict<bool> {
        let (chain, end @ Time { micros: other, .. }) =
            (self.chain(&arguments[0])?, self.chain(&arguments[2])?.end());
        let operator = text::of(self.value(&arguments[1])?);
        let holds_at = |start| {
            operator.contains(match chain.apply(start).cmp(&other) {
                Ordering::Less => '<',
                Ordering::Equal => '=',
                Ordering::Greater => '>',
            })
        };
        let (now, holds) = (chain.start.micros, holds_at(chain.start.micros));
        if chain.is_of_clock && !end.is_infinite() {
            let mut crossings = chain.crossings(vec![other, other + 1]).into_iter();
            let change = crossings.find(|&it| it > now && holds_at(it) != holds);
            self.clock()?.note_change(change.and_then(|it| it.try_into().ok()).unwrap_or(i64::MAX));
        }
        Ok(holds)
    }

    /// Whether a condition holds at any time in a range, whose ends are counted from now.
    fn holds_within(&self, condition: &'a Expr<Leaf>, first: i64, last: Option<i64>) -> Strict<bool> {
        let clock = self.clock()?;
        let mut then = Clock::at(clock.read() + first);
        for _ in 0..MAX_STRETCHES {
            let (holds, until) = (is_true(&(self.eval)(condition, Some(&then))?), then.until());
            let unseen = last.filter(|last| until > clock.read() + last);
            if until == i64::MAX {
                return Ok(holds);
            } else if let Some(end) = if holds { Some(first) } else { unseen } {
                clock.note_change(until - end);
                return Ok(holds);
            }
            then = Clock::at(until);
        }
        Err(Some(TOO_MANY_STRETCHES))
    }

    /// The first time from now at which a condition does not hold, or `i64::MAX`.
    fn end_of(&self, condition: &'a Expr<Leaf>) -> Strict<i64> {
        let mut time = self.clock()?.read();
        for _ in 0..MAX_STRETCHES {
            let then = Clock::at(time);
            if time == i64::MAX || !is_true(&(self.eval)(condition, Some(&then))?) {
                return Ok(time);
            }
            time = then.until();
        }
        Err(Some(TOO_MANY_STRETCHES))
    }

    /// Whether a time is at most this far off.
    fn is_within(&self, time: i64, distance: i64) -> Strict<bool> {
        let clock = self.clock()?;
        let is_within = clock.read() >= time - distance;
        clock.note_change(if is_within { i64::MAX } else { time - distance });
        Ok(is_within)
    }

    fn file_by_end(&self, function: Function, conditions: &'a [Expr<Leaf>]) -> Strict<Value<'a>> {
        use Function as F;
        let end = self.end_of(&conditions[0])?;
        let is_short = || {
            let before = Clock::at(end - NEAR_ON_THE_HOUR - 1);
            matches!(function, F::LegacySlotOf | F::LegacyDeadlineOf)
                || conditions.iter().any(|it| (self.eval)(it, Some(&before)).is_ok_and(|it| !is_true(&it)))
        };
        let is_near =
            self.is_within(end, if end % HOUR == 0 && is_short() { NEAR_ON_THE_HOUR } else { NEAR })?;
        Ok(match (function, own_slot(end)) {
            (F::SlotsOf, None) => Value::Text(format!("[{LASTING_SLOT}]").into()),
            (F::SlotsOf, Some(own)) if is_near => Value::Text(format!("[{own}]").into()),
            (F::SlotsOf, Some(own)) => Value::Text(format!("[{COMMON_SLOT},{own}]").into()),
            (_, Some(own)) if is_near => Value::Integer(own),
            (F::LegacySlotOf, _) => Value::Integer(LASTING_SLOT),
            _ => Value::Integer(self.far_deadline(end)?),
        })
    }

    fn far_deadline(&self, end: i64) -> Strict<i64> {
        for (distance, step) in DEADLINE_STEPS {
            if self.is_within(end, distance)? {
                return Ok(-(end - end % step) / SECOND);
            }
        }
        Err(None)
    }

    fn chain(&self, expr: &'a Expr<Leaf>) -> Strict<Chain> {
        match expr {
            Expr::Call(function, arguments) if function.gives_time() => self.make_chain(*function, arguments),
            _ => {
                let value = self.value(expr)?;
                // The digits of 20990101 would pass for a date.
                if matches!(value, Value::Integer(_) | Value::Real(_)) {
                    Err("a number is no time; for seconds since 1970, write `to_timestamp(…)`")?;
                }
                let text = text::of(value);
                let impossible = |start| Chain { is_impossible: true, ..Chain::at(start) };
                Ok(Time::parse(&text)
                    .map(Chain::at)
                    .or_else(|why| Time::parse_impossible(&text).map(impossible).ok_or(why))?)
            }
        }
    }

    fn make_chain(&self, function: Function, arguments: &'a [Expr<Leaf>]) -> Strict<Chain> {
        use Function as F;
        let mut chain = match function {
            F::Now => {
                let start = Time { kind: Kind::Instant, micros: self.clock()?.read().into() };
                return Ok(Chain { is_of_clock: true, ..Chain::at(start) });
            }
            F::ToTimestamp => {
                let start = Time::of_epoch(self.number(&arguments[0])?);
                return Ok(Chain::at(start));
            }
            F::CastDate | F::CastTimestamp if !matches!(arguments[0], Expr::Call(it, _) if it.gives_time()) =>
            {
                let start = Time::parse_local(&text::of(self.value(&arguments[0])?))?;
                Chain::at(start)
            }
            F::CastDate | F::CastTimestamp | F::CastTimestamptz => self.chain(&arguments[0])?,
            // MySQL computes nothing from a date that does not exist.
            _ => Some(self.chain(&arguments[0])?).filter(|it| !it.is_impossible).ok_or(None)?,
        };
        let (kind, steps) = (chain.start.kind, &mut chain.steps);
        chain.start.kind = match function {
            F::CastTimestamp => Kind::Local,
            F::CastTimestamptz => Kind::Instant,
            F::CastDate => {
                steps.push(Step::Truncate(Interval::of_micros(DAY)));
                Kind::Date
            }
            F::DateTrunc => {
                steps.push(Step::truncate(&text::of(self.value(&arguments[1])?))?);
                if kind == Kind::Date { Kind::Instant } else { kind }
            }
            F::AtTimeZone => {
                let zone = Step::zone(&text::of(self.value(&arguments[1])?))?;
                steps.push(if kind == Kind::Local { Step::ToInstant(zone) } else { Step::ToLocal(zone) });
                if kind == Kind::Local { Kind::Instant } else { Kind::Local }
            }
            _ => {
                let (shift, kind) = self.shift(&arguments[1], kind)?;
                let Interval { months, days, micros } =
                    shift.times(if function == F::TimeAdd { 1.0 } else { -1.0 })?;
                steps.extend((months != 0).then_some(Step::AddMonths(months)));
                steps.push(Step::AddMicros(days * DAY + micros));
                kind
            }
        };
        Ok(chain)
    }

    /// What is added to a time of this kind, and the kind of the sum.
    fn shift(&self, expr: &'a Expr<Leaf>, kind: Kind) -> Strict<(Interval, Kind)> {
        if !matches!(expr, Expr::Call(function, _) if function.gives_interval())
            && let (Value::Integer(days), Kind::Date) = (self.value(expr)?, kind)
        {
            return Ok((Interval { days: 1, ..Interval::default() }.times(days as f64)?, Kind::Date));
        }
        Ok((self.interval(expr)?, if kind == Kind::Date { Kind::Local } else { kind }))
    }

    fn interval(&self, expr: &'a Expr<Leaf>) -> Strict<Interval> {
        match expr {
            Expr::Call(function, arguments) if function.gives_interval() => {
                self.make_interval(*function, arguments)
            }
            _ => match self.value(expr)? {
                Value::Text(text) => Ok(Interval::parse(&text)?),
                _ => Err(Some("a number is no interval: write `n * interval '1 day'`")),
            },
        }
    }

    fn make_interval(&self, function: Function, arguments: &'a [Expr<Leaf>]) -> Strict<Interval> {
        let first = self.interval(&arguments[0])?;
        Ok(match function {
            Function::IntervalAdd => first.plus(self.interval(&arguments[1])?)?,
            Function::IntervalTimes => first.times(self.number(&arguments[1])?)?,
            Function::IntervalLength => Interval::of_micros(first.length()),
            _ => first,
        })
    }
}

/// Why a constant cannot be this argument of a function of time.
pub fn check_constant(function: Function, nth: usize, constant: &Value) -> Result<(), Failure> {
    use Function as F;
    let text = text::of(constant.borrowed());
    match (function, nth, constant) {
        (.., Value::Null)
        | (F::CompareTimes, 1, _)
        | (F::TimeAdd | F::TimeSubtract, 1, Value::Integer(_)) => Ok(()),
        (F::ToTimestamp, ..) | (F::IntervalTimes, 1, _) => parse_number(&text).map(drop),
        (F::DateTrunc, 1, _) => Step::truncate(&text).map(drop),
        (F::AtTimeZone, 1, _) => Step::zone(&text).map(drop),
        _ if function.gives_interval() || nth == 1 => Interval::parse(&text).map(drop),
        _ => Time::parse(&text).map(drop),
    }
}
