//! Equality of text under a collation that ignores case, accents or more.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::sync::{LazyLock, OnceLock};

use bucketsync_model::Value;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, MaxVariable, Strength};
use icu_collator::preferences::{CollationCaseFirst, CollationNumericOrdering};
use icu_collator::{Collator, CollatorBorrowed, CollatorPreferences};
use icu_normalizer::DecomposingNormalizerBorrowed;

use super::encode::push_key;
use super::{Expr, Failure, Function, Spelling, json, scalar};

type SortKey = Box<dyn Fn(&str) -> Vec<u8> + Send + Sync>;

/// A collation never changes, so each is set up once in a process. MySQL has under 300.
static TAILORED: [OnceLock<(String, SortKey)>; 512] = [const { OnceLock::new() }; 512];

/// A collation that has other rules than Unicode's default table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tailoring {
    index: u16,
    /// Whether the texts that it takes for equal have one loose spelling, under which a denial can find them.
    pub is_near_default: bool,
    pub heeds_case: bool,
}

/// A collation as ICU describes it.
#[derive(Debug, Default)]
pub struct IcuRules {
    /// As in BCP 47.
    pub locale: String,
    pub strength: i32,
    pub has_case_level: bool,
    pub sorts_capitals_first: bool,
    pub is_numeric: bool,
    pub ignores_spaces: bool,
    pub ignores_punctuation: bool,
}

impl Tailoring {
    /// Unlike its number, this is the same in every process.
    pub fn name(self) -> &'static str {
        &TAILORED[usize::from(self.index)].get().expect("it has been registered").0
    }

    pub fn named(name: &str, is_near_default: bool, heeds_case: bool) -> Option<Self> {
        let index = TAILORED.iter().map_while(OnceLock::get).position(|it| it.0 == name)?;
        Some(Self { index: index as u16, is_near_default, heeds_case })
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
        preferences.case_first = Some(if rules.sorts_capitals_first {
            CollationCaseFirst::Upper
        } else {
            CollationCaseFirst::False
        });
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
        Self::named(&name, is_near_default, rules.strength >= 3)
    }
}

/// In a [code](Collation::code), these follow the number of the folding.
const IGNORES_PADDING: i64 = 1;
const BY_LETTER: i64 = 2;
const FLAGS: u32 = 2;

/// The numbers of the foldings that are not tailored.
const PRIMARY: i64 = -1;
const SECONDARY: i64 = -2;
/// It ignores width and the like too, as some languages do that heed case.
const SECONDARY_AND_CASE: i64 = -3;
const BYTES: i64 = -4;
/// That of the first [`Spelling`]. The others count down from it.
const SPELT: i64 = -5;

impl Spelling {
    /// As [`Collation::code`].
    pub(crate) fn code(self) -> i64 {
        (SPELT - self.0 as i64) << FLAGS
    }

    fn of_code(code: i64) -> Option<Self> {
        usize::try_from(SPELT - (code >> FLAGS)).ok().map(Self)
    }

    pub(crate) fn applied_to<Leaf>(self, value: Expr<Leaf>) -> Expr<Leaf> {
        Expr::Call(Function::Collated, vec![value, Expr::integer(self.code())])
    }

    /// Any value but text is its own.
    pub(crate) fn of_value(self, value: Value<'_>) -> Value<'_> {
        match &value {
            Value::Text(text) if let Cow::Owned(spelt) = self.spell(text) => Value::Text(spelt.into()),
            _ => value,
        }
    }
}

impl Collation {
    /// That of what MySQL's `->>` gives, which is `utf8mb4_bin`. No column has this value.
    pub const OF_MEMBERS: Self = Self { folding: Folding::None, ignores_padding: true, is_by_letter: false };

    /// Whether it is `utf8mb4_0900_ai_ci`.
    pub(crate) fn is_mysqls_default(self) -> bool {
        self.folding == Folding::CaseAndAccents && !self.ignores_padding
    }

