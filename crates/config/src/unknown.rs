//! What to do about a key that its section does not have.
//!
//! PowerSync Service ignores such keys, so deployed files have them, and they get a notice. But a slip in a key that
//! guards access would leave the guard off, so that is an error.

use serde_saphyr::Location;

use crate::reader::Reader;

/// The keys that decide who connects, whom a node trusts, and which rows it serves. `api.tokens` is not among them,
/// since the admin routes are closed without it.
const GUARDS: &[&str] = &[
    "client_auth",
    "audience",
    "additional_audiences",
    "issuer",
    "jwks",
    "jwks_uri",
    "jwks_reject_ip_ranges",
    "block_local_jwks",
    "supabase",
    "supabase_jwt_secret",
    "keys",
    "kid",
    "alg",
    "use",
    "key_ops",
    "tls",
    "peer_tls",
    "sslmode",
    "cacert",
    "client_certificate",
    "client_private_key",
    "tls_servername",
    "publication",
    "sync_config",
    "sync_rules",
];

/// Guards whose absence nothing else would reveal, with their sections. A wrong indent puts them in another.
const HOMES: &[(&str, &str)] = &[
    ("issuer", "`client_auth`"),
    ("block_local_jwks", "`client_auth`"),
    ("jwks_reject_ip_ranges", "`client_auth`"),
    ("publication", "the entry of `replication.connections`"),
    ("certificate_file", "`tls`"),
    ("private_key_file", "`tls`"),
];

impl Reader<'_> {
    pub fn unknown_key(&mut self, key: &str, at: Location, known: &[&str]) {
        // What follows a colon is a value, and may be a secret.
        let name = key.split([':', '=']).next().unwrap_or_default().escape_debug();
        let nearest = nearest(key, known);
        let error = if key.contains([':', '=']) {
            format!("write `{name}: VALUE`, with a colon and a plain space")
        } else if let Some(odd) = key.chars().find(|&char| is_invisible(char)) {
            format!("this key has {}", describe_invisible(odd))
        } else if let Some(guard) = nearest.filter(|nearest| GUARDS.contains(nearest)) {
            format!("unknown key `{name}`; did you mean `{guard}`?")
        } else if let Some((_, home)) = HOMES.iter().find(|(guard, _)| *guard == key) {
            format!("`{name}` belongs in {home}; check its indentation")
        } else {
            let help = match nearest {
                Some(nearest) => format!("did you mean `{nearest}`?"),
                None => format!("the keys here are {}", known.join(", ")),
            };
            return self.notice(at, format!("unknown key `{name}` has no effect; {help}"));
        };
        self.error::<()>(at, error);
    }
}

/// The known key that `key` is a slip for, whatever its case and separators.
fn nearest<'a>(key: &str, known: &[&'a str]) -> Option<&'a str> {
    let letters = |name: &str| name.to_lowercase().replace(|char: char| !char.is_alphanumeric(), "");
    let key = letters(key);
    let slips = known.iter().filter_map(|&candidate| {
        let wanted = letters(candidate);
        let allowed = if wanted.len() < 3 { 0 } else { 1 + wanted.len() / 6 };
        let is_comparable = key.len().abs_diff(wanted.len()) <= allowed;
        let distance = is_comparable.then(|| strsim::osa_distance(&key, &wanted))?;
        (distance <= allowed).then_some((distance, candidate))
    });
    slips.min().map(|(_, candidate)| candidate)
}

/// What a web page or a word processor leaves in pasted text. It looks like a space or like nothing, and to YAML it
/// is a letter.
pub fn is_invisible(char: char) -> bool {
    (char.is_whitespace() && !char.is_ascii())
        || matches!(char, '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
}

pub fn describe_invisible(char: char) -> String {
    let name =
        if matches!(char, '\u{a0}' | '\u{202f}') { "a no-break space" } else { "an invisible character" };
    format!("{name} (U+{:04X}); delete it, or type a plain space", u32::from(char))
}
