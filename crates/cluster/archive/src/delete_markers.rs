//! Notices S3's delete markers, whose header `object_store` does not pass on. Only a bucket that keeps versions, or once did, has them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};

use crate::listings::CheckedListings;

/// Sets its flag once a reply has shown one.
#[derive(Debug)]
pub struct MarkerWatch(pub Arc<AtomicBool>);

#[derive(Debug)]
struct Watched {
    client: HttpClient,
    has_markers: Arc<AtomicBool>,
}

impl HttpConnector for MarkerWatch {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = CheckedListings.connect(options)?;
        Ok(HttpClient::new(Watched { client, has_markers: self.0.clone() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Watched {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.client.execute(request).await?;
        let is_marker = response.headers().get("x-amz-delete-marker").is_some_and(|it| it == "true");
        self.has_markers.fetch_or(is_marker, Relaxed);
        Ok(response)
    }
}
