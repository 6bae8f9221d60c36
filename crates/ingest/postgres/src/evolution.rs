//! What Postgres's catalog and stream prove about a table's past columns, labels and partitions.

use bucketsync_ingest::extension::{Evolution, Lineage, NewLabels, Rename};
use bucketsync_postgres_api::{Column, Position, Relation, ReplicaIdentity, Table};

/// Whether a streamed value is sure to read the same today.
pub fn confirms(labels: &NewLabels, column: &Column, text: &str) -> bool {
    !labels.columns.contains(&column.name)
        && column.ty.has_only_labels(text, &|label| !labels.ambiguous.contains(&label))
        && column.named_objects.iter().all(|(kind, objects)| {
            labels.settled_objects.get(kind).is_none_or(|&highest| objects.confirms(text, highest))
        })
}

/// Why a write through this partition of `table` leaves rows that the stream will never remove, if it may.
pub fn objection_to_write(
    evolution: &Evolution,
    table: &Table,
    partition: &Relation,
    xid: u32,
    commit: Position,
) -> Option<&'static str> {
    let Some(heap) = table.heaps.iter().find(|heap| heap.oid == partition.oid) else {
        return Some("it was written through a partition that has left it");
    };
    // A later transaction has a higher id than the savepoint that created the partition, and the creator has not.
    // The creator's `TRUNCATE` would keep the partition's file, and is not streamed.
    let is_later = heap.born_attached.is_some_and(|birth| xid.wrapping_sub(birth) as i32 > 0);
    if !is_later && evolution.attached_partitions.get(&partition.oid).is_some_and(|&before| commit < before) {
        return Some("a partition was written while it was being created or attached");
    }
    let logged = || partition.columns.iter().filter(|column| column.in_identity);
    let is_logged = |&index: &usize| logged().any(|column| column.name == table.columns[index].name);
    let logs_identity = match table.identity.key() {
        Some(key) => key.iter().all(is_logged),
        None => partition.full_identity || table.identity == ReplicaIdentity::None,
    };
    // With no identity, it can have only inserts.
    (!logs_identity && logged().next().is_some())
        .then_some("a partition was written under another replica identity")
}

/// Whether a column's number in `then` is sure to mean the same column in `now`.
fn keeps_number(evolution: &Evolution, then: &Table, now: &Table, number: i16) -> bool {
    let version = then.columns.iter().find(|it| it.number == number).and_then(|it| it.version);
    // Both branches have a column that neither has touched, and so any that is as old.
    let is_witness = |it: &Column| (it.number > number || it.version == version) && now.columns.contains(it);
    then.oid == now.oid
        && match evolution.lineage {
            None => true,
            Some(Lineage::Branched) => then.columns.iter().any(is_witness),
            Some(Lineage::Unrelated) => false,
        }
}

/// Whether a number has another name now, and may stand for another column.
pub fn may_be_renumbered(evolution: &Evolution, then: &Table, now: &Table) -> bool {
    let mut moved = then.numbered_columns().filter(|&(name, number)| now.name_of(number) != Some(name));
    evolution.lineage.is_some() && moved.any(|(_, number)| !keeps_number(evolution, then, now, number))
}

pub fn note_renames(evolution: &mut Evolution, then: &Table, now: &Table) {
    let known = std::mem::take(&mut evolution.renames).into_iter();
    let has = |name: &String| now.number_of(name).is_some();
    let successor = |name: &String| {
        let successor = match then.number_of(name).filter(|&it| keeps_number(evolution, then, now, it)) {
            Some(number) => now.name_of(number),
            None => now.number_of(name).map(|_| name.as_str()),
        };
        successor.map(str::to_owned)
    };
    let names = then.columns.iter().map(|it| it.name.clone());
    let present =
        names.map(|name| Rename { from: name.clone(), to: name, is_followed: true, is_doubted: false });
    let renames = known.chain(present).filter_map(|Rename { from, to, is_followed, is_doubted }| {
        let next = successor(&to).filter(|next| *next != from)?;
        let is_followed = is_followed && !has(&from);
        let is_doubted =
            is_followed && (is_doubted || next != to && (has(&to) || evolution.lineage.is_some()));
        Some(Rename { from, to: next, is_followed, is_doubted })
    });
    evolution.renames = renames.collect();
}

/// The followed names that another column has in `streamed`, so that it took them between two descriptions.
pub fn taken_names(evolution: &Evolution, table: &Table, streamed: &Relation) -> Vec<String> {
    let place = |name: &str| streamed.columns.iter().position(|it| it.name == name);
    let taken =
        evolution.renames.iter().filter(|it| it.is_followed).filter_map(|Rename { from, to, .. }| {
            let (now, column) = table.columns.iter().enumerate().find(|(_, it)| it.name == *to)?;
            // Columns before it may have been dropped since.
            let may_have_moved = evolution.column_dropped.is_some() || !table.unstreamed.is_empty();
            let end = if may_have_moved { column.number as usize } else { now + 1 };
            let (own_places, found) = (now..end, place(from)?);
            (found >= column.number as usize || !own_places.contains(&found) && place(to).is_some())
                .then(|| from.clone())
        });
    taken.collect()
}
