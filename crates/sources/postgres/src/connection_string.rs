//! Reads libpq's two forms of connection string: a URI, and `keyword=value` pairs.
//!
//! Each parameter is used, refused by name, or named in a notice. One that asks for a protection is never passed
//! over. No message quotes a value, since a mistyped password can end up in any of them.

use std::collections::BTreeMap;
use std::time::Duration;

use percent_encoding::percent_decode_str;

use crate::{AuthMethod, ConnectOptions, Error, HostAddress, Result, Secret};

const DEFAULT_PORT: u16 = 5432;

#[derive(Clone, Debug, Default)]
pub struct ConnectionString {
    pub options: ConnectOptions,
    pub names_host: bool,
    /// Left for the caller to compare, so that a pasted `sslmode=require` cannot turn verification off.
    pub ssl_mode: Option<String>,
    /// The paths in `sslrootcert`, `sslcert` and `sslkey`, for the caller to read.
    pub ca_file: Option<String>,
    pub client_cert_file: Option<String>,
    pub client_key_file: Option<String>,
    /// One for each parameter that has no effect.
    pub notices: Vec<String>,
}

/// A later value replaces an earlier one.
type Parameters = BTreeMap<String, String>;

impl ConnectionString {
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim();
        let is_scheme =
            |word: &str| word.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+:".contains(&byte));
        let mut parameters = match text.split_once("://").filter(|(scheme, _)| is_scheme(scheme)) {
            Some((scheme, rest)) if ["postgres", "postgresql"].contains(&&*scheme.to_lowercase()) => {
                split_uri(rest)?
            }
            Some(_) => return Err(invalid("wrong scheme")),
            None => split_pairs(text)?,
        };
        parameters.retain(|_, value| !value.is_empty());
        let mut take = |name| parameters.remove(name).unwrap_or_default();
        let mut hosts = hosts(&take("host"), &take("hostaddr"), &take("port"))?;
        let HostAddress { name, port, address } = hosts.remove(0);
        let mut parsed = Self { names_host: !name.is_empty(), ..Self::default() };
        let options = &mut parsed.options;
        (options.host, options.port, options.address, options.other_hosts) = (name, port, address, hosts);
        options.database =
            parameters.get("dbname").or(parameters.get("user")).unwrap_or(&options.user).clone();
        parameters.into_iter().try_for_each(|(name, value)| parsed.apply(&name, value))?;
        Ok(parsed)
    }

    fn apply(&mut self, name: &str, value: String) -> Result<()> {
        let options = &mut self.options;
        let refuse = |why: &str| Err(Error::Config(format!("`{name}` in the Postgres URI {why}")));
        match (name, value.as_str()) {
            ("dbname", _) => {}
            ("user", _) => options.user = value,
            ("password", _) => options.password = Some(Secret(value)),
            ("options", _) => options.server_options = value,
            ("connect_timeout", seconds) => match seconds.trim().parse::<i32>() {
                Ok(seconds @ 1..) => {
                    options.connect_timeout = Duration::from_secs(seconds.unsigned_abs().into())
                }
                Ok(_) => self.ignore(name, "a connection always has a time limit"),
                Err(_) => return refuse("must be a whole number of seconds"),
            },
            ("target_session_attrs", "any" | "primary" | "read-write") => {}
            ("target_session_attrs", _) => {
                return refuse("must be primary, read-write or any, as a standby cannot be synced from");
            }

            ("sslmode", _) => self.ssl_mode = Some(value),
            ("sslrootcert", "system") => {}
            ("sslrootcert", _) => self.ca_file = Some(value),
            ("sslcert", _) => self.client_cert_file = Some(value),
            ("sslkey", _) => self.client_key_file = Some(value),
            ("ssl_min_protocol_version", version) => {
                options.require_tls_1_3 = version.eq_ignore_ascii_case("TLSv1.3")
            }
            ("channel_binding", "require") => options.require_channel_binding = true,
            ("channel_binding" | "gssencmode", "prefer" | "disable") | ("sslcertmode", "allow") => {}
            ("channel_binding", _) => return refuse("must be require, prefer or disable"),
            ("require_auth", list) => match auth_methods(list) {
                Some(methods) => options.auth_methods = methods,
                None => return refuse("must list login methods, each with `!` or none with it"),
            },
            ("gssencmode" | "sslcertmode" | "sslcrl" | "sslcrldir" | "requirepeer", _) => {
                return refuse("asks for a protection that is not supported; remove it");
            }
            ("sslpassword", _) => return refuse("is not supported; give a key that is not encrypted"),

            ("passfile" | "service", _) => {
                self.ignore(name, "libpq's own files are not read, so give their values here")
            }
            ("application_name" | "fallback_application_name", _) => {
                self.ignore(name, "nodes know each other's connections by their names")
            }
            ("load_balance_hosts", _) => self.ignore(name, "only the primary is used"),
            (
                "keepalives"
                | "keepalives_idle"
                | "keepalives_interval"
                | "keepalives_count"
                | "tcp_user_timeout",
                _,
            ) => {
                self.ignore(name, "a dead link is always given up after 15 to 20 s");
            }
            _ => self.ignore(name, "it is not a parameter that bucketsync reads"),
        }
        Ok(())
    }

    fn ignore(&mut self, name: &str, why: &str) {
        self.notices.push(format!("`{}` in the Postgres URI has no effect: {why}", name.escape_debug()));
    }
}

fn invalid(why: &str) -> Error {
    Error::Config(format!(
        "invalid Postgres URI: {why}; write postgresql://user:password@host:port/database, with special characters \
         percent-encoded, or `host=… dbname=… user=…`"
    ))
}

