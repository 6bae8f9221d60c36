//! One key that can verify signatures, read from a JWK. A key is bound to the algorithms of its own type, so
//! a token cannot have a public key used as a shared secret.

use aws_lc_rs::signature::{self, ParsedPublicKey, RsaPublicKeyComponents};
use aws_lc_rs::{digest, hmac};
use base64::Engine;
use serde::{Deserialize, Serialize};

use super::BASE64_URL;

const OFF_CURVE: &str = "its point is not on the curve";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    HS256,
    HS384,
    HS512,
    RS256,
    RS384,
    RS512,
    ES256,
    ES384,
    ES512,
    #[serde(alias = "Ed25519", alias = "Ed448")]
    EdDSA,
}

impl Algorithm {
    pub fn hmac(self) -> Option<hmac::Algorithm> {
        match self {
            Self::HS256 => Some(hmac::HMAC_SHA256),
            Self::HS384 => Some(hmac::HMAC_SHA384),
            Self::HS512 => Some(hmac::HMAC_SHA512),
            _ => None,
        }
    }

    fn rsa(self) -> Option<&'static signature::RsaParameters> {
        match self {
            Self::RS256 => Some(&signature::RSA_PKCS1_2048_8192_SHA256),
            Self::RS384 => Some(&signature::RSA_PKCS1_2048_8192_SHA384),
            Self::RS512 => Some(&signature::RSA_PKCS1_2048_8192_SHA512),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Jwk {
    kty: String,
    kid: Option<String>,
    alg: Option<Algorithm>,
    r#use: Option<String>,
    key_ops: Option<Vec<String>>,
    k: Option<String>,
    n: Option<String>,
    e: Option<String>,
    crv: Option<String>,
    x: Option<String>,
    y: Option<String>,
}

/// Tells one key from another, also where they have the same `kid`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    fn of(bytes: &[u8]) -> Self {
        Self(*digest::digest(&digest::SHA256, bytes).as_ref().first_chunk().expect("it has 32 bytes"))
    }
}

pub struct Key {
    pub fingerprint: Fingerprint,
    pub id: Option<String>,
    /// Without one, any algorithm of the key's type will do.
    pub algorithm: Option<Algorithm>,
    material: Material,
}

enum Material {
    Secret(Vec<u8>),
    /// Parsed once for each algorithm.
    Rsa(Vec<(Algorithm, ParsedPublicKey)>),
    Curve(Algorithm, ParsedPublicKey),
    /// The one curve that AWS-LC lacks.
    Ed448(Box<ed448_goldilocks::VerifyingKey>),
}

impl Key {
    pub fn hs256(secret: &[u8]) -> Self {
        Self {
            fingerprint: Fingerprint::of(secret),
            id: None,
            algorithm: Some(Algorithm::HS256),
            material: Material::Secret(secret.to_vec()),
        }
    }

    pub fn from_jwk(jwk: Jwk) -> Result<Self, String> {
        let verifies = jwk.key_ops.as_ref().is_none_or(|ops| ops.iter().any(|op| op == "verify"));
        if !verifies || jwk.r#use.as_ref().is_some_and(|purpose| purpose != "sig") {
            return Err("its `use` or `key_ops` says that it is not for verifying signatures".into());
        }
        let fingerprint = Fingerprint::of(&serde_json::to_vec(&jwk).expect("it is plain data"));
        let key = Self { fingerprint, material: Material::from_jwk(&jwk)?, id: jwk.kid, algorithm: jwk.alg };
        match key.algorithm {
            Some(algorithm) if !key.suits(algorithm) => Err(format!("it is not a key for {algorithm:?}")),
            _ => Ok(key),
        }
    }

    pub fn secret(&self) -> Option<&[u8]> {
        match &self.material {
            Material::Secret(secret) => Some(secret),
            _ => None,
        }
    }

    pub fn suits(&self, algorithm: Algorithm) -> bool {
        self.algorithm.is_none_or(|own| own == algorithm)
            && match self.material {
                Material::Secret(_) => algorithm.hmac().is_some(),
                Material::Rsa(_) => algorithm.rsa().is_some(),
                Material::Curve(own, _) => own == algorithm,
                Material::Ed448(_) => algorithm == Algorithm::EdDSA,
            }
    }

    pub fn verifies(&self, algorithm: Algorithm, message: &[u8], signature: &[u8]) -> bool {
        self.suits(algorithm)
            && match &self.material {
                Material::Secret(secret) => algorithm.hmac().is_some_and(|hash| {
                    hmac::verify(&hmac::Key::new(hash, secret), message, signature).is_ok()
                }),
                Material::Rsa(keys) => keys
                    .iter()
                    .any(|(own, key)| *own == algorithm && key.verify_sig(message, signature).is_ok()),
                Material::Curve(_, key) => key.verify_sig(message, signature).is_ok(),
                Material::Ed448(key) => {
                    signature.try_into().is_ok_and(|signature| key.verify_raw(&signature, message).is_ok())
                }
            }
    }
}