    /// What stands for it in an expression.
    pub(crate) fn code(self) -> i64 {
        let folding = match self.folding {
            Folding::None => BYTES,
            Folding::Case => SECONDARY,
            Folding::CaseAndAccents => PRIMARY,
            Folding::Tailored(it) => it.index.into(),
        };
        (folding << FLAGS)
            + i64::from(self.ignores_padding) * IGNORES_PADDING
            + i64::from(self.is_by_letter) * BY_LETTER
    }
}

/// Whether Unicode's default table takes two texts for equal: as ICU reads it, and letter by letter.
pub fn are_equal_by_default(a: &str, b: &str, heeds_accents: bool, heeds_case: bool) -> [bool; 2] {
    let folding = if heeds_case {
        SECONDARY_AND_CASE
    } else if heeds_accents {
        SECONDARY
    } else {
        PRIMARY
    };
    [0, BY_LETTER].map(|flag| (folding << FLAGS) + flag).map(|code| key_of(a, code) == key_of(b, code))
}

fn sort_key(collator: &CollatorBorrowed, text: &str) -> Vec<u8> {
    let mut key = Vec::with_capacity(text.len());
    let Ok(()) = collator.write_sort_key_to(text, &mut key);
    key
}

fn key_of(text: &str, code: i64) -> Vec<u8> {
    static DEFAULTS: LazyLock<[CollatorBorrowed; 3]> = LazyLock::new(|| {
        [PRIMARY, SECONDARY, SECONDARY_AND_CASE].map(|folding| {
            let mut options = CollatorOptions::default();
            options.strength = Some(if folding == PRIMARY { Strength::Primary } else { Strength::Secondary });
            options.case_level = (folding == SECONDARY_AND_CASE).then_some(CaseLevel::On);
            Collator::try_new(Default::default(), options).expect("the default table is built in")
        })
    });
    let text = if code & IGNORES_PADDING == 0 { text } else { text.trim_end_matches(' ') };
    match code >> FLAGS {
        BYTES => text.into(),
        _ if let Some(spelling) = Spelling::of_code(code) => spelling.spell(text).as_bytes().into(),
        index @ 0.. => TAILORED[index as usize].get().expect("it has been defined").1(text),
        folding if code & BY_LETTER == 0 || text.is_ascii() => sort_key(&DEFAULTS[!folding as usize], text),
        folding => sort_key(&DEFAULTS[!folding as usize], &letter_by_letter(text)),
    }
}

/// The joiner weighs nothing, and keeps its neighbours from being read as a pair. MySQL also gives four characters other accents.
fn letter_by_letter(text: &str) -> String {
    text.replace(['\u{f82}', '\u{f83}'], "").replace(['Ꞅ', 'ꞅ'], "ſ").replace("", "\u{34f}")
}

fn primary_key(text: &str) -> Vec<u8> {
    key_of(text, PRIMARY << FLAGS)
}

/// Texts that the collation takes for equal have the same key. Any other value is its own. `code` is a [`Collation::code`].
pub fn key(value: Value<'_>, code: i64) -> Value<'_> {
    if let Some(spelling) = Spelling::of_code(code) {
        return spelling.of_value(value);
    }
    let Value::Text(text) = &value else { return value };
    Value::Blob(key_of(text, code).into())
}

/// Fails unless the two have the order of their bytes under any collation. Digits come before letters in all of them. Some put
/// signs first, some pass over them, and some go by their bytes.
pub fn sorted_by_bytes<'a>(value: Value<'a>, other: &Value) -> Result<Value<'a>, Failure> {
    const DEPENDS: Failure =
        "the order of this text depends on its collation; to sort by bytes, put both sides in `hex(…)`";
    let (Value::Text(a), Value::Text(b)) = (&value, other) else { return Ok(value) };
    let Some(((at, ours), theirs)) = a.char_indices().zip(b.chars()).find(|((_, a), b)| a != b) else {
        return Ok(value);
    };
    let (low, high) = (ours.min(theirs), ours.max(theirs));
    let without_signs = |text: &str| text[at..].replace(|it: char| !it.is_alphanumeric(), "").to_lowercase();
    let is_first_everywhere = match low {
        '0'..='9' => high.is_ascii_digit() || high.is_alphabetic(),
        'A'..='Z' | 'a'..='z' => {
            high.is_ascii_alphabetic() && low.to_ascii_lowercase() < high.to_ascii_lowercase()
        }
        _ => {
            low < high.to_ascii_uppercase()
                && high.is_ascii_alphanumeric()
                && without_signs(a).cmp(&without_signs(b)) != theirs.cmp(&ours)
        }
    };
    if is_first_everywhere { Ok(value) } else { Err(DEPENDS) }
}

/// Two texts are compared under the collation, if there is one.
#[inline]
pub fn compare(a: &Value, b: &Value, code: Option<&Value>) -> Option<Ordering> {
    match (code, a, b) {
        (Some(&Value::Integer(code)), Value::Text(a), Value::Text(b)) => {
            Some(key_of(a, code).cmp(&key_of(b, code)))
        }
        _ => scalar::compare(a, b),
    }
}

