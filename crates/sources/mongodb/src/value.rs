//! BSON values as sync rules see them, which is as PowerSync Service gives them.

use std::borrow::Cow;
use std::fmt::Write;

use bigdecimal::BigDecimal;
use bucketsync_model::{Document, FarTime, Subtyped, Tag, Tagged, Value, WideNumber};
use bucketsync_source_api::{Collation, Folding, RowDecoder, TypeModifier, ValueOptions};
use mongodb::bson::error::Result;
use mongodb::bson::raw::{RawBinaryRef, RawElement};
use mongodb::bson::spec::{BinarySubtype, ElementType};
use mongodb::bson::{RawBsonRef, RawDocument, Uuid};

use crate::client::Time;

/// MongoDB stores no more than 180 levels.
const MAX_DEPTH: usize = 200;

/// It has what the collection's collation ignores.
#[derive(Debug, Default)]
pub struct Decoder(pub Folding);

impl RowDecoder for Decoder {
    fn value<'a>(&self, _: usize, text: &'a str, _: ValueOptions) -> Value<'a> {
        Value::Text(text.into())
    }

    fn modifier(&self, _: usize) -> TypeModifier {
        TypeModifier::Collated(Collation { folding: self.0, ..Collation::default() })
    }

    fn document<'a>(&self, bytes: &'a [u8], options: ValueOptions) -> std::result::Result<Value<'a>, String> {
        let mut fields = Vec::with_capacity(bytes.len() * 3 / 2);
        let mut decode = || {
            for element in RawDocument::from_bytes(bytes)?.iter_elements() {
                let element = element?;
                with_value(&element, |bson| {
                    let mut json = Json::new(options, true);
                    let (tested, tag) = json.value(bson)?;
                    let synced = match &tested {
                        _ if json.has_stand_in => Some(Json::new(options, false).value(bson)?.0),
                        Value::Text(text) if json.has_tags => Some(Value::Text(Tag::strip(text))),
                        _ => None,
                    };
                    let (value, stand_in) = synced.as_ref().map_or((&tested, None), |it| (it, Some(&tested)));
                    Document::push_typed(&mut fields, element.key().as_str(), value, stand_in, tag);
                    Ok(())
                })?;
            }
            Ok(())
        };
        decode()
            .map_err(|error: mongodb::bson::error::Error| format!("it is not valid BSON: {}", error.kind))?;
        Ok(Value::Blob(fields.into()))
    }
}

/// MongoDB stores text that is not valid UTF-8. Its bad bytes are replaced.
fn with_value<T>(element: &RawElement, visit: impl FnOnce(RawBsonRef) -> Result<T>) -> Result<T> {
    match element.value() {
        Ok(value) => visit(value),
        Err(_) if element.element_type() == ElementType::String => {
            visit(element.value_utf8_lossy()?.as_raw_bson_ref())
        }
        Err(error) => Err(error),
    }
}

/// `None` if it becomes JSON.
fn scalar(bson: RawBsonRef, options: ValueOptions) -> Option<Value> {
    use RawBsonRef as B;
    let text = |text: String| Value::Text(text.into());
    Some(match bson {
        B::Null | B::Undefined | B::MinKey | B::MaxKey => Value::Null,
        B::Boolean(flag) => Value::Integer(flag.into()),
        B::Int32(integer) => Value::Integer(integer.into()),
        B::Int64(integer) => Value::Integer(integer),
        B::Double(real) => whole(real).map_or(Value::Real(real), Value::Integer),
        B::Timestamp(time) => {
            let Time(time) = time.into();
            time.try_into().map_or(Value::Real(time as f64), Value::Integer)
        }
        B::String(string) | B::Symbol(string) => Value::Text(string.into()),
        B::ObjectId(id) => text(id.to_hex()),
        B::Decimal128(decimal) => text(decimal.to_string()),
        B::DateTime(time) => text(date(time.timestamp_millis(), options)),
        B::Binary(binary) => uuid(binary).map_or(Value::Blob(Cow::Borrowed(binary.bytes)), text),
        _ => return None,
    })
}

