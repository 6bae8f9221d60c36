//! Picks a stream's format, compression and order of ops from its request.

use axum::http::header::{ACCEPT, ACCEPT_ENCODING};
use axum::http::{HeaderMap, HeaderName};
use bucketsync_wire::{Encoding, Format, StreamRequest};

/// How the user agents of the SDKs that store into SQLite begin. The Rust SDK sends none.
const SQLITE_SDKS: [&str; 6] = [
    "powersync-js/",
    "powersync-dart",
    "powersync-kotlin/",
    "PowerSync Kotlin SDK",
    "powersync-swift/",
    "powersync-dotnet/",
];

/// BSON only for a client that names it and prefers it. Every client reads NDJSON.
pub fn format(headers: &HeaderMap) -> Format {
    let liking = |format: Format| quality(headers, &ACCEPT, format.content_type());
    if liking(Format::Bson) > liking(Format::Ndjson) { Format::Bson } else { Format::Ndjson }
}

/// zstd takes twice the time of gzip, for a tenth fewer bytes. So it wins a tie only on a node that is not crowded.
pub fn encoding(headers: &HeaderMap, is_crowded: bool) -> Encoding {
    let liking = |encoding: Encoding| quality(headers, &ACCEPT_ENCODING, encoding.name());
    let (zstd, gzip) = (liking(Encoding::Zstd), liking(Encoding::Gzip));
    if zstd > gzip || zstd > 0.0 && zstd == gzip && !is_crowded {
        Encoding::Zstd
    } else if gzip > 0.0 {
        Encoding::Gzip
    } else {
        Encoding::Identity
    }
}

/// Whether the request is from the stock SDKs' SQLite core, which checks no order. Another client may copy either its
/// request or an SDK's name, and never sync if ids fall, so both must fit.
pub fn takes_any_order(request: &StreamRequest, user_agent: &str) -> bool {
    request.binary_data && (user_agent.is_empty() || is_stock(user_agent))
}

fn is_stock(user_agent: &str) -> bool {
    SQLITE_SDKS.iter().any(|name| user_agent.starts_with(name))
}

/// The `q` that a list such as `gzip, zstd;q=0.5` gives to `wanted`, or 0 if it does not name it.
fn quality(headers: &HeaderMap, header: &HeaderName, wanted: &str) -> f32 {
    let lists = headers.get_all(header).iter().filter_map(|value| value.to_str().ok());
    let given = lists.flat_map(|list| list.split(',')).find_map(|item| {
        let mut parts = item.split(';').map(str::trim);
        let named = parts.next()?.eq_ignore_ascii_case(wanted);
        named.then(|| parts.find_map(|part| part.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0))
    });
    given.unwrap_or(0.0)
}

/// Version 1 of the JavaScript SDKs' common code sends the same token for ever after a 401 on an HTTP stream. Only a referral
/// makes it fetch another.
pub fn keeps_refused_token(origin: &crate::registry::Origin) -> bool {
    origin.transport == "http" && origin.user_agent.contains("powersync-js/1.")
}

/// Whether a client that is told to renew its token tries at each such notice, and leaves by itself once it has one.
pub fn leaves_to_renew(request: &StreamRequest, user_agent: &str) -> bool {
    !user_agent.is_empty() && takes_any_order(request, user_agent)
}

/// Whether the SDK has `disconnectAndClear({soft: true})`, and with it the fault that [`SoftClearGuard`] stops.
///
/// The user agent has the version of `@powersync/shared-internals`, which has had both since 1.3. Earlier SDKs give the version of
/// `@powersync/common` there, but before its 1.33 they lack the Rust core, and send no `streams`.
///
/// [`SoftClearGuard`]: bucketsync_stream::SoftClearGuard
pub fn has_faulty_soft_clear(request: &StreamRequest, user_agent: &str) -> bool {
    let minor =
        user_agent.strip_prefix("powersync-js/1.").and_then(|rest| rest.split('.').next()?.parse().ok());
    request.binary_data && request.streams.is_given && matches!(minor, Some(3..33u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers(name: HeaderName, value: &str) -> HeaderMap {
        HeaderMap::from_iter([(name, value.parse().unwrap())])
    }

    #[test]
    fn only_the_sdks_with_a_soft_clear_have_its_fault() {
        let (core, older) = (r#"{"binary_data": true, "streams": {}}"#, r#"{"binary_data": true}"#);
        for (user_agent, request, expected) in [
            ("powersync-js/1.3.1 powersync-node node/22.1.0", core, true),
            ("powersync-js/1.6.1 powersync-web", core, true),
            ("powersync-js/1.2.0 powersync-web", core, false),
            ("powersync-js/1.54.0 powersync-node", core, false),
            ("powersync-js/1.20.0 powersync-web", older, false),
            ("powersync-kotlin/1.9.0", core, false),
            ("", core, false),
        ] {
            let request = serde_json::from_str(request).unwrap();
            assert_eq!(has_faulty_soft_clear(&request, user_agent), expected, "{user_agent}");
        }
    }

    #[test]
    fn each_client_gets_what_it_prefers() {
        for (accept, expected) in [
            ("application/vnd.powersync.bson-stream;q=0.9,application/x-ndjson;q=0.8", Format::Bson),
            ("application/vnd.powersync.bson-stream; q=0.5, application/x-ndjson", Format::Ndjson),
            ("application/vnd.powersync.bson-stream", Format::Bson),
            ("*/*", Format::Ndjson),
        ] {
            assert_eq!(format(&headers(ACCEPT, accept)), expected, "{accept}");
        }
        for (accept, usually, in_a_crowd) in [
            ("gzip, deflate, br, zstd", Encoding::Zstd, Encoding::Gzip),
            ("gzip;q=0.5, zstd", Encoding::Zstd, Encoding::Zstd),
            ("GZIP, deflate", Encoding::Gzip, Encoding::Gzip),
            ("zstd;q=0, gzip", Encoding::Gzip, Encoding::Gzip),
            ("gzip;q=0, br", Encoding::Identity, Encoding::Identity),
        ] {
            let chosen =
                [false, true].map(|is_crowded| encoding(&headers(ACCEPT_ENCODING, accept), is_crowded));
            assert_eq!(chosen, [usually, in_a_crowd], "{accept}");
        }
    }
}
