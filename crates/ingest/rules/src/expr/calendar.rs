//! Postgres's dates and timestamps, in a session whose time zone is UTC.
//!
//! Each operation is a [`Step`], which also knows [where its result crosses a value](Step::crossings). So a condition on
//! the clock can be solved for the times at which it changes.

use bucketsync_model::Value;
use jiff::civil::{self, DateTime};
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, Timestamp};

use super::Failure;
use super::interval::{DAY, Interval, SECOND};

const EPOCH: DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);
/// From the year 1 to the last day but two of 9999. Rows have the days beyond for the infinities.
const FINITE: std::ops::Range<i64> = -719_162 * DAY..2_932_895 * DAY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Date,
    /// `timestamp`.
    Local,
    /// `timestamptz`.
    Instant,
}

#[derive(Clone, Copy, Debug)]
pub struct Time {
    pub kind: Kind,
    /// Since 1970. The least and the greatest are the infinities.
    pub micros: i64,
}

impl Time {
    /// ISO 8601, with or without a time and an offset.
    pub fn parse(text: &str) -> Result<Self, Failure> {
        Self::read(text, true)
    }

    /// As `date` and `timestamp` read text, which ignore an offset.
    pub fn parse_local(text: &str) -> Result<Self, Failure> {
        Self::read(text, false)
    }

    fn read(text: &str, heeds_offset: bool) -> Result<Self, Failure> {
        let Ok(pieces) = Pieces::parse(text.trim()) else {
            let micros = match text.to_ascii_lowercase().as_str() {
                "infinity" | "+infinity" => i64::MAX,
                "-infinity" => i64::MIN,
                "epoch" => 0,
                "now" | "today" | "tomorrow" | "yesterday" => {
                    return Err(
                        "the clock is read by `now()` and `current_date`, and not by a word in quotes",
                    );
                }
                _ => return Err("this is no time such as '2024-03-06' or '2024-03-06 13:47:00Z'"),
            };
            return Ok(Self { kind: Kind::Date, micros });
        };
        let offset =
            pieces.to_numeric_offset().filter(|_| heeds_offset).map(|it| i64::from(it.seconds()) * SECOND);
        let kind = match (pieces.time(), offset) {
            (None, _) => Kind::Date,
            (_, None) => Kind::Local,
            _ => Kind::Instant,
        };
        let local = micros_of(pieces.date().to_datetime(pieces.time().unwrap_or_default()));
        Ok(Self { kind, micros: bounded(local - offset.unwrap_or(0)) })
    }

    pub fn of_epoch(seconds: f64) -> Self {
        Self { kind: Kind::Instant, micros: bounded((seconds * 1e6).round() as i64) }
    }

    /// As a row has it with `timestamps_iso8601`. Values of one kind sort as their text does.
    pub fn value(self) -> Value<'static> {
        let civil = match self.micros {
            i64::MIN => civil::datetime(0, 1, 1, 0, 0, 0, 0),
            i64::MAX => civil::datetime(9999, 12, 31, 23, 59, 59, 0),
            finite => civil_of(finite),
        };
        Value::Text(match self.kind {
            Kind::Date => civil.date().to_string().into(),
            Kind::Local => format!("{civil:.6}").into(),
            Kind::Instant => format!("{civil:.6}Z").into(),
        })
    }
}

fn bounded(micros: i64) -> i64 {
    match micros {
        _ if micros < FINITE.start => i64::MIN,
        _ if micros >= FINITE.end => i64::MAX,
        finite => finite,
    }
}

fn micros_of(civil: DateTime) -> i64 {
    civil.duration_since(EPOCH).as_micros() as i64
}

fn civil_of(micros: i64) -> DateTime {
    EPOCH.saturating_add(SignedDuration::from_micros(micros))
}

fn instant_of(micros: i64) -> Timestamp {
    Timestamp::from_microsecond(micros).unwrap_or(Timestamp::MAX)
}

#[derive(Clone, Debug)]
pub enum Step {
    AddMicros(i64),
    /// A day that the month lacks becomes its last, so a later time can give an earlier one.
    AddMonths(i64),
    /// Down to the start of a unit.
    Truncate(Interval),
    ToLocal(TimeZone),
    /// Of a local time that a change of offset skips or repeats, it takes the later reading.
    ToInstant(TimeZone),
}

