//! One node's address, and single HTTP exchanges with it.
//!
//! Every connection is opened by [`Endpoint::dial`] and every request is begun by
//! [`Endpoint::head`], so those are the only places that transport security and credentials touch.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Body;
use hyper::client::conn::http1;
use hyper::header::HeaderValue;
use hyper::http::uri::Authority;
use hyper::{HeaderMap, Method, Uri, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::Credentials;
use crate::api::Problem;

/// The header in which a response names its cluster, and a request the cluster that it is meant for.
pub(crate) const CLUSTER: &str = "crank-cluster";

/// Where a node serves clients. Its methods neither retry nor time out.
///
/// Two are equal if their URLs are, whatever their credentials.
#[derive(Debug, Clone)]
pub struct Endpoint {
    authority: Authority,
    is_https: bool,
    credentials: Credentials,
    /// The id of the cluster that requests are meant for. All of a client's endpoints share it.
    cluster: Option<Arc<OnceLock<HeaderValue>>>,
    /// The node that `/v1/node/` requests are meant for.
    node: Option<u64>,
}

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
type Dialled<B> = (http1::SendRequest<B>, http1::Connection<TokioIo<Box<dyn Socket>>, B>);

/// A stream, with or without TLS.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

impl Endpoint {
    /// The same node, reached with these credentials.
    pub fn with_credentials(self, credentials: &Credentials) -> Self {
        Self { credentials: credentials.clone(), ..self }
    }

    /// Another node of the same cluster, with the same credentials. Having begun with TLS, it keeps to it.
    pub fn sibling(&self, url: &str) -> Result<Self, TransportError> {
        let sibling: Self = url.parse()?;
        if self.is_https && !sibling.is_https {
            return Err(TransportError::Malformed(format!("{self} names `{url}`, without TLS")));
        }
        Ok(Self { cluster: self.cluster.clone(), ..sibling.with_credentials(&self.credentials) })
    }

    /// Copies that all keep to the first cluster that any of them learns of.
    pub(crate) fn of_one_cluster(endpoints: &[Self]) -> Vec<Self> {
        let cluster = Some(Arc::default());
        endpoints.iter().map(|it| Self { cluster: cluster.clone(), ..it.clone() }).collect()
    }

    pub(crate) fn cluster(&self) -> Option<&HeaderValue> {
        self.cluster.as_ref()?.get()
    }

    /// Does nothing if the cluster is already known.
    pub(crate) fn learn_cluster(&self, id: &HeaderValue) {
        if let Some(cluster) = &self.cluster {
            cluster.get_or_init(|| id.clone());
        }
    }

    pub(crate) fn for_node(self, node: u64) -> Self {
        Self { node: Some(node), ..self }
    }

    /// Sends `GET path`.
    pub async fn get(&self, path: &str) -> Result<Response, TransportError> {
        self.exchange(Method::GET, path, &[], Bytes::new()).await
    }

    /// Sends one request on a connection of its own. Its headers replace the usual ones.
    pub async fn exchange(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Result<Response, TransportError> {
        let response = self.round_trip(method, path, headers, body.into()).await?;
        response.headers.get(CLUSTER).inspect(|id| self.learn_cluster(id));
        Ok(response)
    }

    pub(crate) async fn round_trip(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: Bytes,
    ) -> Result<Response, TransportError> {
        let mut head = self.head(method, path);
        for (name, _) in headers {
            head.headers_mut().map(|usual| usual.remove(*name));
        }
        let head = headers.iter().fold(head, |head, &(name, value)| head.header(name, value));
        let request = head
            .body(Full::new(body))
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
        let head = hyper::Request::builder().method(method).uri(path);
        let mut head = head.header(header::HOST, self.authority.as_str());
        if let Some(authorization) = self.authorization() {
            head = head.header(header::AUTHORIZATION, authorization);
        }
        if let Some(cluster) = self.cluster() {
            head = head.header(CLUSTER, cluster);
        }
        if let Some(node) = self.node {
            head = head.header("crank-node", node);
        }
        head
    }

    /// A token never leaves this machine in the clear, even if a URL is mistyped.
    pub(crate) fn authorization(&self) -> Option<HeaderValue> {
        let host = self.host();
        let is_here = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        self.credentials.authorization().filter(|_| self.is_https || is_here)
    }

    pub(crate) fn token_edition(&self) -> u64 {
        self.credentials.edition()
    }

    fn host(&self) -> &str {
        self.authority.host().trim_matches(['[', ']'])
    }

    pub(crate) async fn dial<B>(&self) -> Result<Dialled<B>, TransportError>
    where
        B: Body<Data = Bytes, Error = std::convert::Infallible> + 'static,
    {
        let failed = |error| TransportError::Connect(self.clone(), error);
        let port = self.authority.port_u16().unwrap_or(if self.is_https { 443 } else { 80 });
        let socket = TcpStream::connect((self.host(), port)).await.map_err(failed)?;
        socket.set_nodelay(true).map_err(failed)?;
        let socket: Box<dyn Socket> = if self.is_https {
            let name = self.host().to_owned().try_into().map_err(std::io::Error::other);
            let secured = self.credentials.tls().connect(name.map_err(failed)?, socket).await;
            Box::new(secured.map_err(advise).map_err(failed)?)
        } else {
            Box::new(socket)
        };
        Ok(http1::handshake(TokioIo::new(socket)).await?)
    }
}

/// Whether a node's probe or error lacks the `Connection` option that it sends with those, and that proxies remove.
pub(crate) fn has_passed_a_proxy(headers: &HeaderMap) -> bool {
    let mut options = headers.get_all(header::CONNECTION).iter().filter_map(|it| it.to_str().ok());
    !options.any(|it| it.contains("crank-direct"))
}

/// Adds to the commonest failure of a handshake what to do about it.
fn advise(error: std::io::Error) -> std::io::Error {
    use rustls::CertificateError::UnknownIssuer;
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(UnknownIssuer)) => {
            std::io::Error::other("its certificate is from an unknown authority; give its ca.pem")
        }
        _ => error,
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
            let problem = Problem::from_body(self.status, &self.body);
            // A node acts only on a whole body, so here even a proxy's word counts.
            if self.status == 413 && problem.is_of_the_address() {
                let detail = "a proxy takes no body this large; raise its limit (nginx: client_max_body_size)";
                let code = "too_large".to_owned();
                return Err(Problem { status: 413, code, ..Problem::unsent(detail) });
            }
            return Err(if has_passed_a_proxy(&self.headers) {
                problem.through_a_proxy()
            } else {
                problem
            });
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
        let parse = || {
            let uri = url.trim().parse::<Uri>().ok().filter(|uri| uri.path() == "/")?;
            let scheme = uri.scheme_str().filter(|scheme| ["http", "https"].contains(scheme))?;
            let (is_https, credentials) = (scheme == "https", Credentials::default());
            let authority = uri.into_parts().authority?;
            Some(Self { authority, is_https, credentials, cluster: None, node: None })
        };
        let malformed = || format!("`{url}` is not http://HOST:PORT or https://HOST:PORT");
        parse().ok_or_else(|| TransportError::Malformed(malformed()))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}://{}", if self.is_https { "https" } else { "http" }, self.authority)
    }
}

impl PartialEq for Endpoint {
    fn eq(&self, other: &Self) -> bool {
        (&self.authority, self.is_https) == (&other.authority, other.is_https)
    }
}

impl Eq for Endpoint {}

impl Hash for Endpoint {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.authority.hash(hasher);
    }
}

#[test]
fn a_token_is_not_sent_where_others_could_read_it() {
    let credentials = Credentials::new(Some("secret"), None).unwrap();
    let at = |url: &str| url.parse::<Endpoint>().unwrap().with_credentials(&credentials);
    assert!(at("https://node").authorization().is_some());
    assert!(at("http://[::1]:7401").authorization().is_some());
    assert!(at("http://node").authorization().is_none());
    assert!(at("https://node").sibling("http://127.0.0.1").is_err());
    assert!(!format!("{:?}", at("https://node")).contains("secret"));
}

#[test]
fn a_body_that_a_proxy_finds_too_large_is_not_sent_again() {
    let of = |status| Response { status, headers: HeaderMap::new(), body: "<html>".into() };
    assert_eq!([413, 502].map(|it| of(it).json::<()>().unwrap_err().is_transient()), [false, true]);
}
