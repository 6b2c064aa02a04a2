//! A route: its path, who may use it, its handler and its description, all in one place.
//!
//! The router and `/openapi.json` are both made from [`Route`]s, and the test that tries every route
//! with every wrong token reads that document. So nothing can be served that is not guarded, described
//! and tried.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::{HeaderValue, Method, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};
use crank_trust::Need;
use serde_json::{Value, json};

use super::guard::Visit;
use super::trace_context::Span;
use super::{Door, body};

/// Parameters of these names are numbers, in whichever path they stand.
const NUMBERED: [&str; 3] = ["kernel", "node", "batch"];

/// What any route may answer: it was refused, or its outcome is unknown.
const PROBLEMS: [u16; 9] = [400, 401, 403, 404, 409, 413, 429, 503, 504];

/// One method on one path.
pub struct Route {
    pub method: Method,
    pub path: &'static str,
    pub handler: MethodRouter<Arc<Door>>,
    /// Its operation object in OpenAPI.
    pub description: Value,
}

impl Route {
    pub fn get<T: 'static>(path: &'static str, need: Need, by: impl Handler<T, Arc<Door>>) -> Self {
        Self::new(Method::GET, path, need, by)
    }

    pub fn post<T: 'static>(
        path: &'static str,
        need: Need,
        by: impl Handler<T, Arc<Door>>,
    ) -> Self {
        Self::new(Method::POST, path, need, by)
    }

    /// The handler runs only for those who meet the need, and may ask for their [`Pass`](super::Pass).
    pub fn new<T: 'static>(
        method: Method,
        path: &'static str,
        need: Need,
        handler: impl Handler<T, Arc<Door>>,
    ) -> Self {
        let guarded =
            move |State(door): State<Arc<Door>>, request| guard(door, request, need, handler);
        let filter = MethodFilter::try_from(method.clone()).expect("a common method");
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
        Self { method, path, handler: on(filter, guarded), description }.fails_with(&PROBLEMS)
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

    /// Adds an optional parameter to its query.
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
        self.description["responses"][status.to_string()] =
            json!({"description": meaning, "content": {media_type: {"schema": schema}}});
        self
    }
}

/// Runs a handler, if the guard admits its request.
async fn guard<T: 'static>(
    door: Arc<Door>,
    mut request: Request,
    need: Need,
    handler: impl Handler<T, Arc<Door>>,
) -> Response {
    if need != Need::Nothing {
        door.guard.ready().await;
    }
    let span = Span::begin(&request);
    let is_multiplexed = request.version() >= Version::HTTP_2;
    let (places, watch) = match door.guard.admit(&request, need) {
        Ok(admitted) => admitted.map_or_else(Default::default, |(pass, places)| {
            let watch = Visit::of(&request).watch(&pass);
            request.extensions_mut().insert(pass);
            (places, watch)
        }),
        Err(refusal) => return refusal.into_response(),
    };
    let (answer, is_counted) = (handler.call(request, door), places.are_counted());
    let answer = async { (answer.await, places) };
    // As a task, since hanging up must not free the places of a request that is still in the node's queues.
    let (mut response, places) = match is_counted {
        true => tokio::spawn(answer).await.expect("a panic ends the process"),
        false => answer.await,
    };
    if let Some(span) = span {
        span.end(&mut response);
    }
    if need == Need::Nothing {
        // Or another site could put the console in a frame, and steer the user's clicks.
        response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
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
