use bucketsync_postgres::{AuthMethod, ConnectOptions, ConnectionString};

fn shown(text: &str) -> String {
    let ConnectOptions { user, password, host, port, address, other_hosts, database, .. } =
        ConnectOptions::from_uri(text).unwrap();
    let hosts = [(host, port, address)]
        .into_iter()
        .chain(other_hosts.into_iter().map(|it| (it.name, it.port, it.address)));
    let hosts: Vec<_> = hosts
        .map(|(name, port, at)| {
            format!("{name} {port}{}", at.map_or(String::new(), |at| format!(" at {at}")))
        })
        .collect();
    format!("{user}|{}|{}|{database}", password.map_or(String::new(), |it| it.0), hosts.join(", "))
}

#[test]
fn every_form_that_libpq_reads_gives_its_parts() {
    for (text, expected) in [
        ("postgresql://app@db", "app||db 5432|app"),
        (" postgres://a%40b:p%2Fw@[::1]:6543/d%20b\n", "a@b|p/w|::1 6543|d b"),
        ("postgres://u:p#?:+x@db/d", "u|p#?:+x|db 5432|d"),
        ("postgres://u:p@ss@db/d?application_name=a@b", "u|p@ss|db 5432|d"),
        ("postgres://u@a:1,[fe80::1],c:3/d?target_session_attrs=read-write", "u||a 1, fe80::1 5432, c 3|d"),
        ("postgres://u@%2Frun%2Fpg/d", "u||/run/pg 5432|d"),
        ("postgres://u:p@/d?host=/run/pg&port=6", "u|p|/run/pg 6|d"),
        ("postgres://ignored/x?host=a,b&port=7&dbname=d&user=u&password=a%26b", "u|a&b|a 7, b 7|d"),
        ("host=db port = 7 dbname='my d' user=u password='it\\'s \\\\'", "u|it's \\|db 7|my d"),
        ("host=db user=u password=a://b", "u|a://b|db 5432|u"),
        ("host=db hostaddr=127.0.0.1 user=u password=''", "u||db 5432 at 127.0.0.1|u"),
        ("hostaddr=::1 user=u", "u||::1 5432 at ::1|u"),
    ] {
        assert_eq!(shown(text), expected, "{text}");
    }
}

#[test]
fn each_parameter_is_used_or_named() {
    let parsed = ConnectionString::parse(
        "postgres://db?connect_timeout=3&channel_binding=require&require_auth=!password,!md5&sslrootcert=ca.pem\
         &options=-c%20work_mem%3D8MB&ssl_min_protocol_version=TLSv1.3&schema=public&passfile=x",
    )
    .unwrap();
    let options = parsed.options;
    assert_eq!((options.connect_timeout.as_secs(), &*options.server_options), (3, "-c work_mem=8MB"));
    assert!(options.require_channel_binding && options.require_tls_1_3);
    assert_eq!(options.auth_methods, [AuthMethod::None, AuthMethod::Scram]);
    assert_eq!(parsed.ca_file.unwrap(), "ca.pem");
    let named: Vec<_> = parsed.notices.iter().map(|notice| notice.split('`').nth(1).unwrap()).collect();
    assert_eq!(named, ["passfile", "schema"]);
}

#[test]
fn a_refusal_names_the_part_and_never_shows_the_password() {
    for (text, cause) in [
        ("postgres://u:hunter2@db?gssencmode=require", "gssencmode"),
        ("postgres://u:hunter2@db?sslcrl=x", "sslcrl"),
        ("postgres://u:hunter2@db?target_session_attrs=standby", "target_session_attrs"),
        ("postgres://u:hunter2@db?require_auth=md5,!password", "require_auth"),
        ("postgres://u:hunter2@[::1/d", "IPv6"),
        ("postgres://u:hunter2/x@db/d", "port"),
        ("postgres://u:hunter2%00@db/d", "percent"),
        ("postgres://u:hunter2@a,,b/d", "empty"),
        ("jdbc:postgresql://db/d?password=hunter2", "scheme"),
        ("host=a,b port=1,2,3 password=hunter2", "different numbers"),
        ("host=a password='hunter2", "quote"),
        ("host=a password=my hunter2", "keyword=value"),
    ] {
        let error = ConnectionString::parse(text).unwrap_err().to_string();
        assert!(error.contains(cause) && !error.contains("hunter2"), "{text}: {error}");
    }
}
