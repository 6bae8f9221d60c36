//! A table that was copied from a real source, and the rows that a query gives of it.

use std::collections::BTreeSet;

use bucketsync_model::Value;
use bucketsync_rules::Plan;
use bucketsync_source_api::{
    Connector, Field, RowScope, Selection, Table, TableName, Tuple, Wanted, WhenAwaited,
};
use futures::TryStreamExt;
use itertools::Itertools;
use serde_json::json;

use crate::service::{Edition, Request, Service};

pub type Ids = BTreeSet<String>;

/// The table `t`.
pub struct Copied {
    pub table: Table,
    pub rows: Vec<Tuple>,
    pub has_ascii_case: bool,
}

pub struct Served {
    pub ids: Ids,
}

impl Copied {
    pub async fn from(connector: impl Connector) -> Self {
        let connection = connector.connect().await.unwrap();
        connection.start().await.unwrap();
        let names = [TableName { schema: "app".into(), name: "t".into() }].into();
        let table =
            connection.describe(&Wanted { names, ..Wanted::default() }).await.unwrap().tables.remove(0);
        let snapshot = connection.snapshotter().await.unwrap().snapshot(WhenAwaited::Keep).await.unwrap();
        let selection =
            Selection { table: &table, needed: &vec![true; table.columns.len()], extent: &RowScope::Whole };
        let rows = snapshot.read(&selection, 1).await.unwrap().try_concat().await.unwrap();
        Self { table, rows, has_ascii_case: false }
    }

    /// The rows that a tablet gets, but for those with the text `hidden`. `None` if the query is refused.
    pub fn serve(&self, query: &str) -> Option<Served> {
        self.serve_as(query, true)
    }

    /// A config that an earlier release deployed is not fitted.
    pub fn serve_as(&self, query: &str, is_fitted: bool) -> Option<Served> {
        let claims = json!({"sub": "ann", "name": "ÉA", "alias": "éa"}).as_object().unwrap().clone();
        let mut service = Service::new(self);
        service.is_fitted = is_fitted;
        let rows =
            service.serve(&Request { query: query.into(), edition: Edition::Three, claims }).ok()?.rows;
        let shown = rows.into_iter().filter(|(_, value)| !value.to_string().contains("hidden"));
        Some(Served { ids: shown.map(|(id, _)| id).collect() })
    }

    pub fn decode<'t>(&self, tuple: &'t Tuple, plan: &Plan) -> Vec<Value<'t>> {
        let (decoder, mut fields) = (self.table.decoder.as_ref().unwrap(), tuple.fields());
        let texts = fields.by_ref().map(|it| if let Ok(Field::Text(text)) = it { Some(text) } else { None });
        let mut row = decoder.row(&texts.collect_vec(), plan.value_options());
        if self.table.has_documents {
            row[1] = decoder.document(fields.document(), plan.value_options()).unwrap();
        }
        row
    }
}
