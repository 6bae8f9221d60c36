//! Dates and times, from the text of `DateStyle=ISO` and `TimeZone=UTC`.

use bucketsync_model::Value;

use super::{Precision, ValueOptions};

/// `None` if the text stands as it is.
pub(super) fn date(text: &str) -> Option<Value<'static>> {
    match text {
        "infinity" => Some(Value::Text("9999-12-31".into())),
        "-infinity" => Some(Value::Text("0000-01-01".into())),
        _ => None,
    }
}

/// `None` if the text stands as it is.
pub(super) fn time(text: &str, options: ValueOptions) -> Option<Value<'static>> {
    options.timestamps_iso8601.then(|| {
        let mut out = String::with_capacity("00:00:00.000000".len());
        push_clock(&mut out, text, options.timestamp_max_precision);
        Value::Text(out.into())
    })
}

/// NULL outside the years 1 to 9999, which SQLite's date functions cannot read.
pub(super) fn timestamp(text: &str, zoned: bool, options: ValueOptions) -> Value<'_> {
    let local = match text {
        "infinity" => "9999-12-31 23:59:59",
        "-infinity" => "0000-01-01 00:00:00",
        _ => text.strip_suffix("+00").unwrap_or(text),
    };
    let Some((date, clock)) = local.split_at_checked("0000-00-00".len()) else { return Value::Null };
    let Some(clock) = clock.strip_prefix(' ').filter(|clock| !clock.ends_with("BC")) else {
        return Value::Null;
    };
    if !zoned && !options.timestamps_iso8601 {
        return Value::Text(local.into());
    }
    let mut out = String::with_capacity("0000-00-00T00:00:00.000000Z".len());
    if options.timestamps_iso8601 {
        out.push_str(date);
        out.push('T');
        push_clock(&mut out, clock, options.timestamp_max_precision);
    } else {
        out.push_str(local);
    }
    if zoned {
        out.push('Z');
    }
    Value::Text(out.into())
}

/// Whether the time is infinite, BC or after the year 9999.
#[inline]
pub(super) fn is_far(text: &str) -> bool {
    text.ends_with("BC") || text.as_bytes().get("9999".len()) != Some(&b'-')
}

/// A far timestamp, written as ordinary ones are but for its year and era.
pub(super) fn far_timestamp(text: &str, zoned: bool, options: ValueOptions) -> Option<String> {
    let (text, era) = text.strip_suffix(" BC").map_or((text, ""), |text| (text, " BC"));
    let (centuries, ordinary) = text.split_at_checked(text.find('-')?.checked_sub("9999".len())?)?;
    let Value::Text(ordinary) = timestamp(ordinary, zoned, options) else { return None };
    Some([centuries, &ordinary, era].concat())
}

/// Pads or truncates the fraction, so that values of one column sort as text.
fn push_clock(out: &mut String, clock: &str, precision: Precision) {
    let (whole, fraction) = clock.split_once('.').unwrap_or((clock, ""));
    out.push_str(whole);
    let digits = match precision {
        Precision::Seconds => return,
        Precision::Milliseconds => 3,
        Precision::Microseconds => 6,
    };
    out.push('.');
    out.extend(fraction.chars().chain(std::iter::repeat('0')).take(digits));
}
