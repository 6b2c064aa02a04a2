//! [W3C trace context](https://www.w3.org/TR/trace-context/): a request's place in its caller's trace.
//!
//! A request with a `traceparent` becomes one span of that trace. The response names the span, and a
//! line in the log ties it to the request's id, from which `crank trace` finds every delivery. If
//! tracing is on, the [`Tracer`] exports the span, and follows a call into the kernels.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use axum::response::Response;
use crank_kernel::RequestId;
use crank_node::Operation;
use opentelemetry::trace::SpanKind;

use super::ApiState;
use crate::tracer::{self, Context, Tracer};

pub const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
const TRACERESPONSE: HeaderName = HeaderName::from_static("traceresponse");
const SAMPLED: u8 = 1;
/// As much of a `tracestate` as the standard asks to pass on.
const STATE_BYTES_MAX: usize = 512;

/// This node's part in a trace.
pub struct Span {
    parent: Parent,
    method: Method,
    uri: Uri,
    began: Instant,
    id: u64,
    exported: Option<Box<tracer::Span>>,
}

#[derive(Debug, PartialEq)]
struct Parent {
    trace: u128,
    span: u64,
    is_sampled: bool,
}

impl Span {
    /// None without a header. One that is malformed or doubled is ignored, as the standard asks.
    ///
    /// If the span is to be exported, its [`Context`] is left among the request's extensions.
    pub fn begin(request: &mut Request, may_export: bool) -> Option<Self> {
        let mut headers = request.headers().get_all(TRACEPARENT).iter();
        let header = headers.next().filter(|_| headers.next().is_none())?;
        let parent = Parent::parse(header.to_str().ok()?)?;
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let id = rand::random::<NonZeroU64>().get();
        let sampled = Some(&parent).filter(|_| may_export).and_then(Parent::sample);
        let exported = sampled.map(|(tracer, it)| {
            let context = Context { state: state_in(request.headers()), ..it };
            Box::new(tracer::Span::begin(tracer, context, Some(id)))
        });
        if let Some(span) = &exported {
            request.extensions_mut().insert(span.context());
        }
        Some(Self { parent, method, uri, began: Instant::now(), id, exported })
    }

    /// Names the span in the response, and logs it if the caller records this trace.
    pub fn end(self, route: &'static str, response: &mut Response) {
        if let Some(mut span) = self.exported {
            let status = response.status();
            span.set("http.request.method", self.method.to_string());
            span.set("http.route", route);
            span.set("http.response.status_code", i64::from(status.as_u16()));
            if let Some(request) = response.extensions().get::<RequestId>() {
                span.set("crank.request", request.to_string());
            }
            let error = status.is_server_error().then(|| status.as_str().to_owned());
            span.end(format!("{} {route}", self.method), SpanKind::Server, error);
        }
        let (Parent { trace, span: parent, is_sampled }, span) = (self.parent, self.id);
        let header = format!("00-{trace:032x}-{span:016x}-{:02x}", u8::from(is_sampled));
        let header = HeaderValue::try_from(header).expect("it is all digits and dashes");
        response.headers_mut().insert(TRACERESPONSE, header);
        if is_sampled {
            // Outside `crank`, so that no client can fill a log unless its operator asked for these.
            tracing::info!(
                target: "spans",
                trace_id = %format_args!("{trace:032x}"),
                span_id = %format_args!("{span:016x}"),
                parent_id = %format_args!("{parent:016x}"),
                request = response.extensions().get::<RequestId>().map(tracing::field::display),
                status = response.status().as_u16(),
                duration_us = self.began.elapsed().as_micros() as u64,
                "{} {}", self.method, self.uri.path(),
            );
        }
    }
}

/// A request's `tracestate`, without the last entries if it is too long.
fn state_in(headers: &HeaderMap) -> Option<Arc<str>> {
    let lists = headers.get_all("tracestate").into_iter().filter_map(|it| it.to_str().ok());
    let entries = lists.flat_map(|it| it.split(',')).map(str::trim).filter(|it| !it.is_empty());
    let mut bytes = 0;
    let kept = Vec::from_iter(entries.take_while(|it| {
        bytes += it.len() + 1;
        bytes <= STATE_BYTES_MAX + 1
    }));
    (!kept.is_empty()).then(|| kept.join(",").into())
}

/// The context that a line of a batch names, if its call is to be followed.
pub fn of_line(traceparent: &str) -> Option<Context> {
    Parent::parse(traceparent)?.sample().map(|(_, context)| context)
}

/// Gives the deliveries of a call spans below this one. A read has none.
pub async fn follow(api: &ApiState, operation: &Operation, context: Context) {
    if let Operation::Call(request, _) = operation {
        let nodes = api.control.map().nodes().map(|(node, _)| node).collect();
        Tracer::announce(&api.peers, nodes, request.tag(), context).await;
    }
}

impl Parent {
    fn sample(&self) -> Option<(&'static Tracer, Context)> {
        let tracer = Tracer::get().filter(|tracer| self.is_sampled && tracer.samples())?;
        Some((tracer, Context { trace: self.trace, span: self.span, state: None }))
    }

    fn parse(header: &str) -> Option<Self> {
        let mut fields = header.split('-');
        let mut field = |digits| {
            let is_hex = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
            let text = fields.next().filter(|it| it.len() == digits && it.bytes().all(is_hex))?;
            u128::from_str_radix(text, 16).ok()
        };
        let (version, trace, span, flags) = (field(2)?, field(32)?, field(16)?, field(2)?);
        // A later version may add fields, and keeps these.
        let is_known = version != 0xff && (version > 0 || fields.next().is_none());
        let parent = Self { trace, span: span as u64, is_sampled: flags as u8 & SAMPLED != 0 };
        (is_known && trace != 0 && span != 0).then_some(parent)
    }
}

#[test]
fn only_what_the_standard_allows_is_a_parent() {
    let (trace, span) = (format!("{:032x}", 0xab), format!("{:016x}", 7));
    let parent = |is_sampled| Some(Parent { trace: 0xab, span: 7, is_sampled });
    for (header, expected) in [
        (format!("00-{trace}-{span}-01"), parent(true)),
        (format!("00-{trace}-{span}-02"), parent(false)),
        (format!("01-{trace}-{span}-01-more"), parent(true)),
        (format!("00-{trace}-{span}-01-more"), None),
        (format!("ff-{trace}-{span}-01"), None),
        (format!("00-{}-{span}-01", trace.to_uppercase()), None),
        (format!("00-{:032}-{span}-01", 0), None),
        (format!("00-{trace}-{:016}-01", 0), None),
        (format!("00-{trace}-{span}-+1"), None),
        (format!("00-{trace}-{span}"), None),
    ] {
        assert_eq!(Parent::parse(&header), expected, "{header}");
    }
}
