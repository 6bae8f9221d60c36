//! What can go wrong, sorted by the caller's next move.

use crate::{Lsn, TableName};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The options, credentials or server settings are wrong, and someone has to change them.
    #[error("{0}")]
    Config(String),
    /// The connection could not be made, broke or fell silent. Connect again.
    #[error("connection to Postgres failed: {0}")]
    Connection(String),
    /// Another connection holds the slot. Wait, or [fence](crate::Source::fence) it.
    #[error("{0}")]
    SlotInUse(String),
    /// The slot cannot deliver every change after our position: it is missing, invalidated or further on, or it
    /// is older than the publication. Copy again from a new slot.
    #[error("slot {slot} cannot resume from {position}: {reason}")]
    Gap { slot: String, position: Lsn, reason: String },
    /// The table is not as described, or its rows are not visible to the snapshot. Describe it again, and take a
    /// new snapshot.
    #[error("table {0} changed while it was being read")]
    TableChanged(TableName),
    /// Postgres failed to decode its own WAL, or sent something that cannot be followed. If it does so again at the same
    /// place, only a new slot gets past it.
    #[error("the stream cannot be decoded: {0}")]
    Undecodable(String),
    /// Connect again. The next stream has Postgres send the transaction after its commit.
    #[error("a large transaction could not be spooled, and will be read again: {0}")]
    Spool(String),
    /// A copy has made way for the application. Try again soon.
    #[error("{0}")]
    Busy(String),
    /// Any other error that Postgres reported.
    #[error("Postgres reported: {message} (SQLSTATE {code})")]
    Server { code: String, message: String },
    /// Postgres, or something that stands in for it, sent bytes that make no sense.
    #[error("unexpected data from Postgres: {0}")]
    Protocol(String),
}

impl Error {
    /// Whether the same call may succeed later with no one's help.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Connection(_)
            | Self::SlotInUse(_)
            | Self::TableChanged(_)
            | Self::Busy(_)
            | Self::Spool(_) => true,
            Self::Config(_) | Self::Gap { .. } | Self::Protocol(_) | Self::Undecodable(_) => false,
            // Connection trouble, rollbacks, lack of resources, lock timeouts, shutdowns and cancellations.
            Self::Server { code, .. } => {
                ["08", "40", "53", "55P03", "57"].iter().any(|c| code.starts_with(c))
            }
        }
    }

    pub(crate) fn protocol(what: impl Into<String>) -> Self {
        Self::Protocol(what.into())
    }

    /// Sorts an error response by its SQLSTATE.
    pub(crate) fn server(code: &str, message: &str, detail: Option<&str>, hint: Option<&str>) -> Self {
        let message = [Some(message), detail, hint].into_iter().flatten().collect::<Vec<_>>().join(". ");
        match code {
            "55006" => Self::SlotInUse(message),
            "28000" | "28P01" | "3D000" | "42501" => Self::Config(format!("Postgres refused: {message}")),
            "08P01" if message.contains("unsupported startup parameter") => Self::pooler(&message),
            _ => Self::Server { code: code.to_owned(), message },
        }
    }

    pub(crate) fn pooler(symptom: &str) -> Self {
        Self::Config(format!(
            "this looks like a connection pooler, not Postgres ({symptom}); use the database's direct host and port"
        ))
    }

    /// Whether a value or a row is over 1 GB as text, or has bytes that cannot be given as UTF-8.
    pub(crate) fn is_unprintable(&self) -> bool {
        let Self::Server { code, message } = self else { return false };
        // The last is an internal error, whose text is never translated.
        matches!(&**code, "54000" | "22021" | "22P05")
            || message.starts_with("invalid memory alloc request size")
    }

    /// Whether a column, table or schema that a query names does not exist.
    pub(crate) fn is_unknown_name(&self) -> bool {
        ["42703", "42P01", "3F000"].iter().any(|code| self.has_code(code))
    }

    pub(crate) fn has_code(&self, wanted: &str) -> bool {
        matches!(self, Self::Server { code, .. } if code == wanted)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Connection(error.to_string())
    }
}

impl From<bytes::TryGetError> for Error {
    fn from(_: bytes::TryGetError) -> Self {
        Self::protocol("a message ends too early")
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        use std::error::Error as _;
        match (error.as_db_error(), error.source()) {
            (Some(db), _) => Self::server(db.code().code(), db.message(), db.detail(), db.hint()),
            (None, Some(cause)) => Self::Connection(format!("{error}: {cause}")),
            (None, None) => Self::Connection(error.to_string()),
        }
    }
}
