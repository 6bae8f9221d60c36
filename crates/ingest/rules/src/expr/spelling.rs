//! The one spelling that all texts share which a collation of MySQL's takes for equal. A node needs no source to work it out.
//!
//! Each table in the crate's `spellings/` has the characters that are spelt with others. A line is a code or a range of codes, and then the codes
//! that stand for each. After `+`, those rise along with the range. The line `jamo` has Hangul's syllables taken apart first.
//! `crates/bucketsync/tests/meaning/spellings.rs` makes the tables from a server's weights, and holds them to those.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use icu_normalizer::DecomposingNormalizerBorrowed;

use super::{Collation, Folding};

const SYLLABLES: RangeInclusive<char> = '\u{ac00}'..='\u{d7a3}';

macro_rules! tables {
    ($($name:literal $ignores_padding:literal),*) => {
        [("bin", true, ""), $(($name, $ignores_padding, include_str!(concat!("../../spellings/", $name, ".txt")))),*]
    };
}

/// Each with its name, and whether spaces at a text's end count for nothing. Fits store the names.
const TABLES: [(&str, bool, &str); 9] = tables![
    "0900_ai_ci" false, "0900_as_ci" false, "0900_as_cs" false, "general_ci" true, "unicode_ci" true, "unicode_520_ci" true,
    "latin1_swedish_ci" true, "ascii_general_ci" true
];

/// How text is spelt in keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Spelling(pub(super) usize);

struct Run {
    codes: RangeInclusive<u32>,
    spelling: Vec<u32>,
    rises: bool,
}

struct Table {
    runs: Vec<Run>,
    has_jamo: bool,
    /// For each character of ASCII, whether it is its own spelling.
    is_kept: [bool; 128],
}

impl Spelling {
    /// That of a collation which only ignores padding.
    pub const UNPADDED: Self = Self(0);

    pub fn named(name: &str) -> Option<Self> {
        TABLES.iter().position(|it| it.0 == name).map(Self)
    }

    pub fn name(self) -> &'static str {
        TABLES[self.0].0
    }

    /// `None` if only the source knows which texts the collation takes for equal, or if it goes by bytes.
    pub fn of(collation: Collation) -> Option<Self> {
        match collation.folding {
            Folding::None => collation.ignores_padding.then_some(Self::UNPADDED),
            // Only MySQL goes letter by letter.
            _ if !collation.is_by_letter => None,
            Folding::CaseAndAccents => Self::named("0900_ai_ci"),
            Folding::Case => Self::named("0900_as_ci"),
            Folding::Tailored(it) => match it.name().split_once('_')? {
                ("utf8mb4" | "utf8mb3" | "utf8" | "utf16" | "utf16le" | "utf32" | "ucs2", rules) => {
                    Self::named(rules)
                }
                _ => Self::named(it.name()),
            },
        }
    }

    pub(super) fn ignores_padding(self) -> bool {
        TABLES[self.0].1
    }

    /// A spelling is its own.
    pub fn spell(self, text: &str) -> Cow<'_, str> {
        let mut spelt = self.spell_letters(text);
        if self.ignores_padding() && spelt.ends_with(' ') {
            spelt = spelt.trim_end_matches(' ').to_owned().into();
        }
        spelt
    }

    pub(super) fn spell_letters(self, text: &str) -> Cow<'_, str> {
        static READ: [OnceLock<Table>; TABLES.len()] = [const { OnceLock::new() }; TABLES.len()];
        let table = READ[self.0].get_or_init(|| Table::read(TABLES[self.0].2));
        if text.bytes().all(|it| table.is_kept.get(usize::from(it)) == Some(&true)) {
            return text.into();
        }
        let mut spelt = String::with_capacity(text.len());
        for letter in text.chars() {
            match table.has_jamo && SYLLABLES.contains(&letter) {
                true => DecomposingNormalizerBorrowed::new_nfd()
                    .normalize_iter(std::iter::once(letter))
                    .for_each(|it| table.push(it, &mut spelt)),
                false => table.push(letter, &mut spelt),
            }
        }
        spelt.into()
    }
}

impl Table {
    fn read(text: &str) -> Self {
        let code = |digits: &str| u32::from_str_radix(digits, 16).expect("a table has codes");
        let runs = Vec::from_iter(text.lines().filter(|it| *it != "jamo").map(|line| {
            let (range, spelling) = line.split_once([' ', '+']).unwrap_or((line, ""));
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let spelling = spelling.split_whitespace().map(code).collect();
            Run { codes: code(first)..=code(last), spelling, rises: line.contains('+') }
        }));
        let is_kept = std::array::from_fn(|code| !runs.iter().any(|it| it.codes.contains(&(code as u32))));
        Self { runs, has_jamo: text.starts_with("jamo"), is_kept }
    }

    fn push(&self, letter: char, spelt: &mut String) {
        let code = u32::from(letter);
        let run = self.runs.get(self.runs.partition_point(|it| *it.codes.end() < code));
        let Some(run) = run.filter(|it| it.codes.contains(&code)) else { return spelt.push(letter) };
        let rise = if run.rises { code - run.codes.start() } else { 0 };
        spelt.extend(run.spelling.iter().filter_map(|it| char::from_u32(it + rise)));
    }
}
