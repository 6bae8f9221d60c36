//! Denials that ingest keeps, so that a denial by `id` does not take a bucket for each row.
//!
//! The denial's table is a link, keyed by what ties it to the synced row. The link's results under a row's key are that row's *class*,
//! which ends its bucket's parameters. With `bans (who, doc)`, a crew's rows are filed as:
//!
//! | Banned for | Parameters | Who gets the bucket |
//! | --- | --- | --- |
//! | nobody | `[crew, 0, ""]` | the whole crew |
//! | ann and bob | `[crew, 0, "[\"ann\"]\n[\"bob\"]"]` | those whom the denial lets pass, with the class's lines for its table's rows |
//! | too many, or in doubt | `[crew, doc, "*"]` | those whom it lets pass, with an ordinary lookup |
//!
//! A *listing* is the lookup that has a crew's classes. Those parts of the names are always [sealed](crate::plan::seal).

use std::collections::BTreeSet;

use super::joins::{Hop, array, parts};
use super::notes::{self, Match};
use crate::expr::encode::{UNKNOWN_ROW, lookalike_in, push_string, read_tuple};

/// The class of the rows that the link has no result for.
pub(crate) const UNNAMED: &str = "";
/// That of a row which has to be judged by its own values.
pub(crate) const BY_VALUES: &str = "*";
/// A link is written whole, and a class is read for each of a user's buckets. A key's further results count as one [`UNKNOWN_ROW`].
pub const MAX_CLASS_ROWS: usize = 32;
pub const MAX_CLASS_BYTES: usize = 1500;

/// What makes a [`Hop`] an anti-join. Its key has the row's values, with 0 for NULL, and then whether each is NULL.
#[derive(Clone, Debug)]
pub(crate) struct Classifier {
    /// How many values a result has before its [notes].
    pub width: usize,
    /// Whether any result denies the row to all users, so that it needs no bucket.
    pub denies_everyone: bool,
    /// In a listing's last hop, how many of the last parameters become its result.
    pub listed_parts: usize,
}

impl Hop {
    pub fn is_anti_join(&self) -> bool {
        self.classifier.is_some()
    }

    /// An anti-join's [`Hop::apply`]: the parameters with the row's class in place of the key, or `None` if nobody gets the row.
    /// `results` gives those of the link under a key.
    pub fn classify<E>(
        &self,
        parameters: &str,
        mut results: impl FnMut(&str) -> Result<Vec<String>, E>,
    ) -> Result<Option<String>, E> {
        let Classifier { width, denies_everyone, .. } =
            *self.classifier.as_ref().expect("it is an anti-join");
        let all = parts(parameters);
        let own = Vec::from_iter(self.key.iter().map(|&at| all[at]));
        let (values, nulls) = own.split_at(own.len() / 2);
        // A denial goes by a value's synced text.
        let key = array(values.iter().map(|it| lookalike_in(it).unwrap_or(it)));
        let has_null = nulls.iter().any(|it| matches!(*it, "1" | "true"));
        let spellings =
            if has_null { Vec::new() } else { [vec![key.clone()], notes::other_keys(&key)].concat() };

        let (mut lines, mut is_in_doubt) = (BTreeSet::new(), false);
        for spelling in spellings {
            for result in results(&spelling)? {
                let row = read_tuple(&result).ok().filter(|it| result != UNKNOWN_ROW && it.len() >= width);
                let exactly = if spelling == key { Match::Yes } else { Match::No };
                match row.map_or(Match::Perhaps, |row| notes::has_key(&row[width..], &key).unwrap_or(exactly))
                {
                    Match::No => {}
                    Match::Perhaps => is_in_doubt = true,
                    // Its notes end in its key, which would give each row a class of its own.
                    Match::Yes => _ = lines.insert(array(parts(&result).into_iter().take(width + 1))),
                }
            }
        }
        if denies_everyone && !lines.is_empty() {
            return Ok(None);
        }
        let class = Vec::from_iter(lines).join("\n");
        let is_alone = is_in_doubt || class.len() > MAX_CLASS_BYTES;
        let mut quoted = String::new();
        push_string(&mut quoted, if is_alone { BY_VALUES } else { &class });
        let kept = all.iter().enumerate().filter(|(at, _)| !self.key.contains(at)).map(|(_, part)| *part);
        let text =
            array(kept.chain(values.iter().map(|it| if is_alone { it } else { "0" })).chain([&*quoted]));
        Ok(Some(self.seal.as_ref().map(|it| it.apply(&text)).unwrap_or(text)))
    }

    /// Whether it is the last hop of a listing, whose outputs are filed as [`Hop::list`] says.
    pub fn ends_listing(&self) -> bool {
        self.classifier.as_ref().is_some_and(|it| it.listed_parts > 0)
    }

    /// The key and the result of a listing's output, from what its hops came to and its own `data`. `None` if no denial names the row.
    pub fn list(&self, parameters: &str, data: &str) -> Option<(String, String)> {
        let (all, exact) = (parts(parameters), parts(data));
        let (key, listed) = all.split_at(all.len() - self.classifier.as_ref()?.listed_parts);
        // A wide number cannot be read back from a key.
        let result = listed.iter().enumerate().map(|(nth, &part)| match exact.get(nth) {
            Some(&value) if part != "0" && value != "null" => value,
            _ => part,
        });
        listed
            .iter()
            .any(|it| !matches!(*it, "0" | "\"\""))
            .then(|| (array(key.iter().copied()), array(result)))
    }
}
