//! The ways in which a tablet is granted its buckets. All work on the same tables.

use std::collections::HashMap;

use anyhow::Result;
use serde_json::{Map, Value, json};

use super::Database;
use super::layout::{CREW_SIZE, SEATS, Shape};

/// The sync config, and what tablets must send for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rules {
    /// Bucket definitions, with one lookup for each
    Buckets,
    /// The same as Sync Streams
    Streams,
    /// The same rows, with a second lookup for each work order
    Nested,
    /// The token lists the region, the crew and the work orders
    Claims,
    /// The tablet subscribes to each of them
    Subscriptions,
    /// As `claims`, but with work orders from all over the company, so that no two tablets have much in common
    Scattered,
}

impl Rules {
    /// A shape with one global bucket has nothing to grant, so only the language differs.
    pub fn sync_config(self, shape: Shape) -> &'static str {
        match (matches!(shape, Shape::Global | Shape::Queue), self) {
            (false, Self::Buckets) => include_str!("../../fieldline/buckets.yaml"),
            (false, Self::Streams) => include_str!("../../fieldline/streams.yaml"),
            (false, Self::Nested) => include_str!("../../fieldline/nested.yaml"),
            (false, Self::Claims | Self::Scattered) => include_str!("../../fieldline/claims.yaml"),
            (false, Self::Subscriptions) => include_str!("../../fieldline/subscriptions.yaml"),
            (true, Self::Buckets) => {
                "bucket_definitions:\n  global:\n    data:\n      - SELECT * FROM notices\n"
            }
            (true, _) => {
                "config:\n  edition: 3\nstreams:\n  global:\n    auto_subscribe: true\n    query: SELECT * FROM notices\n"
            }
        }
    }

    /// Whether tablets name their own buckets.
    pub fn needs_listing(self, shape: Shape) -> bool {
        matches!(self, Self::Claims | Self::Subscriptions | Self::Scattered)
            && !matches!(shape, Shape::Global | Shape::Queue)
    }
}

/// The keys of a tablet's buckets, as an app's backend would give them to it before it connects.
#[derive(Clone, Debug)]
pub struct Listing {
    in_token: bool,
    region: String,
    crew: String,
    pub work_orders: Vec<String>,
}

impl Listing {
    /// What Postgres says now of each of these technicians.
    pub async fn read(database: &Database, rules: Rules, users: &[&str]) -> Result<HashMap<String, Self>> {
        let layout = database.layout();
        let own = match rules {
            Rules::Scattered => format!(
                "slot = ANY (ARRAY(
                    SELECT abs(hashtextextended(t.id::text, g) % {}) * {SEATS} FROM generate_series(1, {}) g))",
                layout.orders(),
                (layout.orders_per_crew * SEATS).div_ceil(CREW_SIZE)
            ),
            _ => "technician_id = t.id".to_owned(),
        };
        let query = format!(
            "SELECT id::text, region_id::text, crew_id::text,
                ARRAY(SELECT work_order_id::text FROM assignments WHERE {own})
             FROM technicians t WHERE id = ANY ($1::text[]::uuid[])"
        );
        let in_token = rules != Rules::Subscriptions;
        let rows = database.connect().await?.query(&query, &[&users]).await?;
        let listing = |row: &tokio_postgres::Row| {
            (row.get(0), Self { in_token, region: row.get(1), crew: row.get(2), work_orders: row.get(3) })
        };
        Ok(rows.iter().map(listing).collect())
    }

    pub fn add_claims(&self, claims: &mut Value) {
        if self.in_token {
            claims["region"] = json!(self.region);
            claims["crew"] = json!(self.crew);
            claims["work_orders"] = json!(self.work_orders);
        }
    }

    /// Further fields of the stream request.
    pub fn request(&self) -> Map<String, Value> {
        if self.in_token {
            return Map::new();
        }
        let work_orders = self.work_orders.iter().map(|id| ("work_order", id));
        let subscriptions: Vec<_> = [("region", &self.region), ("crew", &self.crew)]
            .into_iter()
            .chain(work_orders)
            .map(
                |(stream, id)| json!({"stream": stream, "parameters": {"id": id}, "override_priority": null}),
            )
            .collect();
        Map::from_iter([(
            "streams".into(),
            json!({"include_defaults": true, "subscriptions": subscriptions}),
        )])
    }
}
