//! Arrays, composites and ranges, from Postgres's literals to JSON.

use std::borrow::Cow;

use bucketsync_model::{FarTime, Value};
use serde::de::IgnoredAny;

use super::{Type, ValueOptions};

/// Postgres's own limit.
const MAX_DIMENSIONS: usize = 6;

/// `None` if `options` leave this type as text, or if `text` is not a literal of it.
pub(super) fn to_json(ty: &Type, text: &str, options: ValueOptions) -> Option<String> {
    String::from_utf8(write(ty, text, options, None)?.out).ok()
}

/// As [`to_json`], with each far time as [its own text](FarTime::text). `None` if there is none.
pub(super) fn with_far_times(ty: &Type, text: &str, options: ValueOptions) -> Option<String> {
    let json = write(ty, text, options, Some(0)).filter(|it| it.far_times > Some(0))?;
    String::from_utf8(json.out).ok()
}

/// The same for an array that has bounds, as `[0:1]={1,2}` does. White space after the JSON spells their bits, so it has the
/// elements of `{1,2}`, and yet equals only an array with the same bounds.
pub(super) fn with_bounds(ty: &Type, text: &str, options: ValueOptions) -> Option<String> {
    let mut json = write(ty, text, options, Some(0))?.out;
    let bits = text.split_once('=')?.0.bytes().flat_map(|byte| (0..7).map(move |nth| byte >> nth & 1));
    json.extend(bits.map(|bit| if bit == 0 { b' ' } else { b'\t' }));
    String::from_utf8(json).ok()
}

fn write(ty: &Type, text: &str, options: ValueOptions, far_times: Option<usize>) -> Option<Json> {
    if !is_structured(ty, options) {
        return None;
    }
    let mut json = Json { out: Vec::with_capacity(text.len() + 16), options, far_times };
    json.value(ty, Some(text)).map(|()| json)
}

fn is_structured(ty: &Type, options: ValueOptions) -> bool {
    match ty {
        Type::Array { built_in, .. } => *built_in || options.custom_postgres_types,
        Type::Composite(_) | Type::Range(_) | Type::Multirange(_) => options.custom_postgres_types,
        _ => false,
    }
}

/// Each method writes one JSON value, or returns `None` for a malformed literal.
struct Json {
    out: Vec<u8>,
    options: ValueOptions,
    /// How many have been written as their own text. `None` if they are written as they are synced.
    far_times: Option<usize>,
}

impl Json {
    fn value(&mut self, ty: &Type, text: Option<&str>) -> Option<()> {
        let Some(text) = text else { return self.raw("null") };
        let mut literal = Literal(text);
        match ty {
            Type::Domain(base) => return self.value(base, Some(text)),
            Type::Bool if matches!(text, "t" | "f") => return self.boolean(text == "t"),
            Type::Json => return serde_json::from_str::<IgnoredAny>(text).ok().and_then(|_| self.raw(text)),
            Type::Array { element, delimiter, .. } if is_structured(ty, self.options) => {
                // Bounds, as in `[0:1]={1,2}`, are dropped.
                if text.starts_with('[') {
                    literal.0 = text.split_once('=')?.1;
                }
                self.array(&mut literal, element, char::from(*delimiter), MAX_DIMENSIONS)?;
            }
            Type::Composite(fields) if is_structured(ty, self.options) => {
                self.composite(&mut literal, fields)?
            }
            Type::Range(bound) if is_structured(ty, self.options) && text != "empty" => {
                self.range(&mut literal, bound)?;
            }
            Type::Multirange(bound) if is_structured(ty, self.options) => {
                self.list(&mut literal, ',', |json, literal| json.range(literal, bound))?;
            }
            _ if let Some(count) = &mut self.far_times
                && let Some(far) = ty.stand_in(text, self.options).as_ref().and_then(FarTime::of) =>
            {
                *count += 1;
                return self.scalar(Value::Text(far.text.into()));
            }
            _ => return self.scalar(ty.decode(text, self.options)),
        }
        literal.0.is_empty().then_some(())
    }

    fn scalar(&mut self, value: Value) -> Option<()> {
        match value {
            Value::Null | Value::Blob(_) => self.raw("null"),
            Value::Integer(integer) => serde_json::to_writer(&mut self.out, &integer).ok(),
            Value::Text(text) => serde_json::to_writer(&mut self.out, &text).ok(),
            // JSON has no infinity. SQLite writes and reads it as a number that overflows.
            Value::Real(real) if real.is_infinite() => self.raw(if real > 0.0 { "9e999" } else { "-9e999" }),
            Value::Real(real) => {
                let mut buffer = ryu_js::Buffer::new();
                let digits = buffer.format_finite(real);
                self.raw(digits)?;
                self.raw(if digits.contains(['.', 'e']) { "" } else { ".0" })
            }
        }
    }

    fn array(
        &mut self,
        literal: &mut Literal,
        element: &Type,
        delimiter: char,
        dimensions: usize,
    ) -> Option<()> {
        let inner = dimensions.checked_sub(1)?;
        self.list(literal, delimiter, |json, literal| {
            if literal.0.starts_with('{') {
                json.array(literal, element, delimiter, inner)
            } else {
                json.value(element, literal.item(&[delimiter, '}'], "NULL")?.as_deref())
            }
        })
    }

