//! One span, from its start to the exporter's queue.

use std::fmt;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::SystemTime;

use crank_kernel::DeliveryId;
use opentelemetry::trace::{SpanContext, SpanKind, Status, TraceFlags, TraceState};
use opentelemetry::{InstrumentationScope, KeyValue, Value};
use opentelemetry_sdk::trace::{SpanData, SpanProcessor};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Tracer;

/// A span of a sampled trace. It is displayed as a `traceparent`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Context {
    pub trace: u128,
    pub span: u64,
    /// The `tracestate` that came with it, which is only passed on.
    pub state: Option<Arc<str>>,
}

/// A span that has begun.
pub struct Span {
    tracer: &'static Tracer,
    parent: u64,
    own: Context,
    began: SystemTime,
    attributes: Vec<KeyValue>,
}

impl Context {
    /// The span of a delivery in the same trace.
    pub(super) fn of_delivery(&self, delivery: DeliveryId) -> Self {
        let span = xxh3_64_with_seed(delivery.to_string().as_bytes(), self.trace as u64);
        Self { span: span.max(1), ..self.clone() }
    }
}

impl fmt::Display for Context {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "00-{:032x}-{:016x}-01", self.trace, self.span)
    }
}

impl Span {
    /// Its id is random, unless one is given.
    pub fn begin(tracer: &'static Tracer, parent: Context, id: Option<u64>) -> Self {
        let span = id.unwrap_or_else(|| rand::random::<NonZeroU64>().get());
        let (own, began) = (Context { span, ..parent }, SystemTime::now());
        Self { tracer, parent: parent.span, own, began, attributes: Vec::new() }
    }

    pub fn context(&self) -> Context {
        self.own.clone()
    }

    /// Never give it an argument, a result or an error's words, since a collector is no auditor.
    pub fn set(&mut self, name: &'static str, value: impl Into<Value>) {
        self.attributes.push(KeyValue::new(name, value));
    }

    /// `error` is the kind of failure, if there was one.
    pub fn end(mut self, name: String, span_kind: SpanKind, error: Option<String>) {
        if let Some(kind) = &error {
            self.set("error.type", kind.clone());
        }
        let (trace, span) = (self.own.trace.into(), self.own.span.into());
        let state = self.own.state.and_then(|it| it.parse().ok()).unwrap_or(TraceState::NONE);
        self.tracer.processor.on_end(SpanData {
            span_context: SpanContext::new(trace, span, TraceFlags::SAMPLED, false, state),
            parent_span_id: self.parent.into(),
            parent_span_is_remote: span_kind == SpanKind::Server,
            span_kind,
            name: name.into(),
            start_time: self.began,
            end_time: SystemTime::now().max(self.began),
            attributes: self.attributes,
            dropped_attributes_count: 0,
            events: Default::default(),
            links: Default::default(),
            status: error.map_or(Status::Unset, Status::error),
            instrumentation_scope: InstrumentationScope::builder("crankworks").build(),
        });
    }
}
