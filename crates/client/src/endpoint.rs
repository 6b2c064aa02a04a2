//! One node's address, and single HTTP exchanges with it.
//!
//! Every connection is opened by [`Endpoint::dial`] and every request is begun by
//! [`Endpoint::head`], so those are the only places that transport security and credentials touch.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Body;
use hyper::client::conn::http1;
use hyper::http::uri::Authority;
use hyper::{HeaderMap, Method, Uri, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;

use crate::api::Problem;

/// Where a node serves clients. Its methods neither retry nor time out.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Endpoint(Authority);

/// A whole HTTP response.
#[derive(Debug, Clone)]
pub struct Response {
    /// Its status.
    pub status: u16,
    /// Its headers.
    pub headers: HeaderMap,
    /// Its body.
    pub body: Bytes,
}

/// Why there is no [`Response`].
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// Nothing was sent, because the URL, path or a header is malformed.
    #[error("{0}")]
    Malformed(String),
    /// Nothing was sent, because there is no connection.
    #[error("cannot connect to {0}: {1}")]
    Connect(Endpoint, std::io::Error),
    /// The request may have arrived.
    #[error("the connection broke: {0}")]
    Broken(#[from] hyper::Error),
}

/// The two halves of a connection. The second must be polled for the first to make progress.
type Dialled<B> = (http1::SendRequest<B>, http1::Connection<TokioIo<TcpStream>, B>);

impl Endpoint {
    /// Sends `GET path`.
    pub async fn get(&self, path: &str) -> Result<Response, TransportError> {
        self.exchange(Method::GET, path, &[], Bytes::new()).await
    }

    /// Sends one request on a connection of its own.
    pub async fn exchange(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Result<Response, TransportError> {
        let head = headers
            .iter()
            .fold(self.head(method, path), |head, &(name, value)| head.header(name, value));
        let request = head
            .body(Full::new(body.into()))
            .map_err(|error| TransportError::Malformed(format!("{path}: {error}")))?;
        let (mut sender, connection) = self.dial().await?;
        let response = async move {
            let (head, body) = sender.send_request(request).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            Ok(Response { status: head.status.as_u16(), headers: head.headers, body })
        };
        drive(connection, response).await
    }

    pub(crate) fn head(&self, method: Method, path: &str) -> hyper::http::request::Builder {
        hyper::Request::builder().method(method).uri(path).header(header::HOST, self.0.as_str())
    }

    pub(crate) async fn dial<B>(&self) -> Result<Dialled<B>, TransportError>
    where
        B: Body<Data = Bytes, Error = std::convert::Infallible> + 'static,
    {
        let failed = |error| TransportError::Connect(self.clone(), error);
        let host = self.0.host().trim_matches(['[', ']']);
        let socket =
            TcpStream::connect((host, self.0.port_u16().unwrap_or(80))).await.map_err(failed)?;
        socket.set_nodelay(true).map_err(failed)?;
        Ok(http1::handshake(TokioIo::new(socket)).await?)
    }
}

/// Polls a connection until `work` ends, and then closes it. If the connection ends first, `work`
/// still gets all that had arrived, and then the error.
pub(crate) async fn drive<T>(connection: impl Future, work: impl Future<Output = T>) -> T {
    let connection = async move {
        connection.await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        never = connection => never,
        output = work => output,
    }
}

impl Response {
    /// The body of a success, decoded; or the problem.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        if !(200..300).contains(&self.status) {
            return Err(Problem::from_body(self.status, &self.body));
        }
        serde_json::from_slice(&self.body)
            .map_err(|error| Problem::unanswered(format!("the answer made no sense: {error}")))
    }
}

impl From<TransportError> for Problem {
    fn from(error: TransportError) -> Self {
        let detail = error.to_string();
        match error {
            TransportError::Malformed(_) => {
                Self { status: 400, code: "malformed".to_owned(), ..Self::unsent(detail) }
            }
            TransportError::Connect(..) => Self::unsent(detail),
            TransportError::Broken(_) => Self::unanswered(detail),
        }
    }
}

impl FromStr for Endpoint {
    type Err = TransportError;

    fn from_str(url: &str) -> Result<Self, TransportError> {
        let uri = url.trim().parse::<Uri>().ok();
        uri.filter(|uri| uri.scheme_str() == Some("http") && uri.path() == "/")
            .and_then(|uri| uri.into_parts().authority)
            .map(Self)
            .ok_or_else(|| TransportError::Malformed(format!("`{url}` is not http://HOST:PORT")))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "http://{}", self.0)
    }
}
