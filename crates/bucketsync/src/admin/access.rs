//! Who may call an admin route. A read-only token may `GET`, so a route that changes anything, or that shows a user's
//! rows or devices, must take another method. A support token may also use the [few](SUPPORT_PATHS) of those that change nothing.

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use bucketsync_config::{AdminTokens, Secret};
use subtle::{Choice, ConstantTimeEq};

use super::handler::{Refused, Shared};

const SUPPORT_PATHS: [&str; 3] = ["/admin/explain", "/admin/devices", "/admin/devices/revoked"];

/// What the request's token may see. Each route finds it among the request's extensions.
#[derive(Clone, Copy, PartialEq)]
pub enum Sight {
    Users,
    /// No id of a user or device, and so no bucket's parameters.
    NoUsers,
}

pub async fn require_token(
    State(node): Shared,
    mut request: Request,
    next: Next,
) -> Result<Response, Refused> {
    let sight = check(&node.reloader.admin_tokens(), &request)?;
    request.extensions_mut().insert(sight);
    Ok(next.run(request).await)
}

fn check(tokens: &AdminTokens, request: &Request) -> Result<Sight, Refused> {
    let given =
        request.headers().get(header::AUTHORIZATION).and_then(|value| str::from_utf8(value.as_bytes()).ok());
    let given = given.and_then(bucketsync_server::bearer_token).unwrap_or_default().as_bytes();
    let is_among = |tokens: &[Secret]| {
        bool::from(tokens.iter().fold(Choice::from(0), |any, token| any | token.0.as_bytes().ct_eq(given)))
    };
    let (is_safe, is_for_support) =
        (request.method().is_safe(), SUPPORT_PATHS.contains(&request.uri().path()));
    let (status, why) = match [&tokens.full, &tokens.support, &tokens.read_only].map(|list| is_among(list)) {
        [true, ..] => return Ok(Sight::Users),
        [_, true, _] if is_safe || is_for_support => return Ok(Sight::Users),
        [_, true, _] => (StatusCode::FORBIDDEN, "this is a support token; use one of `api.tokens`"),
        [.., true] if is_safe => return Ok(Sight::NoUsers),
        [.., true] if is_for_support => (
            StatusCode::FORBIDDEN,
            "this token is read-only; use one of `api.support_tokens` or `api.tokens`",
        ),
        [.., true] => (StatusCode::FORBIDDEN, "this token is read-only; use one of `api.tokens`"),
        _ if *tokens == AdminTokens::default() => (
            StatusCode::FORBIDDEN,
            "the admin routes are closed, because `api.tokens` in service.yaml is empty",
        ),
        _ => (StatusCode::UNAUTHORIZED, "the admin token is missing or wrong"),
    };
    Err(Refused(status, why.into()))
}
