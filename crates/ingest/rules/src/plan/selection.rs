//! The row's half of a query: which rows of one table go where, and as what.

use std::sync::Arc;

use bucketsync_model::Fingerprint;

use super::joins::{Hop, Role};
use super::seal::Seal;
use crate::diagnostic::Place;
use crate::expr::encode::push_string;
use crate::expr::{Expr, Spelling};
use crate::groups::{GroupPlan, Grouping, Keeps, Total, TotalsRow};
use crate::leaves::{Field, Quoted, TablePattern};
use crate::source_types::ValueOptions;

/// Part of every fingerprint. Raise it with any change that gives an unchanged selection other output: every
/// bucket is then copied and downloaded again, rather than left with rows of both kinds.
const SEMANTICS: u32 = 1;

#[derive(Clone, Debug)]
pub struct Selection {
    pub table: TablePattern,
    /// JSON arrays. The rest is evaluated once for each combination of their elements.
    pub expansions: Vec<Expr<Field>>,
    /// The conditions on the row, all of which must hold.
    pub filters: Vec<Expr<Field>>,
    /// The bucket's parameters. A row with a NULL among them is in no bucket.
    pub keys: Vec<Expr<Field>>,
    pub shape: Shape,
    /// Where the config first names each column of the table.
    pub mentions: Vec<(String, Place)>,
    /// Greater for one that the config gives later. Those that share buckets have a single place.
    pub order: usize,
    /// Above 0 for a repeat of an earlier selection that needs a place, and so buckets, of its own.
    pub repeat: usize,
    /// Whether a denial reads it. A row on which it fails then gives an [`UNKNOWN_ROW`](crate::UNKNOWN_ROW).
    pub denies: bool,
    /// What ingest makes of the keys, to get the bucket's parameters.
    pub hops: Vec<Hop>,
    pub role: Option<Role>,
    /// Whether it serves `homes` or `of_user`.
    pub locates_tenants: bool,
    pub seal: Option<Arc<Seal>>,
    /// If it has totals, the shape has a stand-in of the same type for each.
    pub grouping: Option<Grouping<Field>>,
    /// Its plan's fit sets this, so it is in no fingerprint.
    pub lookalikes: Lookalikes,
    /// The same holds for these.
    pub spellings: Spellings,
    /// For each value by which a denial finds its rows, whether it is a member that is filed under its text.
    pub is_found_by_text: Vec<bool>,
    /// The keys that are flags of NULL, and that the fit [spells as numbers](bucketsync_model::Fit::numbers_null_flags).
    pub numbered_flags: Vec<usize>,
}

/// The [collations that a query follows](crate::fit), with `None` for a value that is matched as it is. A list may end early.
#[derive(Clone, Debug, Default)]
pub struct Spellings {
    pub keys: Vec<Option<Spelling>>,
    pub results: Vec<Option<Spelling>>,
    /// Those of its definition's buckets.
    pub parameters: Vec<Option<Spelling>>,
    /// Whether its results are stored in their spellings, since ingest makes keys of them.
    pub has_spelt_results: bool,
}

impl Spellings {
    /// For each value that is stored in another spelling, its number from the keys on to the results.
    pub fn stored(&self) -> impl Iterator<Item = (usize, Spelling)> {
        let results = self.results.iter().filter(|_| self.has_spelt_results);
        self.keys.iter().chain(results).enumerate().filter_map(|(nth, it)| Some((nth, (*it)?)))
    }
}

/// How a query spells the strings that [must not be taken for another type](crate::fit::lookalikes). Its values are numbered from its
/// keys on to its results.
#[derive(Clone, Debug, Default)]
pub struct Lookalikes {
    pub marked: Vec<usize>,
    /// Text that has no BSON type, and is matched with a value that is marked.
    pub in_both_spellings: Vec<usize>,
    /// The keys whose string `"7"` is [also filed as 7](crate::fit::numbered_users).
    pub numbered: Vec<usize>,
    /// For each parameter of its definition's buckets.
    pub are_parameters_marked: Vec<bool>,
}

#[derive(Clone, Debug)]
pub enum Shape {
    /// A row for tablets, in a table with this name or else the source's. It reads no [`Field::Element`].
    Object { rename: Option<String>, members: Vec<Member> },
    /// A lookup's result.
    Tuple(Vec<Expr<Field>>),
}

/// One item of a `SELECT` list. Of two members with one name, the later replaces the earlier, unless it is
/// [`Member::OtherColumns`].
#[derive(Clone, Debug)]
pub enum Member {
    /// `*` in edition 3.
    AllColumns,
    /// `*` in editions 1 and 2. It leaves out names that start with `_`, and replaces only a NULL.
    OtherColumns,
    Named(String, Expr<Field>),
}

