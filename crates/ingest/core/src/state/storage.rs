//! How the [`State`] is kept in the row index.
//!
//! Its parts share one JSON object, with their fields side by side. Each table, and each config that was deployed, has
//! a key of its own. Sources other than the first are a list in that object.

use bucketsync_row_index::{Changes, Key};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use super::table_storage::{ExtraEntries, StoredTables};
use super::{SourceState, State};
use crate::api::sources::Sources;
use crate::config::history::{self, HistoryWriter};
use crate::index::json::{decode, encode};
use crate::table::OwnForm;
use crate::{ConfigVersion, config_hash};
use crate::{IndexError, RowIndex};

impl State {
    /// `None` if no entry has been applied.
    pub fn load(index: &RowIndex, form: Option<&'static dyn OwnForm>) -> Result<Option<Self>, IndexError> {
        let Some(mut state) = Self::load_without_tables(index)? else { return Ok(None) };
        let mut stored = StoredTables::load(index, form)?.into_tables();
        for SourceState { tables, .. } in state.sources.iter_mut() {
            tables.with_parked_mut().try_for_each(|(_, table)| table.read(form))?;
            let [followed, parked] =
                stored.each_mut().map(|all| all.extract_if(.., |&id, _| tables.owns(id)).collect());
            tables.restore(followed, parked);
        }
        let mut deployed = Vec::new();
        for each in history::stored_versions(index) {
            let ConfigVersion { config, language_revision, .. } = each?;
            state.configs.note_text(&config, language_revision.unwrap_or_default());
            deployed.push(config_hash(&config));
        }
        state.upgrade(&deployed);
        Ok(Some(state))
    }

    pub fn load_without_tables(index: &RowIndex) -> Result<Option<Self>, IndexError> {
        let bytes = index.get(Key::STATE)?;
        (!bytes.is_empty()).then(|| Self::decode(&bytes)).transpose()
    }

    /// Each part reads the object for itself, because `serde(flatten)` cannot read a map whose keys are numbers.
    fn decode(bytes: &[u8]) -> Result<Self, IndexError> {
        #[derive(Deserialize)]
        struct Others {
            #[serde(default)]
            other_sources: Vec<Box<RawValue>>,
        }
        let source = |bytes| {
            Ok::<_, IndexError>(SourceState {
                tables: decode(bytes)?,
                schema: decode(bytes)?,
                ..decode(bytes)?
            })
        };
        let Others { other_sources } = decode(bytes)?;
        let mut sources = Sources::new(source(bytes)?);
        for other in &other_sources {
            sources.push(source(other.get().as_bytes())?);
        }
        Ok(Self { identity: decode(bytes)?, upgrades: decode(bytes)?, sources, ..decode(bytes)? })
    }
}

pub(super) fn serialize_sources<S: Serializer>(
    sources: &Sources<SourceState>,
    to: S,
) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Stored<'a> {
        #[serde(flatten)]
        first: &'a SourceState,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        other_sources: Vec<&'a SourceState>,
    }
    Stored { first: sources.first(), other_sources: sources.iter().skip(1).collect() }.serialize(to)
}

/// Whether this incarnation was told to leave nothing in the source, by the entries that `index` has applied.
pub fn is_torn_down(index: &RowIndex, incarnation: u64) -> Result<bool, IndexError> {
    Ok(State::load_without_tables(index)?.is_some_and(|state| state.identity.torn_down == Some(incarnation)))
}

/// Puts the state into entries. A table goes in only when it has changed, since there may be thousands.
pub struct StateWriter {
    tables: StoredTables,
    history: HistoryWriter,
    table_bytes_per_entry: usize,
}

impl StateWriter {
    pub fn open(
        index: &RowIndex,
        form: Option<&'static dyn OwnForm>,
        table_bytes_per_entry: usize,
    ) -> Result<Self, IndexError> {
        Ok(Self {
            tables: StoredTables::load(index, form)?,
            history: HistoryWriter::open(index)?,
            table_bytes_per_entry,
        })
    }

    /// Whether it has something to write even if the state has not changed.
    pub fn is_unsettled(&self) -> bool {
        self.tables.is_unsettled()
    }

    pub fn write(&mut self, state: &State, changes: &mut Changes) -> ExtraEntries {
        let mut object = encode(state);
        // Parked tables are in the object, unless that makes it too large.
        let parks_apart = object.len() > self.table_bytes_per_entry / 2;
        if parks_apart {
            let mut rest = state.clone();
            rest.sources.iter_mut().for_each(|it| it.tables.clear_parked());
            object = encode(&rest);
        }
        changes.put(Key::STATE, &object);
        self.history.write(&state.configs, changes);
        let tables = state.sources.iter().flat_map(|SourceState { tables, .. }| {
            tables.with_parked().map(|(id, table)| (id, table, !tables.contains_key(&id)))
        });
        let tables = tables.filter(|(.., is_parked)| parks_apart || !is_parked);
        self.tables.write(tables, changes, self.table_bytes_per_entry)
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_source_api::Position;
    use serde_json::{Value, json};

    use super::*;

    /// A leader reads what earlier releases stored.
    #[test]
    fn every_field_keeps_the_name_and_the_place_that_releases_stored() {
        let table = json!({"schema": "public", "name": "items"});
        let parked = json!({
            "name": table, "description": null, "need": null, "incomplete": null, "keeps_every_value": true, "readers": [4],
        });
        let defaults = serde_json::to_value(State::default()).unwrap();
        let stored = json!({
            "history": 1, "seed": 2, "vouched": 3, "torn_down": 4, "era_opened_ms": 5, "eras_paid_ms": 6,
            "slot": {"lineage": {"system_id": 7, "timeline": 8}, "publication": 9},
            "identity": defaults["identity"], "configs": defaults["configs"], "holds": defaults["holds"],
            "parked": {"3": parked}, "last_table": 10, "untidy": [2], "tidies_values": true,
            "abandoned_renames": [[table, [{"from": "a", "to": "b", "is_followed": true}]]],
            "masked_columns": [{"root": table, "masked_as": "a", "name": "b", "place": [11, 2]}],
            "unseen": [12], "restart_stream_at": Position(13),
            "suspended": {"5": "why"}, "unresolved": {"4": {"why": "why", "tables": [table]}},
            "transient_hold": {"until": Position(14), "definitions": [4]},
            "seen_renames": {"oldest_open": 15, "recent": [16]},
            "reported": [{"kind": "missing_table", "message": "why", "count": 1}],
            "left_out": {"3": {"count": 1, "named": {u128::MAX.to_string(): "why"}, "definitions": [4]}},
        });
        let state = State::decode(&encode(&stored)).unwrap();
        assert_eq!(decode::<Value>(&encode(&state)).unwrap(), stored);
    }
}
