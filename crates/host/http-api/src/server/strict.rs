//! Refuses whatever a request says that the node would otherwise ignore. A misspelt `iops` would leave a disk uncapped.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, MatchedPath, Request, State};
use axum::http::Method;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use kelpie_client::Fault;
use serde::de::DeserializeOwned;
use utoipa::openapi::OpenApi;
use utoipa::openapi::path::{Operation, ParameterIn};

use super::rejection::Rejection;

/// A refusal repeats enough of a name to find it by.
const ECHO_LENGTH_MAX: usize = 100;

/// What each operation takes, by its path and method. It is read from the API's description, so that no handler
/// can forget to check.
pub(super) struct Operations(BTreeMap<(String, String), Inputs>);

struct Inputs {
    parameters: Vec<String>,
    has_body: bool,
}

#[derive(serde::Deserialize)]
struct Nothing {}

impl Operations {
    pub fn of(description: &OpenApi) -> Self {
        let mut operations = BTreeMap::new();
        for (path, item) in &description.paths.paths {
            for (method, operation) in [(Method::GET, &item.get), (Method::POST, &item.post)] {
                operations
                    .extend(operation.iter().map(|it| ((path.clone(), method.to_string()), Inputs::of(it))));
            }
        }
        Self(operations)
    }
}

impl Inputs {
    fn of(operation: &Operation) -> Self {
        let in_query =
            operation.parameters.iter().flatten().filter(|it| it.parameter_in == ParameterIn::Query);
        Self {
            parameters: in_query.map(|parameter| parameter.name.clone()).collect(),
            has_body: operation.request_body.is_some(),
        }
    }
}

/// The layer that checks the names of query parameters, and that a body is wanted.
pub(super) async fn check(
    State(operations): State<Arc<Operations>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    // Otherwise the path doesn't take that method, and the router says so.
    let Some(inputs) = operations.0.get(&(path.as_str().into(), method.to_string())) else {
        return Ok(next.run(request).await);
    };
    let (mut head, body) = request.into_parts();
    let Query(given) = Query::<Vec<(String, String)>>::from_request_parts(&mut head, &()).await?;
    if let Some((name, _)) = given.iter().find(|(name, _)| !inputs.parameters.contains(name)) {
        let known = if inputs.parameters.is_empty() { "none".into() } else { inputs.parameters.join(", ") };
        return Err(unknown("query parameter", name, &format!("this call takes {known}")).into());
    }
    if inputs.has_body || body.is_end_stream() {
        return Ok(next.run(Request::from_parts(head, body)).await);
    }
    // Many clients send an empty object with every POST. The guard has read their bodies by now.
    if head.method != Method::POST {
        return Err(Fault::Malformed { why: "this call takes no body".into() }.into());
    }
    let bytes = Bytes::from_request(Request::new(body), &()).await.map_err(malformed)?;
    parse::<Option<Nothing>>(&bytes)?;
    Ok(next.run(Request::from_parts(head, Default::default())).await)
}

/// A request's query parameters.
pub(super) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Rejection;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Rejection> {
        let query = axum::extract::Query::try_from_uri(&head.uri);
        query.map(|query| Self(query.0)).map_err(|rejection| malformed(rejection.body_text()).into())
    }
}

/// A request's JSON body, in which every field at every depth is known.
pub(super) struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Rejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, Rejection> {
        Ok(Self(parse(&Bytes::from_request(request, state).await.map_err(malformed)?)?))
    }
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Fault> {
    let (mut reader, mut first_unknown) = (serde_json::Deserializer::from_slice(json), None);
    let parsed = serde_ignored::deserialize(&mut reader, |path| {
        // The library marks each step into an `Option` or a variant with `?`.
        first_unknown.get_or_insert_with(|| path.to_string().replace("?.", ""));
    });
    // Before any other complaint, since a field that is missing has most likely been misspelt.
    if let Some(path) = first_unknown {
        return Err(unknown("field", &path, "/openapi.json lists the fields"));
    }
    parsed.and_then(|value| reader.end().map(|()| value)).map_err(malformed)
}

fn unknown(kind: &str, name: &str, advice: &str) -> Fault {
    let name = name.chars().take(ECHO_LENGTH_MAX).collect();
    Fault::UnknownInput { kind: kind.into(), name, advice: advice.into() }
}

fn malformed(why: impl ToString) -> Fault {
    Fault::Malformed { why: why.to_string() }
}
