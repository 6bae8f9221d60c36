//! Evaluation. Results borrow from the row or the expression wherever they can.
//!
//! The compiler has checked every call's number of arguments.

use std::cmp::Ordering;

use bucketsync_model::{FarTime, Tag, Tagged, Value, WideNumber};

use super::json::{self, Extract};
use super::scalar::{self, boolean, compare, is_true};
use super::{ABSENT, Clock, Expr, Failure, Function, Literal, Outcome};
use super::{bson, collation, decimal, document, far, geometry, sent, text, time, untyped};

impl<Leaf> Expr<Leaf> {
    #[inline]
    pub fn eval<'a>(&'a self, read: &impl Fn(&'a Leaf) -> Outcome<'a>) -> Outcome<'a> {
        self.eval_at(None, read)
    }

    /// Without a clock, whatever reads it fails.
    #[inline]
    pub fn eval_at<'a>(
        &'a self,
        clock: Option<&Clock>,
        read: &impl Fn(&'a Leaf) -> Outcome<'a>,
    ) -> Outcome<'a> {
        match self {
            Self::Literal(Literal(value, ..)) => Ok(value.borrowed()),
            Self::Leaf(leaf) => read(leaf),
            Self::Call(function, arguments) => call(*function, arguments, clock, read),
        }
    }
}

