//! Watches a leader's run, and makes a span of each delivery of a followed request.

use std::time::Instant;

use crank_kernel::{Content, Delivery, Glimpse, Invocation, Observer, Source};
use opentelemetry::trace::SpanKind;
use opentelemetry::{StringValue, Value};

use super::{Span, Tracer, tag_of};

/// Of the calls that ran inside a delivery, so many are named.
const CALLS_MAX: usize = 32;

pub struct Deliveries {
    tracer: &'static Tracer,
    began: Instant,
    running: Option<Span>,
}

impl Deliveries {
    pub fn new(tracer: &'static Tracer) -> Self {
        Self { tracer, began: Instant::now(), running: None }
    }

    fn begin(&self, crank: &Glimpse<'_>) -> Option<Span> {
        let request = self.tracer.followed.read().take_span(crank.request_tag()?, self.began)?;
        let parent = match crank.source()? {
            Source::Request(_) => request.clone(),
            Source::Delivery(cause) => request.of_delivery(cause),
        };
        Some(Span::begin(self.tracer, parent, Some(request.of_delivery(crank.id).span)))
    }
}

impl Observer for Deliveries {
    fn wants(&mut self, crank: &Glimpse<'_>) -> bool {
        self.running = self.begin(crank);
        self.running.is_some()
    }

    fn delivery(&mut self, delivery: Delivery) {
        let Some(mut span) = self.running.take() else { return };
        for fetch in &delivery.fetches {
            self.tracer.follow(tag_of(fetch), span.context());
        }
        span.set("crank.delivery", delivery.id.to_string());
        span.set("crank.kernel", i64::from(delivery.id.kernel.0));
        span.set("crank.fuel", delivery.fuel as i64);
        if let Some(request) = delivery.admitted.or(delivery.finished) {
            span.set("crank.request", request.to_string());
        }
        if !delivery.calls.is_empty() {
            let calls = delivery.calls.iter().take(CALLS_MAX).map(|call| &call.handler);
            let calls = calls.map(|it| StringValue::from(format!("{} {}", it.actor, it.method)));
            span.set("crank.calls", Value::Array(Vec::from_iter(calls).into()));
        }
        let (started, kind) = match &delivery.content {
            Content::Start(handler) => (Some(handler), "start"),
            Content::Reply(_) => (None, "reply"),
            Content::Wake => (None, "wake"),
            Content::Cancel(_) => (None, "cancel"),
            Content::Transaction(_) | Content::Signal(_) => (None, "transaction"),
        };
        // A transaction's part on another kernel has only calls.
        let first_call = delivery.calls.first().map(|call| &call.handler);
        let name = match delivery.handler.as_ref().or(started).or(first_call) {
            Some(Invocation { actor, method, .. }) => {
                span.set("crank.actor", actor.to_string());
                format!("{}.{method}", actor.actor_type)
            }
            None => kind.to_owned(),
        };
        span.end(name, SpanKind::Internal, delivery.failure.map(|it| format!("{:?}", it.kind)));
    }
}