impl Step {
    pub fn truncate(unit: &str) -> Result<Self, Failure> {
        let quarter =
            unit.eq_ignore_ascii_case("quarter").then_some(Interval { months: 3, ..Interval::default() });
        let unit = quarter.or_else(|| Interval::of_unit(unit)).filter(|it| it.months <= 120);
        unit.map(Self::Truncate)
            .ok_or("this is no unit such as 'hour', 'day', 'week', 'month', 'quarter' or 'year'")
    }

    /// Postgres reads some names without a `/`, such as CET, as fixed offsets, and `+02` as west of Greenwich.
    pub fn zone(name: &str) -> Result<TimeZone, Failure> {
        let is_clear = name.contains('/') || ["UTC", "GMT"].iter().any(|it| it.eq_ignore_ascii_case(name));
        let zone = TimeZone::get(name).ok().filter(|it| is_clear && !it.is_unknown());
        zone.ok_or("this is no time zone such as 'Europe/Berlin' or 'UTC'")
    }

    pub fn apply(&self, micros: i64) -> i64 {
        if !FINITE.contains(&micros) {
            return bounded(micros);
        }
        bounded(match self {
            Self::AddMicros(shift) => micros + shift,
            Self::AddMonths(months) => {
                let sum = Span::new().try_months(*months).and_then(|it| civil_of(micros).checked_add(it));
                sum.map_or(months.signum() * i64::MAX, micros_of)
            }
            // 1970 began on a Thursday, and weeks begin on Monday.
            Self::Truncate(unit @ Interval { months: 0, .. }) => {
                micros - (micros + 3 * DAY).rem_euclid(unit.length())
            }
            Self::Truncate(Interval { months, .. }) => {
                let civil = civil_of(micros);
                let month = (i64::from(civil.year()) * 12 + i64::from(civil.month()) - 1) / months * months;
                micros_of(civil::date((month / 12) as i16, (month % 12 + 1) as i8, 1).into())
            }
            Self::ToLocal(zone) => micros + offset_at(zone, micros),
            Self::ToInstant(zone) => zone
                .to_ambiguous_timestamp(civil_of(micros))
                .later()
                .map_or(i64::MAX, Timestamp::as_microsecond),
        })
    }

    /// Adds each time at which `self.apply(time) >= target` differs from a microsecond before, and perhaps some others.
    pub fn crossings(&self, target: i64, into: &mut Vec<i64>) {
        if !FINITE.contains(&target) {
            return;
        }
        match self {
            Self::AddMicros(shift) => into.push(target - shift),
            Self::AddMonths(months) => {
                let back = Self::AddMonths(-months).apply(target);
                if civil_of(target).day() < 28 || !FINITE.contains(&back) {
                    return into.push(back);
                }
                // Up to four days lead to the last of a month, and up to three have none that leads to them.
                let same_times = (0..=4).map(|days| back + days * DAY);
                into.extend(same_times.flat_map(|time| [time - time.rem_euclid(DAY), time]));
            }
            Self::Truncate(unit) => into.push(match (self.apply(target), unit.months) {
                (start, _) if start == target => target,
                (start, 0) => start + unit.length(),
                (start, months) => Self::AddMonths(months).apply(start),
            }),
            Self::ToLocal(zone) | Self::ToInstant(zone) => {
                let (from, until) = (target - 2 * DAY, target + 2 * DAY);
                let changes = zone.following(instant_of(from)).map(|it| it.timestamp().as_microsecond());
                for change in std::iter::once(from).chain(changes.take_while(|it| *it < until)) {
                    for offset in [change - SECOND, change].map(|it| offset_at(zone, it)) {
                        let (crossing, jump) = match self {
                            Self::ToLocal(_) => (target - offset, change),
                            _ => (target + offset, change + offset),
                        };
                        into.extend(std::iter::once(crossing).chain((change != from).then_some(jump)));
                    }
                }
            }
        }
    }
}

fn offset_at(zone: &TimeZone, instant: i64) -> i64 {
    i64::from(zone.to_offset(instant_of(instant)).seconds()) * SECOND
}