impl Material {
    fn from_jwk(jwk: &Jwk) -> Result<Self, String> {
        let member = |name: &str, text: &Option<String>| {
            // `openssl rand -base64` writes the standard alphabet.
            let url_safe = text.as_ref().map(|text| text.replace('+', "-").replace('/', "_"));
            let bytes = url_safe.and_then(|text| BASE64_URL.decode(text).ok());
            bytes.filter(|bytes| !bytes.is_empty()).ok_or(format!("`{name}` is missing, or is not base64url"))
        };
        // Some issuers pad these numbers with a sign byte.
        let integer =
            |name, text| member(name, text).map(|n| n.into_iter().skip_while(|&byte| byte == 0).collect());
        let coordinate = |name, text, len| {
            let bytes = member(name, text)?;
            if bytes.len() == len { Ok(bytes) } else { Err(format!("`{name}` must be {len} bytes long")) }
        };
        let point = |len| {
            Ok::<_, String>([vec![4], coordinate("x", &jwk.x, len)?, coordinate("y", &jwk.y, len)?].concat())
        };
        let curve = |algorithm, verification, point: Vec<u8>| {
            let key = ParsedPublicKey::new(verification, point);
            key.map(|key| Self::Curve(algorithm, key)).map_err(|_| OFF_CURVE)
        };

        Ok(match (jwk.kty.as_str(), jwk.crv.as_deref()) {
            ("oct", _) => Self::Secret(member("k", &jwk.k)?),
            ("RSA", _) => {
                let key =
                    RsaPublicKeyComponents::<Vec<u8>> { n: integer("n", &jwk.n)?, e: integer("e", &jwk.e)? };
                if !(256..=1024).contains(&key.n.len()) {
                    return Err("an RSA key must have 2048 to 8192 bits".into());
                }
                let parse = |it: Algorithm| Some((it, key.to_parsed_public_key(it.rsa()?).ok()?));
                Self::Rsa(
                    [Algorithm::RS256, Algorithm::RS384, Algorithm::RS512]
                        .into_iter()
                        .filter_map(parse)
                        .collect(),
                )
            }
            ("EC", Some("P-256")) => {
                curve(Algorithm::ES256, &signature::ECDSA_P256_SHA256_FIXED, point(32)?)?
            }
            ("EC", Some("P-384")) => {
                curve(Algorithm::ES384, &signature::ECDSA_P384_SHA384_FIXED, point(48)?)?
            }
            ("EC", Some("P-521")) => {
                curve(Algorithm::ES512, &signature::ECDSA_P521_SHA512_FIXED, point(66)?)?
            }
            ("OKP", Some(name @ ("Ed25519" | "Ed448"))) => {
                let x = member("x", &jwk.x)?;
                match (name, x.as_slice().try_into()) {
                    ("Ed25519", _) if x.len() == 32 => curve(Algorithm::EdDSA, &signature::ED25519, x)?,
                    ("Ed448", Ok(x)) => Self::Ed448(
                        ed448_goldilocks::VerifyingKey::from_bytes(x).map_err(|_| OFF_CURVE)?.into(),
                    ),
                    _ => return Err("`x` must be 32 bytes long for Ed25519, and 57 for Ed448".into()),
                }
            }
            _ => {
                return Err(
                    "it must be oct, RSA, EC (P-256, P-384 or P-521) or OKP (Ed25519 or Ed448)".into()
                );
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ed448_key_verifies_what_openssl_signed_and_nothing_else() {
        let x = "akHWc7jA1h-N_HfFFdFqwN4UPw_00dJ4SKnAJ0JrGIQg3JpHMAZP53BIi3dgxGCwfL3agtpg5aQA";
        let signature = "SvN32jE5Qx8cUo0gk6J6Ka92N326w1HCIA8XNhY3aqhUFb-KU-m1YHnOANp2Q29hJv-80hc3eDAA\
                         XtgJJFXG27H2bGs-SerdU9JOt1bPXUDCc28xCT11yEI1kpkVrXHxW4hljuSWUsU0PgysGIyTNisA";
        let jwk = serde_json::json!({"kty": "OKP", "crv": "Ed448", "alg": "EdDSA", "x": x});
        let key = Key::from_jwk(serde_json::from_value(jwk).unwrap()).unwrap();
        let signature = BASE64_URL.decode(signature).unwrap();
        assert!(key.verifies(Algorithm::EdDSA, b"header.claims", &signature));
        assert!(!key.verifies(Algorithm::EdDSA, b"header.claimz", &signature));
        assert!(!key.verifies(Algorithm::ES256, b"header.claims", &signature));
        assert!(!key.verifies(Algorithm::EdDSA, b"header.claims", &signature[..64]));
        assert!(!key.verifies(Algorithm::EdDSA, b"header.claims", &[0; 114]));
    }
}
