//! Whether the loss of one zone would leave a majority of the voters, and room for every tablet.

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

/// What a node's streams use of one resource, and the most that they may.
#[derive(Clone, Copy)]
pub struct Use {
    pub now: u64,
    pub limit: u64,
}

/// One node that answers.
pub struct Room<'a> {
    pub zone: Option<&'a Zone>,
    pub streams: Use,
    pub memory: Use,
}

/// Names the zone whose loss would leave the least room, if the tablets that are connected now would not fit.
pub fn room_warning(nodes: &[Room<'_>]) -> Option<String> {
    let zones = || nodes.iter().filter_map(|node| node.zone);
    zones().find(|&zone| Some(zone) != zones().next())?;
    let shortage = |of: fn(&Room<'_>) -> Use| {
        let left =
            |zone| nodes.iter().filter(|node| node.zone != Some(zone)).map(|node| of(node).limit).sum();
        let (left, zone): (u64, _) = zones().map(|zone| (left(zone), zone)).min()?;
        let needed: u64 = nodes.iter().map(|node| of(node).now).sum();
        (needed > left).then_some((zone, left, needed))
    };
    let streams = shortage(|node| node.streams).map(|(zone, left, needed)| {
        format!(
            "without zone {zone}, the nodes could hold {left} of the {needed} streams; \
             raise their limit on open files or on streams, or add read replicas in other zones"
        )
    });
    streams.or_else(|| {
        let (zone, left, needed) = shortage(|node| node.memory)?;
        Some(format!(
            "without zone {zone}, the nodes would have {} MB for streams that take {} MB; \
             give them more memory, or add read replicas in other zones",
            left / 1_000_000,
            needed.div_ceil(1_000_000)
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node in that zone, with room for 100 streams and 100 MB.
    fn room(zones: &str, streams: u64, megabytes: u64) -> Option<String> {
        let zones: Vec<_> = zones.chars().map(|zone| format!("r/{zone}").parse().ok()).collect();
        let streams = Use { now: streams, limit: 100 };
        let memory = Use { now: megabytes * 1_000_000, limit: 100_000_000 };
        room_warning(&Vec::from_iter(zones.iter().map(|zone| Room { zone: zone.as_ref(), streams, memory })))
    }

    #[test]
    fn the_zone_whose_loss_leaves_too_few_streams_or_too_little_memory_is_named() {
        assert_eq!(room("abc", 66, 66), None);
        assert_eq!(room("aaa", 99, 99), None, "one zone is not meant to outlast its own loss");
        let streams = room("abbc", 51, 0).unwrap();
        assert!(
            streams.starts_with("without zone r/b, the nodes could hold 200 of the 204 streams"),
            "{streams}"
        );
        let memory = room("abc", 0, 67).unwrap();
        assert!(memory.contains("would have 200 MB for streams that take 201 MB"), "{memory}");
    }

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
