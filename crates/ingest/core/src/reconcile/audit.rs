//! Checks what the row index derives from its records: each link, each group and each row of totals.
//!
//! A verification compares the records with the source, but places their rows through the links and groups as they are. So those must be
//! just what their members' records add up to. One pass adds each link and group to one of a few thousand sums, and takes each member away.
//! Only if a sum is not 0 does a second pass find out which key is wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_row_index::{IndexError, Key, RowIndex, TableId, Value};
use bucketsync_rules::RESIDUE_MODULUS;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::groups::Group;
use crate::index::marks::{Mark, Marks};
use crate::index::record::{DefinitionId, RowRecord};
use crate::placement::Link;
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::writer::is_listing;

const SUMS: usize = 4096;
/// How many links and groups the second pass keeps a sum for, in about 30 MB. What it leaves out is found after the repair.
const MOST_SUSPECTS: u64 = 250_000;

type Entry = std::result::Result<(Key, Value), IndexError>;
/// Reads one value of the row index at each step, and may block.
pub type Audit = Box<dyn Iterator<Item = Result<Option<Audited>>> + Send>;

pub enum Audited {
    /// The record of this group's row of totals, as of the checkpoint. It is empty if there was none.
    Totals(Key, Value),
    /// Definitions that have a link or a group which is not what its members add up to.
    Unsound(BTreeSet<DefinitionId>),
}

/// The row index must be as of the checkpoint. Links and groups are the whole cluster's, so only one source `adds_up`.
pub fn begin(index: &RowIndex, rules: &Arc<Rules>, adds_up: bool) -> Option<Audit> {
    let joins = rules.joins();
    rules.targets().find(|it| joins.is_grouped(it.id) || joins.role(it.id).is_some())?;
    let sent = index.records(TableId::TOTALS).map_ok(|(key, record)| (key.group_of_totals(), record));
    let key = |entry: &Entry| entry.as_ref().ok().map(|(key, _)| *key);
    let totals = sent.merge_join_by(index.range(Key::GROUPS), move |a, b| key(a).cmp(&key(b))).map(|pair| {
        let (sent, group) = pair.left_and_right();
        Ok(match (sent.transpose()?, group.transpose()?) {
            (Some((key, record)), _) => Some(Audited::Totals(key, record)),
            (_, Some((key, bytes))) if Group::decode(key, &bytes)?.has_totals() => {
                Some(Audited::Totals(key, Value::new()))
            }
            _ => None,
        })
    });
    let all = || index.range(Key::LINKS).chain(index.range(Key::GROUPS)).chain(index.range(Key::RECORDS));
    let sums = adds_up.then(|| add_up(rules.clone(), [all(), all()]));
    Some(Box::new(totals.chain(sums.into_iter().flatten())))
}

fn add_up(
    rules: Arc<Rules>,
    [mut first, mut second]: [impl Iterator<Item = Entry>; 2],
) -> impl Iterator<Item = Result<Option<Audited>>> {
    let (mut sums, mut suspects) = (vec![Sum::default(); SUMS], None::<Suspects>);
    let mut step = move || -> Result<Option<Option<Audited>>> {
        let Some(found) = &mut suspects else {
            match first.next().transpose()? {
                Some((key, bytes)) => visit_terms(&rules, key, &bytes, |term| {
                    let sum = &mut sums[sum_of(term.key)];
                    sum.amount = (sum.amount + term.amount) % RESIDUE_MODULUS;
                    sum.keys += u64::from(term.key == key);
                })?,
                None => suspects = Some(Suspects::among(&sums)),
            }
            return Ok(Some(None));
        };
        if found.sums.is_empty() {
            return Ok(None);
        }
        let Some((key, bytes)) = second.next().transpose()? else {
            return Ok(Some(Some(Audited::Unsound(std::mem::take(found).unsound()))));
        };
        visit_terms(&rules, key, &bytes, |term| found.add(term))?;
        Ok(Some(None))
    };
    std::iter::from_fn(move || step().transpose())
}

#[derive(Clone, Default)]
struct Sum {
    amount: u64,
    keys: u64,
}

fn sum_of(key: Key) -> usize {
    key.bits() as usize % SUMS
}

