//! Looks in a store's replies for what `object_store` does not pass on.
//!
//! - S3 may answer a listing with 200 and an error in the body, and so may a gateway. Any XML would be read as having no objects.
//! - Only a bucket that keeps versions, or once did, has delete markers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

/// The parameter that asks for a listing, and how its last tag ends: on S3 and Cloud Storage, then on Azure. A store that imitates S3
/// may differ in the rest of that name.
const LISTINGS: [(&str, &str); 2] = [("list-type=2", "Result>"), ("comp=list", "Results>")];

/// Refuses a false listing, and sets its flag at a delete marker.
#[derive(Debug)]
pub(crate) struct ReplyWatch(pub Arc<AtomicBool>);

#[derive(Debug)]
struct Client {
    inner: HttpClient,
    has_markers: Arc<AtomicBool>,
}

impl HttpConnector for ReplyWatch {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Client { inner, has_markers: self.0.clone() }))
    }
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let listing = LISTINGS.into_iter().find(|(parameter, _)| query.split('&').any(|it| it == *parameter));
        let response = self.inner.execute(request).await?;
        let is_marker = response.headers().get("x-amz-delete-marker").is_some_and(|it| it == "true");
        self.has_markers.fetch_or(is_marker, Relaxed);
        let Some((_, end)) = listing.filter(|_| response.status().is_success()) else { return Ok(response) };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        match body.trim_ascii_end().ends_with(end.as_bytes()) {
            true => Ok(HttpResponse::from_parts(head, body.into())),
            false => {
                Err(HttpError::new_boxed(HttpErrorKind::Decode, "the store's reply is not a listing".into()))
            }
        }
    }
}