/// What conditions and keys read for a scalar that would not compare as it does in MongoDB once it is synced.
fn stand_in(bson: RawBsonRef, synced: &Value) -> Option<Value<'static>> {
    use RawBsonRef as B;
    match (bson, synced) {
        (B::MinKey, _) => Some(Value::MIN_KEY),
        (B::MaxKey, _) => Some(Value::MAX_KEY),
        (B::Binary(binary), Value::Blob(bytes)) => {
            let subtype = binary.subtype.into();
            let is_ambiguous = Subtyped::of(synced).is_some() || Tagged::of(synced).is_some();
            (subtype != 0 || is_ambiguous).then(|| Subtyped { subtype, bytes }.value())
        }
        (B::Timestamp(time), Value::Real(_)) => WideNumber::stand_in(&Time::from(time).0.to_string()),
        (B::Double(real), Value::Real(_)) => WideNumber::stand_in(&every_digit(real)?),
        (B::Decimal128(_), Value::Text(text)) => {
            let digits = text.parse::<BigDecimal>().map(|it| it.normalized().to_plain_string());
            let real = text.parse().unwrap_or(f64::NAN);
            let wide = digits.ok().and_then(|it| WideNumber::stand_in(&it));
            Some(wide.or(whole(real).map(Value::Integer)).unwrap_or(Value::Real(real)))
        }
        (B::DateTime(_), Value::Text(text)) if text.starts_with(['+', '-']) => {
            let (year, rest) = text[1..].split_once('-')?;
            let (year, is_bc) = (year.parse::<u32>().ok()?, text.starts_with('-'));
            let text = format!("{:04}-{rest}{}", year + u32::from(is_bc), if is_bc { " BC" } else { "" });
            Some(FarTime { text: &text, synced: "" }.value())
        }
        _ => None,
    }
}

/// That of a scalar which is synced as a value of another type.
fn tag(bson: RawBsonRef) -> Option<Tag> {
    match bson {
        RawBsonRef::Boolean(_) => Some(Tag::Boolean),
        RawBsonRef::ObjectId(_) => Some(Tag::ObjectId),
        RawBsonRef::DateTime(_) => Some(Tag::Date),
        RawBsonRef::Binary(it) if it.subtype == BinarySubtype::Uuid && it.bytes.len() == 16 => {
            Some(Tag::Uuid)
        }
        _ => None,
    }
}

/// Those of a double that may be an id, and whose shortest text may end in other digits.
fn every_digit(real: f64) -> Option<String> {
    (2f64.powi(53)..=2f64.powi(64)).contains(&real.abs()).then(|| format!("{real:.0}"))
}

pub fn whole(real: f64) -> Option<i64> {
    (real.fract() == 0.0 && (i64::MIN as f64..i64::MAX as f64).contains(&real)).then_some(real as i64)
}

pub fn uuid(binary: RawBinaryRef) -> Option<String> {
    let bytes = binary.bytes.try_into().ok().filter(|_| binary.subtype == BinarySubtype::Uuid)?;
    Some(Uuid::from_bytes(bytes).to_string())
}

/// As JavaScript writes it, with a sign and six digits for a year that four cannot hold.
fn date(millis: i64, options: ValueOptions) -> String {
    // The calendar repeats every 400 years, and BSON's years go far beyond the library's.
    const CYCLE_MILLIS: i64 = 146_097 * 86_400_000;
    let within =
        jiff::Timestamp::from_millisecond(millis.rem_euclid(CYCLE_MILLIS)).expect("it is before 2371");
    let time = jiff::tz::Offset::UTC.to_datetime(within);
    let mut text = match i64::from(time.year()) + 400 * millis.div_euclid(CYCLE_MILLIS) {
        year @ 0..=9999 => format!("{year:04}"),
        year => format!("{year:+07}"),
    };
    let separator = if options.timestamps_iso8601 { 'T' } else { ' ' };
    let (month, day, hour, minute) = (time.month(), time.day(), time.hour(), time.minute());
    let _ = write!(text, "-{month:02}-{day:02}{separator}{hour:02}:{minute:02}:{:02}", time.second());
    if !options.timestamps_iso8601 || options.max_subsecond_digits != Some(0) {
        let _ = write!(text, ".{:03}", time.millisecond());
    }
    text + "Z"
}

struct Json {
    text: String,
    options: ValueOptions,
    depth: usize,
    /// Whether it is for conditions and keys, and not for tablets.
    is_tested: bool,
    /// Whether that makes a difference to what it has been given, apart from tags.
    has_stand_in: bool,
    has_tags: bool,
}

impl Json {
    fn new(options: ValueOptions, is_tested: bool) -> Self {
        Self { text: String::new(), options, depth: 0, is_tested, has_stand_in: false, has_tags: false }
    }

