//! Whether the voters are spread so that the loss of one zone leaves a majority.

use bucketsync_cluster::Zone;

/// Takes each voter's zone, where that is known. Voters that all share one zone are not meant to outlast it.
pub fn warning(voters: &[Option<&Zone>]) -> Option<String> {
    let known = || voters.iter().flatten();
    let (count, zone) = known().map(|zone| (known().filter(|other| *other == zone).count(), zone)).max()?;
    (2 * count >= voters.len() && count < known().count()).then(|| {
        format!(
            "zone {zone} holds {count} of the {} voters, so no majority would outlast its loss",
            voters.len()
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_zone_that_a_majority_needs_is_named_and_only_beside_others() {
        let warns = |zones: &str| {
            let zones: Vec<_> = zones.chars().map(|zone| format!("r/{zone}").parse().ok()).collect();
            warning(&zones.iter().map(Option::as_ref).collect::<Vec<_>>()).is_some()
        };
        assert!(["aab", "aabc", "aaab?"].into_iter().all(warns));
        assert!(!["a", "aaa", "abc", "aabbc", "aa?", "???"].into_iter().any(warns));
    }
}
