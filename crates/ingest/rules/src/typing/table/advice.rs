//! Phrases for what is wrong with a call, and for what to write instead.

use super::super::types::Sql;

/// What is wrong, to follow a value's name and type, and what to write instead.
pub type Advice = (&'static str, &'static str);

pub const SUBJECT: Advice = ("and a token's subject is text", "put the user's id in `CAST(… AS numeric)`");
pub const SAME_DIGITS: Advice = (
    "which queries see as text, so it equals only text with the same digits",
    "write `CAST(… AS numeric)` on both sides",
);
pub const NO_LABEL: Advice = ("which has no such label", "use one of its labels");
pub const PADDED: Advice = ("and queries compare the spaces that pad it too", "write `rtrim(COLUMN)`");
pub const SEVERAL_SPELLINGS: Advice = (
    "which queries compare as text, though equal values may be written in several ways",
    "compare one part of it, or write `CAST(COLUMN AS text)` if its text is meant",
);
pub const LOOSE: Advice = (
    "whose collation ignores case and may ignore accents, but queries compare it exactly",
    "to ignore case alone, put both sides in `hex(lower(…))`",
);
pub const CASELESS: Advice = (
    "which ignores case, but queries compare it case-sensitively",
    "write `lower(COLUMN)`, and put the other side in lower case too",
);
pub const TWO_COLLATIONS: Advice = (
    "and this compares text of two collations, of which MySQL chooses one",
    "put both sides in `hex(lower(…))`",
);
pub const COLLATED: Advice = (
    "whose collation takes several spellings for equal, but this compares it exactly",
    "write a denial whose own column equals the other side, as in `NOT EXISTS (… WHERE COLUMN = …)`; \
     to compare bytes, put both sides in `hex(…)`",
);
pub const TAILORED: Advice = (
    COLLATED.0,
    "give the column a collation such as `utf8mb4_0900_ai_ci`, `utf8mb4_unicode_ci` or `utf8mb4_bin`; \
     to compare bytes, put both sides in `hex(…)`",
);
pub const OF_THE_SESSION: Advice = (
    "which MySQL compares under the collation of the session, and that is not known",
    "to compare bytes, put both sides in `hex(…)`; to ignore case, in `hex(lower(…))`",
);
pub const RECAST: Advice = (
    "and MySQL gives its cast to text the collation of the session, which is not known",
    "leave the cast out; to compare bytes, put both sides in `hex(…)`; to ignore case, in `hex(lower(…))`",
);
pub const HEX_IN_CAPITALS: Advice = (
    OF_THE_SESSION.0,
    "`hex` gives capitals, so write the other side in capitals too, or put it in `upper(…)`",
);
pub const ROUNDED_TIME: Advice = (
    "beside which the source rounds a leap second, or a seventh digit of a second",
    "write the time that is meant",
);
pub const TO_A_SCALE: Advice =
    ("which MySQL compares only to its digits after the point", "write `CAST(COLUMN AS real)`");
pub const KEEPS_ITS_TYPE: Advice = (
    "which keeps its JSON type beside another row, so the number 7 does not equal '7'",
    "cast the member to the other side's type, as in `CAST(doc ->> 'key' AS text)`",
);
pub const TWO_ORDERS: Advice = (
    "and this order is that of texts or that of numbers, depending on what the request sends",
    "for the order of numbers, write a number without quotes or cast the text; \
     for that of texts, put the claim or the parameter in `CAST(… AS text)`",
);
pub const UNTYPED_ORDER: Advice = (
    "which the source sorts as text, so '10' is below '9'",
    "cast the member, as in `CAST(doc ->> 'key' AS numeric)`; to sort text by bytes, put both sides in `hex(…)`",
);
pub const CUT: Advice = (
    "which queries see only to the millisecond",
    "set `timestamp_max_precision: microseconds`, or compare it with a constant by `>=` or `<`",
);
pub const IS_NO_TEXT: Advice = (
    "whose true, false and numbers never equal text",
    "write the constant without quotes; if a string spells a number, put the member in `CAST(… AS text)`",
);
pub const QUOTED: Advice =
    ("which MySQL's `json_extract` gives as JSON, with a string's quotes", "write `->>`");
pub const ARROW: &str = "`->` gives JSON, which queries compare as text";
pub const TIME_AS_TEXT: &str =
    "which queries compare as text, so the zone, the separator and the digits must be as in synced rows";
pub const AS_NUMERIC: &str = "write `CAST(COLUMN AS numeric)`";
pub const MIXED: Advice =
    ("which the source would convert to one type, and queries do not", "cast each choice to one type");
pub const ROUNDED: Advice = (
    "which has lost digits of a `bigint`, while a request's number keeps them",
    "leave the cast out, or cast both sides",
);
pub const YEAR: Advice =
    ("beside which MySQL reads a number below 100 as a year", "write `CAST(COLUMN AS integer)`");
pub const TOO_LARGE: Advice =
    ("a constant with over 15 digits loses some", "compare `CAST(… AS text)` with the digits in quotes");

pub fn for_time(sql: Sql) -> &'static str {
    match sql {
        Sql::Time => "use `>=` and `<`, with a time such as '09:30'",
        _ => "put both sides in `unixepoch(…)`, with 'subsec' if fractions of a second matter",
    }
}
