//! Postgres's dates and timestamps, in a session whose time zone is UTC.
//!
//! Each operation is a [`Step`], which also knows [where its result crosses a value](Step::crossings). So a condition on
//! the clock can be solved for the times at which it changes.

use std::ops::Range;

use bucketsync_model::{FarTime, Value};
use jiff::civil::{self, DateTime};
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, Timestamp};

use super::Failure;
use super::interval::{DAY, Interval, SECOND};

const EPOCH: DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);
/// The years 1 to 9999. Any other time is a [`FarTime`].
const ORDINARY: Range<i128> = days(-719_162)..days(2_932_897);
/// The calendar repeats every 400 years, and so do zones before their first rule and after their last.
const CYCLE: i128 = days(146_097);
const CYCLE_MONTHS: i64 = 400 * 12;
/// The years 800 to 8999, from which a step of under a cycle leads to a time that `jiff` has.
const WORKABLE: Range<i128> = days(-427_335)..days(2_567_655);

const fn days(count: i64) -> i128 {
    count as i128 * DAY as i128
}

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
    pub micros: i128,
}

impl Time {
    /// ISO 8601, with or without a time and an offset.
    pub fn parse(text: &str) -> Result<Self, Failure> {
        Self::read(text, true)
    }

    /// MySQL can store a zero month or day, and the 31st of any month. Such a date sorts just before the next that exists.
    pub fn parse_impossible(text: &str) -> Option<Self> {
        let mut parts = text.get(.."2024-03-00".len())?.split('-').map(|it| it.parse::<i16>().ok());
        let (year, month, day) = (parts.next()??, parts.next()??, parts.next()??);
        let first = civil::Date::new(year, month.max(1).try_into().ok()?, 1).ok()?;
        let next = match day {
            _ if month == 0 || day == 0 => first,
            ..=31 if day > first.days_in_month().into() => first.last_of_month().tomorrow().ok()?,
            _ => return None,
        };
        Some(Self { kind: Kind::Local, micros: (micros_of(next.into()) - 1).into() })
    }

    /// As `date` and `timestamp` read text, which ignore an offset.
    pub fn parse_local(text: &str) -> Result<Self, Failure> {
        Self::read(text, false)
    }