/// What one value of the row index adds to the sum of a link or a group.
struct Term<'a> {
    key: Key,
    amount: u64,
    /// The definitions that are to be built again if that sum is not 0.
    concerns: &'a dyn Fn() -> Vec<DefinitionId>,
}

fn visit_terms(rules: &Rules, key: Key, bytes: &[u8], mut visit: impl FnMut(Term)) -> Result {
    if key.is_group() {
        let group = Group::decode(key, bytes)?;
        visit(Term { key, amount: weigh(key, group.figures()), concerns: &|| vec![group.definition] });
    } else if Key::LINKS.contains(&key) && !is_listing(bytes) {
        let results = Link::decode(bytes)?.results;
        let figures = results.iter().map(|(result, members)| (Link::hash(key, result), *members));
        visit(Term { key, amount: weigh(key, figures), concerns: &Vec::new });
    } else if Key::RECORDS.contains(&key) {
        let (marks, joins) = (Marks::decode(RowRecord::decode(bytes)?.marks)?, rules.joins());
        let drafted = || marks.drafted.iter().map(|(definition, _)| *definition);
        for mark in &marks.marks {
            match *mark {
                Mark::Member(key, definition, hash) => {
                    let amount = RESIDUE_MODULUS - weigh(key, [(hash, 1)]);
                    visit(Term { key, amount, concerns: &|| vec![definition] })
                }
                // A link that should be empty has no member to say whose it is.
                Mark::Reads(key) => {
                    let concerns = &|| drafted().flat_map(|it| joins.links_of(it)).collect();
                    visit(Term { key, amount: 0, concerns })
                }
                _ => {}
            }
        }
        for member in &marks.memberships {
            let amount = RESIDUE_MODULUS - weigh(member.group, Group::figures_of(member)?);
            let concerns = &|| drafted().filter(|&it| joins.is_grouped(it)).collect();
            visit(Term { key: member.group, amount, concerns });
        }
    }
    Ok(())
}

/// Adds up figures that each come after a label. No two keys or labels have the same weight, so no mistakes cancel out.
fn weigh(key: Key, figures: impl IntoIterator<Item = (u64, u64)>) -> u64 {
    figures.into_iter().fold(0, |sum, (label, figure)| {
        let weight = xxh3_64_with_seed(&key.bits().to_le_bytes(), label) % RESIDUE_MODULUS;
        ((u128::from(weight) * u128::from(figure) + u128::from(sum)) % u128::from(RESIDUE_MODULUS)) as u64
    })
}

/// The links and groups of the sums that are not 0.
#[derive(Default)]
struct Suspects {
    sums: BTreeSet<usize>,
    keys: BTreeMap<Key, Suspect>,
}

#[derive(Default)]
struct Suspect {
    amount: u64,
    /// Named by the group itself, or by a link's member.
    own: Vec<DefinitionId>,
    /// A guess, for want of those.
    guessed: BTreeSet<DefinitionId>,
}

impl Suspects {
    fn among(sums: &[Sum]) -> Self {
        let mut keys = 0;
        let wrong = sums.iter().enumerate().filter(|(_, sum)| sum.amount != 0).take_while(|(_, sum)| {
            let has_room = keys < MOST_SUSPECTS;
            keys += sum.keys;
            has_room
        });
        Self { sums: wrong.map(|(nth, _)| nth).collect(), keys: BTreeMap::new() }
    }

    /// A group comes before its members.
    fn add(&mut self, Term { key, amount, concerns }: Term) {
        if !self.sums.contains(&sum_of(key)) {
            return;
        }
        let suspect = self.keys.entry(key).or_default();
        suspect.amount = (suspect.amount + amount) % RESIDUE_MODULUS;
        match amount {
            0 => suspect.guessed.extend(concerns()),
            _ if suspect.own.is_empty() => suspect.own = concerns(),
            _ => {}
        }
    }

    fn unsound(self) -> BTreeSet<DefinitionId> {
        let wrong = self.keys.into_values().filter(|it| it.amount != 0);
        wrong.flat_map(|it| if it.own.is_empty() { Vec::from_iter(it.guessed) } else { it.own }).collect()
    }
}
