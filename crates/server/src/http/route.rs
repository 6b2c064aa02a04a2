//! A route: its path, who may use it, its handler and its description, all in one place.
//!
//! The router and `/openapi.json` are both made from [`Route`]s, and the test that tries every route
//! with every wrong token reads that document. So nothing can be served that is not guarded, described
//! and tried.

use std::sync::Arc;

use axum::Router;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::{HeaderValue, Method, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};
use crank_trust::Need;
use futures_util::FutureExt;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::error::ApiError;
use super::guard::{Outbox, Visit};
use super::identity::ClusterId;
use super::parameters::KnownParameters;
use super::preferences::Preferences;
use super::trace_context::Span;
use super::{ApiState, body, relay};

/// Parameters of these names are numbers, in whichever path they stand.
const NUMBERED: [&str; 3] = ["kernel", "node", "batch"];

/// What any route may answer: it was refused, or its outcome is unknown.
const PROBLEMS: [u16; 9] = [400, 401, 403, 404, 409, 413, 429, 503, 504];

/// One method on one path.
pub struct Route {
    pub method: Method,
    pub path: &'static str,
    /// Makes the handler, once the route's parameters are all known.
    handler: Box<dyn FnOnce(Checks) -> MethodRouter<Arc<ApiState>> + Send>,
    /// The handler without its guard, if other nodes may [`relay`] to it.
    pub for_peers: Option<MethodRouter<Arc<ApiState>>>,
    /// Its operation object in OpenAPI.
    pub description: Value,
    is_light: bool,
}

/// What a request must agree with, besides its route's need.
struct Checks {
    path: &'static str,
    cluster: ClusterId,
    parameters: KnownParameters,
    is_light: bool,
}

