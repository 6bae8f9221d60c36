//! Replica identities. These checks cover tables that are not synced too, since it is publishing a table that makes
//! Postgres reject the application's updates and deletes.

use itertools::Itertools;

use super::Report;
use super::tables::RelationFacts;
use crate::{ReplicaIdentity, Table, Unstreamed};

impl Report {
    pub(super) fn check_identity(&mut self, table: &Table, heaps: &[&RelationFacts], is_synced: bool) {
        let name = &table.name;
        let add_key = format!("ALTER TABLE {} ADD PRIMARY KEY (<columns>);", name.quoted());
        let and_partitions = if table.heaps.iter().any(|heap| heap.oid != table.oid) {
            ", and the same for each partition"
        } else {
            ""
        };
        let has_identity =
            |heap: &&&RelationFacts| heap.is_identity_full || !heap.identity_columns.is_empty();
        let (with, without): (Vec<&&_>, Vec<_>) = heaps.iter().filter(|it| it.logged).partition(has_identity);
        if let Some(heap) = without
            .first()
            .filter(|_| table.identity != ReplicaIdentity::None || table.is_partitioned() && !with.is_empty())
        {
            self.warn(
                Some(name),
                format!(
                    "partition {} has no usable replica identity, so updates and deletes on it fail",
                    heap.name
                ),
                format!("ALTER TABLE {} REPLICA IDENTITY FULL;", heap.name.quoted()),
            );
        }
        let generated = table.unstreamed.iter().find(|(column, why)| {
            let is_in_key = |heap: &&&RelationFacts| {
                !heap.identity_must_be_streamed && heap.identity_columns.contains(column)
            };
            *why == Unstreamed::Generated && with.iter().any(is_in_key)
        });
        if let Some((column, _)) = generated.filter(|_| table.identity == ReplicaIdentity::None) {
            if is_synced {
                self.error(
                    Some(name),
                    format!(
                        "the key of {name} has the generated column {column}, which Postgres does not stream, so its \
                         updates and deletes do not say which row they mean"
                    ),
                    format!(
                        "ALTER TABLE {} REPLICA IDENTITY FULL;{and_partitions} or REPLICA IDENTITY USING INDEX, with a \
                         unique index of ordinary columns",
                        name.quoted()
                    ),
                );
            }
            return;
        }
        let share_identity = format!(
            "{add_key} or give each partition REPLICA IDENTITY FULL, or set publish_via_partition_root = false"
        );
        match table.identity {
            ReplicaIdentity::Key(ref key) if table.is_key_presumed && is_synced => self.warn(
                Some(name),
                format!(
                    "the partitions of {name} have keys that it lacks; if two of its rows ever have the same {}, each \
                     update or delete makes its readers wait for a copy",
                    key.iter().map(|&column| &table.columns[column].name).join(", ")
                ),
                share_identity,
            ),
            ReplicaIdentity::None if table.is_partitioned() && !with.is_empty() && is_synced => self.error(
                Some(name),
                format!(
                    "partition {} has a replica identity that {name} does not share, so its updates and deletes do not \
                     say which row of {name} they mean",
                    with[0].name
                ),
                share_identity,
            ),
            ReplicaIdentity::None if !with.is_empty() && table.is_partitioned() => {}
            ReplicaIdentity::None => self.warn(
                Some(name),
                format!("{name} is published with no usable replica identity, so updates and deletes on it fail"),
                format!(
                    "{add_key} (not deferrable, with REPLICA IDENTITY DEFAULT) or \
                     ALTER TABLE {} REPLICA IDENTITY FULL;{and_partitions}",
                    name.quoted()
                ),
            ),
            ReplicaIdentity::Full { key: None } if is_synced => self.warn(
                Some(name),
                format!("{name} has no primary key that is always unique, so each update is a delete and an insert"),
                add_key,
            ),
            _ => {}
        }
    }

    /// Postgres lets a publication be defined in these ways, and then refuses each update and delete of `heap`, which
    /// is the `published` relation or one of its partitions.
    pub(super) fn check_writable(
        &mut self,
        table: &Table,
        published: &RelationFacts,
        heap: &RelationFacts,
        publication: &str,
    ) {
        if !heap.logged {
            return;
        }
        let in_identity = |column: &String| heap.is_identity_full || heap.identity_columns.contains(column);
        let unstreamed = table.unstreamed.iter().find(|(column, _)| in_identity(column));
        let outside_identity = published.filter_columns.iter().find(|column| !in_identity(column));
        let (root, leaf) = (table.name.quoted(), heap.name.quoted());
        let republish = format!(
            "ALTER PUBLICATION {publication} DROP TABLE {root}; ALTER PUBLICATION {publication} ADD TABLE {root};"
        );
        let use_key =
            format!("ALTER TABLE {leaf} REPLICA IDENTITY DEFAULT; with a primary key of published columns");
        let (cause, fix) = match (unstreamed, outside_identity) {
            _ if published.has_column_list && heap.is_identity_full => (
                "it has REPLICA IDENTITY FULL and a column list".to_owned(),
                format!("{republish} or {use_key}"),
            ),
            (Some((column, _)), _) if published.has_column_list => {
                (format!("the column list leaves out {column}, which is in its replica identity"), republish)
            }
            (Some((column, Unstreamed::Generated)), _) if heap.identity_must_be_streamed => (
                format!("its replica identity has the generated column {column}, which is not published"),
                format!(
                    "{use_key}, or for a stored column ALTER PUBLICATION {publication} SET (publish_generated_columns = stored);"
                ),
            ),
            (_, Some(column)) => (
                format!("the row filter reads {column}, which is not in its replica identity"),
                format!("{republish} or ALTER TABLE {leaf} REPLICA IDENTITY FULL;"),
            ),
            _ => return,
        };
        let problem = format!(
            "Postgres rejects the application's updates and deletes on {}, because {cause}",
            heap.name
        );
        self.error(Some(&table.name), problem, fix);
    }
}
