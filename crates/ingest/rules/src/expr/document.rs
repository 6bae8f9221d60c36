//! Reading a document's fields, any of which may be absent.

use std::borrow::Cow;

use bucketsync_model::{Document, Subtyped, Value};

use super::{Failure, Function};

/// Unlike other failures, it is an unknown value: another operand of `AND` or `OR` may still decide.
pub const ABSENT: Failure = "the document lacks a field that it reads; if that is meant, add the comment \
                             `# optional-fields: NAME` that `bucketsync validate` prints";

/// `function` is one of those that take a document and a name.
pub fn read<'a>(function: Function, document: Value<'a>, name: &Value) -> Value<'a> {
    let found = match (document, name) {
        (Value::Blob(Cow::Borrowed(bytes)), Value::Text(name)) => find(function, Document(bytes), name),
        (Value::Blob(bytes), Value::Text(name)) => {
            find(function, Document(&bytes), name).map(Value::into_owned)
        }
        _ => None,
    };
    match (function, found) {
        (_, None) => Value::Null,
        (Function::HasField, Some(_)) => Value::Integer(1),
        (Function::TestedField | Function::TypedField, Some(Value::Real(real))) if real.is_nan() => {
            Value::NAN
        }
        (Function::TestedField | Function::TypedField, Some(value)) => value,
        (_, Some(value)) => as_synced(value),
    }
}

fn find<'a>(function: Function, document: Document<'a>, name: &str) -> Option<Value<'a>> {
    let has_blob = |it: &Value| match it {
        Value::Text(json) => json.contains(Value::BLOB_IN_JSON[0]),
        _ if Subtyped::of(it).is_some() => true,
        _ => matches!(it, Value::Blob(_)) && document.get(name) == Some(Value::Null),
    };
    match function {
        Function::TestedField => document.tested(name),
        Function::TypedField => document.typed(name),
        Function::WholeField => document.tested(name).filter(has_blob).or_else(|| document.get(name)),
        _ => document.get(name),
    }
}

pub fn as_synced(value: Value) -> Value {
    if matches!(value, Value::Real(real) if !real.is_finite()) { Value::Null } else { value }
}
