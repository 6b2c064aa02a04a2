//! Tidewater Exchange on Restate: the same actors, the same five or nine deliveries, the same generator.
//!
//! ```text
//! tidewater load -> adapter -> Restate's ingress -> its log and partitions -> service
//! ```
//!
//! The service holds the three virtual objects. The adapter lets the unchanged `tidewater` program
//! put its traffic on them and check the answers, so neither side has a generator of its own.

mod adapter;
mod contract;
mod drill;
mod firm;

use anyhow::{Result, bail};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use restate_sdk::hyper::HyperEndpoint;
use restate_sdk::prelude::Endpoint;
use tokio::net::TcpListener;
use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SERVICE_THREADS: usize = 3;

fn main() -> Result<()> {
    match Vec::from_iter(std::env::args().skip(1)).as_slice() {
        [role, address, protocol] if role == "service" => Builder::new_multi_thread()
            .worker_threads(SERVICE_THREADS)
            .enable_all()
            .build()?
            .block_on(serve_objects(address, protocol.parse()?)),
        [role, address, ingresses @ ..] if role == "adapter" && !ingresses.is_empty() => {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(adapter::serve(address, ingresses))
        }
        _ => bail!(
            "usage: tidewater-restate (service ADDRESS five|nine | adapter ADDRESS INGRESS_URL..)"
        ),
    }
}

/// The SDK's own server leaves Nagle's algorithm on, which would hold back its many small frames.
async fn serve_objects(address: &str, protocol: contract::Protocol) -> Result<()> {
    let objects = Endpoint::builder()
        .bind(contract::Contract { protocol })
        .bind(firm::Firm)
        .bind(drill::Drill);
    let (objects, listener) =
        (HyperEndpoint::new(objects.build()), TcpListener::bind(address).await?);
    loop {
        let (socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        let server = http2::Builder::new(TokioExecutor::new());
        tokio::spawn(server.serve_connection(TokioIo::new(socket), objects.clone()));
    }
}
