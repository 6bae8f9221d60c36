//! What can go wrong, sorted by the caller's next move.

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A copy has made way for the application. Try again soon.
    #[error("{0}")]
    Busy(String),
    /// The same call may succeed later with no one's help.
    #[error("{0}")]
    Transient(String),
    /// The source cannot deliver every change after our position. Copy again from a new one.
    #[error("{0}")]
    Gap(String),
    /// If that happens again at the same place, only a new position gets past it.
    #[error("the stream cannot be decoded: {0}")]
    Undecodable(String),
    /// A dump is being loaded over the tables, which takes back every commit since it was made. With the sign of that, as a clause.
    /// Nothing more is read until an operator adopts the result.
    #[error("a dump has been loaded: {0}")]
    Reloaded(String),
    /// Someone has to change the source's settings or grants.
    #[error("{0}")]
    Lasting(String),
    /// A key that was asked for is not a value of its column's type.
    #[error("{0}")]
    InvalidValue(String),
    #[error("unexpected data from the source: {0}")]
    Protocol(String),
}

impl Error {
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Busy(_) | Self::Transient(_))
    }

    pub fn protocol(what: impl Into<String>) -> Self {
        Self::Protocol(what.into())
    }
}

impl From<bytes::TryGetError> for Error {
    fn from(_: bytes::TryGetError) -> Self {
        Self::protocol("a message ends too early")
    }
}
