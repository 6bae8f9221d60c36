//! The buckets that may not be a state that the source had, at one checkpoint.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Bound::{Included, Unbounded};

use serde::{Deserialize, Serialize};

use crate::bucket_prefix;

/// Some of one definition's buckets: those that have given values at given positions among their parameters.
///
/// Its text is two JSON arrays. `[0,2]["a",7]` matches the parameters `["a",1,7]`. The empty text matches every bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BucketPattern(String);

impl BucketPattern {
    pub const ALL: Self = Self(String::new());

    /// The positions must rise. Each value is spelt as in a bucket's name.
    pub fn fixing<'a>(parameters: impl IntoIterator<Item = (usize, &'a str)>) -> Self {
        let (positions, values): (Vec<_>, Vec<_>) =
            parameters.into_iter().map(|(position, value)| (position.to_string(), value)).unzip();
        if values.is_empty() {
            return Self::ALL;
        }
        Self(format!("[{}][{}]", positions.join(","), values.join(",")))
    }

    /// Matches the bucket that has these parameters.
    pub fn only(array: &str) -> Self {
        Self::fixing(parameters(&array[1..]).filter(|it| !it.is_empty()).enumerate())
    }

    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    /// The values that it fixes, for people.
    pub fn values(&self) -> &str {
        self.0.split_once("][").map_or("", |(_, values)| &values[..values.len() - 1])
    }
}

impl fmt::Display for BucketPattern {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// The held buckets. No tablet is sent anything of a checkpoint at which it would read one, as data or as a lookup.
///
/// Each item is a definition's prefix, followed by a [`BucketPattern`]. So a prefix alone holds the whole definition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds(pub BTreeSet<String>);

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this bucket is held. For a prefix, whether any of its buckets is.
    pub fn covers(&self, bucket: &str) -> bool {
        if self.is_empty() {
            return false;
        }
        let prefix = bucket_prefix(bucket);
        if self.0.contains(prefix) {
            return true;
        }
        let Some(start) = bucket.get(..=prefix.len()) else {
            let start = format!("{prefix}[");
            return self.first_from(&start).is_some_and(|item| item.starts_with(&start));
        };
        // Thousands of tenants' patterns fix the same positions, so one search covers them all.
        let mut next = self.first_from(start);
        while let Some((positions, _)) = next.and_then(|item| item.strip_prefix(start)?.split_once(']')) {
            let is_fixed = |at: usize| positions.split(',').any(|it| it.parse() == Ok(at));
            let values = parameters(&bucket[start.len()..]).enumerate().filter(|(at, _)| is_fixed(*at));
            let values = Vec::from_iter(values.map(|(_, value)| value)).join(",");
            if self.0.contains(&format!("{start}{positions}][{values}]")) {
                return true;
            }
            // `]` sorts after `[`, so this passes every item with these positions.
            next = self.first_from(&format!("{start}{positions}]]"));
        }
        false
    }

    /// Whether an item of other holds is among these, or its whole definition is.
    pub fn includes(&self, item: &str) -> bool {
        self.0.contains(item) || self.0.contains(bucket_prefix(item))
    }

    fn first_from(&self, start: &str) -> Option<&str> {
        self.0.range::<str, _>((Included(start), Unbounded)).next().map(String::as_str)
    }
}

/// The elements of a JSON array with no white space, given the text after its `[`.
fn parameters(text: &str) -> impl Iterator<Item = &str> {
    let (mut depth, mut is_quoted, mut is_escaped) = (0, false, false);
    text.strip_suffix(']').unwrap_or(text).split(move |character| {
        match character {
            _ if is_escaped => is_escaped = false,
            '\\' => is_escaped = true,
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            '{' | '[' => depth += 1,
            '}' | ']' => depth -= 1,
            _ => return character == ',' && depth == 0,
        }
        false
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    fn values() -> impl Strategy<Value = Vec<Value>> {
        let texts = ["a", "a,b", "\",\"", "\\", "]", "]["].map(Value::from);
        let all = [&texts[..], &[json!(1), json!(11), json!({"hex": "00"})]].concat();
        prop::collection::vec(prop::sample::select(all), 0..4)
    }

    proptest! {
        #[test]
        fn a_bucket_is_held_exactly_if_a_pattern_of_its_prefix_matches(
            patterns in prop::collection::vec((prop::sample::select(vec!["p", "p2"]), 1..8usize, values()), 0..12),
            bucket in values(),
        ) {
            let (mut holds, mut is_matched) = (Holds::default(), false);
            for (prefix, mask, values) in &patterns {
                let fixed = Vec::from_iter(values.iter().enumerate().filter(|(at, _)| mask >> at & 1 == 1));
                let texts = Vec::from_iter(fixed.iter().map(|(at, value)| (*at, value.to_string())));
                let pattern = BucketPattern::fixing(texts.iter().map(|(at, text)| (*at, text.as_str())));
                holds.0.insert(format!("{prefix}{pattern}"));
                is_matched |= *prefix == "p" && fixed.iter().all(|(at, value)| bucket.get(*at) == Some(value));
            }
            prop_assert_eq!(holds.covers(&format!("p{}", Value::from(bucket))), is_matched);
            prop_assert_eq!(holds.covers("p"), patterns.iter().any(|it| it.0 == "p"));
        }
    }
}
