//! A deploy's dry run, in words.

use bucketsync_ingest::{DefinitionChange, FleetPreview, Gains, Preview, SAMPLED_TABLETS, TableGain};

use super::output::{bytes, count, table};

pub fn describe(
    Preview { takes_rows_away, gives_access, gains, lost_columns, definitions, fleet, .. }: &Preview,
) -> String {
    let rows = definitions.iter().map(|definition| {
        let change = match (definition.change, definition.readers_change || definition.has_new_readers) {
            (DefinitionChange::Kept, false) => "kept",
            (DefinitionChange::Kept, true) => "other readers",
            (DefinitionChange::Changed, false) => "changed",
            (DefinitionChange::Changed, true) => "changed, other readers",
            (DefinitionChange::Added, _) => "added",
            (DefinitionChange::Removed, _) => "removed",
        };
        [
            format!("{}{}", definition.name, if definition.is_lookup { " (lookup)" } else { "" }),
            change.into(),
            count(definition.rows_added),
            count(definition.rows_removed),
            bytes(definition.bucket_bytes),
            bytes(definition.fleet_bytes),
        ]
    });
    let headings = ["DEFINITION", "CHANGE", "ROWS ADDED", "ROWS REMOVED", "NEW BUCKETS", "FLEET DOWNLOADS"];
    let verdict = match takes_rows_away {
        true if fleet.rows_lost > 0 => "This takes rows away from tablets.",
        true if !lost_columns.is_empty() => "This may take rows or columns away from tablets.",
        true => "This may take rows away from tablets.",
        false => "This takes no row away.",
    };
    let verdict = match lost_columns.join(", ") {
        none if none.is_empty() => verdict.to_owned(),
        columns => format!("{verdict}\n- Columns that some users may no longer get as they are: {columns}."),
    };
    let access = describe_gains(gains, *gives_access);
    format!("{}\n{}\n{verdict}\n{access}", table(headings, rows), describe_fleet(fleet))
}

fn describe_gains(Gains { tables, users, columns, wider_columns, .. }: &Gains, gives_access: bool) -> String {
    let mut lines = Vec::new();
    for TableGain { table, rows, tablets, rows_for_anyone } in tables {
        if *rows_for_anyone > 0 {
            lines.push(format!(
                "Anyone with a token can get {} more of the rows of {table}.",
                count(*rows_for_anyone)
            ));
        }
        if *tablets > 0 {
            let (rows, tablets) = (count(*rows), count(*tablets));
            lines.push(format!("New readers of {table}: {tablets} of the tablets, for {rows} of its rows."));
        }
    }
    if !users.is_empty() {
        let users: Vec<_> = users.iter().map(|(user, rows)| format!("{user:?} ({})", count(*rows))).collect();
        lines.push(format!("The users who gain the most rows, of those tried: {}.", users.join(", ")));
    }
    if !columns.is_empty() {
        lines.push(format!("Columns that were not synced before: {}.", columns.join(", ")));
    }
    let is_certain = !lines.is_empty();
    if !wider_columns.is_empty() {
        lines
            .push(format!("Columns in which some users may get other values: {}.", wider_columns.join(", ")));
    }
    let verdict = match gives_access {
        true if !is_certain && !wider_columns.is_empty() => {
            "This may give users data that they do not have today."
        }
        true if !is_certain => {
            "This may give users data that they do not have today, though none of those tried."
        }
        true => "This gives users data that they do not have today.",
        false => "This gives no user anything new.",
    };
    lines.iter().fold(verdict.to_owned(), |text, line| format!("{text}\n- {line}"))
}

fn describe_fleet(fleet: &FleetPreview) -> String {
    let known = match fleet.sampled {
        0 => {
            return "No tablet has connected since the nodes started, so the fleet's downloads are not known."
                .into();
        }
        _ if fleet.tablets < SAMPLED_TABLETS as u64 => count(fleet.tablets),
        sampled => format!("about {}, of which {sampled} were tried", count(fleet.tablets)),
    };
    let mut lines = vec![
        format!("Tablets     {known} (connected now or recently)"),
        format!("Download    {}, before compression", bytes(fleet.bytes)),
        format!("Rows gained {}", count(fleet.rows_gained)),
        format!("Rows lost   {}, on {} of them", count(fleet.rows_lost), count(fleet.tablets_losing_rows)),
    ];
    if fleet.tablets_over_a_limit > 0 {
        lines.push(format!(
            "Refused     {}, for too many buckets or lookups",
            count(fleet.tablets_over_a_limit)
        ));
    }
    lines.join("\n") + "\n"
}
