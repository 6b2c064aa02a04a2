//! Clients' connections: how many there may be, and how long one may dawdle.
//!
//! A connection is a stranger's until the guard has accepted a request on it. Until then it has a seat
//! on the [`Porch`], ten seconds in all, only so many answers, and only so much [memory](super::meter).
//! Afterwards it lasts a little longer than that request's token,
//! or a thief could go on holding all of a principal's connections.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::http::{HeaderValue, Version, header};
use futures_util::TryFutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::body::Drained;
use super::guard::Visit;
use super::meter::Metered;
use super::pipeline::Watched;
use super::wake::when_woken;
use super::{ApiState, body};
use crate::absence::Mark;
use crate::listen::{Backlog, open_files_max};
use crate::porch::{Porch, Seat};
use crate::timeouts::http_connections::{DEAF_LIMIT, IDLE_LIMIT, STRANGER_LIMIT, UNJUDGED_LIMIT};

/// Requests in progress on one HTTP/2 connection.
const STREAMS_MAX: u32 = 4096;
/// A request's line and headers. A token takes up to 8,000, and a view's argument goes here too.
const HEAD_BYTES_MAX: u32 = 64 << 10;
/// Twice the listener's backlog, so that clients who all come back at once do not push each other out.
const STRANGERS_MAX: usize = 8192;
/// Over HTTP/2 a request can take a dozen bytes, and its answer stays in memory until the client pleases.
/// After so many a stranger is asked to leave, and after twice as many it is cut off.
const STRANGER_ANSWERS: u32 = 64;

/// What all connections share.
struct Host {
    api: Arc<ApiState>,
    tls: Option<TlsAcceptor>,
    protocols: auto::Builder<TokioExecutor>,
    service: TowerToHyperService<Router>,
}

/// Serves clients until the node closes and the last of them has been answered.
pub async fn serve(mut listener: Backlog, api: Arc<ApiState>) {
    let room = (api.settings.security.connections.get() as usize).min(open_files_max() / 2) as u32;
    let places = Arc::new(Semaphore::new(room as usize));
    let porch = Porch::new(STRANGERS_MAX.min(room.div_ceil(2) as usize));
    let host = Arc::new(Host::new(api));
    loop {
        let (socket, opened) = tokio::select! {
            accepted = listener.accept() => accepted,
            () = host.api.closing() => break,
        };
        if let Ok(place) = Arc::clone(&places).try_acquire_owned() {
            let (host, seat) = (Arc::clone(&host), porch.enter());
            tokio::spawn(async move { (host.attend(socket, opened, seat).await, place).0 });
            // Whoever has lost a seat must get to give up its place.
            tokio::task::yield_now().await;
        }
    }
    drop(listener);
    let _ = places.acquire_many(room).await;
}

impl Host {
    fn new(api: Arc<ApiState>) -> Self {
        let mut protocols = auto::Builder::new(TokioExecutor::new());
        // A client that has shut its side after sending still wants its answers.
        protocols.http1().half_close(true).timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT);
        protocols.http1().max_buf_size(2 * HEAD_BYTES_MAX as usize);
        protocols.http2().max_concurrent_streams(STREAMS_MAX).max_header_list_size(HEAD_BYTES_MAX);
        let tls = api.trust.as_ref().map(|trust| Arc::clone(&trust.tls.for_clients).into());
        let service = TowerToHyperService::new(super::router(Arc::clone(&api)));
        Self { api, tls, protocols, service }
    }

    async fn attend(&self, socket: TcpStream, opened: Mark, mut seat: Seat) {
        let (visit, bill) = (Arc::new(Visit::new(opened)), seat.bill());
        let talk = async {
            tune(&socket)?;
            // Or clients would be charged as strangers for all that they send meanwhile. But their time limits are not known yet.
            let _ = tokio::time::timeout(UNJUDGED_LIMIT, self.api.guard.ready()).await;
            let socket = Metered::new(socket, bill.clone());
            match &self.tls {
                Some(tls) => self.talk(Metered::new(tls.accept(socket).await?, bill), &visit).await,
                None => self.talk(socket, &visit).await,
            }
            io::Result::Ok(())
        };
        let mut talk = std::pin::pin!(talk);
        let stays = tokio::select! {
            biased;
            _ = visit.known() => true,
            _ = &mut talk => return,
            () = seat.lost() => false,
            () = sleep(STRANGER_LIMIT) => false,
        };
        if stays {
            drop(seat);
            let _ = talk.await;
        }
    }

    async fn talk(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        visit: &Arc<Visit>,
    ) {
        let stream = Watched { stream, pipeline: Arc::default() };
        let pipeline = Arc::clone(&stream.pipeline);
        let service = service_fn(|mut request: hyper::Request<_>| {
            if request.version() < Version::HTTP_2 {
                let waited = pipeline.lock().next_request(Instant::now());
                visit.note_queued(waited, &self.api.settings);
            }
            request.extensions_mut().insert(Arc::clone(visit));
            // HTTP/1.1 has one answer waiting at most.
            let payer = (request.version() >= Version::HTTP_2).then(|| Arc::clone(visit));
            let may_be_free = !request.uri().path().starts_with("/v1/");
            let (version, is_batch) = (request.version(), request.uri().path() == "/v1/batch");
            self.service.call(Drained::request(request)).map_ok(move |mut response| {
                let is_success = response.status().is_success();
                // A proxy removes this. It may have sent the request twice, and a refusal speaks only for one copy.
                if version == Version::HTTP_11 && (is_batch || !is_success) {
                    response
                        .headers_mut()
                        .append(header::CONNECTION, HeaderValue::from_static("crank-direct"));
                }
                match payer {
                    Some(visit) if may_be_free || !is_success => {
                        response.map(|body| body::holding(body, visit.give_unpaid()))
                    }
                    _ => response,
                }
            })
        });
        let connection = self.protocols.serve_connection(TokioIo::new(stream), service);
        let mut connection = std::pin::pin!(connection);
        let unwelcome = async {
            tokio::select! {
                () = self.api.closing() => {}
                () = visit.outlived() => {}
                () = visit.gone_stale(&self.api.settings) => {}
                () = visit.strained(STRANGER_ANSWERS) => {}
            }
        };
        tokio::select! {
            biased;
            _ = &mut connection => return,
            () = when_woken(unwelcome) => {}
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            biased;
            _ = timeout(self.api.settings.request_timeout, connection) => {}
            () = visit.strained(2 * STRANGER_ANSWERS) => {}
        }
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(DEAF_LIMIT))?;
    // A stream may be silent for ever, but not on behalf of a machine that has gone.
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAF_LIMIT))
}
