//! The ordinary SQL connection. Its methods for the catalog, validation and slots are in those modules.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use postgres_protocol::escape::escape_literal;
use serde::de::DeserializeOwned;
use tokio_postgres::{Client, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use crate::catalog::RoleVersion;
use crate::encoding::{Encoding, find_gaps_in};
use crate::key_match::Equalities;
use crate::net::{self, Connection, Row};
use crate::{ConnectOptions, Error, Field, Result, Tuple};

/// An ordinary SQL connection. Clones share it, and their calls run in order: since reading the catalog can wait for
/// a lock that DDL holds, markers are better written on a connection of their own.
#[derive(Clone)]
pub struct Source {
    pub(crate) client: Arc<Client>,
    _driver: Arc<AbortOnDropHandle<Result<(), tokio_postgres::Error>>>,
    pub(crate) timeout: Duration,
    /// As `server_version_num`.
    pub(crate) version: u32,
    /// The place in the list of the host that answered.
    pub(crate) place: usize,
    pub(crate) endpoint: net::Endpoint,
    /// As [`net::ServerInfo::started`].
    pub(crate) started: f64,
    pub(crate) equalities: Arc<Equalities>,
    pub(crate) role_version: Arc<RoleVersion>,
    /// The `lc_monetary` that its streams are held to.
    pub(crate) money_locale: Arc<OnceLock<String>>,
    encoding: Encoding,
}

impl Source {
    pub async fn connect(options: &ConnectOptions) -> Result<Self> {
        // A call that is given up must not stay queued for a lock, in front of the application's.
        let purpose = net::Purpose::Calls(options.query_timeout / 3);
        let mut connection = Connection::connect(options, "bucketsync", purpose).await?;
        let encoding = net::within(options.connect_timeout, Encoding::of(&mut connection)).await?;
        let (net::ServerInfo { version, place, started, .. }, endpoint) =
            (connection.server, connection.endpoint.clone());
        let (client, driver) = connection.into_client().await?;
        Ok(Self {
            client: Arc::new(client),
            _driver: Arc::new(driver),
            timeout: options.query_timeout,
            version,
            place,
            endpoint,
            started,
            equalities: Arc::default(),
            role_version: Arc::default(),
            money_locale: Arc::default(),
            encoding,
        })
    }

    /// Whether a new connection would try this one's host first.
    pub fn is_preferred(&self, options: &ConnectOptions) -> bool {
        self.place == options.preferred_place()
    }

    /// Commits a transaction that holds only this message. It arrives as [`Message::Marker`](crate::Message), after
    /// every transaction that had committed before this call. Match it by content.
    pub async fn emit_marker(&self, prefix: &str, content: &[u8]) -> Result<()> {
        let (prefix, content) = (escape_literal(prefix), hex::encode(content));
        self.query(&format!("SELECT pg_logical_emit_message(true, {prefix}, decode('{content}', 'hex'))"))
            .await?;
        Ok(())
    }

    /// Runs statements in one round trip. Values come as the text that the stream would give.
    pub(crate) async fn query(&self, sql: &str) -> Result<Vec<Row>> {
        let messages = net::within(self.timeout, async { Ok(self.client.simple_query(sql).await?) }).await?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(Row(Tuple::from_fields(
                (0..row.len()).map(|i| row.get(i).map_or(Field::Null, Field::Text)),
            ))),
            _ => None,
        });
        Ok(rows.collect())
    }

    /// Runs one query, and reads each row into the struct whose fields are named as its columns.
    pub(crate) async fn query_as<T: DeserializeOwned>(&self, sql: &str) -> Result<Vec<T>> {
        const UNTRANSLATABLE: &str = "22P05";
        let json = as_json(sql, self.encoding);
        let rows = match (self.query(&json).await, self.encoding) {
            (Err(error), Encoding::WithGaps) if error.has_code(UNTRANSLATABLE) => {
                self.query(&format!("{}; {json}", find_gaps_in(sql))).await?
            }
            (rows, _) => rows?,
        };
        rows.iter().map(|row| from_json(row, self.encoding)).collect()
    }
}

pub(crate) fn as_json(sql: &str, encoding: Encoding) -> String {
    format!("SELECT {} FROM ({sql}) result", encoding.encode("to_json(result)::text"))
}

pub(crate) fn from_json<T: DeserializeOwned>(row: &Row, encoding: Encoding) -> Result<T> {
    serde_json::from_str(&encoding.decode(row.get(0)?)?)
        .map_err(|why| Error::protocol(format!("a query's result: {why}")))
}
