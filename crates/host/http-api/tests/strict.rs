//! No call ignores anything that it is sent. The requests are made from the API's description, so a new call is covered too.

use kelpie_stub_node::{Caller, Pretend};
use serde_json::{Map, Value, json};

const SECRET: &[u8] = b"secret";

/// Values that fit the schema. Between them they have every variant of every enum in it.
fn examples(description: &Value, schema: &Value) -> Vec<Value> {
    if let Some(name) = schema["$ref"].as_str() {
        return examples(description, description.pointer(&name[1..]).unwrap());
    }
    if let Some(variants) = schema["oneOf"].as_array() {
        return variants.iter().flat_map(|variant| examples(description, variant)).collect();
    }
    if let Some(words) = schema["enum"].as_array() {
        return words.clone();
    }
    match schema["type"].as_str().or(schema["type"][0].as_str()).unwrap() {
        "object" if schema["properties"].is_null() => vec![json!({})],
        "object" => {
            let fields = schema["properties"].as_object().unwrap().iter();
            let fields: Vec<_> = fields.map(|(name, field)| (name, examples(description, field))).collect();
            let example = |nth: usize| {
                let pick = |(name, values): &(&String, Vec<Value>)| {
                    (name.to_string(), values[nth.min(values.len() - 1)].clone())
                };
                Value::Object(fields.iter().map(pick).collect())
            };
            (0..fields.iter().map(|(_, values)| values.len()).max().unwrap()).map(example).collect()
        }
        "array" => vec![json!([])],
        "string" => vec![json!("a")],
        "integer" => vec![json!(512)],
        "boolean" => vec![json!(false)],
        "null" => vec![Value::Null],
        other => panic!("no example of {other}"),
    }
}

/// The JSON pointer of each object in a value.
fn objects(value: &Value, at: String) -> Vec<String> {
    let Some(fields) = value.as_object() else { return Vec::new() };
    let inner = fields.iter().flat_map(|(name, field)| objects(field, format!("{at}/{name}")));
    inner.chain([at.clone()]).collect()
}

#[test]
fn every_call_refuses_and_names_an_unknown_parameter_or_field_at_any_depth() {
    let (node, _server, address) = Pretend::serve("127.0.0.1:0", SECRET);
    let caller = Caller::new(&address, SECRET);
    let description: Value = serde_json::from_str(&kelpie_http_api::openapi()).unwrap();
    let (mut refused, mut accepted) = (0, Vec::new());
    for (path, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let (method, path) = (method.to_uppercase(), path.replace(['{', '}'], ""));
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let needed = parameters.filter(|it| it["in"] == "query" && it["required"] == true);
            let query: String = needed.map(|it| format!("{}=0&", it["name"].as_str().unwrap())).collect();
            let bodies = match &operation["requestBody"]["content"]["application/json"]["schema"] {
                Value::Null => vec![Value::Object(Map::new())],
                schema => examples(&description, schema),
            };
            let mut expect_refusal = |target: &str, body: &Value, is_named: bool| {
                let (status, reply) = caller.call(&method, target, &body.to_string());
                let is_clear = !is_named || reply.contains("misspelt");
                assert!(status == 400 && is_clear, "{method} {target} {body}: {status} {reply}");
                refused += 1;
            };
            expect_refusal(&format!("{path}?{query}misspelt=1"), &bodies[0], true);
            for body in bodies {
                for pointer in objects(&body, String::new()) {
                    let mut spoilt = body.clone();
                    let fields = spoilt.pointer_mut(&pointer).unwrap().as_object_mut().unwrap();
                    // A second key beside a command's name is no field, and is reported by its place.
                    let is_variant =
                        fields.len() == 1 && (pointer == "/command" || fields.values().all(Value::is_object));
                    fields.insert("misspelt".into(), 1.into());
                    // Any word may be a label's key, so there it is the value that is refused.
                    let is_named = method == "POST" && !is_variant && !pointer.ends_with("/labels");
                    expect_refusal(&format!("{path}?{query}"), &spoilt, is_named);
                }
                if method == "POST" && !path.ends_with("transfer") {
                    accepted.push((format!("{path}?{query}"), body));
                }
            }
        }
    }
    assert!(refused > 100, "only {refused} requests were tried");
    assert_eq!(node.state().executed, 0);
    assert_eq!(node.state().administered, []);
    for (target, body) in accepted {
        let (status, reply) = caller.call("POST", &target, &body.to_string());
        // Its ticket is made up, which is judged only once the whole body has been understood.
        assert!(status != 400 || reply.contains("wrong_ticket"), "{target} {body}: {reply}");
    }
}

#[test]
fn an_unknown_field_is_refused_with_its_name_and_advice() {
    let (_node, _server, address) = Pretend::serve("127.0.0.1:0", SECRET);
    let caller = Caller::new(&address, SECRET);
    let cases = [
        ("commands", json!({"set_limits": {"limits": {"iop": 5, "burst_seconds": 1}}}), "limits.iop"),
        (
            "commands",
            json!({"create": {"size": 512, "cache": "writeback"}}),
            "/openapi.json lists the fields",
        ),
        ("reservation", json!({"migrate": {"to": "n1", "force": true}}), "/openapi.json lists the fields"),
    ];
    for (path, command, words) in cases {
        let ticket: Value = serde_json::from_str(&caller.call("POST", "/v1/disks/a/ticket", "").1).unwrap();
        let body = json!({"command": command, "ticket": ticket}).to_string();
        let (status, reply) = caller.call("POST", &format!("/v1/disks/a/{path}"), &body);
        assert!(status == 400 && reply.contains(words), "{body}: {reply}");
    }
}
