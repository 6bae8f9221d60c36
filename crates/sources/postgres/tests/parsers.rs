//! The parsers against generated input: well-formed input comes back as it went in, and no input makes them panic.

use bucketsync_model::Value;
use bucketsync_postgres::*;
use bytes::BufMut;
use proptest::collection::vec;
use proptest::prelude::*;

/// `None` is NULL, and `Some(None)` is unchanged.
type Row = Vec<Option<Option<String>>>;

fn row() -> impl Strategy<Value = Row> {
    vec(any::<Option<Option<String>>>(), 0..6)
}

fn fields(row: &Row) -> Vec<Field<'_>> {
    let fields = row.iter().map(|field| match field {
        None => Field::Null,
        Some(None) => Field::Unchanged,
        Some(Some(text)) => Field::Text(text),
    });
    fields.collect()
}

fn update(table: Oid, old: Option<&(bool, Row)>, new: &Row) -> Vec<u8> {
    let mut bytes = vec![b'U'];
    bytes.put_u32(table);
    let old = old.map(|(full, row)| (if *full { b'O' } else { b'K' }, row));
    for (tag, row) in old.into_iter().chain([(b'N', new)]) {
        bytes.put_u8(tag);
        bytes.put_u16(row.len() as u16);
        for field in row {
            match field {
                None => bytes.put_u8(b'n'),
                Some(None) => bytes.put_u8(b'u'),
                Some(Some(text)) => {
                    bytes.put_u8(b't');
                    bytes.put_u32(text.len() as u32);
                    bytes.put_slice(text.as_bytes());
                }
            }
        }
    }
    bytes
}

/// Parses a message and every field in it.
fn parse_fully(bytes: Vec<u8>) -> Result<()> {
    let (old, new) = match parse_message(bytes.into())? {
        Some(Message::Insert { new, .. }) => (None, Some(new)),
        Some(Message::Update { old, new, .. }) => (old, Some(new)),
        Some(Message::Delete { old, .. }) => (Some(old), None),
        _ => (None, None),
    };
    Ok(old
        .iter()
        .map(OldTuple::tuple)
        .chain(&new)
        .flat_map(Tuple::fields)
        .try_for_each(|field| field.map(drop))?)
}

fn any_type() -> impl Strategy<Value = Type> {
    use Type::*;
    let scalars = vec![Bool, Integer, Float, Bytea, Json, Date, Time, Timestamp, TimestampTz, Text];
    prop::sample::select(scalars).prop_recursive(3, 8, 2, |inner| {
        let boxed = || inner.clone().prop_map(Box::new);
        prop_oneof![
            boxed().prop_map(|element| Array { element, delimiter: b',', built_in: true }),
            boxed().prop_map(Range),
            boxed().prop_map(Multirange),
            vec(("[a\"]", inner.clone()), 0..3).prop_map(Composite),
        ]
    })
}

const EDITION_3: ValueOptions = ValueOptions {
    timestamps_iso8601: true,
    timestamp_max_precision: Precision::Microseconds,
    custom_postgres_types: true,
    fixed_booleans_in_json: false,
};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn an_update_comes_back_as_it_was_sent(table: Oid, old in prop::option::of((any::<bool>(), row())), new in row()) {
        let parsed = parse_message(update(table, old.as_ref(), &new).into()).unwrap().unwrap();
        let tuple = |row| Tuple::from_fields(fields(row));
        let old = old.as_ref().map(|(full, row)| if *full { OldTuple::Full(tuple(row)) } else { OldTuple::Key(tuple(row)) });
        prop_assert_eq!(parsed, Message::Update { table, old, new: tuple(&new) });
        let new_tuple = tuple(&new);
        prop_assert_eq!(new_tuple.fields().collect::<Result<Vec<_>, _>>().unwrap(), fields(&new));
    }

    #[test]
    fn an_update_cut_short_is_an_error(old in prop::option::of((any::<bool>(), row())), new in row(), cut: prop::sample::Index) {
        let mut bytes = update(1, old.as_ref(), &new);
        bytes.truncate(cut.index(bytes.len()));
        prop_assert!(parse_fully(bytes).is_err());
    }

    #[test]
    fn any_bytes_parse_or_are_a_protocol_error(tag in "[BCRIUDTMOY]", body in vec(prop_oneof![0..3u8, any::<u8>(), prop::sample::select(&b"NKOtnu"[..])], 0..40)) {
        let verdict = parse_fully([tag.as_bytes(), &body].concat());
        prop_assert!(matches!(verdict, Ok(()) | Err(Error::Protocol(_))));
    }

    #[test]
    fn a_structured_value_is_valid_json_or_left_as_it_was(ty in any_type(), text in r#"[{(\[]{0,2}([",\\ .é{}()\]=]|1|t|NULL|NaN|inf|2024-01-01){0,6}[})\]]{0,2}"#) {
        let is_structured = matches!(ty, Type::Array { .. } | Type::Composite(_) | Type::Range(_) | Type::Multirange(_));
        if let Value::Text(decoded) = ty.decode(&text, EDITION_3) && is_structured && decoded != text {
            prop_assert!(serde_json::from_str::<serde::de::IgnoredAny>(&decoded).is_ok(), "{}", decoded);
        }
    }
}

#[test]
fn nesting_past_the_limit_of_postgres_stays_text() {
    let ty = Type::Array { element: Box::new(Type::Integer), delimiter: b',', built_in: true };
    let deep = "{".repeat(100_000) + &"}".repeat(100_000);
    assert_eq!(ty.decode(&deep, EDITION_3), Value::Text(deep.as_str().into()));
}

#[test]
fn precision_truncates_and_pads() {
    for (timestamp_max_precision, text, wanted) in [
        (Precision::Seconds, "2024-03-06 13:47:59.999999+00", "2024-03-06T13:47:59Z"),
        (Precision::Milliseconds, "2024-03-06 13:47:59.999999+00", "2024-03-06T13:47:59.999Z"),
        (Precision::Milliseconds, "2024-03-06 13:47:59.5+00", "2024-03-06T13:47:59.500Z"),
    ] {
        let options = ValueOptions { timestamp_max_precision, ..EDITION_3 };
        assert_eq!(Type::TimestampTz.decode(text, options), Value::Text(wanted.into()));
    }
}

#[test]
fn floats_that_json_lacks_are_written_as_sqlite_writes_them() {
    let ty = Type::Array { element: Box::new(Type::Float), delimiter: b',', built_in: true };
    let decoded = ty.decode("{Infinity,-Infinity,NaN,-0,1e+21}", EDITION_3);
    assert_eq!(decoded, Value::Text("[9e999,-9e999,null,0.0,1e+21]".into()));
}

#[test]
fn booleans_within_json_can_be_true_and_false() {
    let options = ValueOptions { fixed_booleans_in_json: true, ..EDITION_3 };
    let array = Type::Array { element: Type::Bool.into(), delimiter: b',', built_in: true };
    for (ty, text, json) in [
        (array, "{t,f,NULL}", "[true,false,null]"),
        (Type::Composite(vec![("lit".into(), Type::Domain(Type::Bool.into()))]), "(t)", r#"{"lit":true}"#),
        (
            Type::Range(Type::Integer.into()),
            "[0,1)",
            r#"{"lower":0,"upper":1,"lower_exclusive":false,"upper_exclusive":true}"#,
        ),
    ] {
        assert_eq!(ty.decode(text, options), Value::Text(json.into()));
    }
    assert_eq!(Type::Bool.decode("t", options), Value::Integer(1));
}
