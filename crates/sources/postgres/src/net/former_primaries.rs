//! Keeps in the record which listed hosts were the primary before this one.
//!
//! Such a host may stay silent for good. It can take over again only by way of a standby, so it is forgotten once it answers as one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Result, Source};

const FIELD: &str = "primaries";

/// Each host is named as `name:port`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FormerPrimaries {
    present: String,
    former: BTreeSet<String>,
}

impl FormerPrimaries {
    pub fn contains(&self, host: &str) -> bool {
        self.former.contains(host)
    }

    fn updated(&self, present: &str, standbys: &[String]) -> Self {
        let mut former = self.former.clone();
        former.insert(self.present.clone());
        former.retain(|it| !it.is_empty() && it != present && !standbys.contains(it));
        Self { present: present.into(), former }
    }

    /// It is as the record had it, and reads and writes that only if it has to change.
    pub async fn keep(
        &mut self,
        sql: &Source,
        slot_prefix: &str,
        present: &str,
        standbys: &[String],
    ) -> Result<()> {
        while self.updated(present, standbys) != *self {
            let record = sql.record(slot_prefix).await?;
            let found: Self = record.get(FIELD)?.unwrap_or_default();
            let next = found.updated(present, standbys);
            if next == found || !record.exists() || sql.update_record(&record, FIELD, &next).await? {
                *self = next;
            }
        }
        Ok(())
    }
}