/// `user:password@host:port,host:port/dbname?name=value&…`, of which each part is optional.
fn split_uri(text: &str) -> Result<Parameters> {
    let decode = |part: &str| {
        let text = percent_decode_str(part).decode_utf8().ok().filter(|text| !text.contains('\0'));
        text.map(String::from).ok_or_else(|| invalid("a percent-encoded part is not UTF-8 text"))
    };
    // A password may hold a bare `?` or `@`, so the credentials end at the last `@` before the hosts' own end.
    let head = text.split('/').next().unwrap_or_default();
    let end = head.find('@').map(|first| first + head[first..].find('?').unwrap_or(head.len() - first));
    let at = end.and_then(|end| head[..end].rfind('@'));
    let (credentials, rest) = at.map_or(("", text), |at| (&text[..at], &text[at + 1..]));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (hosts, database) = rest.split_once('/').unwrap_or((rest, ""));

    let (mut names, mut ports) = (Vec::new(), Vec::new());
    for host in hosts.split(',') {
        let (name, port) = match host.strip_prefix('[').map(|bracketed| bracketed.split_once(']')) {
            None => host.split_once(':').unwrap_or((host, "")),
            Some(Some((address, port))) if port.is_empty() || port.starts_with(':') => {
                (address, port.trim_start_matches(':'))
            }
            Some(_) => return Err(invalid("an IPv6 address must be written [address]:port")),
        };
        names.push(name);
        ports.push(port);
    }
    let (names, ports) = (names.join(","), ports.join(","));
    let parts =
        [("user", user), ("password", password), ("host", &names), ("port", &ports), ("dbname", database)];
    let query = query.split('&').filter(|pair| !pair.is_empty()).map(|pair| pair.split_once('='));
    let pairs = parts.into_iter().map(Some).chain(query).map(|pair| {
        let (name, value) = pair.ok_or_else(|| invalid("a parameter after `?` has no `=`"))?;
        Ok((decode(name)?, decode(value)?))
    });
    pairs.collect()
}

/// `name=value name = 'a value'`, where a backslash escapes the next character.
fn split_pairs(mut text: &str) -> Result<Parameters> {
    let mut parameters = Parameters::new();
    while !text.is_empty() {
        let is_name = |name: &str| {
            !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_')
        };
        let pair = text.split_once('=').filter(|(name, _)| is_name(name.trim_end()));
        let (name, rest) = pair.ok_or_else(|| invalid("it is neither a URI nor `keyword=value` pairs"))?;
        let quoted = rest.trim_start().strip_prefix('\'');
        let (mut value, mut chars) = (String::new(), quoted.unwrap_or(rest.trim_start()).chars());
        loop {
            match (chars.next(), quoted.is_some()) {
                (Some('\\'), _) => value.extend(chars.next()),
                (Some('\''), true) | (None, false) => break,
                (Some(space), false) if space.is_ascii_whitespace() => break,
                (Some(other), _) => value.push(other),
                (None, true) => return Err(invalid("a quote is not closed")),
            }
        }
        parameters.insert(name.trim_end().to_owned(), value);
        text = chars.as_str().trim_start();
    }
    Ok(parameters)
}

/// Pairs up three comma-separated lists, into at least one host. Only a lone host may have an empty name.
fn hosts(names: &str, addresses: &str, ports: &str) -> Result<Vec<HostAddress>> {
    let [names, addresses, ports] = [names, addresses, ports].map(|list| list.split(',').collect::<Vec<_>>());
    let count = names.len().max(addresses.len());
    let is_whole = |list: &[&str]| list.len() == count || list == [""];
    if !is_whole(&names) || !is_whole(&addresses) || (ports.len() != 1 && ports.len() != count) {
        return Err(invalid("`host`, `hostaddr` and `port` list different numbers of hosts"));
    }
    let host = |index: usize| {
        let [name, address, port] =
            [&names, &addresses, &ports].map(|list| list[index.min(list.len() - 1)].trim());
        let name = if name.is_empty() { address } else { name };
        if name.is_empty() && count > 1 {
            return Err(invalid("one of its hosts is empty"));
        }
        if name.starts_with('@') {
            return Err(invalid("abstract Unix sockets are not supported"));
        }
        let port =
            if port.is_empty() { Some(DEFAULT_PORT) } else { port.parse().ok().filter(|&port| port > 0) };
        let address = (!address.is_empty()).then(|| address.parse()).transpose();
        Ok(HostAddress {
            name: name.to_owned(),
            port: port.ok_or_else(|| invalid("a port is not a number from 1 to 65535"))?,
            address: address.map_err(|_| invalid("`hostaddr` is not an IP address"))?,
        })
    };
    (0..count).map(host).collect()
}

/// The methods that a `require_auth` list allows, or `None` if it is not such a list.
fn auth_methods(list: &str) -> Option<Vec<AuthMethod>> {
    let excludes = list.starts_with('!');
    let names: Vec<_> = list
        .split(',')
        .map(|name| if excludes { name.strip_prefix('!') } else { Some(name) })
        .collect::<Option<_>>()?;
    let is_known = |name: &&str| {
        ["gss", "sspi", "oauth"].contains(name) || AuthMethod::ALL.iter().any(|method| method.name() == *name)
    };
    let allowed = AuthMethod::ALL.into_iter().filter(|method| names.contains(&method.name()) != excludes);
    names.iter().all(is_known).then(|| allowed.collect())
}
