//! Every operator and function, with its canonical name.

use std::ops::RangeInclusive;

use super::json::Extract;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notation {
    Infix,
    /// Reached through syntax of its own, such as `CASE`.
    Syntax,
    /// Called by name, with this many arguments.
    Named(RangeInclusive<usize>),
}

macro_rules! functions {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, $notation:expr;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum Function {
            $($(#[$doc])* $variant,)*
        }

        impl Function {
            const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Names go into fingerprints: renaming one makes tablets download its buckets again.
            pub fn spelling(self) -> (&'static str, Notation) {
                use Notation::*;
                match self {
                    $(Self::$variant => ($name, $notation),)*
                }
            }
        }
    };
}

functions! {
    And = "AND", Infix;
    Or = "OR", Infix;
    Not = "NOT", Syntax;
    /// The three above in three-valued logic, where NULL is unknown rather than false.
    SqlAnd = "sql_and", Syntax;
    SqlOr = "sql_or", Syntax;
    SqlNot = "sql_not", Syntax;
    Equal = "=", Infix;
    NotEqual = "!=", Infix;
    Less = "<", Infix;
    LessOrEqual = "<=", Infix;
    Greater = ">", Infix;
    GreaterOrEqual = ">=", Infix;
    /// Equality under which NULL equals NULL.
    Is = "IS", Infix;
    Add = "+", Infix;
    Subtract = "-", Infix;
    Multiply = "*", Infix;
    Divide = "/", Infix;
    Remainder = "%", Infix;
    BitAnd = "&", Infix;
    BitOr = "|", Infix;
    ShiftLeft = "<<", Infix;
    ShiftRight = ">>", Infix;
    Concat = "||", Infix;
    /// Whether the first argument is among the others.
    InList = "in_list", Syntax;
    /// Whether the first argument is an element of the second, which is JSON.
    InJson = "IN", Infix;
    /// For the same arguments, what SQL's `IN` gives if no element is equal: NULL if one might have been, and otherwise 0.
    IfNotFound = "if_not_found", Syntax;
    Overlaps = "&&", Infix;
    /// Its argument, if that is NULL or a JSON array.
    JsonArray = "json_array_only", Syntax;
    /// Its argument, with a number turned into the JSON for it.
    JsonOfNumber = "json_of_number", Syntax;
    /// Its argument, with the text 'null' for each JSON null that `json_each` would give.
    LegacyJsonNulls = "legacy_nulls", Syntax;
    /// An array with the elements of all its dimensions in one.
    Flat = "flat", Syntax;
    /// Its argument. It fails for an array that has several dimensions.
    OnlyFlat = "only_flat", Syntax;
    /// The rows of `json_each`, as an array of `[key, value]`.
    JsonEntries = "json_entries", Syntax;
    /// Once a table is bound, these may have [flags](Extract::with) as a third argument.
    JsonField = "->", Infix;
    JsonValue = "->>", Infix;
    /// The two above without `fixed_json_extract`.
    LegacyJsonField = "legacy->", Infix;
    LegacyJsonValue = "legacy->>", Infix;
    /// A selector for the four above that names a member even if its text starts with `$` or spells an index.
    AsKey = "key", Syntax;
    /// Its argument, which is one of the four above, with any JSON that it gives written anew.
    Respelt = "respelt", Syntax;
    /// Its argument, or an infinity if that is the text of a `numeric` that is no finite number.
    NonFinite = "non_finite", Syntax;
    /// Its argument, with an infinite time as the text that tablets get.
    AsSynced = "as_synced", Syntax;
    /// Its argument, a constant at the end of 9999. Without this, such a constant also stands for `infinity`.
    Finite = "finite", Syntax;
    /// Its argument, which orders two values. Against a number, text is read as the number that it spells. If it spells none, this is
    /// the second argument, or else fails.
    Numerically = "numerically", Syntax;
    /// As [`Function::Numerically`], but any two values of different types give the second argument, or fail.
    IfComparable = "if_comparable", Syntax;
    /// Its first argument, which tests for equality. The next two are the [`Looseness`](super::Looseness) of that test's first operand, and of
    /// its others. A fourth argument is the result where other text meets a number.
    Loosely = "loosely", Syntax;
    /// These stand for the operators above once the columns' types are known, so they are in no fingerprint.
    ExactAdd = "exact+", Infix;
    ExactSubtract = "exact-", Infix;
    ExactMultiply = "exact*", Infix;
    ExactDivide = "exact/", Infix;
    ExactRemainder = "exact%", Infix;
    /// A member's text as an exact number. If the second argument is true, any other text is the number that it starts with, or 0.
    ExactOfMember = "exact_of_member", Syntax;
    /// The nearest integer to an exact number, and to a real.
    Round = "round_to_integer", Syntax;
    RoundToEven = "round_to_even", Syntax;
    /// As [`Function::RoundTo`], but a half goes to the even neighbour.
    RoundHalfEven = "round_half_even", Syntax;
    /// The id of a row that has none, from the columns of its table's key.
    IdOfKey = "id_of_key", Syntax;
    /// A real and a count: the exact number that has that many of its digits.
    Significant = "significant", Syntax;
    /// A number in base 16, as MySQL writes it. The last argument says whether it is an exact one.
    HexOfNumber = "hex_of_number", Syntax;
    /// A computed value and its [kind](super::Sending): that value as tablets get it.
    Sent = "sent", Syntax;
    /// A document's value as it is synced and as conditions see it: the first, but a decimal as the number that it equals.
    AsGrouped = "as_grouped", Syntax;
    /// A shift's count, and how many bits the shifted number has. It fails unless the count is below that.
    ShiftCount = "shift_count", Syntax;
    /// With four digits.
    YearAsText = "year_as_text", Syntax;
    /// A real of 32 bits, with all of its digits.
    Single = "single", Syntax;
    /// The number that a blob's bits spell.
    Unsigned = "unsigned", Syntax;
    /// A blob as text. It fails unless that is valid, since blobs that differ must not become one text.
    Utf8 = "utf8", Syntax;
    /// Its argument, which is a sum of a time and an interval, or NULL if that is after the year 9999.
    UpTo9999 = "up_to_9999", Syntax;
    /// The first date less the second.
    DaysBetween = "days_between", Syntax;
    /// Its argument as a number. It fails on anything that is none.
    Number = "number", Syntax;
    /// The same, but it leaves any other value as it is.
    NumberIfSpelt = "number_if_spelt", Syntax;
    /// The same for text that is just how an integer is written.
    IntegerIfSpelt = "integer_if_spelt", Syntax;
    /// The same for a real too.
    NumberIfPrinted = "number_if_printed", Syntax;
    /// Its argument. It fails on a number that has a fraction, or is too large for an integer.
    Whole = "whole", Syntax;
    /// Its first argument, which is arithmetic. If the second is true, that is done as on MongoDB's `Decimal128`.
    InDecimals = "in_decimals", Syntax;
    /// `substring` as those sources count a start below 1 and a negative length.
    SubstringOfPostgres = "substring_of_postgres", Syntax;
    SubstringOfMySql = "substring_of_mysql", Syntax;
    /// `substring` where the source is not known. It fails for any such start or length.
    SubstringWithin = "substring_within", Syntax;
    /// As under the collation C.
    AsciiLower = "ascii_lower", Syntax;
    AsciiUpper = "ascii_upper", Syntax;
    /// Whether a flag of any type is set.
    IsSet = "is_set", Syntax;
    /// A value and the code of a collation: what the texts share that it takes for equal.
    Collated = "collated", Syntax;
    /// The arguments of [`Function::Like`], after such a code.
    CollatedLike = "collated_like", Syntax;
    /// Its first argument. It fails unless every language sorts that against the second as their bytes do.
    SortedByBytes = "sorted_by_bytes", Syntax;
    /// As [`Function::Field`], with any blob that its JSON leaves out.
    WholeField = "whole_field", Syntax;
    /// A document's date as microseconds since 1970, and NULL for any other value.
    DateMicros = "date_micros", Syntax;
    /// A document and a name: that field as it is synced, as conditions see it, and 1. All are NULL if it is absent.
    Field = "field", Syntax;
    TestedField = "tested_field", Syntax;
    HasField = "has_field", Syntax;
    /// That field with its [tag](bucketsync_model::Tag), and the same for its argument, which extracts from such a value or prepares it as an array.
    TypedField = "typed_field", Syntax;
    TypedMember = "typed_member", Syntax;
    /// A value and the number of the tag to put on it.
    Tagged = "tagged", Syntax;
    /// A value with the tag that its spelling suggests, and a value without its tag.
    TaggedByShape = "tagged_by_shape", Syntax;
    Untagged = "untagged", Syntax;
    /// A key, which is marked if it is a [lookalike](bucketsync_model::Tag::Lookalike).
    MarkedLookalike = "marked_lookalike", Syntax;
    /// A key that stands only for the type which it spells, and not for a lookalike too.
    NoLookalike = "no_lookalike", Syntax;
    /// Stands for the user's id if the token has a number there, and is otherwise NULL.
    NumberOfUser = "number_of_user", Syntax;
    /// The text of an array's element, which may be a boolean with its tag.
    TextOfElement = "text_of_element", Syntax;
    /// Its argument without its tag. It fails for a boolean.
    NoBoolean = "no_boolean", Syntax;
    /// The 1 or 0 of a value that is tagged as a boolean, and NULL for any other.
    NumberOfBoolean = "number_of_boolean", Syntax;
    /// MongoDB's `/`. It gives a real, unless an operand has more digits than that holds.
    Quotient = "quotient", Syntax;
    /// A test of two values with their tags, the same test without them, a collation's code, and the result for values that have no order.
    /// Either of the last two may be NULL.
    ByBsonTypes = "by_bson_types", Syntax;
    /// A value with its tag, as a condition.
    BsonTruth = "bson_truth", Syntax;
    /// Its first argument. It fails as [`ABSENT`](super::ABSENT) if both are NULL.
    Present = "present", Syntax;
    NullIfAbsent = "null_if_absent", Syntax;
    /// Text, pattern and escape character.
    Like = "like", Syntax;
    /// Conditions and results in turn, and then the result for when none holds.
    Case = "case", Syntax;
    CastText = "cast_text", Syntax;
    CastInteger = "cast_integer", Syntax;
    CastReal = "cast_real", Syntax;
    CastNumeric = "cast_numeric", Syntax;
    CastBlob = "cast_blob", Syntax;
    CastBoolean = "cast_boolean", Syntax;
    CastUuid = "cast_uuid", Syntax;
    Now = "now", Syntax;
    ToTimestamp = "to_timestamp", Syntax;
    CastDate = "date", Syntax;
    CastTimestamp = "timestamp", Syntax;
    CastTimestamptz = "timestamptz", Syntax;
    /// A time, and an interval or a number of days.
    TimeAdd = "plus", Infix;
    TimeSubtract = "minus", Infix;
    /// A time and a unit.
    DateTrunc = "truncated to", Infix;
    AtTimeZone = "AT TIME ZONE", Infix;
    CastInterval = "interval", Syntax;
    IntervalAdd = "and", Infix;
    IntervalTimes = "times", Infix;
    /// With 30 days for a month, and 24 hours for a day.
    IntervalLength = "length_of", Syntax;
    Epoch = "epoch", Syntax;
    /// A time, an operator as text, and a time. Only the first may run with the clock.
    CompareTimes = "compare_times", Syntax;
    TrueIfUnknown = "true_if_unknown", Syntax;
    /// Its argument, by the source's clock even on a route.
    AsFiled = "as_filed", Syntax;
    /// Whether a condition holds at some time within a few seconds of now.
    AboutNow = "about_now", Syntax;
    /// Whether it held a few seconds ago.
    JustNow = "just_now", Syntax;
    /// Whether it holds, or ever will.
    NowOrLater = "now_or_later", Syntax;
    /// When a condition that holds will stop holding, in seconds since 1970.
    EndOf = "end_of", Syntax;
    /// The same, rounded up, which is the slot of the rows that end then. NULL if it always holds.
    OwnSlotOf = "own_slot_of", Syntax;
    /// As a JSON array, that slot and, until the end is near, the common one. Further arguments are the conditions by which it begins.
    SlotsOf = "slots_of", Syntax;
    /// Its own slot once the end is near. Until then it is minus some time before the end that is yet to come, or NULL long before.
    DeadlineOf = "deadline_for", Syntax;
    /// Whether the request is for its [spare buckets](crate::Querier::with_spares) too.
    WantsSpares = "wants_spares", Syntax;
    /// The one slot, and the deadline, of a config that is stored as [`Revision::Deadlines`](crate::Revision::Deadlines).
    LegacySlotOf = "near_end_of", Syntax;
    LegacyDeadlineOf = "deadline_of", Syntax;
    Abs = "abs", Named(1..=1);
    Base64 = "base64", Named(1..=1);
    Ceil = "ceil", Named(1..=1);
    Coalesce = "coalesce", Named(1..=100);
    Datetime = "datetime", Named(1..=3);
    Floor = "floor", Named(1..=1);
    Hex = "hex", Named(1..=1);
    Instr = "instr", Named(2..=2);
    JsonArrayLength = "json_array_length", Named(1..=1);
    JsonKeys = "json_keys", Named(1..=1);
    JsonValid = "json_valid", Named(1..=1);
    Length = "length", Named(1..=1);
    /// With a second argument, which a plan's fit adds, it has no special cases. The same goes for `upper`.
    Lower = "lower", Named(1..=1);
    Ltrim = "ltrim", Named(1..=2);
    Nullif = "nullif", Named(2..=2);
    Replace = "replace", Named(3..=3);
    RoundTo = "round", Named(1..=2);
    Rtrim = "rtrim", Named(1..=2);
    SplitPart = "split_part", Named(3..=3);
    StAsGeoJson = "st_asgeojson", Named(1..=1);
    StAsText = "st_astext", Named(1..=1);
    StX = "st_x", Named(1..=1);
    StY = "st_y", Named(1..=1);
    Substring = "substring", Named(2..=3);
    Trim = "trim", Named(1..=2);
    Typeof = "typeof", Named(1..=1);
    Unixepoch = "unixepoch", Named(1..=3);
    Upper = "upper", Named(1..=1);
    UuidBlob = "uuid_blob", Named(1..=1);
}

impl Function {
    /// How it extracts from JSON, if it does.
    pub fn extraction(self) -> Option<Extract> {
        let (as_json, legacy) = match self {
            Self::JsonField => (true, false),
            Self::JsonValue => (false, false),
            Self::LegacyJsonField => (true, true),
            Self::LegacyJsonValue => (false, true),
            _ => return None,
        };
        Some(Extract { as_json, legacy, ..Extract::default() })
    }

    /// `->` for `->>`, and the reverse.
    pub fn counterpart_extraction(self) -> Option<Self> {
        match self {
            Self::JsonField => Some(Self::JsonValue),
            Self::JsonValue => Some(Self::JsonField),
            Self::LegacyJsonField => Some(Self::LegacyJsonValue),
            Self::LegacyJsonValue => Some(Self::LegacyJsonField),
            _ => None,
        }
    }

    /// Whether it gives a value for NULL, as in SQLite, unless it has a second argument. Then it gives NULL, as in the sources.
    pub fn may_keep_null(self) -> bool {
        matches!(self, Self::Hex | Self::Base64 | Self::JsonValid)
    }

    pub fn is_comparison(self) -> bool {
        use Function::*;
        matches!(self, Equal | NotEqual | Is | Less | LessOrEqual | Greater | GreaterOrEqual)
    }

    /// Whether it compares its first argument with the others, or with their elements.
    pub fn compares(self) -> bool {
        self.is_comparison()
            || matches!(self, Self::InList | Self::InJson | Self::Overlaps | Self::Like | Self::Nullif)
    }

    /// Whether it gives true or false, or else NULL.
    pub fn is_test(self) -> bool {
        !self.chooses() && (self.compares() || self.tests_argument(0, 1))
    }

    /// Whether it gives one of its arguments, or else NULL.
    pub fn chooses(self) -> bool {
        matches!(self, Self::Case | Self::Coalesce | Self::Nullif)
    }

    /// Whether that may be this one, of `count` in all.
    pub fn may_choose(self, nth: usize, count: usize) -> bool {
        self.chooses() && !self.tests_argument(nth, count) && (self != Self::Nullif || nth == 0)
    }

    /// Whether its first argument is a comparison, an extraction or arithmetic, of which it only changes the meaning.
    pub fn wraps_a_comparison(self) -> bool {
        matches!(
            self,
            Self::Numerically
                | Self::IfComparable
                | Self::Loosely
                | Self::ByBsonTypes
                | Self::TypedMember
                | Self::InDecimals
        )
    }

    /// Whether only the truth of this argument matters, of `count` in all.
    pub fn tests_argument(self, nth: usize, count: usize) -> bool {
        use Function::*;
        matches!(self, And | Or | Not | SqlAnd | SqlOr | SqlNot)
            || self == Case && nth.is_multiple_of(2) && nth + 1 < count
    }

    /// Whether it is arithmetic.
    pub fn computes(self) -> bool {
        matches!(
            self,
            Self::Add | Self::Subtract | Self::Multiply | Self::Divide | Self::Remainder | Self::Abs
        ) || self.rounds()
    }

    pub fn rounds(self) -> bool {
        matches!(self, Self::Floor | Self::Ceil | Self::RoundTo | Self::RoundHalfEven)
    }

    /// The operator for exact numbers.
    pub fn exact(self) -> Option<Self> {
        Some(match self {
            Self::Add => Self::ExactAdd,
            Self::Subtract => Self::ExactSubtract,
            Self::Multiply => Self::ExactMultiply,
            Self::Divide => Self::ExactDivide,
            Self::Remainder => Self::ExactRemainder,
            _ => return None,
        })
    }

    pub fn gives_number(self) -> bool {
        use Function::*;
        self.computes()
            || matches!(self, BitAnd | BitOr | ShiftLeft | ShiftRight | CastInteger | CastReal | CastNumeric)
            || matches!(
                self,
                Length | Instr | JsonArrayLength | Round | RoundToEven | DaysBetween | Quotient | CastBoolean
            )
            || matches!(self, ExactAdd | ExactSubtract | ExactMultiply | ExactDivide | ExactRemainder)
            || self == ExactOfMember
    }

    /// Whether it makes text of text.
    pub fn makes_text(self) -> bool {
        use Function::*;
        matches!(
            self,
            CastText
                | Concat
                | Upper
                | Lower
                | Substring
                | Replace
                | Trim
                | Ltrim
                | Rtrim
                | SplitPart
                | CastUuid
        ) || matches!(self, SubstringOfPostgres | SubstringOfMySql | SubstringWithin)
    }

    /// Whether it takes a number for its text.
    pub fn reads_text(self) -> bool {
        use Function::*;
        self.makes_text() || matches!(self, Like | Length | Instr | Hex | Base64 | CastBlob)
    }

    /// Whether it has SQLite's meaning or one of its own on every source. In a selected value it reads a column as tablets get it.
    pub fn reads_synced_values(self) -> bool {
        use Function::*;
        matches!(self, Hex | Base64 | Typeof | Datetime | Unixepoch | CastBlob | UuidBlob)
            || matches!(self, JsonKeys | JsonValid | StX | StY | StAsText | StAsGeoJson)
    }

    /// Whether it readies its argument for `IN`, `&&` or `json_each`.
    pub fn prepares_an_array(self) -> bool {
        matches!(self, Self::JsonArray | Self::JsonOfNumber | Self::LegacyJsonNulls | Self::JsonEntries)
    }

    /// Whether it takes a [`FarTime`](bucketsync_model::FarTime) for a time. Any other function reads its text.
    pub fn knows_far_times(self) -> bool {
        use Function::*;
        self.is_comparison()
            || matches!(self, InList | InJson | Nullif | Coalesce | Case | CastText | Rtrim | AsSynced)
            || matches!(self, Datetime | Unixepoch | UpTo9999)
    }

    /// Whether it tells a far time or a [`WideNumber`](bucketsync_model::WideNumber) from its text.
    pub fn knows_stand_ins(self) -> bool {
        use Function::*;
        self.knows_far_times()
            || matches!(
                self,
                Sent | AsGrouped
                    | Quotient
                    | Abs
                    | Number
                    | NumberIfSpelt
                    | IntegerIfSpelt
                    | NumberIfPrinted
                    | Whole
                    | Collated
                    | Unsigned
                    | DateMicros
            )
            || matches!(self, BitAnd | BitOr | ShiftLeft | ShiftRight)
            || self.rounds()
    }

    /// Whether it arises only once a table is bound, in place of one that a query names.
    pub fn is_chosen_by_type(self) -> bool {
        use Function::*;
        matches!(self, ExactAdd | ExactSubtract | ExactMultiply | ExactDivide | ExactRemainder)
            || matches!(self, Significant | HexOfNumber | Sent | RoundHalfEven | IdOfKey)
            || matches!(self, Round | RoundToEven | Single | Unsigned | Utf8 | DaysBetween)
            || matches!(self, ByBsonTypes | BsonTruth | Quotient | SortedByBytes)
            || matches!(self, IfComparable | Number | NumberIfSpelt | IsSet | TestedField | WholeField)
            || matches!(self, Collated | CollatedLike | AsciiLower | AsciiUpper | DateMicros | Loosely)
    }

    pub fn gives_time(self) -> bool {
        use Function::*;
        matches!(self, Now | ToTimestamp | CastDate | CastTimestamp | CastTimestamptz)
            || matches!(self, TimeAdd | TimeSubtract | DateTrunc | AtTimeZone)
    }

    pub fn gives_interval(self) -> bool {
        matches!(self, Self::CastInterval | Self::IntervalAdd | Self::IntervalTimes | Self::IntervalLength)
    }

    /// Whether it works on Postgres's times, or on the clock.
    pub fn is_of_time(self) -> bool {
        use Function::*;
        self.gives_time()
            || self.gives_interval()
            || matches!(self, EndOf | OwnSlotOf | SlotsOf | DeadlineOf | WantsSpares)
            || matches!(self, LegacySlotOf | LegacyDeadlineOf)
            || matches!(
                self,
                Epoch | CompareTimes | TrueIfUnknown | AsFiled | AboutNow | JustNow | NowOrLater
            )
    }

    /// The functions that are called by name, with how many arguments each takes.
    pub fn named() -> impl Iterator<Item = (&'static str, Self, RangeInclusive<usize>)> {
        Self::ALL.iter().filter_map(|function| match function.spelling() {
            (name, Notation::Named(arity)) => Some((name, *function, arity)),
            _ => None,
        })
    }
}
