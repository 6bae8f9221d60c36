//! Reads the table of an [anti-join](crate::plan::anti_joins) from a class, which has that table's rows for the synced rows of one bucket.

use bucketsync_model::Value;

use super::walk::Frame;
use super::{LimitError, Search, Walk};
use crate::expr::Expr;
use crate::expr::encode::{push_keys, read_tuple};
use crate::plan::Slot;
use crate::plan::anti_joins::BY_VALUES;
use crate::plan::notes::{self, Match};

impl Search<'_> {
    /// `key` is the class, and then the values that a row's first results must equal.
    pub(super) fn follow_class(
        &mut self,
        walk: &Walk,
        step: usize,
        (definition, key): (usize, &[Expr<Slot>]),
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        self.weigh(walk, key, outer)?;
        let (class, key) = key.split_first().expect("it has a class");
        let mut wanted = self.certain(walk.retyped_keys(definition, key, outer)).unwrap_or_default();
        wanted.extend(self.certain(walk.key(definition, key, outer)).flatten());
        if wanted.is_empty() {
            return Ok(());
        }
        self.note_unfiled_rows(walk, definition, "")?;
        let class = walk
            .eval(class, outer)
            .and_then(|it| if let Value::Text(text) = it { Ok(text) } else { Err("it is no class") });
        let Some(class) = self.certain(class).filter(|it| it != BY_VALUES) else { return Ok(()) };
        let width = walk.plan.definitions[definition].selections[0].results().len();
        for line in class.lines() {
            self.spend(walk, 1)?;
            let Some(row) = self.certain(read_tuple(line)) else { continue };
            let (values, notes) = row.split_at(width.min(row.len()));
            let found = wanted.iter().map(|it| compare(&values[..key.len()], notes::digits(notes), it)).max();
            if found > Some(Match::No) {
                let is_doubtful = found == Some(Match::Perhaps);
                self.follow(
                    walk,
                    step + 1,
                    Some(&Frame { step, values, notes, is_doubtful, source: None, derivation: &[], outer }),
                )?;
            }
        }
        Ok(())
    }
}

/// Whether a lookup of the `wanted` key would find a row that is filed under these values.
fn compare(values: &[Value], digits: Option<&[u8]>, wanted: &str) -> Match {
    let mut own = String::new();
    if push_keys::<()>(&mut own, values.iter().map(|it| Ok(it.borrowed()))) != Ok(true) {
        return Match::No;
    }
    let is_alike = || notes::loose_keys(&own).iter().any(|it| notes::loose_keys(wanted).contains(it));
    match digits {
        _ if own == wanted => Match::Yes,
        Some(digits) if is_alike() => {
            let both = read_tuple(&own).ok().zip(read_tuple(wanted).ok());
            both.map_or(Match::Perhaps, |(own, wanted)| notes::matches(digits, &own, &wanted))
        }
        _ => Match::No,
    }
}
