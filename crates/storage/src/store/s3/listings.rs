//! Refuses an answer to a listing that is none. The S3 client would take any other XML, such as a proxy's page, for an empty folder.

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
            let response = self.0.execute(request).await?;
            if !is_listing || !response.status().is_success() {
                return Ok(response);
            }
            let (head, body) = response.into_parts();
            let body = body.bytes().await?;
            if memchr::memmem::find(&body, b"ListBucketResult").is_none() {
                let error = std::io::Error::other("the answer to a listing is no ListBucketResult");
                return Err(HttpError::new(HttpErrorKind::Decode, error));
            }
            Ok(HttpResponse::from_parts(head, body.into()))
        })
    }
}
