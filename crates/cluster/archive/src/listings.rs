//! Refuses a reply to a listing that is not one.
//!
//! S3 may answer 200 with an error in the body, and so may a gateway. `object_store` reads any XML as a listing with no objects.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

/// The parameter that asks for a listing, and how its last tag ends: on S3 and Cloud Storage, then on Azure. A store that imitates S3
/// may differ in the rest of that name.
const LISTINGS: [(&str, &str); 2] = [("list-type=2", "Result>"), ("comp=list", "Results>")];

#[derive(Debug)]
pub(crate) struct CheckedListings;

#[derive(Debug)]
struct Client(HttpClient);

impl HttpConnector for CheckedListings {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Client(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let listing = LISTINGS.into_iter().find(|(parameter, _)| query.split('&').any(|it| it == *parameter));
        let response = self.0.execute(request).await?;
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
