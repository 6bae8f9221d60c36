//! The reasons for which streams end. Their names are in metrics and logs.

/// Why a stream that had started came to an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    ClientLeft,
    ProtocolError,
    TokenExpired,
    Stalled,
    Drained,
    Referred,
    KeysChanged,
    RevocationChanged,
    NotReady,
    TooManyBuckets,
    OverQuota,
    OutOfFiles,
    Failed,
}

impl End {
    pub const fn name(self) -> &'static str {
        match self {
            Self::ClientLeft => "client_left",
            Self::ProtocolError => "protocol_error",
            Self::TokenExpired => "token_expired",
            Self::Stalled => "stalled",
            Self::Drained => "drained",
            Self::Referred => "referred",
            Self::KeysChanged => "keys_changed",
            Self::RevocationChanged => "revocation_changed",
            Self::NotReady => "not_ready",
            Self::TooManyBuckets => "too_many_buckets",
            Self::OverQuota => "over_quota",
            Self::OutOfFiles => "out_of_files",
            Self::Failed => "failed",
        }
    }
}