    /// `{a,b}` becomes `[a,b]`.
    fn list(
        &mut self,
        literal: &mut Literal,
        delimiter: char,
        mut item: impl FnMut(&mut Self, &mut Literal) -> Option<()>,
    ) -> Option<()> {
        literal.take(&['{'])?;
        self.raw("[")?;
        if literal.take(&['}']).is_none() {
            item(self, literal)?;
            while literal.take(&[delimiter, '}'])? == delimiter {
                self.raw(",")?;
                item(self, literal)?;
            }
        }
        self.raw("]")
    }

    fn composite(&mut self, literal: &mut Literal, fields: &[(String, Type)]) -> Option<()> {
        literal.take(&['('])?;
        self.raw("{")?;
        for (index, (name, ty)) in fields.iter().enumerate() {
            if index > 0 {
                literal.take(&[','])?;
                self.raw(",")?;
            }
            self.scalar(Value::Text(name.into()))?;
            self.raw(":")?;
            self.value(ty, literal.item(&[',', ')'], "")?.as_deref())?;
        }
        literal.take(&[')'])?;
        self.raw("}")
    }

    fn range(&mut self, literal: &mut Literal, bound: &Type) -> Option<()> {
        let opening = literal.take(&['[', '('])?;
        self.raw(r#"{"lower":"#)?;
        self.value(bound, literal.item(&[','], "")?.as_deref())?;
        literal.take(&[','])?;
        self.raw(r#","upper":"#)?;
        self.value(bound, literal.item(&[']', ')'], "")?.as_deref())?;
        let closing = literal.take(&[']', ')'])?;
        self.raw(r#","lower_exclusive":"#)?;
        self.boolean(opening == '(')?;
        self.raw(r#","upper_exclusive":"#)?;
        self.boolean(closing == ')')?;
        self.raw("}")
    }

    fn boolean(&mut self, holds: bool) -> Option<()> {
        let spellings = if self.options.fixed_booleans_in_json { ["false", "true"] } else { ["0", "1"] };
        self.raw(spellings[usize::from(holds)])
    }

    fn raw(&mut self, json: &str) -> Option<()> {
        self.out.extend_from_slice(json.as_bytes());
        Some(())
    }
}

/// `None` if the value has a scalar that is not accepted, or is no literal of this type.
pub(super) fn check_scalars(ty: &Type, text: &str, accepts: &dyn Fn(&Type, &str) -> bool) -> Option<()> {
    // Brackets and separators are passed over, since only the items matter.
    let items = |text: &str, marks: &[char], null: &str, types: &mut dyn Iterator<Item = &Type>| {
        let mut literal = Literal(text);
        while literal.take(marks).is_some() {
            if literal.0.is_empty() || !null.is_empty() && literal.0.starts_with(marks) {
                continue;
            }
            let item_type = types.next()?;
            literal.item(marks, null)?.map_or(Some(()), |item| check_scalars(item_type, &item, accepts))?;
        }
        literal.0.is_empty().then_some(())
    };
    match ty {
        Type::Domain(base) => check_scalars(base, text, accepts),
        Type::Array { element, delimiter, .. } => {
            let marks = ['{', '}', char::from(*delimiter)];
            items(&text[text.find('{')?..], &marks, "NULL", &mut std::iter::repeat(&**element))
        }
        Type::Composite(fields) => items(text, &['(', ',', ')'], "", &mut fields.iter().map(|(_, ty)| ty)),
        Type::Range(bound) | Type::Multirange(bound) => {
            let marks = ['{', '}', '[', ']', '(', ')', ','];
            if text == "empty" {
                Some(())
            } else {
                items(text, &marks, "\0", &mut std::iter::repeat(&**bound))
            }
        }
        _ => accepts(ty, text).then_some(()),
    }
}

/// What is left of a literal.
struct Literal<'a>(&'a str);

impl<'a> Literal<'a> {
    /// Takes the next character if it is one of these.
    fn take(&mut self, any_of: &[char]) -> Option<char> {
        let next = self.0.chars().next().filter(|next| any_of.contains(next))?;
        self.0 = &self.0[next.len_utf8()..];
        Some(next)
    }

    /// Takes a quoted item, or a bare one up to one of `ends`. The bare item `null` gives `Some(None)`.
    ///
    /// Inside quotes, arrays escape with a backslash and the others by doubling. Neither prints the other's form in
    /// another sense, so one reader serves both.
    fn item(&mut self, ends: &[char], null: &str) -> Option<Option<Cow<'a, str>>> {
        if self.take(&['"']).is_none() {
            let (bare, rest) = self.0.split_at(self.0.find(ends)?);
            self.0 = rest;
            return Some((bare != null).then_some(bare.into()));
        }
        let mut item = String::new();
        let mut chars = self.0.chars();
        loop {
            match chars.next()? {
                '"' if !chars.as_str().starts_with('"') => break,
                '"' | '\\' => item.push(chars.next()?),
                other => item.push(other),
            }
        }
        self.0 = chars.as_str();
        Some(Some(item.into()))
    }
}
