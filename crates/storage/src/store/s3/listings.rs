//! Refuses answers that only seem to show that files are absent. The S3 client would take a proxy's page for an empty folder,
//! its 404 for a missing file, and a listing that is cut short for the whole.

use futures::future::BoxFuture;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

/// Makes the usual client, with that check.
#[derive(Debug)]
pub struct CheckListings;

#[derive(Debug)]
struct Checking(HttpClient);

impl HttpConnector for CheckListings {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(options)?)))
    }
}

impl HttpService for Checking {
    fn call<'client: 'call, 'call>(
        &'client self,
        request: HttpRequest,
    ) -> BoxFuture<'call, Result<HttpResponse, HttpError>> {
        Box::pin(async move {
            let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
            let is_read = request.method() == "GET";
            let response = self.0.execute(request).await?;
            let check = match response.status() {
                status if is_listing && status.is_success() => check_listing,
                status if is_read && status == 404 => check_absence,
                _ => return Ok(response),
            };
            let (head, body) = response.into_parts();
            let body = body.bytes().await?;
            check(&body)
                .map_err(|why| HttpError::new(HttpErrorKind::Decode, std::io::Error::other(why)))?;
            Ok(HttpResponse::from_parts(head, body.into()))
        })
    }
}

fn check_listing(body: &[u8]) -> Result<(), &'static str> {
    if !has(body, "ListBucketResult") {
        return Err("the answer to a listing is no ListBucketResult");
    }
    let goes_on = has(body, "<NextContinuationToken>") && !has(body, "<NextContinuationToken><");
    match has(body, "<IsTruncated>true") && !goes_on {
        true => Err("a listing is cut short, and does not say where it goes on"),
        false => Ok(()),
    }
}

/// The simplest stores send no body.
fn check_absence(body: &[u8]) -> Result<(), &'static str> {
    match body.is_empty() || has(body, "NoSuchKey") || has(body, "NoSuchBucket") {
        true => Ok(()),
        false => Err("a 404 does not say NoSuchKey, so it may be a proxy's"),
    }
}

fn has(body: &[u8], words: &str) -> bool {
    memchr::memmem::find(body, words.as_bytes()).is_some()
}