impl Route {
    pub fn get<T: 'static>(
        path: &'static str,
        need: Need,
        by: impl Handler<T, Arc<ApiState>>,
    ) -> Self {
        Self::new(Method::GET, path, need, by)
    }

    pub fn post<T: 'static>(
        path: &'static str,
        need: Need,
        by: impl Handler<T, Arc<ApiState>>,
    ) -> Self {
        Self::new(Method::POST, path, need, by)
    }

    /// A `GET` about one node: this one, or the one that `Crank-Node` names.
    pub fn of_node<T: 'static>(
        path: &'static str,
        need: Need,
        handler: impl Handler<T, Arc<ApiState>>,
    ) -> Self {
        let for_peers = Some(on(MethodFilter::GET, handler.clone()));
        let here_or_there = move |State(api): State<Arc<ApiState>>, request: Request| async move {
            match relay::other_node(request.headers(), api.me)? {
                Some(node) => {
                    let path = request.uri().path().to_owned();
                    relay::get(&api, node, path).await
                }
                None => Ok::<_, ApiError>(handler.call(request, api).await),
            }
        };
        let meaning = "The node that is meant, if not the one that is asked.";
        Self { for_peers, ..Self::get(path, need, here_or_there) }.header(
            "Crank-Node",
            meaning,
            number(),
        )
    }

    /// The handler runs only for those who meet the need, and may ask for their [`Pass`](super::Pass).
    pub fn new<T: 'static>(
        method: Method,
        path: &'static str,
        need: Need,
        handler: impl Handler<T, Arc<ApiState>>,
    ) -> Self {
        let filter = MethodFilter::try_from(method.clone()).expect("a common method");
        let handler = Box::new(move |checks| {
            let checks = Arc::new(checks);
            on(filter, move |State(api), request| guard(api, request, (need, checks), handler))
        });
        let names = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let parameter = |name: &str| {
            let schema = if NUMBERED.contains(&name) { number() } else { text() };
            json!({"name": name.trim_matches('*'), "in": "path", "required": true, "schema": schema})
        };
        let description = json!({
            "parameters": names.map(parameter).collect::<Value>(),
            "security": if need == Need::Nothing { json!([]) } else { json!([{"token": []}]) },
            "x-roles": need.roles(),
        });
        let meaning = "The id of the cluster that is meant. Any other refuses the request.";
        Self { method, path, handler, for_peers: None, description, is_light: false }
            .header("Crank-Cluster", meaning, text())
            .fails_with(&PROBLEMS)
    }

    /// Has a router serve it.
    pub fn add_to(
        self,
        router: Router<Arc<ApiState>>,
        cluster: &ClusterId,
    ) -> Router<Arc<ApiState>> {
        let checks = Checks {
            path: self.path,
            cluster: cluster.clone(),
            parameters: self.known_parameters(),
            is_light: self.is_light,
        };
        router.route(self.path, (self.handler)(checks))
    }

    /// It concerns one actor or kernel, or charges for its further work. Any other route costs a hundredth of an allowance.
    pub fn light(self) -> Self {
        Self { is_light: true, ..self }
    }

    pub fn known_parameters(&self) -> KnownParameters {
        KnownParameters::of(self.path, &self.description)
    }

    /// Adds the statuses of problems that only this route has.
    pub fn fails_with(mut self, statuses: &[u16]) -> Self {
        for status in statuses {
            let problem = json!({"$ref": "#/components/responses/Problem"});
            self.description["responses"][status.to_string()] = problem;
        }
        self
    }

    /// What generated clients call it, and what it does in a few words.
    pub fn named(mut self, name: &str, summary: &str) -> Self {
        self.description["operationId"] = name.into();
        self.description["summary"] = summary.into();
        self
    }

    /// Adds an optional header.
    pub fn header(self, name: &str, meaning: &str, schema: Value) -> Self {
        let header =
            json!({"name": name, "in": "header", "description": meaning, "schema": schema});
        self.parameter(header)
    }

    /// Adds an optional parameter to its query. Any that is not added is refused.
    pub fn query(self, name: &str, schema: Value) -> Self {
        self.parameter(json!({"name": name, "in": "query", "schema": schema}))
    }

    /// Adds any parameter, or replaces the one of the same name.
    pub fn parameter(mut self, parameter: Value) -> Self {
        let parameters = self.description["parameters"].as_array_mut().expect("made as an array");
        parameters.retain(|earlier| earlier["name"] != parameter["name"]);
        parameters.push(parameter);
        self
    }

    /// It needs a body of JSON.
    pub fn takes(mut self, schema: Value) -> Self {
        self = self.takes_as("application/json", schema);
        self.description["requestBody"]["required"] = true.into();
        self
    }

    /// It reads a body of the given media type.
    pub fn takes_as(mut self, media_type: &str, schema: Value) -> Self {
        self.description["requestBody"] = json!({"content": {media_type: {"schema": schema}}});
        self
    }

    /// What a 200 means, and its JSON.
    pub fn answers(self, meaning: &str, schema: Value) -> Self {
        self.answers_as(200, "application/json", meaning, schema)
    }

    /// Any other success.
    pub fn answers_as(
        mut self,
        status: u16,
        media_type: &str,
        meaning: &str,
        schema: Value,
    ) -> Self {
        let response = &mut self.description["responses"][status.to_string()];
        response["description"] = meaning.into();
        response["content"][media_type] = json!({"schema": schema});
        self
    }
}

/// Waits until the guard can judge, at the cost of the request's own time.
async fn await_guard(api: &ApiState, request: &mut Request) -> Result<(), ApiError> {
    let deadline =
        Instant::now() + Preferences::of(request.headers(), api.settings.request_timeout).wait;
    let detail = "this node has been away, and is asking what was revoked; retry, or use another";
    timeout_at(deadline, api.guard.ready()).await.map_err(|_| ApiError::unavailable(detail))?;
    // The later lines of a batch have not waited.
    if request.uri().path() != "/v1/batch" {
        let rest = format!("wait={}", (deadline - Instant::now()).as_secs_f64().max(0.001));
        request.headers_mut().append("prefer", rest.parse().expect("a number is plain text"));
    }
    Ok(())
}

