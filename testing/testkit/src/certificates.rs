//! A throwaway certificate authority.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

/// What certbot and the clouds' authorities issue by default.
const KEY_TYPE: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

/// A new authority, and a certificate from it for `localhost` and `127.0.0.1`. All are PEM.
#[derive(Clone, Debug)]
pub struct Certificates {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

fn loopback() -> Vec<String> {
    vec!["localhost".to_owned(), "127.0.0.1".to_owned()]
}

impl Certificates {
    pub fn generate() -> Result<Self> {
        Self::for_names(loopback())
    }

    pub fn with_rsa_key() -> Result<Self> {
        Self::issue(loopback(), &rcgen::PKCS_RSA_SHA256)
    }

    /// The same for other host names or addresses.
    pub fn for_names(names: Vec<String>) -> Result<Self> {
        Self::issue(names, KEY_TYPE)
    }

    fn issue(names: Vec<String>, key_type: &'static rcgen::SignatureAlgorithm) -> Result<Self> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, "bucketsync test authority");
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate_for(KEY_TYPE)?)?;

        let key = KeyPair::generate_for(key_type)?;
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, "localhost");
        let certificate = params.signed_by(&key, &authority)?;
        Ok(Self { authority: authority.pem(), certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// Writes `authority.pem`, `certificate.pem` and `key.pem`.
    pub fn write_to(&self, dir: &Path) -> Result<()> {
        fs::create_dir_all(dir)?;
        fs::write(dir.join("authority.pem"), &self.authority)?;
        fs::write(dir.join("certificate.pem"), &self.certificate)?;
        Ok(fs::write(dir.join("key.pem"), &self.key)?)
    }
}