/// Whether two arrays have an element in common, other than NULL.
pub fn overlap(arrays: [&Value; 2], code: i64) -> Result<bool, Failure> {
    let [a, b] = arrays.map(|array| {
        let mut keys = HashSet::new();
        let visit = |element| {
            if element != Value::Null {
                let mut text = String::new();
                push_key(&mut text, &key(element, code));
                keys.insert(text);
            }
        };
        json::each_element(array, visit).map(|()| keys)
    });
    Ok(!a?.is_disjoint(&b?))
}

/// As `LIKE` compares, one character at a time.
pub fn are_alike(a: char, b: char, code: i64) -> bool {
    if let Some(spelling) = Spelling::of_code(code) {
        return spelling.spell_letters(a.encode_utf8(&mut [0; 4]))
            == spelling.spell_letters(b.encode_utf8(&mut [0; 4]));
    }
    if a.is_ascii() && b.is_ascii() && code < 0 {
        return a.eq_ignore_ascii_case(&b);
    }
    a == b || key_of(a.encode_utf8(&mut [0; 4]), code) == key_of(b.encode_utf8(&mut [0; 4]), code)
}

/// A spelling that texts share if any collation near the default takes them for equal. Most ASCII in lower case is its own.
pub fn loose(text: &str) -> Cow<'_, str> {
    static DECOMPOSERS: [DecomposingNormalizerBorrowed; 2] =
        [DecomposingNormalizerBorrowed::new_nfd(), DecomposingNormalizerBorrowed::new_nfkd()];
    let is_loose = |byte: u8| matches!(byte, b' '..=b'~') && !byte.is_ascii_uppercase();
    if text.bytes().all(is_loose) && !text.ends_with(' ') && !text.contains("ss") {
        return text.into();
    }
    let mut spelling = text.to_ascii_lowercase().into_bytes();
    if !spelling.iter().copied().all(is_loose) {
        // ICU reads a few letters and their accents as other letters, and MySQL does not.
        let weighs = |it: &char| it.is_ascii() || !primary_key(it.encode_utf8(&mut [0; 4])).is_empty();
        let parts = text.chars().filter(weighs).flat_map(|it| {
            let has_accent_within = matches!(it, '\u{e33}' | '\u{eb3}' | '\u{675}'..='\u{678}' | '\u{fb50}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}');
            DECOMPOSERS[usize::from(has_accent_within)].normalize_iter(std::iter::once(it))
        });
        let letters = String::from_iter(parts.filter(weighs));
        spelling = in_ascii(&primary_key(&letters));
    }
    // MySQL's `general_ci` has `ß` for `s`.
    spelling.dedup_by(|a, b| [*a, *b] == *b"ss");
    spelling.trim_ascii_end().iter().map(|&it| char::from(it)).collect()
}

/// MySQL's older collations take a few characters for others, and all beyond the first plane for one.
pub fn as_in_older_tables(character: char) -> Option<char> {
    match character {
        'ı' => Some('i'),
        '\u{345}' => Some('ι'),
        '\u{6de}' | '\u{108d}' => None,
        '\u{9f4}'..='\u{9f7}' => char::from_digit(u32::from(character) - 0x9f3, 10),
        '\u{10a0}'..='\u{10c5}' => char::from_u32(u32::from(character) + 0x30),
        '\u{10000}'.. => Some('\u{fffd}'),
        _ => Some(character),
    }
}

/// Spells a primary sort key with the ASCII characters that have its weights, and the rest in hexadecimal.
fn in_ascii(mut key: &[u8]) -> Vec<u8> {
    static BY_WEIGHT: LazyLock<HashMap<Vec<u8>, u8>> = LazyLock::new(|| {
        let weight = |it| primary_key(&char::from(it).to_string());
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

/// What an equality of text ignores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Collation {
    pub folding: Folding,
    pub ignores_padding: bool,
    /// Whether it leaves out the default table's rules for pairs, by which `и` and a breve are `й`.
    pub is_by_letter: bool,
}

impl Collation {
    pub(crate) fn is_exact(self) -> bool {
        self.folding == Folding::None && !self.ignores_padding
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Folding {
    #[default]
    None,
    Case,
    CaseAndAccents,
    Tailored(Tailoring),
}

impl Folding {
    pub(crate) fn ignores_case(self) -> bool {
        !matches!(self, Self::None | Self::Tailored(Tailoring { heeds_case: true, .. }))
    }

    /// Whether a denial can find the rows whose text it takes for equal to another table's, or to a claim.
    pub(crate) fn can_be_looked_up(self) -> bool {
        !matches!(self, Self::Tailored(it) if !it.is_near_default)
    }
}
