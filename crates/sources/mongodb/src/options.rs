//! The settings of a connection.

use std::fmt;
use std::time::Duration;

use bucketsync_source_api::is_loopback;
use mongodb::options::{
    AuthMechanism, ClientOptions, ConnectionString, HostInfo, ServerAddress, Tls, TlsOptions,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Ingest tries again after it, and meanwhile says what is wrong.
const SELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const HEARTBEAT: Duration = Duration::from_secs(2);

/// Whether to turn on the post-images of synced collections. They are used wherever they are on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PostImages {
    #[default]
    Off,
    AutoConfigure,
    /// As `Off`, but `validate` reports a collection that has none.
    ReadOnly,
}

#[derive(Clone, PartialEq)]
pub struct ConnectOptions {
    uri: Box<ConnectionString>,
    /// Whether TLS is on only because the URI does not turn it off.
    pub(crate) presumes_tls: bool,
    pub database: String,
    pub post_images: PostImages,
}

impl ConnectOptions {
    /// The other arguments win over the URI's parts. No error quotes a password.
    pub fn new(
        uri: &str,
        database: Option<String>,
        username: Option<&str>,
        password: Option<&str>,
    ) -> Result<Self, String> {
        let uri = with_login(&without_compression(uri.trim()), username, password)?;
        if uri.to_ascii_uppercase().contains("AUTHMECHANISM=MONGODB-AWS") {
            return Err(unsupported("MONGODB-AWS"));
        }
        let mut uri = ConnectionString::parse(&uri).map_err(|error| match *error.kind {
            mongodb::error::ErrorKind::InvalidArgument { message, .. } => {
                format!("`uri` is not valid: {message}")
            }
            _ => "`uri` is not valid".into(),
        })?;
        if uri.credential.as_ref().is_some_and(|it| it.mechanism == Some(AuthMechanism::MongoDbOidc)) {
            return Err(unsupported("MONGODB-OIDC"));
        }
        let database = database.or_else(|| uri.default_database.clone()).filter(|name| !name.is_empty());
        let database = database.ok_or("the source needs `database`, or a `uri` that ends in its name")?;
        if ["admin", "config", "local"].contains(&&*database) {
            return Err(format!("MongoDB has no change stream of `{database}`: set `database` to the app's"));
        }
        let is_remote =
            |it: &ServerAddress| matches!(it, ServerAddress::Tcp { host, .. } if !is_loopback(host));
        let presumes_tls = uri.tls.is_none()
            && matches!(&uri.host_info, HostInfo::HostIdentifiers(hosts) if hosts.iter().any(is_remote));
        if presumes_tls {
            uri.tls = Some(Tls::Enabled(TlsOptions::default()));
        }
        Ok(Self { uri: uri.into(), presumes_tls, database, post_images: PostImages::Off })
    }

    pub fn address(&self) -> String {
        let (scheme, hosts) = match &self.uri.host_info {
            HostInfo::HostIdentifiers(hosts) => ("mongodb", hosts.iter().map(ToString::to_string).collect()),
            HostInfo::DnsRecord(name) => ("mongodb+srv", vec![name.clone()]),
            _ => ("mongodb", Vec::new()),
        };
        format!("{scheme}://{}/{}", hosts.join(","), self.database)
    }

    /// It looks up the hosts of a `mongodb+srv` URI.
    pub(crate) async fn for_driver(&self) -> mongodb::error::Result<ClientOptions> {
        let mut options = ClientOptions::parse((*self.uri).clone()).await?;
        options.app_name.get_or_insert_with(|| "bucketsync".into());
        options.connect_timeout.get_or_insert(CONNECT_TIMEOUT);
        options.server_selection_timeout.get_or_insert(SELECTION_TIMEOUT);
        options.heartbeat_freq.get_or_insert(HEARTBEAT);
        // The stream holds a connection while it waits, so a small pool would starve the rest.
        options.max_pool_size = None;
        Ok(options)
    }
}

impl fmt::Debug for ConnectOptions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} with post-images {:?}", self.address(), self.post_images)
    }
}

fn unsupported(mechanism: &str) -> String {
    format!(
        "`authMechanism={mechanism}` is not supported: log in with a password, or with an X.509 certificate"
    )
}

/// Compression is only ever an offer. The driver is built with none, and would refuse the options.
fn without_compression(uri: &str) -> String {
    let Some((start, options)) = uri.rsplit_once('?') else { return uri.into() };
    let is_kept = |option: &&str| {
        !option.split('=').next().is_some_and(|key| key.to_ascii_lowercase().contains("compress"))
    };
    format!("{start}?{}", Vec::from_iter(options.split('&').filter(is_kept)).join("&"))
}