/// Runs the functions that decide which arguments to evaluate, and hands the rest to [`apply`].
fn call<'a, Leaf>(
    function: Function,
    arguments: &'a [Expr<Leaf>],
    clock: Option<&Clock>,
    read: &impl Fn(&'a Leaf) -> Outcome<'a>,
) -> Outcome<'a> {
    let mut values = arguments.iter().map(|argument| argument.eval_at(clock, read));
    match function {
        Function::And | Function::Or => {
            let decisive = function == Function::Or;
            let mut result = Ok(boolean(!decisive));
            for value in values {
                if matches!(value, Err(ABSENT | bson::MISTAKEN)) {
                    result = value;
                } else if is_true(&value?) == decisive {
                    return Ok(boolean(decisive));
                }
            }
            result
        }
        Function::SqlAnd | Function::SqlOr => {
            let decisive = function == Function::SqlOr;
            let mut result = Ok(boolean(!decisive));
            for value in values {
                match value {
                    Err(ABSENT | bson::MISTAKEN) => result = value,
                    Ok(Value::Null) => result = result.and(Ok(Value::Null)),
                    Ok(value) if is_true(&value) != decisive => {}
                    value => return value.map(|_| boolean(decisive)),
                }
            }
            result
        }
        Function::Field
        | Function::TestedField
        | Function::TypedField
        | Function::WholeField
        | Function::HasField => Ok(document::read(
            function,
            arguments[0].eval_at(clock, read)?,
            &arguments[1].eval_at(clock, read)?,
        )),
        Function::TypedMember => {
            let Expr::Call(inner, operands) = &arguments[0] else { unreachable!("it wraps an extraction") };
            if inner.prepares_an_array() {
                return bson::prepared(&operands[0].eval_at(clock, read)?, |it| {
                    apply(*inner, it, None, None)
                });
            }
            match (operands[0].eval_at(clock, read)?, operands[1].eval_at(clock, read)?) {
                (Value::Null, _) | (_, Value::Null) => Ok(Value::Null),
                (parent, selector) => {
                    bson::member(&parent, &selector, inner.extraction().expect("it extracts"))
                }
            }
        }
        Function::Tagged => {
            let tag = arguments[1].as_literal().and_then(|it| Tag::numbered(scalar::as_integer(it) as u8));
            Ok(Tagged::put(tag.expect("it is a tag's number"), arguments[0].eval_at(clock, read)?))
        }
        Function::TaggedByShape => arguments[0].eval_at(clock, read).map(bson::by_shape),
        Function::MarkedLookalike => arguments[0]
            .eval_at(clock, read)
            .map(|it| if bson::shape_of(&it).is_some() { Tagged::put(Tag::Lookalike, it) } else { it }),
        Function::NoLookalike => arguments[0].eval_at(clock, read),
        Function::NumberOfUser => Ok(Value::Null),
        Function::Untagged => arguments[0].eval_at(clock, read).map(Tagged::remove),
        Function::TextOfElement => Ok(match arguments[0].eval_at(clock, read)? {
            Value::Null => Value::Null,
            ref flag if let Some(Tagged { tag: Tag::Boolean, text }) = Tagged::of(flag) => {
                Value::Text((text == "1").to_string().into())
            }
            other => Value::Text(text::of(far::as_text(other))),
        }),
        Function::NumberOfBoolean => Ok(match arguments[0].eval_at(clock, read)? {
            flag if Tagged::of(&flag).is_some_and(|it| it.tag == Tag::Boolean) => Tagged::remove(flag),
            _ => Value::Null,
        }),
        Function::NoBoolean => match arguments[0].eval_at(clock, read)? {
            flag if Tagged::of(&flag).is_some_and(|it| it.tag == Tag::Boolean) => Err(
                "true or false is looked for in an array, where it would match 1 or 0; cast it to boolean",
            ),
            other => Ok(Tagged::remove(other)),
        },
        Function::ByBsonTypes => {
            let Expr::Call(test, sides) = &arguments[0] else { unreachable!("it wraps a comparison") };
            let sides = [sides[0].eval_at(clock, read)?, sides[1].eval_at(clock, read)?];
            let [code, unordered] =
                [2, 3].map(|nth| arguments[nth].as_literal().filter(|it| **it != Value::Null));
            bson::test(*test, sides, code, || arguments[1].eval_at(clock, read), unordered)
        }
        Function::BsonTruth => match arguments[0].eval_at(clock, read)? {
            Value::Null => Ok(Value::Null),
            value => bson::truth(&value),
        },
        Function::Present => match arguments[0].eval_at(clock, read)? {
            Value::Null if arguments[1].eval_at(clock, read)? == Value::Null => Err(ABSENT),
            value => Ok(value),
        },
        Function::NullIfAbsent => match arguments[0].eval_at(clock, read) {
            Err(ABSENT) => Ok(Value::Null),
            outcome => outcome,
        },
        Function::Coalesce => values.find(|value| value != &Ok(Value::Null)).unwrap_or(Ok(Value::Null)),
        Function::Respelt => {
            let Expr::Call(inner, operands) = &arguments[0] else { unreachable!("it wraps an extraction") };
            let how = inner.extraction().expect("it wraps an extraction");
            let how = Extract { respells: true, ..how.with(operands.get(2).and_then(Expr::as_literal)) };
            match (operands[0].eval_at(clock, read)?, operands[1].eval_at(clock, read)?) {
                (Value::Null, _) | (_, Value::Null) => Ok(Value::Null),
                (json, selector) => json::extract(json, &selector, how).and_then(text::within_limit),
            }
        }
        Function::Numerically | Function::IfComparable => {
            let Expr::Call(order, sides) = &arguments[0] else { unreachable!("it wraps a comparison") };
            let code = sides.get(2).and_then(Expr::as_literal).map(Value::borrowed);
            let side = |nth: usize| sides[nth].eval_at(clock, read).map(Tagged::remove);
            let sides = match (side(0)?, side(1)?) {
                (a, b) if function == Function::IfComparable => {
                    if untyped::are_comparable(&a, &b) {
                        Ok((a, b))
                    } else {
                        Err(untyped::UNLIKE)
                    }
                }
                (a, b) if a == Value::Null || b == Value::Null => Ok((a, b)),
                (Value::Text(a), b) if decimal::is_number(&b) => untyped::parse_exactly(&a).map(|a| (a, b)),
                (a, Value::Text(b)) if decimal::is_number(&a) => untyped::parse_exactly(&b).map(|b| (a, b)),
                (a, b) if [&a, &b].iter().any(|it| **it != Value::NAN && !untyped::has_an_order(it)) => {
                    Err(untyped::UNLIKE)
                }
                (a, b) if let Some([a, b]) = untyped::as_instants(&a, &b) => {
                    Ok((Value::Integer(a), Value::Integer(b)))
                }
                (a, b) => {
                    let a = far::against_a_time(a, &b);
                    let b = far::against_a_time(b, &a);
                    Ok((a, b))
                }
            };
            match (sides, arguments.get(1)) {
                (Ok((a, b)), _) => apply(*order, a, Some(b), code),
                (Err(_), Some(otherwise)) => otherwise.eval_at(clock, read),
                (Err(failure), None) => Err(failure),
            }
        }
        Function::Loosely => {
            let Expr::Call(test, sides) = &arguments[0] else { unreachable!("it wraps a comparison") };
            let sides = sides
                .iter()
                .map(|it| it.eval_at(clock, read).map(Tagged::remove))
                .collect::<Result<Vec<_>, _>>()?;
            let flags = [1, 2].map(|nth| untyped::Looseness::of(&arguments[nth]));
            match (untyped::test_loosely(*test, sides, flags, arguments.len() > 3)?, arguments.get(3)) {
                (None, Some(otherwise)) => otherwise.eval_at(clock, read),
                (outcome, _) => Ok(outcome.unwrap_or_default()),
            }
        }
        Function::Case => {
            let (arms, otherwise) = arguments.as_chunks();
            for [condition, result] in arms {
                if is_true(&condition.eval_at(clock, read)?) {
                    return result.eval_at(clock, read);
                }
            }
            otherwise.first().map_or(Ok(Value::Null), |result| result.eval_at(clock, read))
        }
        Function::CollatedLike => {
            let mut next = || values.next().unwrap_or(Ok(Value::Null)).map(far::as_text);
            let (code, text, pattern) = (scalar::as_integer(&next()?), next()?, next()?);
            let escape = if arguments.len() > 3 { next()? } else { Value::Text("".into()) };
            if [&text, &pattern, &escape].contains(&&Value::Null) {
                return Ok(Value::Null);
            }
            text::like_by(text, &pattern, escape, |a, b| collation::are_alike(a, b, code)).map(boolean)
        }
        Function::IdOfKey => Ok(text::id_of_key(&values.collect::<Result<Vec<_>, _>>()?)),
        Function::InList => {
            let needle = values.next().transpose()?.unwrap_or_default();
            let mut result = boolean(false);
            for value in values {
                match compare(&needle, &value?) {
                    Some(Ordering::Equal) => return Ok(boolean(true)),
                    Some(_) => {}
                    None => result = Value::Null,
                }
            }
            Ok(result)
        }
        Function::InDecimals if is_true(&arguments[1].eval_at(clock, read)?) => {
            let Expr::Call(operator, sides) = &arguments[0] else { unreachable!("it wraps arithmetic") };
            match [sides[0].eval_at(clock, read)?, sides[1].eval_at(clock, read)?] {
                [Value::Null, _] | [_, Value::Null] => Ok(Value::Null),
                sides => decimal::as_decimal128(*operator, sides),
            }
        }
        Function::InDecimals => arguments[0].eval_at(clock, read),
        Function::Add | Function::Subtract | Function::Multiply => {
            let (a, b) = (arguments[0].eval_at(clock, read)?, arguments[1].eval_at(clock, read)?);
            // A real would lose the digits of a document's `Decimal128`.
            let is_whole = |it: &Value| matches!(it, Value::Integer(_)) || WideNumber::of(it).is_some();
            match function.exact() {
                Some(exact)
                    if WideNumber::of(&a).or(WideNumber::of(&b)).is_some()
                        && is_whole(&a)
                        && is_whole(&b) =>
                {
                    decimal::apply(exact, &a, &b)
                }
                _ => apply(function, far::as_text(a), Some(far::as_text(b)), None),
            }
        }
        _ if function.is_of_time() => {
            super::clock::call(function, arguments, clock, &|expr, clock| expr.eval_at(clock, read))
        }
        _ => {
            let read = |value| match function {
                Function::Nullif => value,
                _ if value == Value::NAN && function.reads_text() => Value::Text("NaN".into()),
                _ if function.knows_stand_ins() => Tagged::remove(value),
                _ => far::as_text(value),
            };
            let mut next = || values.next().transpose().map(|value| value.map(read));
            apply(function, next()?.unwrap_or_default(), next()?, next()?).and_then(text::within_limit)
        }
    }
}

