//! Postgres's intervals: months, days and microseconds, none of which converts to another.

use std::fmt;

use super::Failure;

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

const NO_INTERVAL: Failure = "this is no interval such as '30 days'";
const TOO_LONG: Failure = "an interval is over 5,000 years";
const MAX_DAYS: f64 = 5000.0 * 366.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i64,
    pub days: i64,
    pub micros: i64,
}

impl Interval {
    /// As Postgres prints it, as people write it, or in ISO 8601.
    pub fn parse(text: &str) -> Result<Self, Failure> {
        if text.starts_with('P') {
            return Self::of_span(text.parse().map_err(|_| NO_INTERVAL)?);
        }
        let text = text.trim().trim_start_matches('@').trim_start();
        let (mut rest, sign) = text.strip_suffix(" ago").map_or((text, 1.0), |rest| (rest, -1.0));
        let mut sum = Self::default();
        loop {
            let number = take(&mut rest, |it| it.is_ascii_digit() || "+-.:".contains(it));
            let unit = take(&mut rest, |it| it.is_ascii_alphabetic());
            sum = sum.plus(match (number.parse::<f64>(), unit) {
                (Err(_), "") => Self::of_clock(number).ok_or(NO_INTERVAL)?,
                (Ok(count), "") if rest.is_empty() => Self::of_micros(SECOND).times(count)?,
                (Ok(count), "") if rest.contains(':') => Self { days: 1, ..Self::default() }.times(count)?,
                (Ok(count), _) => match Self::of_unit(unit).ok_or(NO_INTERVAL)? {
                    // A part of a year is rounded to months.
                    Self { months: months @ 12.., .. } => Self { months: 1, ..Self::default() }
                        .times((count * months as f64).round_ties_even())?,
                    unit => unit.times(count)?,
                },
                (Err(_), _) => return Err(NO_INTERVAL),
            })?;
            if rest.is_empty() {
                return sum.times(sign);
            }
        }
    }

    pub fn of_micros(micros: i64) -> Self {
        Self { micros, ..Self::default() }
    }

    pub fn of_unit(name: &str) -> Option<Self> {
        const UNITS: [(&str, [i64; 3]); 11] = [
            ("d day days", [0, 1, 0]),
            ("h hr hrs hour hours", [0, 0, HOUR]),
            ("m min mins minute minutes", [0, 0, MINUTE]),
            ("s sec secs second seconds", [0, 0, SECOND]),
            ("w week weeks", [0, 7, 0]),
            ("mon mons month months", [1, 0, 0]),
            ("y yr yrs year years", [12, 0, 0]),
            ("ms msec msecs millisecond milliseconds", [0, 0, 1000]),
            ("us usec usecs microsecond microseconds", [0, 0, 1]),
            ("decade decades", [120, 0, 0]),
            ("century centuries", [1200, 0, 0]),
        ];
        let is_named = |names: &str| names.split(' ').any(|it| it.eq_ignore_ascii_case(name));
        let (_, [months, days, micros]) = UNITS.into_iter().find(|(names, _)| is_named(names))?;
        Some(Self { months, days, micros })
    }

    /// `-04:05` or `04:05:06.7`.
    fn of_clock(text: &str) -> Option<Self> {
        let (size, sign) = text.strip_prefix('-').map_or((text, 1), |size| (size, -1));
        let mut parts = size.splitn(3, ':');
        let (hours, minutes) = (parts.next()?.parse::<u32>().ok()?, parts.next()?.parse::<u8>().ok()?);
        let seconds = parts.next().map_or(Ok(0.0), str::parse::<f64>).ok()?;
        let rest = (minutes < 60 && (0.0..=60.0).contains(&seconds))
            .then(|| i64::from(minutes) * MINUTE + (seconds * 1e6).round() as i64)?;
        Some(Self::of_micros(sign * i64::from(hours).checked_mul(HOUR)?.checked_add(rest)?))
    }

    fn of_span(span: jiff::Span) -> Result<Self, Failure> {
        let clock = jiff::SignedDuration::try_from(span.years(0).months(0).weeks(0).days(0));
        Self::default().plus(Self {
            months: i64::from(span.get_years()) * 12 + i64::from(span.get_months()),
            days: i64::from(span.get_weeks()) * 7 + i64::from(span.get_days()),
            micros: clock.map_err(|_| TOO_LONG)?.as_micros() as i64,
        })
    }

    pub fn plus(self, other: Self) -> Result<Self, Failure> {
        let (months, days) = (self.months + other.months, self.days + other.days);
        Self { months, days, micros: self.micros.saturating_add(other.micros) }.times(1.0)
    }

    /// A part of a month becomes days, of which it has 30, and a part of a day becomes hours.
    pub fn times(self, factor: f64) -> Result<Self, Failure> {
        let [months, days, micros] = [self.months, self.days, self.micros].map(|it| it as f64 * factor);
        if ![months * 30.0, days, micros / DAY as f64].iter().all(|days| days.abs() <= MAX_DAYS) {
            return Err(TOO_LONG);
        }
        let spilt_days = (months.fract() * 30e6).round() / 1e6;
        let spilt_micros = ((days.fract() + spilt_days.fract()) * DAY as f64).round() as i64;
        Ok(Self {
            months: months as i64,
            days: days as i64 + spilt_days as i64 + spilt_micros / DAY,
            micros: micros.round_ties_even() as i64 + spilt_micros % DAY,
        })
    }

    /// What Postgres compares intervals by.
    pub fn length(self) -> i64 {
        (self.months * 30 + self.days) * DAY + self.micros
    }
}

/// Splits off the leading characters that pass, and skips the separators after them.
fn take<'a>(text: &mut &'a str, passes: impl Fn(char) -> bool) -> &'a str {
    let (taken, rest) = text.split_at(text.find(|it| !passes(it)).unwrap_or(text.len()));
    *text = rest.trim_start_matches([' ', ',']);
    taken
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} mons {} days {} us", self.months, self.days, self.micros)
    }
}
