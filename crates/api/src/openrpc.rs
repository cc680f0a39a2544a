//! Generates `docs/openrpc.json` from the Rust types.

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};

use crate::methods::{describe_other_methods, describe_read_methods};
use crate::{ErrorCode, Method, ReadOptions, RpcError, ServedResponse, ServerMessage};

/// Lists the fields of `P` as parameters.
fn describe_params<P: JsonSchema>(generator: &mut SchemaGenerator) -> Vec<Value> {
    let schema = P::json_schema(generator).to_value();
    let is_required =
        |name: &str| schema["required"].as_array().is_some_and(|names| names.contains(&name.into()));
    let fields = schema["properties"].as_object().into_iter().flatten();
    let mut params: Vec<_> = fields
        .map(|(name, field)| json!({ "name": name, "required": is_required(name), "schema": field }))
        .collect();
    // OpenRPC lists required parameters first.
    params.sort_by_key(|param| param["required"] == false);
    params
}

pub(crate) fn describe_method<M: Method>(generator: &mut SchemaGenerator) -> Value {
    json!({
        "name": M::NAME,
        "summary": M::json_schema(generator).get("description"),
        "paramStructure": "by-name",
        "params": describe_params::<M>(generator),
        "result": { "name": "response", "schema": ServedResponse::<M::Output>::json_schema(generator) },
    })
}

/// Builds the OpenRPC document. The schemas `RpcError` and `ServerMessage` describe errors and notifications.
pub fn build_openrpc_document() -> Value {
    let settings =
        SchemaSettings::draft07().with(|settings| settings.definitions_path = "/components/schemas".into());
    let generator = &mut settings.into_generator();
    let mut methods = describe_other_methods(generator);
    for mut method in describe_read_methods(generator) {
        method["params"]
            .as_array_mut()
            .expect("params is a list")
            .extend(describe_params::<ReadOptions>(generator));
        methods.push(method);
    }
    generator.subschema_for::<RpcError>();
    generator.subschema_for::<ServerMessage>();
    let errors = ErrorCode::ALL
        .iter()
        .map(|(code, message)| (code.to_string(), json!({ "code": *code as i32, "message": message })));
    let mut document = json!({
        "openrpc": "1.3.2",
        "info": { "title": "Mesa JSON-RPC API", "version": env!("CARGO_PKG_VERSION") },
        "methods": methods,
        "components": { "schemas": generator.take_definitions(true), "errors": errors.collect::<serde_json::Map<_, _>>() },
    });
    replace_integer_formats(&mut document);
    document
}

/// Turns each format such as `uint32`, which JSON Schema does not define and strict validators refuse, into a maximum.
fn replace_integer_formats(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            let format = fields.get("format").and_then(Value::as_str);
            if let Some(format) = format.filter(|format| format.trim_start_matches('u').starts_with("int")) {
                let maximum = (format == "uint32").then_some(u32::MAX);
                fields.remove("format");
                fields.extend(maximum.map(|maximum| ("maximum".into(), maximum.into())));
            }
            fields.values_mut().for_each(replace_integer_formats);
        }
        Value::Array(items) => items.iter_mut().for_each(replace_integer_formats),
        _ => {}
    }
}
