//! The tables that queries name, and that live on under other names. Their rows must not be taken for deleted.

use bucketsync_source_api::{Catalog, TableName, Unusable, Wanted};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::catalog::{explain_absence, names, quoted};
use crate::wire::Client;

/// Each name that a query uses, with the one that its table has now. It counts only while no table has the first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Renames(Vec<(TableName, TableName)>);

impl Renames {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rename(&mut self, old: &TableName, new: &TableName, wanted: &Wanted) {
        self.0.retain(|(named, _)| named != old && named != new && wanted.names.contains(named));
        self.0.iter_mut().filter(|(_, now)| now == old).for_each(|(_, now)| *now = new.clone());
        self.0.extend(wanted.names.contains(old).then(|| (old.clone(), new.clone())));
    }

    pub fn drop(&mut self, is_dropped: impl Fn(&TableName) -> bool) {
        self.0.retain(|(named, now)| !is_dropped(named) && !is_dropped(now));
    }

    pub async fn add_to(&self, catalog: &mut Catalog, client: &mut Client, wanted: &Wanted) -> Result<()> {
        let present = names(catalog);
        for (name, now) in self.0.iter().filter(|(it, _)| wanted.names.contains(it) && !present.contains(it))
        {
            if explain_absence(client, now).await?.is_some() {
                let fix = format!(
                    "deploy a sync config with its new name, or RENAME TABLE {} TO {}",
                    quoted(now),
                    quoted(name)
                );
                catalog.unusable.push(Unusable {
                    name: name.clone(),
                    problem: format!("was renamed to {now}"),
                    fix,
                    is_view: false,
                });
            }
        }
        Ok(())
    }
}