    /// Of a whole field.
    fn value<'a>(&mut self, bson: RawBsonRef<'a>) -> Result<(Value<'a>, Option<Tag>)> {
        if let Some(scalar) = self.scalar(bson) {
            return Ok((scalar, tag(bson)));
        }
        self.push(bson)?;
        Ok((Value::Text(std::mem::take(&mut self.text).into()), Some(Tag::Nested)))
    }

    fn scalar<'a>(&mut self, bson: RawBsonRef<'a>) -> Option<Value<'a>> {
        let synced = scalar(bson, self.options)?;
        let stand_in = stand_in(bson, &synced);
        self.has_stand_in |= stand_in.is_some();
        Some(stand_in.filter(|_| self.is_tested).unwrap_or(synced))
    }

    fn push(&mut self, bson: RawBsonRef) -> Result<()> {
        let Some(tag) = tag(bson).filter(|_| self.is_tested) else { return self.push_bare(bson) };
        let start = self.text.len();
        self.push_bare(bson)?;
        // A far date's stand-in shows its type already.
        if !self.text.ends_with('}') {
            self.text.insert_str(start, tag.opening());
            self.text.push('}');
            self.has_tags = true;
        }
        Ok(())
    }

    fn push_bare(&mut self, bson: RawBsonRef) -> Result<()> {
        use RawBsonRef as B;
        match bson {
            B::Boolean(flag) if self.options.fixed_booleans_in_json => self.display(flag),
            B::Double(real) if real.is_finite() => {
                let mut shortest = ryu_js::Buffer::new();
                let shortest = shortest.format_finite(real);
                let exact = every_digit(real).filter(|it| it != shortest);
                self.has_stand_in |= exact.is_some();
                self.text.push_str(exact.as_deref().filter(|_| self.is_tested).unwrap_or(shortest))
            }
            B::Timestamp(time) => self.display(Time::from(time).0),
            B::Document(document) => self.children(document, false)?,
            B::Array(array) => self.children(RawDocument::from_bytes(array.as_bytes())?, true)?,
            B::RegularExpression(regex) => {
                self.member("{\"pattern\":", regex.pattern.as_str());
                self.member(",\"options\":", regex.options.as_str());
                self.text.push('}');
            }
            B::JavaScriptCode(code) => {
                self.member("{\"code\":", code);
                self.text.push_str(",\"scope\":null}");
            }
            B::JavaScriptCodeWithScope(code) => {
                self.member("{\"code\":", code.code);
                self.text.push_str(",\"scope\":");
                self.children(code.scope, false)?;
                self.text.push('}');
            }
            B::DbPointer(_) => self.pointer(bson)?,
            _ => match self.scalar(bson).unwrap_or_default() {
                Value::Integer(integer) => self.text.push_str(itoa::Buffer::new().format(integer)),
                Value::Text(text) => self.member("", &text),
                Value::Null => self.text.push_str("null"),
                other if self.is_tested => {
                    self.has_stand_in = true;
                    self.push_tested(&other);
                }
                _ => self.text.push_str("null"),
            },
        }
        Ok(())
    }

    /// For a real or a blob.
    fn push_tested(&mut self, value: &Value) {
        match value {
            Value::Real(real) if real.is_nan() => self.push_tested(&Value::NAN),
            Value::Real(real) if real.is_infinite() => {
                self.display(if *real > 0.0 { "9e999" } else { "-9e999" })
            }
            Value::Real(real) => self.text.push_str(ryu_js::Buffer::new().format_finite(*real)),
            Value::Blob(bytes) => {
                let [before, after] = Value::BLOB_IN_JSON;
                self.text.extend([before, &hex::encode(bytes), after]);
            }
            _ => unreachable!("JSON holds the others"),
        }
    }

    /// An object leaves out what JSON cannot hold, where an array has null.
    fn children(&mut self, children: &RawDocument, is_array: bool) -> Result<()> {
        if self.depth == MAX_DEPTH {
            return Err(serde::ser::Error::custom("it is nested too deeply"));
        }
        self.depth += 1;
        self.text.push(if is_array { '[' } else { '{' });
        let start = self.text.len();
        for element in children.iter_elements() {
            let element = element?;
            with_value(&element, |child| {
                let separator = if self.text.len() > start { "," } else { "" };
                match child {
                    _ if is_array => self.text.push_str(separator),
                    RawBsonRef::Undefined => return Ok(()),
                    RawBsonRef::Binary(binary) if !self.is_tested && uuid(binary).is_none() => return Ok(()),
                    _ => {
                        self.member(separator, element.key().as_str());
                        self.text.push(':');
                    }
                }
                self.push(child)
            })?;
        }
        self.text.push(if is_array { ']' } else { '}' });
        self.depth -= 1;
        Ok(())
    }

    /// The library shows a pointer's parts only in its Extended JSON.
    fn pointer(&mut self, pointer: RawBsonRef) -> Result<()> {
        let json = serde_json::to_value(pointer).unwrap_or_default();
        let part = |path| json.pointer(path).and_then(|it| it.as_str()).unwrap_or_default();
        let namespace = part("/$dbPointer/$ref");
        let (database, collection) =
            namespace.split_once('.').map_or((None, namespace), |it| (Some(it.0), it.1));
        self.member("{\"collection\":", collection);
        self.member(",\"oid\":", part("/$dbPointer/$id/$oid"));
        database.inspect(|database| self.member(",\"db\":", database));
        self.text.push_str(",\"fields\":{}}");
        Ok(())
    }

    fn member(&mut self, before: &str, string: &str) {
        self.text.push_str(before);
        bucketsync_rules::push_string(&mut self.text, string);
    }

    fn display(&mut self, value: impl std::fmt::Display) {
        let _ = write!(self.text, "{value}");
    }
}