/// The driver wants the whole login in the URI before it will read `authSource` or `authMechanism`.
fn with_login(uri: &str, username: Option<&str>, password: Option<&str>) -> Result<String, String> {
    let parts = uri.split_once("://").filter(|(scheme, _)| ["mongodb", "mongodb+srv"].contains(scheme));
    let (scheme, rest) = parts.ok_or("`uri` must start with `mongodb://` or `mongodb+srv://`")?;
    let (authority, path) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
    let (login, hosts) = authority.rsplit_once('@').unwrap_or(("", authority));
    // The driver would take a part of such a password for a host, and quote it.
    if path.split('=').next().is_some_and(|before_values| before_values.contains('@')) {
        return Err("`uri` is not valid: write `/` and `?` in a password as `%2F` and `%3F`".into());
    }
    let (own_username, own_password) = login.split_once(':').unwrap_or((login, ""));
    let choose = |given: Option<&str>, own: &str| {
        given.map_or_else(|| own.to_owned(), |it| utf8_percent_encode(it, NON_ALPHANUMERIC).to_string())
    };
    let login = match (choose(username, own_username), choose(password, own_password)) {
        (username, _) if username.is_empty() => username,
        (username, password) if password.is_empty() => format!("{username}@"),
        (username, password) => format!("{username}:{password}@"),
    };
    Ok(format!("{scheme}://{login}{hosts}{path}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_win_over_the_uri() {
        let uri = "mongodb://old:stale@a:1,b/app?authSource=admin&readPreference=secondary";
        let options = ConnectOptions::new(uri, Some("other".into()), Some("new"), Some("p@ss/:%")).unwrap();
        let login = options.uri.credential.clone().unwrap();
        assert_eq!(
            [login.username, login.password, login.source].map(Option::unwrap),
            ["new", "p@ss/:%", "admin"]
        );
        assert_eq!(options.address(), "mongodb://a:1,b:27017/other");
    }

    #[test]
    fn a_host_on_another_machine_defaults_to_verified_tls() {
        let verified = Some(Tls::Enabled(TlsOptions::default()));
        for (rest, tls) in [
            ("db/app", verified.clone()),
            ("localhost,db/app", verified),
            ("db/app?tls=false", Some(Tls::Disabled)),
            ("localhost,127.0.0.1:2,[::1]/app", None),
        ] {
            assert_eq!(
                ConnectOptions::new(&format!("mongodb://{rest}"), None, None, None).unwrap().uri.tls,
                tls,
                "{rest}"
            );
        }
    }

    #[test]
    fn the_options_that_powersync_takes_are_accepted() {
        for options in [
            "retryWrites=true&w=majority&appName=Cluster0",
            "ssl=true&tlsAllowInvalidCertificates=true&authMechanism=SCRAM-SHA-1&directConnection=true",
            "connectTimeoutMS=1&socketTimeoutMS=1&serverSelectionTimeoutMS=1&maxPoolSize=1&maxIdleTimeMS=1",
            "compressors=zstd",
            "compressors=snappy,zlib&zlibCompressionLevel=1&readConcernLevel=local&readPreference=nearest&journal=true",
        ] {
            ConnectOptions::new(&format!("mongodb://u:p@h/app?{options}"), None, None, None).unwrap();
        }
    }

    #[test]
    fn a_bad_uri_is_refused_with_its_cause_and_without_its_password() {
        for (uri, cause) in [
            ("postgres://u:secret@h/app", "must start with"),
            ("mongodb://u:secret@h", "needs `database`"),
            ("mongodb://u:secret@h/admin", "no change stream"),
            ("mongodb://u:secret/x@h/app", "%2F"),
            ("mongodb://u:secret?x@h/app", "%2F"),
            ("mongodb://u:secret@x@h/app", "not valid"),
            ("mongodb://u:secret%zz@h/app", "not valid"),
            ("mongodb://u:secret@h:port/app", "not valid"),
            ("mongodb://u:secret@h/app?tsl=true", "Unsupported option"),
            ("mongodb://u:secret@h/app?authMechanism=MONGODB-AWS", "MONGODB-AWS` is not supported"),
            ("mongodb://h/app?authMechanism=MONGODB-OIDC", "MONGODB-OIDC` is not supported"),
        ] {
            let error = ConnectOptions::new(uri, None, None, None).unwrap_err();
            assert!(error.contains(cause) && !error.contains("secret"), "{uri}: {error}");
        }
    }
}
