//! A route: its path, who may use it, its handler and its description, all in one place.
//!
//! The router and `/openapi.json` are both made from [`Route`]s, and the test that tries every route
//! with every wrong token reads that document. So nothing can be served that is not guarded, described
//! and tried.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::Method;
use axum::response::IntoResponse;
use axum::routing::{MethodFilter, MethodRouter, on};
use crank_trust::Need;
use serde_json::{Value, json};

use super::Door;

/// Parameters of these names are numbers, in whichever path they stand.
const NUMBERED: [&str; 3] = ["kernel", "node", "batch"];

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
        let guarded = move |State(door): State<Arc<Door>>, mut request: Request| async move {
            match door.guard.admit(&request, need) {
                Ok(pass) => {
                    request.extensions_mut().insert(pass);
                    handler.call(request, door).await
                }
                Err(refusal) => refusal.into_response(),
            }
        };
        let filter = MethodFilter::try_from(method.clone()).expect("a common method");
        let names = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let parameter = |name: &str| {
            let schema = if NUMBERED.contains(&name) { number() } else { text() };
            json!({"name": name.trim_matches('*'), "in": "path", "required": true, "schema": schema})
        };
        let description = json!({
            "parameters": names.map(parameter).collect::<Value>(),
            "responses": {"default": {"$ref": "#/components/responses/Problem"}},
            "security": if need == Need::Nothing { json!([]) } else { json!([{"token": []}]) },
            "x-roles": need.roles(),
        });
        Self { method, path, handler: on(filter, guarded), description }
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

    /// Any other success. Problems need no mention.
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
