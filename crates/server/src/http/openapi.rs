//! `/openapi.json`: what every [`Route`] says of itself, and a path for each public method and view of
//! the deployed apps. `openapi.json` beside this file has the parts that routes share.

use axum::Json;
use axum::extract::State;
use crank_abi::{Access, Manifest, Method, MethodKind};
use crank_trust::Need;
use serde_json::{Map, Value, json};

use super::Shared;
use super::actors::ANY_ACTOR;
use super::route::Route;

const FIXED: &str = include_str!("openapi.json");

pub fn routes() -> Vec<Route> {
    vec![
        Route::get("/openapi.json", Need::Token, describe)
            .named("openapi", "Describe the API and the deployed apps")
            .answers("This document.", json!({"type": "object"})),
    ]
}

async fn describe(State(api): Shared) -> Json<Value> {
    // The fixed routes are worth having even while no kernel can list the apps.
    let known = api.catalog.latest().await.unwrap_or_default();
    Json(document(known.apps.iter().map(|app| &app.manifest)))
}

fn document<'a>(apps: impl Iterator<Item = &'a Manifest>) -> Value {
    let mut document: Value = serde_json::from_str(FIXED).expect("a test has parsed it");
    document["info"]["version"] = env!("CARGO_PKG_VERSION").into();
    for Route { method, path, description, .. } in super::routes() {
        document["paths"][path.replace('*', "")][method.as_str().to_lowercase()] = description;
    }
    let mut tags = Vec::new();
    for (app, actor_type) in apps.flat_map(|app| app.types.iter().map(move |it| (app, it))) {
        let app = json!({"name": app.name, "version": app.version});
        tags.push(json!({"name": actor_type.name, "description": actor_type.docs, "x-app": app}));
        for method in actor_type.methods.iter().filter(|method| method.access == Access::Public) {
            add(&mut document, &actor_type.name, method);
        }
    }
    document["tags"] = tags.into();
    widen_integers(&mut document);
    document
}

/// Adds a copy of the operation on any actor, narrowed to one method.
fn add(document: &mut Value, actor_type: &str, method: &Method) {
    let name = format!("{actor_type}.{}", method.name);
    let argument = add_schema(document, &format!("{name}.argument"), &method.argument_schema);
    let result = add_schema(document, &format!("{name}.result"), &method.result_schema);

    let verb = if method.kind == MethodKind::View { "get" } else { "post" };
    let mut operation = document["paths"][ANY_ACTOR][verb].clone();
    let parameters = operation["parameters"].as_array_mut().expect("every route has them");
    parameters.retain(|parameter| parameter["name"] != "type" && parameter["name"] != "name");
    match (method.kind, argument) {
        (MethodKind::View, Some(argument)) => {
            let args = parameters.iter_mut().find(|parameter| parameter["name"] == "args");
            args.expect("a read has it")["content"]["application/json"]["schema"] = argument
        }
        (MethodKind::View, None) => parameters.retain(|parameter| parameter["name"] != "args"),
        (_, Some(argument)) => {
            operation["requestBody"]["content"]["application/json"]["schema"] = argument
        }
        (_, None) => _ = operation.as_object_mut().expect("a route is one").remove("requestBody"),
    }
    // A copy, since generators mistype a member that `allOf` narrows.
    let mut answer = document["components"]["schemas"]["Answer"].clone();
    answer["required"].as_array_mut().expect("it has a kernel").push("result".into());
    answer["properties"]["result"] = result.unwrap_or(json!({}));
    let contents = operation["responses"]["200"]["content"].as_object_mut();
    contents.expect("it answers").values_mut().for_each(|it| it["schema"] = answer.clone());
    operation["summary"] = name.as_str().into();
    operation["operationId"] = name.into();
    operation["description"] = method.docs.as_str().into();
    operation["tags"] = json!([actor_type]);
    document["paths"][format!("/v1/actors/{actor_type}/{{id}}/{}", method.name)] =
        json!({verb: operation});
}

