//! Equality of text under a collation that ignores case, accents or more.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::{LazyLock, OnceLock};

use bucketsync_model::Value;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, MaxVariable, Strength};
use icu_collator::preferences::CollationNumericOrdering;
use icu_collator::{Collator, CollatorBorrowed, CollatorPreferences};

use crate::Folding;

type SortKey = Box<dyn Fn(&str) -> Vec<u8> + Send + Sync>;

/// A collation never changes, so each is set up once in a process. MySQL has under 300.
static TAILORED: [OnceLock<(String, SortKey)>; 512] = [const { OnceLock::new() }; 512];

/// A collation that has other rules than Unicode's default table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tailoring {
    index: u16,
    /// Whether the texts that it takes for equal have one loose spelling, under which a denial can find them.
    pub is_near_default: bool,
}

/// A collation as ICU describes it.
#[derive(Debug, Default)]
pub struct IcuRules {
    /// As in BCP 47.
    pub locale: String,
    pub strength: i32,
    pub has_case_level: bool,
    pub is_numeric: bool,
    pub ignores_spaces: bool,
    pub ignores_punctuation: bool,
}

impl Tailoring {
    pub fn named(name: &str, is_near_default: bool) -> Option<Self> {
        let index = TAILORED.iter().map_while(OnceLock::get).position(|it| it.0 == name)?;
        Some(Self { index: index as u16, is_near_default })
    }

    /// Equal texts, and no others, must have the same key. Returns false if there is no room.
    pub fn define(name: &str, key: impl Fn(&str) -> Vec<u8> + Send + Sync + 'static) -> bool {
        let mut new = Some((name.to_owned(), Box::new(key) as SortKey));
        TAILORED.iter().any(|it| it.get_or_init(|| new.take().expect("it ends at a free place")).0 == name)
    }

    /// `None` if the locale is not valid, or there is no room.
    pub fn of_icu(rules: &IcuRules, is_near_default: bool) -> Option<Self> {
        let mut preferences =
            CollatorPreferences::from(rules.locale.parse::<icu_locale_core::Locale>().ok()?);
        preferences.numeric_ordering = rules.is_numeric.then_some(CollationNumericOrdering::True);
        let mut options = CollatorOptions::default();
        options.strength = Some(match rules.strength {
            1 => Strength::Primary,
            2 => Strength::Secondary,
            3 => Strength::Tertiary,
            4 => Strength::Quaternary,
            _ => Strength::Identical,
        });
        options.case_level = rules.has_case_level.then_some(CaseLevel::On);
        options.alternate_handling = Some(if rules.ignores_spaces {
            AlternateHandling::Shifted
        } else {
            AlternateHandling::NonIgnorable
        });
        options.max_variable =
            Some(if rules.ignores_punctuation { MaxVariable::Punctuation } else { MaxVariable::Space });
        let (name, collator) = (format!("{rules:?}"), Collator::try_new(preferences, options).ok()?);
        Self::define(&name, move |text| sort_key(&collator, text));
        Self::named(&name, is_near_default)
    }
}

impl Folding {
    /// What stands for it in an expression.
    pub(crate) fn code(self) -> i64 {
        match self {
            Self::None => -3,
            Self::Case => -2,
            Self::CaseAndAccents => -1,
            Self::Tailored(it) => it.index.into(),
        }
    }

    pub(crate) fn equates(self, a: &str, b: &str) -> bool {
        a == b || key_of(a, self.code()) == key_of(b, self.code())
    }
}

fn sort_key(collator: &CollatorBorrowed, text: &str) -> Vec<u8> {
    let mut key = Vec::with_capacity(text.len());
    let Ok(()) = collator.write_sort_key_to(text, &mut key);
    key
}

fn key_of(text: &str, folding: i64) -> Vec<u8> {
    static DEFAULTS: LazyLock<[CollatorBorrowed; 2]> = LazyLock::new(|| {
        [Strength::Primary, Strength::Secondary].map(|strength| {
            let mut options = CollatorOptions::default();
            options.strength = Some(strength);
            Collator::try_new(Default::default(), options).expect("the default table is built in")
        })
    });
    match usize::try_from(folding) {
        Ok(index) => TAILORED[index].get().expect("it has been defined").1(text),
        Err(_) if folding == Folding::None.code() => text.into(),
        Err(_) => sort_key(&DEFAULTS[usize::from(folding == Folding::Case.code())], text),
    }
}

/// Texts that the collation takes for equal have the same key. Any other value is its own. `folding` is a [`Folding::code`].
pub fn key(value: Value<'_>, folding: i64) -> Value<'_> {
    let Value::Text(text) = &value else { return value };
    Value::Blob(key_of(text, folding).into())
}

/// As `LIKE` compares, one character at a time.
pub fn are_alike(a: char, b: char, folding: i64) -> bool {
    if a.is_ascii() && b.is_ascii() && folding < 0 {
        return a.eq_ignore_ascii_case(&b);
    }
    a == b || key_of(a.encode_utf8(&mut [0; 4]), folding) == key_of(b.encode_utf8(&mut [0; 4]), folding)
}

/// A spelling that texts share if any collation near the default takes them for equal. Most ASCII in lower case is its own.
pub fn loose(text: &str) -> Cow<'_, str> {
    let is_loose = |byte: u8| matches!(byte, b' '..=b'~') && !byte.is_ascii_uppercase();
    if text.bytes().all(is_loose) && !text.ends_with(' ') && !text.contains("ss") {
        return text.into();
    }
    let mut spelling = text.to_ascii_lowercase().into_bytes();
    if !spelling.iter().copied().all(is_loose) {
        // MySQL's `general_ci` has `ı` for `i` and `ß` for `s`, and takes all beyond the first plane for one.
        let text = text.replace('ı', "i").replace(|it| it > '\u{ffff}', "\u{fffd}");
        spelling = in_ascii(&key_of(&text, Folding::CaseAndAccents.code()));
    }
    spelling.dedup_by(|a, b| [*a, *b] == *b"ss");
    spelling.trim_ascii_end().iter().map(|&it| char::from(it)).collect()
}

/// Spells a primary sort key with the ASCII characters that have its weights, and the rest in hexadecimal.
fn in_ascii(mut key: &[u8]) -> Vec<u8> {
    static BY_WEIGHT: LazyLock<HashMap<Vec<u8>, u8>> = LazyLock::new(|| {
        let weight = |it| key_of(&char::from(it).to_string(), Folding::CaseAndAccents.code());
        (b' '..=b'~').map(|it| (weight(it), it.to_ascii_lowercase())).collect()
    });
    let mut spelling = Vec::new();
    while let Some(first) = key.first() {
        let found = (1..=key.len().min(4)).find_map(|length| Some((length, *BY_WEIGHT.get(&key[..length])?)));
        match found {
            Some((_, character)) => spelling.push(character),
            None => spelling.extend(format!("{first:02x}").bytes()),
        }
        key = &key[found.map_or(1, |it| it.0)..];
    }
    spelling
}