fn apply<'a>(function: Function, a: Value<'a>, b: Option<Value<'a>>, c: Option<Value<'a>>) -> Outcome<'a> {
    use Function as F;
    let second = b.as_ref().unwrap_or(&Value::Null);
    // A function that compares may have the code of a collation as a third argument.
    let compare = |a: &Value, b: &Value| collation::compare(a, b, c.as_ref());
    let ordered = |test: fn(Ordering) -> bool| compare(&a, second).map_or(Value::Null, |o| boolean(test(o)));
    let equal = || compare(&a, second) == Some(Ordering::Equal);
    Ok(match function {
        F::Not => boolean(!is_true(&a)),
        F::Is => boolean(equal() || (a == Value::Null && *second == Value::Null)),
        F::Nullif if equal() => Value::Null,
        F::Nullif => a,
        F::Replace if *second == Value::Text("".into()) => {
            scalar::as_text(a).map_or(Value::Null, Value::Text)
        }
        F::AsGrouped if matches!(a, Value::Text(_)) && decimal::is_number(second) => {
            far::as_text(second.borrowed()).into_owned()
        }
        F::AsGrouped => a,
        F::Typeof => Value::Text(scalar::type_name(&a).into()),
        _ if function.may_keep_null() && b.is_some() && a == Value::Null => Value::Null,
        F::Hex => text::hex(a),
        F::Base64 => text::base64(a),
        F::JsonValid => boolean(scalar::as_text(a).is_some_and(|text| json::is_valid(&text))),
        F::IfNotFound => {
            let mut is_unknown = *second == Value::Null;
            json::each_element(second, |each| is_unknown |= a == Value::Null || each == Value::Null)?;
            if is_unknown { Value::Null } else { boolean(false) }
        }

        // Everything below gives NULL for NULL.
        _ if [Some(&a), b.as_ref(), c.as_ref()].contains(&Some(&Value::Null)) => Value::Null,
        F::SqlNot => boolean(!is_true(&a)),
        F::Equal => ordered(Ordering::is_eq),
        F::NotEqual => ordered(Ordering::is_ne),
        F::Less => ordered(Ordering::is_lt),
        F::LessOrEqual => ordered(Ordering::is_le),
        F::Greater => ordered(Ordering::is_gt),
        F::GreaterOrEqual => ordered(Ordering::is_ge),
        F::Add
        | F::Subtract
        | F::Multiply
        | F::Divide
        | F::Quotient
        | F::Remainder
        | F::Abs
        | F::CastReal
        | F::CastNumeric
        | F::Single
        | F::Significant
            if a == Value::NAN || *second == Value::NAN =>
        {
            Value::NAN
        }
        F::CastText | F::Rtrim if FarTime::of(&a).is_some() => a,
        F::UpTo9999 if FarTime::of(&a).is_some_and(|it| !it.text.ends_with("BC")) => Value::Null,
        F::UpTo9999 => a,
        F::AsSynced => far::as_synced(a),
        F::Finite => a,
        F::Add => scalar::arithmetic(&a, second, i64::checked_add, |a, b| a + b),
        F::Subtract => scalar::arithmetic(&a, second, i64::checked_sub, |a, b| a - b),
        F::Multiply => scalar::arithmetic(&a, second, i64::checked_mul, |a, b| a * b),
        F::Quotient if WideNumber::of(&a).or(WideNumber::of(second)).is_some() => {
            decimal::apply(function, &a, second)?
        }
        F::Quotient => apply(F::Divide, Value::Real(scalar::as_real(&a)), b, None)?,
        F::Divide if scalar::as_real(second) == 0.0 => Value::Null,
        F::Divide => scalar::arithmetic(&a, second, i64::checked_div, |a, b| a / b),
        F::Remainder => scalar::remainder(&a, second),
        F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight
            if WideNumber::of(&a).or(WideNumber::of(second)).is_some() =>
        {
            decimal::on_bits(function, &a, second)?
        }
        F::BitAnd => Value::Integer(scalar::as_integer(&a) & scalar::as_integer(second)),
        F::BitOr => Value::Integer(scalar::as_integer(&a) | scalar::as_integer(second)),
        F::ShiftCount if (0..scalar::as_integer(second)).contains(&scalar::as_integer(&a)) => a,
        F::ShiftCount => return Err("a number is shifted by more bits than it has, or by a negative count"),
        F::YearAsText => Value::Text(format!("{:04}", scalar::as_integer(&a)).into()),
        F::ShiftLeft => scalar::shift_left(&a, scalar::as_integer(second)),
        F::ShiftRight => scalar::shift_left(&a, scalar::as_integer(second).saturating_neg()),
        F::ExactAdd | F::ExactSubtract | F::ExactMultiply | F::ExactDivide | F::ExactRemainder => {
            decimal::apply(function, &a, second)?
        }
        F::ExactOfMember => decimal::of_member(a, is_true(second))?,
        F::Floor | F::Ceil | F::RoundTo | F::RoundHalfEven => {
            decimal::to_places(function, a, scalar::as_integer(second))?
        }
        F::SplitPart => text::split_part(a, second, c.as_ref().map_or(0, scalar::as_integer))?,
        F::Round => decimal::round(&a)?,
        F::RoundToEven => Value::Integer(
            scalar::exact_integer(scalar::as_real(&a).round_ties_even()).ok_or(decimal::OVERFLOW)?,
        ),
        F::Significant => decimal::significant(scalar::as_real(&a), scalar::as_integer(second))?,
        F::HexOfNumber => text::hex_of_number(&a, is_true(c.as_ref().unwrap_or(second))),
        F::Sent => sent::sent(a, scalar::as_integer(second)),
        F::Single => Value::Real((scalar::as_real(&a) as f32).into()),
        F::Unsigned => match &a {
            Value::Integer(integer) => scalar::unsigned(&integer.to_be_bytes()),
            Value::Blob(bits) if bits.len() <= size_of::<u64>() => scalar::unsigned(bits),
            _ => a,
        },
        F::Utf8 => {
            let text = String::from_utf8(text::bytes(a).into_owned());
            Value::Text(text.or(Err("the blob is no valid text; write `hex(…)`"))?.into())
        }
        F::DaysBetween => time::days_between(&text::of(a), &text::of(second.borrowed()))?,
        F::Number => untyped::number(a)?,
        F::Whole => untyped::whole(a)?,
        F::NumberIfSpelt
            if let Value::Text(text) = &a
                && let Ok(number) = scalar::parse_number(text) =>
        {
            number
        }
        F::IntegerIfSpelt | F::NumberIfPrinted
            if let Value::Text(text) = &a
                && let Some(integer) = untyped::spelt_integer(text) =>
        {
            integer
        }
        F::NumberIfPrinted
            if let Value::Text(text) = &a
                && let Ok(real @ Value::Real(number)) = scalar::parse_number(text)
                && number.fract().abs() > 0.0
                && text::of(real.borrowed()) == **text =>
        {
            real
        }
        F::NumberIfSpelt | F::IntegerIfSpelt | F::NumberIfPrinted => a,
        F::DateMicros => untyped::date(&a).map_or(Value::Null, |it| Value::Integer(it.saturated_micros())),
        F::IsSet => untyped::is_set(&a),
        F::Collated => collation::key(a, scalar::as_integer(second)),
        F::SortedByBytes => collation::sorted_by_bytes(a, second)?,
        F::Abs if let Some(wide) = WideNumber::of(&a) => decimal::abs(wide),
        F::Abs => scalar::abs(&a)?,
        F::CastText => Value::Text(text::of(a)),
        F::CastInteger => Value::Integer(scalar::as_integer(&a)),
        F::CastReal => Value::Real(scalar::as_real(&a)),
        F::CastNumeric => scalar::as_numeric(a),
        F::NonFinite => match &a {
            Value::Text(text) if text == "NaN" => Value::NAN,
            Value::Text(text) if text == "Infinity" => Value::Real(f64::INFINITY),
            Value::Text(text) if text == "-Infinity" => Value::Real(f64::NEG_INFINITY),
            _ => a,
        },
        F::CastBoolean => untyped::as_boolean(&a)?,
        F::CastUuid => {
            Value::Text(untyped::canonical_uuid(&text::of(a)).ok_or("the text is no UUID")?.into())
        }
        F::CastBlob => Value::Blob(text::bytes(a)),
        F::Concat => Value::Text(text::of(a) + text::of(b.unwrap_or_default())),
        F::Upper | F::Lower if b.is_some() => {
            Value::Text(text::in_simple_case(function, &text::of(a)).into())
        }
        F::Upper => Value::Text(text::of(a).to_uppercase().into()),
        F::Lower => Value::Text(text::of(a).to_lowercase().into()),
        F::AsciiUpper => Value::Text(text::of(a).to_ascii_uppercase().into()),
        F::AsciiLower => Value::Text(text::of(a).to_ascii_lowercase().into()),
        F::Length => text::length(a),
        F::Instr => text::instr(a, second),
        F::Substring => text::substring(a, scalar::as_integer(second), c.as_ref().map(scalar::as_integer)),
        F::SubstringOfPostgres | F::SubstringOfMySql | F::SubstringWithin => {
            text::substring_as(function, a, scalar::as_integer(second), c.as_ref().map(scalar::as_integer))?
        }
        F::Trim | F::Ltrim | F::Rtrim => text::trim(a, b, function != F::Rtrim, function != F::Ltrim),
        F::Replace => text::replace(a, second, c.unwrap_or_default())?,
        F::Like => boolean(text::like(a, second, c.unwrap_or_default())?),
        F::UuidBlob => text::uuid_blob(a)?,
        F::InJson => {
            let mut is_found = false;
            json::each_element(second, |each| is_found |= compare(&a, &each) == Some(Ordering::Equal))?;
            boolean(is_found)
        }
        F::Overlaps if let Some(Value::Integer(code)) = c => boolean(collation::overlap([&a, second], code)?),
        F::Overlaps => boolean(overlaps([&a, second])?),
        F::Flat => json::flat(a)?,
        F::OnlyFlat if json::has_dimensions(&a) => {
            return Err("an array of several dimensions is compared with a claim or another row");
        }
        F::OnlyFlat => a,
        F::JsonArray => json::require_array(a)?,
        F::JsonOfNumber if matches!(a, Value::Integer(_) | Value::Real(_)) => Value::Text(text::of(a)),
        F::JsonOfNumber => a,
        F::LegacyJsonNulls => json::nulls_as_text(a)?,
        F::AsKey => json::as_key(a),
        F::JsonEntries => json::entries(&a)?,
        F::JsonField | F::JsonValue | F::LegacyJsonField | F::LegacyJsonValue => {
            json::extract(a, second, function.extraction().expect("these extract").with(c.as_ref()))?
        }
        F::JsonArrayLength => json::array_length(&text::of(a))?,
        F::JsonKeys => json::keys(&text::of(a))?,
        F::Datetime => time::datetime(&a, [b, c]),
        F::Unixepoch => time::unixepoch(&a, [b, c]),
        F::StAsGeoJson => Value::Text(geometry::parse(a)?.geojson().into()),
        F::StAsText => Value::Text(geometry::parse(a)?.wkt().into()),
        F::StX => geometry::parse(a)?.coordinate(0),
        F::StY => geometry::parse(a)?.coordinate(1),
        _ => unreachable!("`call` evaluates {function:?}"),
    })
}

fn overlaps(mut arrays: [&Value; 2]) -> Result<bool, Failure> {
    arrays.sort_by_key(|array| if let Value::Text(json) = array { json.len() } else { 0 });
    let (of_shorter, mut is_found) = (json::element_keys(arrays[0])?, false);
    json::each_element_key(arrays[1], |key| is_found |= of_shorter.contains(key))?;
    Ok(is_found)
}