/// Runs a handler, if the guard admits its request.
async fn guard<T: 'static>(
    api: Arc<ApiState>,
    mut request: Request,
    (need, checks): (Need, Arc<Checks>),
    handler: impl Handler<T, Arc<ApiState>>,
) -> Response {
    // Before the token, which another cluster would only call forged.
    if let Err(refusal) = checks.cluster.check(request.headers()) {
        return refusal.into_response();
    }
    if need != Need::Nothing
        && api.guard.ready().now_or_never().is_none()
        && let Err(refusal) = Box::pin(await_guard(&api, &mut request)).await
    {
        return refusal.into_response();
    }
    let is_multiplexed = request.version() >= Version::HTTP_2;
    let is_read = request.method().is_safe();
    let mut admitted = api.guard.admit(&request, need, checks.is_light);
    if admitted.as_ref().is_err_and(|refusal| refusal.code() == "bad_token") {
        match Box::pin(api.guard.has_refreshed_for(request.headers())).await {
            Ok(true) => admitted = api.guard.admit(&request, need, checks.is_light),
            Ok(false) => {}
            Err(refusal) => admitted = Err(refusal),
        }
    }
    if let Ok(Some((pass, _))) = &admitted
        && pass.is_early()
        && let Err(refusal) = Box::pin(pass.check_date(&api)).await
    {
        return refusal.into_response();
    }
    let (places, watch, outbox) = match admitted {
        Ok(admitted) => admitted.map_or_else(Default::default, |(pass, places)| {
            let watch = Visit::of(&request).watch(&pass);
            let outbox = Outbox::new(Arc::clone(Visit::of(&request)), pass.clone());
            request.extensions_mut().insert(pass);
            (places, watch, Some(outbox))
        }),
        Err(refusal) => return refusal.into_response(),
    };
    if let Err(refusal) = checks.parameters.check(request.uri()) {
        return refusal.into_response();
    }
    // A stranger must not use up what may be sampled.
    let span = Span::begin(&mut request, need != Need::Nothing);
    let (answer, is_counted) = (handler.call(request, api), places.are_counted());
    let answer = async { (answer.await, places) };
    // As a task, since hanging up must not free the places of a request that is still in the node's queues.
    let (mut response, places) = match is_counted {
        true => tokio::spawn(answer).await.expect("a panic ends the process"),
        false => answer.await,
    };
    if let Some(outbox) = outbox {
        response = outbox.send(response, is_read);
    }
    if let Some(span) = span {
        span.end(checks.path, &mut response);
    }
    if need == Need::Nothing {
        // Or another site could put the console in a frame, and steer the user's clicks.
        response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
    }
    let is_stream = response.size_hint().exact().is_none()
        && !response.headers().contains_key(header::CONTENT_LENGTH);
    if is_stream {
        // Or nginx would keep events and answers until its buffer is full.
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    }
    // HTTP/1.1 has one whole answer waiting on a connection at most, and connections are counted.
    if is_counted && (is_multiplexed || response.size_hint().exact().is_none()) {
        return response.map(|body| body::holding(body, (places, watch)));
    }
    response
}

/// The schema of a count, or of an id that is one.
pub fn number() -> Value {
    json!({"type": "integer", "minimum": 0})
}

/// The schema of any string.
pub fn text() -> Value {
    json!({"type": "string"})
}

/// The schema of an array.
pub fn list_of(items: Value) -> Value {
    json!({"type": "array", "items": items})
}

/// The schema of an object that has at least these members, given as an object of their schemas.
pub fn object(members: Value) -> Value {
    let names: Vec<&String> = members.as_object().expect("an object of schemas").keys().collect();
    json!({"type": "object", "required": names, "properties": members})
}

/// One of the schemas in `openapi.json`, beside this file.
pub fn shared(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}
