//! Where a node is. It bears on cost and speed, and never on safety.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// As for the value of a Kubernetes label.
const MAX_PART_BYTES: usize = 63;

/// `REGION/ZONE`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Zone(String);

impl Zone {
    pub fn region(&self) -> &str {
        self.0.split_once('/').map_or(&self.0, |(region, _)| region)
    }

    /// A node that has no zone is far from none.
    pub fn are_far(one: Option<&Self>, other: Option<&Self>) -> bool {
        one.zip(other).is_some_and(|(one, other)| one.region() != other.region())
    }
}

impl FromStr for Zone {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_label = |part: &str| {
            (1..=MAX_PART_BYTES).contains(&part.len())
                && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        };
        match text.split_once('/') {
            Some((region, zone)) if is_label(region) && is_label(zone) => Ok(Self(text.to_owned())),
            _ => Err(
                "expected REGION/ZONE, such as eu-west-1/a, each of 1 to 63 letters, digits, '-', '_' or '.'",
            ),
        }
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}
