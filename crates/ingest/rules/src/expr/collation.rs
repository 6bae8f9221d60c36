//! Equality of text that ignores case or accents, by the Unicode Collation Algorithm's default table.

use std::sync::LazyLock;

use bucketsync_model::Value;
use icu_collator::options::{CollatorOptions, Strength};
use icu_collator::{Collator, CollatorBorrowed};

fn collator(heeds_accents: bool) -> &'static CollatorBorrowed<'static> {
    static BOTH: LazyLock<[CollatorBorrowed; 2]> = LazyLock::new(|| {
        [Strength::Primary, Strength::Secondary].map(|strength| {
            let mut options = CollatorOptions::default();
            options.strength = Some(strength);
            Collator::try_new(Default::default(), options).expect("the default table is built in")
        })
    });
    &BOTH[usize::from(heeds_accents)]
}

/// Texts that the collation takes for equal have the same key. Any other value is its own.
pub fn key(value: Value<'_>, heeds_accents: bool) -> Value<'_> {
    let Value::Text(text) = &value else { return value };
    let mut key = Vec::with_capacity(text.len());
    let Ok(()) = collator(heeds_accents).write_sort_key_to(text, &mut key);
    Value::Blob(key.into())
}

/// As `LIKE` compares, one character at a time.
pub fn are_alike(a: char, b: char, heeds_accents: bool) -> bool {
    if a.is_ascii() && b.is_ascii() {
        return a.eq_ignore_ascii_case(&b);
    }
    collator(heeds_accents).compare(a.encode_utf8(&mut [0; 4]), b.encode_utf8(&mut [0; 4])).is_eq()
}