#[cfg(test)]
mod tests {
    use mongodb::bson::{Binary, Bson, DateTime, RawDocumentBuf, Timestamp, bson, doc};

    use super::*;

    fn decode(bytes: &[u8], options: ValueOptions) -> std::result::Result<Value<'static>, String> {
        let Value::Blob(fields) = Decoder::default().document(bytes, options)? else { unreachable!() };
        Ok(Document(&fields).get("v").unwrap().into_owned())
    }

    fn seen(value: Bson, options: ValueOptions) -> Value<'static> {
        decode(RawDocumentBuf::try_from(&doc! {"v": value}).unwrap().as_bytes(), options).unwrap()
    }

    #[test]
    fn values_are_those_of_powersync() {
        let bytes = || Bson::Binary(Binary { subtype: BinarySubtype::Generic, bytes: vec![1] });
        let text = |text: &'static str| Value::Text(text.into());
        for (value, expected) in [
            (bson!(3.0), Value::Integer(3)),
            (bson!(1e21), Value::Real(1e21)),
            (bson!(true), Value::Integer(1)),
            (Timestamp { time: 1, increment: 7 }.into(), Value::Integer((1 << 32) + 7)),
            (Bson::Decimal128("1.50".parse().unwrap()), text("1.50")),
            (bytes(), Value::Blob(vec![1].into())),
            (Bson::MaxKey, Value::Null),
            (bson!({"b": bytes(), "u": Bson::Undefined, "\"": {"t": true}}), text(r#"{"\"":{"t":1}}"#)),
            (
                bson!([bytes(), 3.0, 1e21, f64::NAN, [], i64::MAX]),
                text("[null,3,1e+21,null,[],9223372036854775807]"),
            ),
        ] {
            assert_eq!(seen(value, ValueOptions::default()), expected);
        }
        let fixed = ValueOptions { fixed_booleans_in_json: true, ..ValueOptions::default() };
        assert_eq!(
            [seen(bson!(true), fixed), seen(bson!([false]), fixed)],
            [Value::Integer(1), text("[false]")]
        );
    }

    #[test]
    fn every_date_has_a_text() {
        let iso = |digits| ValueOptions {
            timestamps_iso8601: true,
            max_subsecond_digits: digits,
            ..Default::default()
        };
        for (millis, options, expected) in [
            (-1, ValueOptions::default(), "1969-12-31 23:59:59.999Z"),
            (1_709_168_523_040, iso(Some(6)), "2024-02-29T01:02:03.040Z"),
            (1_709_168_523_040, iso(Some(0)), "2024-02-29T01:02:03Z"),
            (253_402_300_800_000, iso(None), "+010000-01-01T00:00:00.000Z"),
            (-62_198_755_200_000, iso(None), "-000001-01-01T00:00:00.000Z"),
            (i64::MAX, iso(None), "+292278994-08-17T07:12:55.807Z"),
            (i64::MIN, iso(None), "-292275055-05-16T16:47:04.192Z"),
        ] {
            assert_eq!(seen(DateTime::from_millis(millis).into(), options), Value::Text(expected.into()));
        }
    }

    #[test]
    fn bad_text_is_replaced_and_bad_bson_is_an_error() {
        let mut bytes = RawDocumentBuf::try_from(&doc! {"v": ["a"]}).unwrap().into_bytes();
        let at = bytes.iter().position(|byte| *byte == b'a').unwrap();
        bytes[at] = 0xff;
        assert_eq!(decode(&bytes, ValueOptions::default()), Ok(Value::Text("[\"\u{fffd}\"]".into())));
        bytes[at - 4] = 99;
        assert!(decode(&bytes, ValueOptions::default()).unwrap_err().contains("not valid BSON"));
    }
}
