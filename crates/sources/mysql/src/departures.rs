//! What has become of the tables that queries name and the catalog lacks.
//!
//! The catalog cannot tell a drop from a rename, and the binlog may have been lost or bypassed. So a table counts as dropped
//! only once the binlog has shown its `DROP`.

use std::collections::BTreeSet;

use bucketsync_source_api::{Absence, Catalog, TableName, Unusable, Wanted};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::catalog::{explain_absence, names, quoted};
use crate::wire::Client;

/// It is stored with the cursor. An entry counts only while no table has the name that queries use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Departures {
    /// Each name that a query uses, with the one that its table has now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    renames: Vec<(TableName, TableName)>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    dropped: BTreeSet<TableName>,
}

impl Departures {
    pub fn rename(&mut self, old: &TableName, new: &TableName, wanted: &Wanted) {
        self.renames.retain(|(named, _)| named != old && named != new && wanted.names.contains(named));
        self.renames.iter_mut().filter(|(_, now)| now == old).for_each(|(_, now)| *now = new.clone());
        self.renames.extend(wanted.names.contains(old).then(|| (old.clone(), new.clone())));
        self.dropped.retain(|name| name != old && name != new);
    }

    /// A table that was renamed away counts as dropped once it is dropped under its new name.
    pub fn drop(&mut self, is_dropped: impl Fn(&TableName) -> bool, wanted: &Wanted) {
        let ended = self.renames.extract_if(.., |(named, now)| is_dropped(named) || is_dropped(now));
        self.dropped.extend(ended.map(|(named, _)| named));
        self.dropped.retain(|name| wanted.names.contains(name));
        self.dropped.extend(wanted.names.iter().filter(|name| is_dropped(name)).cloned());
    }

    /// A table that has been made again needs a drop of its own, whatever becomes of the one that had its name.
    pub fn forget(&mut self, exists: impl Fn(&TableName) -> bool) {
        self.renames.retain(|(named, _)| !exists(named));
        self.dropped.retain(|name| !exists(name));
    }

    pub async fn add_to(&self, catalog: &mut Catalog, client: &mut Client, wanted: &Wanted) -> Result<()> {
        for name in &wanted.names - &names(catalog) {
            if let Some((_, now)) = self.renames.iter().find(|(named, _)| *named == name)
                && explain_absence(client, now).await?.is_some()
            {
                let problem = format!("was renamed to {now}");
                let fix = format!(
                    "deploy a sync config with its new name, or RENAME TABLE {} TO {}",
                    quoted(now),
                    quoted(&name)
                );
                catalog.unusable.push(Unusable { name, problem, fix, is_view: false });
            } else if self.dropped.contains(&name) {
                catalog.absent.insert(name, Absence::Dropped);
            } else {
                let fix = format!(
                    "rename it back, or deploy a sync config with its new name. To take its rows off tablets: \
                     DROP TABLE IF EXISTS {}",
                    quoted(&name)
                );
                catalog.absent.insert(name, Absence::Unexplained(fix));
            }
        }
        Ok(())
    }
}