/// Files an app's schema under `name`, and each of its definitions beside it, since generators look
/// nowhere else. Returns a reference to it, unless it allows only null.
fn add_schema(document: &mut Value, name: &str, schema: &str) -> Option<Value> {
    let place = format!("#/components/schemas/{name}");
    let mut schema = serde_json::from_str(schema).unwrap_or(json!({}));
    if schema["type"] == "null" {
        return None;
    }
    for_each_object(&mut schema, &mut |members| {
        if let Some(Value::String(reference)) = members.get_mut("$ref")
            && let Some(part) = reference.strip_prefix('#')
        {
            *reference = place.clone() + &part.replacen("/$defs/", ".", 1);
        }
    });
    let schemas = &mut document["components"]["schemas"];
    if let Some(Value::Object(definitions)) =
        schema.as_object_mut().and_then(|it| it.remove("$defs"))
    {
        for (part, definition) in definitions {
            schemas[format!("{name}.{part}")] = definition;
        }
    }
    schemas[name] = schema;
    Some(json!({"$ref": place}))
}

/// Generators give an integer 32 bits, unless its format is exactly `int64`.
fn widen_integers(document: &mut Value) {
    for_each_object(document, &mut |members| {
        let is_integer = match members.get("type") {
            Some(Value::Array(types)) => types.contains(&"integer".into()),
            only => only.is_some_and(|it| it == "integer"),
        };
        if is_integer && members.get("format").is_none_or(|it| it != "int32") {
            members.insert("format".into(), "int64".into());
        }
    });
}

fn for_each_object(value: &mut Value, change: &mut impl FnMut(&mut Map<String, Value>)) {
    match value {
        Value::Object(members) => {
            change(members);
            members.values_mut().for_each(|member| for_each_object(member, change));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| for_each_object(item, change)),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use crank_abi::{ActorType, Vats};

    use super::*;

    #[test]
    fn every_route_has_a_name_of_its_own_and_says_what_it_answers() {
        let mut names = std::collections::BTreeSet::new();
        for Route { path, description, .. } in crate::http::routes() {
            let name = description["operationId"].as_str().map(str::to_owned);
            assert!(name.is_some_and(|name| names.insert(name)), "{path}");
            let mut statuses = description["responses"].as_object().unwrap().keys();
            assert!(statuses.any(|status| status.starts_with('2')), "{path}");
        }
    }

    #[test]
    fn public_methods_are_listed_and_every_reference_leads_somewhere() {
        let schema =
            r##"{"items": {"$ref": "#/$defs/Leg"}, "$defs": {"Leg": {"type": "integer"}}}"##;
        let method = |name: &str, kind, access| Method {
            name: name.to_owned(),
            docs: String::new(),
            kind,
            access,
            grants: Vec::new(),
            argument_schema: schema.to_owned(),
            result_schema: "not JSON".to_owned(),
        };
        let methods = vec![
            method("open", MethodKind::Update, Access::Public),
            method("hold", MethodKind::Update, Access::Internal),
            method("balance", MethodKind::View, Access::Public),
        ];
        let (name, docs, state_schema) = ("firm".to_owned(), String::new(), String::new());
        let (vats, (maps, migrations, retired)) = (Vats::OneEach, Default::default());
        let firm = ActorType {
            name,
            docs,
            vats,
            beside: None,
            escrow: None,
            moved_by: Vec::new(),
            state_schema,
            methods,
            maps,
            migrations,
            retired,
        };
        let app = Manifest { name: "bank".into(), version: "1".into(), types: vec![firm] };
        let document = document([&app].into_iter());

        let paths = &document["paths"];
        assert!(paths["/v1/actors/firm/{id}/open"]["post"].is_object());
        assert!(paths["/v1/actors/firm/{id}/balance"]["get"].is_object());
        assert!(paths["/v1/actors/firm/{id}/hold"].is_null());
        for rest in document.to_string().split(r##""$ref":"#"##).skip(1) {
            let (pointer, _) = rest.split_once('"').unwrap();
            assert!(document.pointer(pointer).is_some(), "{pointer}");
        }
    }
}
