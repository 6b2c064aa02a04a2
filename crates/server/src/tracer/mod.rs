//! Spans for OpenTelemetry. `docs/operations/tracing.md` describes them.
//!
//! A trace's context is in no batch and no packet, so it cannot bear on a hash. Instead, the node that takes a
//! sampled call tells all others to follow its [`RequestTag`], which every message that it causes carries
//! anyway. A delivery's span id is a hash of the delivery's own id, so each node can name parents on others.

mod deliveries;
mod followed;
mod span;

use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use crank_kernel::{Fetch, RequestTag};
use crank_node::{NodeId, Ran, Run};
use futures_util::future::join_all;
use opentelemetry::{KeyValue, Value};
use opentelemetry_otlp::{Protocol, SpanExporter, WithExportConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::resource::{EnvResourceDetector, ResourceBuilder, ResourceDetector};
use opentelemetry_sdk::trace::{BatchSpanProcessor, SpanProcessor};
use parking_lot::{Mutex, RwLock};
use reqwest::Url;
use tokio::time::timeout;

use self::deliveries::Deliveries;
use self::followed::Followed;
pub use self::span::{Context, Span};
use crate::cluster::desk::Question;
use crate::peer::Peers;
use crate::timeouts::tracer::{ANNOUNCEMENT_LIMIT, ANNOUNCEMENT_WAIT, FLUSH_LIMIT};

/// Like the log, it belongs to the process.
static TRACER: OnceLock<Tracer> = OnceLock::new();

/// Where spans go, and how many requests may have them.
#[derive(Debug, Clone)]
pub struct Otlp {
    /// A collector's base URL for OTLP over HTTP.
    pub collector: String,
    /// Requests a second that this node samples at most.
    pub rate: NonZeroU32,
}

pub struct Tracer {
    /// It exports on a thread of its own, and drops spans when its queue is full.
    processor: BatchSpanProcessor,
    rate: NonZeroU32,
    /// When the current second began, and how many requests it has sampled.
    sampled: Mutex<(Instant, u32)>,
    followed: RwLock<Followed>,
}

impl Tracer {
    /// Turns tracing on. It does not wait for the collector.
    pub fn install(Otlp { collector, rate }: &Otlp, me: NodeId) -> Result<(), String> {
        let endpoint = format!("{}/v1/traces", collector.trim_end_matches('/'));
        if !Url::parse(&endpoint).is_ok_and(|url| ["http", "https"].contains(&url.scheme())) {
            return Err("give a collector's URL, such as http://localhost:4318".to_owned());
        }
        crate::outbound::choose_cryptography();
        let exporter = SpanExporter::builder().with_http().with_protocol(Protocol::HttpBinary);
        let exporter = exporter.with_endpoint(endpoint).build().map_err(|why| why.to_string())?;
        let mut processor = BatchSpanProcessor::builder(exporter).build();
        let instance = KeyValue::new("service.instance.id", me.to_string());
        processor.set_resource(
            &resource(&EnvResourceDetector::new().detect()).with_attribute(instance).build(),
        );
        let (sampled, followed) = (Mutex::new((Instant::now(), 0)), RwLock::default());
        _ = TRACER.set(Self { processor, rate: *rate, sampled, followed });
        Ok(())
    }

    /// Nothing, unless tracing is on.
    pub fn get() -> Option<&'static Self> {
        TRACER.get()
    }

    /// Whether one more request that its caller has sampled may have spans here.
    pub fn samples(&self) -> bool {
        let mut sampled = self.sampled.lock();
        if sampled.0.elapsed().as_secs() >= 1 {
            *sampled = (Instant::now(), 0);
        }
        sampled.1 = sampled.1.saturating_add(1);
        sampled.1 <= self.rate.get()
    }

    /// Has all nodes follow a call that is about to be submitted. One that is slow to hear misses some spans.
    pub async fn announce(
        peers: &Arc<Peers>,
        nodes: Vec<NodeId>,
        tag: RequestTag,
        context: Context,
    ) {
        let peers = Arc::clone(peers);
        let told = tokio::spawn(async move {
            let tell =
                |node| peers.ask(node, Question::Follow(tag, context.clone()), ANNOUNCEMENT_LIMIT);
            join_all(nodes.into_iter().map(tell)).await;
        });
        _ = timeout(ANNOUNCEMENT_WAIT, told).await;
    }

    /// From now on, what a request causes here has spans under this one.
    pub fn follow(&self, tag: RequestTag, context: Context) {
        self.followed.write().insert(tag, context, Instant::now());
    }

    /// Performs a run, and exports the deliveries of followed requests if this node leads its kernel.
    pub fn perform(&'static self, run: Run) -> Ran {
        if !run.is_leaders() || !self.followed.read().has_any(Instant::now()) {
            return run.perform();
        }
        run.perform_observed(Some(&mut Deliveries::new(self)))
    }

    /// Begins the span of a call to the outside, if the delivery that made it has one.
    pub fn span_of(&'static self, fetch: &Fetch) -> Option<Span> {
        let context = self.followed.read().take_span(tag_of(fetch), Instant::now())?;
        Some(Span::begin(self, context, None))
    }

    /// Sends what is still queued, unless the collector is slow.
    pub async fn flush(&'static self) {
        _ = tokio::task::spawn_blocking(|| self.processor.shutdown_with_timeout(FLUSH_LIMIT)).await;
    }
}

/// What the environment says of this process, with a name for the service if that gives none.
fn resource(attributes: &Resource) -> ResourceBuilder {
    let named = std::env::var("OTEL_SERVICE_NAME").ok().map(Value::from);
    let name = named.or_else(|| attributes.get(&"service.name".into()));
    Resource::builder().with_service_name(name.unwrap_or("crankworks".into()))
}

/// A call to the outside is followed like a request, under its own key.
fn tag_of(fetch: &Fetch) -> RequestTag {
    RequestTag(*fetch.key.0.first_chunk().expect("a key is longer"))
}

#[test]
fn a_service_keeps_the_name_among_its_attributes() {
    let given = Resource::builder_empty().with_service_name("ours").build();
    assert_eq!(resource(&given).build().get(&"service.name".into()), Some("ours".into()));
}
