//! The SQL that makes Fieldline's tables, and the procedure through which all changes are written.

use super::layout::{SEATS, Table};

const NOW_US: &str = "date_part('epoch', clock_timestamp()) * 1e6::float8";
const COLUMNS: &str = "status, reading, body, due_us, written_us, peer";

/// What [`PROCEDURE_CALL`] does with one element of its arrays. Each changes exactly one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Updates the slot's row, or inserts one if the slot is empty.
    Update(Table),
    /// Deletes the slot's row, or inserts one if the slot is empty.
    Delete(Table),
    /// Gives the assignment `slot` to a member of the crew `parent` who does not have its work order.
    Reassign,
    /// Deletes the assignment `slot`. An [`Action::Assign`] of it must come next.
    Unassign,
    /// Gives the same technician the work order `parent` instead. `peer` is that work order's generation.
    Assign,
}

impl Action {
    pub fn code(self) -> i16 {
        match self {
            Self::Update(table) => table as i16 * 2,
            Self::Delete(table) => table as i16 * 2 + 1,
            Self::Reassign => -1,
            Self::Unassign => -2,
            Self::Assign => -3,
        }
    }
}

pub const PROCEDURE_CALL: &str = "CALL fieldline_write($1, $2, $3, $4, $5, $6, $7, $8, $9)";

/// The tables, without their indexes, which are quicker to build afterwards.
pub fn tables() -> String {
    let synced = Table::ALL.map(|table| {
        format!(
            "CREATE TABLE {} (
                id uuid NOT NULL, slot bigint NOT NULL, {} uuid NOT NULL,
                status text NOT NULL, reading float8 NOT NULL, body text NOT NULL,
                due_us bigint NOT NULL, written_us bigint NOT NULL, peer bigint NOT NULL
            ) WITH (fillfactor = 80);",
            table.name(),
            table.parent()
        )
    });
    format!(
        "CREATE TABLE fieldline_state (layout text NOT NULL, runs bigint NOT NULL, fence bigint);
         CREATE TABLE fieldline_generations (work_order bigint PRIMARY KEY, generation int NOT NULL);
         CREATE TABLE technicians (id uuid NOT NULL, crew_id uuid NOT NULL, region_id uuid NOT NULL);
         CREATE TABLE assignments (
             id uuid NOT NULL, slot bigint NOT NULL, work_order_id uuid NOT NULL, technician_id uuid NOT NULL
         );
         {}
         CREATE PUBLICATION powersync FOR TABLE technicians, assignments, {};
         {}",
        synced.concat(),
        Table::ALL.map(Table::name).join(", "),
        procedure(),
    )
}

/// Scripts that can run side by side, the longest first.
pub fn indexes() -> Vec<String> {
    let mut tables = vec![("assignments", "technician_id", true), ("technicians", "crew_id", false)];
    tables.extend(Table::ALL.map(|table| (table.name(), table.parent(), true)));
    let script = |(table, parent, has_slots)| {
        let slots = if has_slots { format!("CREATE UNIQUE INDEX ON {table} (slot);") } else { String::new() };
        format!(
            "ALTER TABLE {table} ADD PRIMARY KEY (id); CREATE INDEX ON {table} ({parent}); {slots} ANALYZE {table}"
        )
    };
    tables.into_iter().map(script).collect()
}

fn procedure() -> String {
    let branches = Table::ALL.map(|table| {
        let (name, parent) = (table.name(), table.parent());
        let (update, delete) = (Action::Update(table).code(), Action::Delete(table).code());
        let values = "parents[i]::uuid, statuses[i], readings[i], bodies[i], dues[i], now_us, peers[i]";
        format!(
            "ELSIF act >= {update} THEN
                IF act = {delete} THEN
                    DELETE FROM {name} WHERE slot = slots[i];
                ELSE
                    UPDATE {name} SET ({parent}, {COLUMNS}) = ({values}) WHERE slot = slots[i];
                END IF;
                IF NOT FOUND THEN
                    INSERT INTO {name} VALUES (gen_random_uuid(), slots[i], {values});
                END IF;"
        )
    });
    let branches: String = branches.into_iter().rev().collect();
    let [reassign, unassign, assign] = [Action::Reassign, Action::Unassign, Action::Assign].map(Action::code);
    format!(
        "CREATE PROCEDURE fieldline_write(
            actions int2[], slots int8[], parents text[], statuses text[], readings float8[], bodies text[],
            dues int8[], peers int8[], commit_after bool[]
        ) LANGUAGE plpgsql AS $$
        DECLARE
            now_us int8 := {NOW_US};
            act int2;
            technician uuid;
        BEGIN
            FOR i IN 1..cardinality(actions) LOOP
                act := actions[i];
                IF act = {reassign} THEN
                    UPDATE assignments SET technician_id = (
                        SELECT id FROM technicians WHERE crew_id = parents[i]::uuid AND id <> ALL (ARRAY(
                            SELECT technician_id FROM assignments
                            WHERE slot >= slots[i] / {SEATS} * {SEATS} AND slot < (slots[i] / {SEATS} + 1) * {SEATS}
                        )) ORDER BY md5(id || bodies[i]) LIMIT 1
                    ) WHERE slot = slots[i];
                ELSIF act = {unassign} THEN
                    DELETE FROM assignments WHERE slot = slots[i] RETURNING technician_id INTO technician;
                ELSIF act = {assign} THEN
                    INSERT INTO assignments VALUES (gen_random_uuid(), slots[i], parents[i]::uuid, technician);
                    IF slots[i] % {SEATS} = 0 THEN
                        INSERT INTO fieldline_generations VALUES (slots[i] / {SEATS}, peers[i])
                        ON CONFLICT (work_order) DO UPDATE SET generation = excluded.generation;
                    END IF;
                {branches}
                END IF;
                IF commit_after[i] THEN
                    -- The call's last transaction waits for a flush, which covers these too.
                    SET LOCAL synchronous_commit = off;
                    COMMIT;
                    now_us := {NOW_US};
                END IF;
            END LOOP;
        END $$;"
    )
}

/// The table, id and JSON of each row that the technician `$1` should have. It restates the sync config in plain SQL.
/// `$2` is the work orders that its tablet listed, or null if `assignments` grants them.
pub fn expected_rows() -> String {
    let query = |table: Table| {
        let (name, parent) = (table.name(), table.parent());
        let mine = match table {
            Table::Notices | Table::CrewNotes => {
                format!("ARRAY(SELECT {parent} FROM technicians WHERE id = $1::text::uuid)")
            }
            Table::WorkOrders | Table::Inspections => format!(
                "coalesce($2::text[]::uuid[], ARRAY(SELECT {parent} FROM assignments WHERE technician_id = $1::text::uuid))"
            ),
        };
        format!(
            "SELECT '{name}', r.id::text, row_to_json(r)::text FROM {name} r WHERE {parent} = ANY ({mine})"
        )
    };
    Table::ALL.map(query).join(" UNION ALL ")
}
