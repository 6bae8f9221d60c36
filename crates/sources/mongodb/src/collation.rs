//! Which texts a collection's collation takes for equal.

use bucketsync_source_api::{Folding, IcuRules, Tailoring};
use mongodb::bson::RawDocument;

/// The common locales that use Unicode's default table as it is.
const DEFAULT_LOCALES: [&str; 9] = ["en", "en_US", "de", "fr", "ga", "id", "it", "nl", "pt"];
/// These only tell apart some letters that the default does not.
const FINER_LOCALES: [&str; 5] = ["es", "hr", "pl", "ro", "sl"];

pub fn folding(collation: &RawDocument) -> Folding {
    let (locale, flag) =
        (collation.get_str("locale").unwrap_or("simple"), |name| collation.get_bool(name).unwrap_or(false));
    let ignores_spaces = collation.get_str("alternate").is_ok_and(|it| it == "shifted");
    let spellings = [
        ("_POSIX", "-posix"),
        ("_", "-"),
        ("@collation=", "-u-co-"),
        ("phonebook", "phonebk"),
        ("traditional", "trad"),
        ("dictionary", "dict"),
        ("gb2312han", "gb2312"),
    ];
    let rules = IcuRules {
        locale: spellings
            .iter()
            .fold(locale.into(), |locale: String, (theirs, ours)| locale.replace(theirs, ours)),
        strength: collation.get_i32("strength").unwrap_or(3),
        has_case_level: flag("caseLevel"),
        sorts_capitals_first: collation.get_str("caseFirst").is_ok_and(|it| it == "upper"),
        is_numeric: flag("numericOrdering"),
        ignores_spaces,
        ignores_punctuation: !collation.get_str("maxVariable").is_ok_and(|it| it == "space"),
    };
    let is_plain = !rules.is_numeric && !ignores_spaces;
    let is_default = is_plain && DEFAULT_LOCALES.contains(&locale);
    match rules.strength {
        _ if locale == "simple" => Folding::None,
        1 if is_default && !rules.has_case_level => Folding::CaseAndAccents,
        2 if is_default && !rules.has_case_level => Folding::Case,
        _ => Tailoring::of_icu(
            &rules,
            is_plain && rules.strength >= 3
                || !rules.has_case_level && (is_default || is_plain && FINER_LOCALES.contains(&locale)),
        )
        .map_or(Folding::CaseAndAccents, Folding::Tailored),
    }
}