impl Selection {
    /// Everything that decides the output, and nothing else. The two kinds of `*` are written alike, since they
    /// agree on most tables: [`Definition::column_that_star_decides`](crate::Definition::column_that_star_decides)
    /// finds the others.
    pub fn canonical(&self) -> String {
        let mut filters = texts(&self.filters);
        filters.sort();
        let denies = if self.denies { " DENIES" } else { "" };
        let repeat = if self.repeat > 0 { format!(" REPEAT {}", self.repeat) } else { String::new() };
        let hops: String =
            self.hops.iter().map(|it| format!(" JOIN {} ON {:?}", it.contents, it.key)).collect();
        let optional: String =
            self.table.optional_fields.iter().map(|it| format!(" OPTIONAL {}", Quoted(it))).collect();
        let seal = self.seal.as_ref().map_or(String::new(), |it| format!(" SEALED {}", it.id));
        let grouping = self.grouping.as_ref().map_or(String::new(), ToString::to_string);
        let role = match self.role {
            None => "",
            Some(Role::Parent) => " PARENT",
            Some(Role::Denial) => " DENIAL",
            Some(Role::Share { .. }) => " SHARE",
            Some(Role::Direct { .. }) => " DIRECT",
        };
        let tenants = match &self.table.tag.tenant_column {
            Some(column) => format!(" BY TENANT {}", Quoted(column)),
            None => if self.locates_tenants { " TENANTS" } else { "" }.into(),
        };
        format!(
            "{} FROM {}{}.{} EACH {} WHERE {} KEY {}{hops}{role}{repeat}{denies}{optional}{seal}{grouping}{tenants};",
            self.shape.canonical(),
            self.table.tag_prefix(),
            Quoted(&self.table.schema),
            Quoted(&self.table.table),
            texts(&self.expansions).join(", "),
            filters.join(", "),
            texts(&self.keys).join(", "),
        )
    }

    /// What it gives, if it is a lookup.
    pub fn results(&self) -> &[Expr<Field>] {
        if let Shape::Tuple(values) = &self.shape { values } else { &[] }
    }

    /// All that it computes.
    pub fn values(&self) -> impl Iterator<Item = &Expr<Field>> {
        let members = if let Shape::Object { members, .. } = &self.shape { &members[..] } else { &[] };
        let named =
            members.iter().filter_map(|it| if let Member::Named(_, value) = it { Some(value) } else { None });
        self.expansions
            .iter()
            .chain(&self.filters)
            .chain(&self.keys)
            .chain(self.results())
            .chain(named)
            .chain(self.grouping.iter().flat_map(Grouping::values))
    }

    pub fn shares_a_table_with(&self, other: &Self) -> bool {
        self.table.overlaps(&other.table)
    }

    pub fn place_of(&self, column: &str) -> Place {
        let mention = self.mentions.iter().find(|(mentioned, _)| mentioned == column);
        mention.map_or(&self.table.place, |(_, place)| place).clone()
    }

    pub fn reads_clock(&self) -> bool {
        let is_timed = |member: &Member| matches!(member, Member::Named(_, value) if value.reads_clock());
        self.filters.iter().chain(&self.keys).any(Expr::reads_clock)
            || match &self.shape {
                Shape::Object { members, .. } => members.iter().any(is_timed),
                Shape::Tuple(values) => values.iter().any(Expr::reads_clock),
            }
    }

    pub(crate) fn group_plan(&self) -> Option<GroupPlan> {
        let (grouping, Shape::Object { rename, .. }) = (self.grouping.as_ref()?, &self.shape) else {
            return None;
        };
        let key = |total: &Total<_>| {
            let mut key = String::new();
            push_string(&mut key, &total.name);
            key + ":"
        };
        Some(match &grouping.keeps {
            Keeps::First { limit, .. } => GroupPlan::First(*limit),
            Keeps::Totals(totals) => GroupPlan::Totals(TotalsRow {
                object_type: rename.as_ref().unwrap_or(&self.table.table).clone(),
                keys: totals.iter().map(key).collect(),
            }),
        })
    }
}

fn texts(exprs: &[Expr<Field>]) -> Vec<String> {
    exprs.iter().map(Expr::to_string).collect()
}

impl Shape {
    pub fn canonical(&self) -> String {
        match self {
            Shape::Tuple(values) => format!("TUPLE {}", texts(values).join(", ")),
            Shape::Object { rename, members } => {
                let members = members.iter().map(|member| match member {
                    Member::AllColumns | Member::OtherColumns => "*".to_owned(),
                    Member::Named(name, value) => format!("{value} AS {}", Quoted(name)),
                });
                let rename = rename.as_ref().map_or(String::new(), |name| format!(" INTO {}", Quoted(name)));
                format!("OBJECT {}{rename}", members.collect::<Vec<_>>().join(", "))
            }
        }
    }
}

/// `canonical` is the canonical forms of a definition's selections, in sorted order.
pub fn fingerprint(options: ValueOptions, canonical: &str) -> Fingerprint {
    let ValueOptions {
        timestamps_iso8601,
        max_subsecond_digits,
        custom_postgres_types,
        fixed_booleans_in_json,
    } = options;
    let digits = max_subsecond_digits.map_or(-1, i16::from);
    let booleans = if fixed_booleans_in_json { " booleans" } else { "" };
    let text =
        format!("{SEMANTICS} {timestamps_iso8601} {digits} {custom_postgres_types}{booleans} {canonical}");
    Fingerprint(xxhash_rust::xxh3::xxh3_64(text.as_bytes()))
}

/// What `members` send under this name in place of any column that their `*` would, unless that is just the column.
pub fn mask<'m>(members: &'m [Member], name: &str) -> Option<&'m Expr<Field>> {
    let star = members.iter().rposition(|member| !matches!(member, Member::Named(..)))?;
    let (nth, value) = members.iter().enumerate().rev().find_map(|(nth, member)| match member {
        Member::Named(named, value) if named == name => Some((nth, value)),
        _ => None,
    })?;
    let beats_star = nth > star || matches!(members[star], Member::OtherColumns);
    (beats_star && *value != Expr::Leaf(Field::Column(name.to_owned()))).then_some(value)
}