    fn read(text: &str, heeds_offset: bool) -> Result<Self, Failure> {
        let Ok(pieces) = Pieces::parse(text.trim()) else {
            if let Some((ordinary, shift)) = in_an_ordinary_year(text.trim()) {
                return Self::read(&ordinary, heeds_offset)
                    .map(|it| Self { micros: it.micros + shift, ..it });
            }
            let micros = match text.to_ascii_lowercase().as_str() {
                "infinity" | "+infinity" => i128::MAX,
                "-infinity" => i128::MIN,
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
        Ok(Self { kind, micros: (local - offset.unwrap_or(0)).into() })
    }

    pub fn of_epoch(seconds: f64) -> Self {
        // Postgres has no time that is farther off.
        let seconds = if seconds.abs() < 1e15 { seconds } else { seconds * f64::INFINITY };
        Self { kind: Kind::Instant, micros: (seconds * 1e6).round() as i128 }
    }

    pub fn seconds(self) -> f64 {
        self.micros as f64 * if self.is_infinite() { f64::INFINITY } else { 1.0 } / 1e6
    }

    pub fn saturated_micros(self) -> i64 {
        self.micros.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    pub fn is_infinite(self) -> bool {
        is_infinite(self.micros)
    }

    pub fn is_far(self) -> bool {
        !ORDINARY.contains(&self.micros)
    }

    /// As conditions see a row's with `timestamps_iso8601`. Values of one kind sort as their times do.
    pub fn value(self) -> Value<'static> {
        let write = |civil: DateTime| match self.kind {
            Kind::Date => civil.date().to_string(),
            Kind::Local => format!("{civil:.6}"),
            Kind::Instant => format!("{civil:.6}Z"),
        };
        let infinity = |text, synced| FarTime { text, synced: &write(synced) }.value();
        match self.micros {
            i128::MIN => infinity("-infinity", civil::datetime(0, 1, 1, 0, 0, 0, 0)),
            i128::MAX => infinity("infinity", civil::datetime(9999, 12, 31, 23, 59, 59, 0)),
            micros if !self.is_far() => Value::Text(write(civil_of(micros as i64)).into()),
            micros => {
                let (near, shift) = workable(micros);
                let year = i128::from(civil_of(near).year()) + shift / CYCLE * 400;
                let (year, era) = if year < 1 { (1 - year, " BC") } else { (year, "") };
                let text = format!("{year:04}{}{era}", &write(civil_of(near))["2000".len()..]);
                FarTime { text: &text, synced: "" }.value()
            }
        }
    }
}

fn is_infinite(micros: i128) -> bool {
    [i128::MIN, i128::MAX].contains(&micros)
}

/// A finite time as a [workable](WORKABLE) one, and the whole cycles by which it is later than that.
fn workable(micros: i128) -> (i64, i128) {
    let cycles = match micros {
        _ if micros < WORKABLE.start => (micros - WORKABLE.start).div_euclid(CYCLE),
        _ if micros >= WORKABLE.end => (micros - WORKABLE.end) / CYCLE + 1,
        _ => 0,
    };
    ((micros - cycles * CYCLE) as i64, cycles * CYCLE)
}

/// The same for the text of a time that is BC or after 9999.
fn in_an_ordinary_year(text: &str) -> Option<(String, i128)> {
    let (text, is_bc) = text.strip_suffix(" BC").map_or((text, false), |text| (text, true));
    let (digits, rest) = text.split_once('-')?;
    let year =
        i128::from(digits.parse::<u32>().ok().filter(|year| digits.len() >= 4 && (is_bc || *year > 9999))?);
    let year = if is_bc { 1 - year } else { year };
    let ordinary = 2000 + year.rem_euclid(400);
    Some((format!("{ordinary}-{rest}"), (year - ordinary) / 400 * CYCLE))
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

    pub fn apply(&self, micros: i128) -> i128 {
        if is_infinite(micros) {
            return micros;
        }
        let (near, shift) = workable(micros);
        i128::from(self.apply_near(near)) + shift + self.whole_cycles()
    }

    /// Adds each time at which `self.apply(time) >= target` differs from a microsecond before, and perhaps some others.
    pub fn crossings(&self, target: i128, into: &mut Vec<i128>) {
        if !is_infinite(target) {
            let (near, shift) = workable(target);
            self.crossings_near(near, &mut |time| into.push(i128::from(time) + shift - self.whole_cycles()));
        }
    }

    fn whole_cycles(&self) -> i128 {
        if let Self::AddMonths(months) = self { i128::from(months / CYCLE_MONTHS) * CYCLE } else { 0 }
    }

    /// For a workable time, and without the step's whole cycles.
    fn apply_near(&self, micros: i64) -> i64 {
        match self {
            Self::AddMicros(shift) => micros + shift,
            Self::AddMonths(months) => {
                micros_of(civil_of(micros).saturating_add(Span::new().months(months % CYCLE_MONTHS)))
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
        }
    }

    fn crossings_near(&self, target: i64, add: &mut impl FnMut(i64)) {
        match self {
            Self::AddMicros(shift) => add(target - shift),
            Self::AddMonths(months) => {
                let back = Self::AddMonths(-months).apply_near(target);
                if civil_of(target).day() < 28 {
                    return add(back);
                }
                // Up to four days lead to the last of a month, and up to three have none that leads to them.
                let same_times = (0..=4).map(|days| back + days * DAY);
                same_times.flat_map(|time| [time - time.rem_euclid(DAY), time]).for_each(add);
            }
            Self::Truncate(unit) => add(match (self.apply_near(target), unit.months) {
                (start, _) if start == target => target,
                (start, 0) => start + unit.length(),
                (start, months) => Self::AddMonths(months).apply_near(start),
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
                        std::iter::once(crossing).chain((change != from).then_some(jump)).for_each(&mut *add);
                    }
                }
            }
        }
    }
}

fn offset_at(zone: &TimeZone, instant: i64) -> i64 {
    i64::from(zone.to_offset(instant_of(instant)).seconds()) * SECOND
}
