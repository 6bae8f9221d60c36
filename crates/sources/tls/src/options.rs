//! The settings of a connection's TLS.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TlsOptions {
    pub mode: SslMode,
    pub require_tls_1_3: bool,
    /// PEM text of the authorities to trust, in place of the operating system's.
    pub ca_pem: Option<String>,
    /// PEM text of a client certificate chain. It needs `client_key_pem`.
    pub client_cert_pem: Option<String>,
    pub client_key_pem: Option<Secret>,
    /// The name to send in SNI and to verify, if it is not the host's.
    pub server_name: Option<String>,
}

/// The modes of libpq, but for `allow`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SslMode {
    Disable,
    /// As `Require` if the server offers TLS, and otherwise plain text with a warning.
    Prefer,
    /// Encrypts without verifying, or as `VerifyCa` if a CA is given.
    Require,
    /// Verifies the certificate's chain but not its name.
    VerifyCa,
    #[default]
    VerifyFull,
}

impl FromStr for SslMode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "disable" => Ok(Self::Disable),
            "prefer" => Ok(Self::Prefer),
            "require" => Ok(Self::Require),
            "verify-ca" => Ok(Self::VerifyCa),
            "verify-full" => Ok(Self::VerifyFull),
            _ => Err(Error::Settings(format!(
                "unknown sslmode {text:?}; use verify-full, verify-ca, require, prefer or disable"
            ))),
        }
    }
}

/// Text that `Debug` does not print.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(pub String);

impl<T: Into<String>> From<T> for Secret {
    fn from(text: T) -> Self {
        Self(text.into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<hidden>")
    }
}
