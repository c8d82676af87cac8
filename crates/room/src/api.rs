//! The routes of `docs/openapi.yaml`.

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::extract::rejection::{BytesRejection, JsonRejection};
use axum::handler::Handler;
use axum::http::Method;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, on};
use axum::{Extension, Json, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use lanternfold_client::search::{Cursor, SearchRequest, Years};
use lanternfold_client::{About, Class, Date, EarlierDetails, Error, Fields, FixedDelay, Form, Name, Retrieved};
use lanternfold_text::split_citations;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::backend::Backend;
use crate::exact::{IfMatch, NoParameters, Parameters, WholeBody, one_name, several_names};
use crate::library::MoveOrder;
use crate::problem::{Kind, Problem};
use crate::{pace, tag};

pub const OPENAPI: &str = include_str!("../../../docs/openapi.yaml");
const MAX_RESULTS: usize = 1000;
const MAX_NAMES_AT_ONCE: usize = 16;
/// Enough for the longest list of names, however small a library's slots are.
const NAMES_LIMIT_BYTES: usize = 64 << 10;

type Route = (Method, &'static str, MethodRouter);

/// A list, where a router would do, so that a test can hold the description against it.
pub fn routes() -> [Route; 12] {
    fn route<T: 'static>(method: Method, path: &'static str, handler: impl Handler<T, ()>) -> Route {
        (method.clone(), path, on(method.try_into().expect("a standard method"), handler))
    }
    [
        route(Method::GET, "/v1/search", search),
        route(Method::GET, "/v1/search/text", search_text),
        route(Method::GET, "/v1/search/citing", search_citing),
        route(Method::GET, "/v1/document", get),
        route(Method::PUT, "/v1/document", put),
        route(Method::DELETE, "/v1/document", delete),
        route(Method::POST, "/v1/move", move_all),
        route(Method::POST, "/v1/retrievals", get_several.layer(DefaultBodyLimit::max(NAMES_LIMIT_BYTES))),
        route(Method::GET, "/v1/status", status),
        route(Method::GET, "/v1/overview", overview),
        route(Method::POST, "/v1/refresh", refresh),
        route(Method::GET, "/v1/openapi.yaml", async |_: NoParameters| ([(CONTENT_TYPE, "application/yaml")], OPENAPI)),
    ]
}

/// The routes, each below `root`.
pub fn router(root: &str, backend: Arc<Backend>, body_bytes: usize) -> Router {
    let add = |router: Router, (_, path, handler): Route| router.route(&format!("{root}{path}"), handler);
    routes()
        .into_iter()
        .fold(Router::new(), add)
        .layer(DefaultBodyLimit::max(body_bytes))
        .route_layer(axum::middleware::from_fn_with_state(backend, crate::scope::choose))
        .route_layer(axum::middleware::from_fn_with_state(pace::Quiet::default(), pace::keep))
}

type Body = Result<Bytes, BytesRejection>;
type Reply = Result<Response, Problem>;

/// Whether `q` is there is the caller's choice of a search or a list. What it holds, even nothing, is secret.
#[derive(Deserialize)]
struct Words {
    q: Option<String>,
}

async fn search(
    Extension(backend): Extension<Arc<Backend>>,
    query: Parameters<SearchRequest>,
    words: Parameters<Words>,
) -> Reply {
    let mut query = query.0;
    query.limit = query.limit.min(MAX_RESULTS);
    let (delay, page) = if words.0.q.is_some() { backend.search(query).await? } else { backend.list(query).await? };
    Ok(pace::within(delay, Json(page)))
}

async fn search_text(Extension(backend): Extension<Arc<Backend>>, query: Parameters<SearchRequest>) -> Reply {
    search_index(backend, About::Words, query.0).await
}

async fn search_index(backend: Arc<Backend>, about: About, query: SearchRequest) -> Reply {
    let (limit, found) = (query.limit, backend.search_text(about, query).await?);
    let reply = match found {
        Ok(found) if found.lacks_cited => Err(missing(found.page.snapshot)),
        found => found.map(Json).map_err(Problem::from),
    };
    Ok(pace::within(FixedDelay::for_passing_on().with_text_results(limit, Form::Json), reply))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Cited {
    #[serde(deserialize_with = "one_name")]
    name: Name,
    #[serde(default)]
    everybodys: bool,
    court: Option<String>,
    year: Option<Years>,
    after: Option<Cursor>,
    #[serde(default)]
    offset: usize,
    limit: Option<usize>,
}

async fn search_citing(Extension(backend): Extension<Arc<Backend>>, cited: Parameters<Cited>) -> Reply {
    let (Cited { name, everybodys, court, year: years, after, offset, limit }, usual) =
        (cited.0, SearchRequest::default());
    let query = SearchRequest { court, years, after, offset, limit: limit.unwrap_or(usual.limit), ..usual };
    search_index(backend, About::citing(name, everybodys), query).await
}

/// A stray parameter may be the rest of a name whose `&` was not escaped.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    #[serde(deserialize_with = "one_name")]
    name: Name,
    /// The slots of a long retrieval.
    long: Option<usize>,
}

/// Always whole and always as plain bytes, so that no browser shows it, runs it or comes back for ranges of it.
async fn get(Extension(backend): Extension<Arc<Backend>>, document: Parameters<Document>) -> Reply {
    let Document { name, long, .. } = document.0;
    let class = long.map_or(Some(Class::Plain), Class::long);
    let class = class.ok_or_else(|| Problem::new(Kind::BadInput, Class::CHOICES))?;
    let (delay, mut outcomes) = backend.get_all(vec![name], class).await?;
    let headers = [(CONTENT_TYPE, "application/octet-stream"), (CONTENT_DISPOSITION, "attachment")];
    let reply = found(outcomes.remove(0)).map(|(snapshot, bytes)| {
        (headers, tag::header(backend.just_seen(snapshot)), [("lanternfold-snapshot", snapshot)], bytes)
    });
    Ok(pace::within(delay, reply))
}

fn found(retrieved: Result<Retrieved, Error>) -> Result<(u64, Vec<u8>), Problem> {
    let Retrieved { snapshot, bytes, .. } = retrieved?;
    bytes.map(|bytes| (snapshot, bytes)).ok_or_else(|| missing(snapshot))
}

fn missing(snapshot: u64) -> Problem {
    Problem::new(Kind::NotFound, format!("The library holds no document of this name at snapshot {snapshot}."))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Names {
    #[serde(deserialize_with = "several_names")]
    names: Vec<Name>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Outcome {
    Verified {
        name: Name,
        snapshot: u64,
        base64: String,
    },
    Failed {
        name: Name,
        #[serde(flatten)]
        problem: Problem,
    },
}

async fn get_several(
    Extension(backend): Extension<Arc<Backend>>,
    _: NoParameters,
    names: Result<Json<Names>, JsonRejection>,
) -> Reply {
    let names = names?.0.names;
    if names.len() > MAX_NAMES_AT_ONCE {
        return Err(Problem::new(Kind::BadInput, format!("Ask for at most {MAX_NAMES_AT_ONCE} names at once.")));
    }
    let outcome = |(retrieved, name)| match found(retrieved) {
        Ok((snapshot, bytes)) => Outcome::Verified { name, snapshot, base64: BASE64_STANDARD.encode(bytes) },
        Err(problem) => Outcome::Failed { name, problem },
    };
    let (delay, outcomes) = backend.get_all(names.clone(), Class::Plain).await?;
    let outcomes = Vec::from_iter(outcomes.into_iter().zip(names).map(outcome));
    Ok(pace::within(delay, Json(json!({ "documents": outcomes }))))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Upload {
    #[serde(deserialize_with = "one_name")]
    name: Name,
    replace: Option<bool>,
    #[serde(default)]
    clear_details: bool,
    #[serde(default)]
    keep_details: bool,
    title: Option<String>,
    #[serde(default)]
    citations: String,
    docket: Option<String>,
    court: Option<String>,
    date: Option<Date>,
    custom: Option<String>,
}

async fn put(
    Extension(backend): Extension<Arc<Backend>>,
    upload: Parameters<Upload>,
    IfMatch(seen): IfMatch,
    _: WholeBody,
    body: Body,
) -> Reply {
    let Upload { name, replace, clear_details, keep_details, title, citations, docket, court, date, custom } = upload.0;
    let given =
        Fields { title, citations: split_citations(&citations), docket, court, date, custom: Vec::from_iter(custom) };
    let earlier = match (clear_details, keep_details) {
        (false, false) => EarlierDetails::KeepIfSame,
        (true, false) => EarlierDetails::Clear,
        (false, true) => EarlierDetails::Keep,
        (true, true) => return Err(Problem::new(Kind::BadInput, "Give clear_details or keep_details, not both.")),
    };
    let (receipt, cautions) = backend.put(name, body?, given, earlier, replace.unwrap_or(true), seen).await?;
    let mut reply = json!(receipt);
    if !cautions.is_empty() {
        reply["cautions"] = cautions.iter().map(|code| json!({ "code": code, "message": code.to_string() })).collect();
    }
    Ok((tag::header(backend.just_seen(receipt.snapshot)), Json(reply)).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Deletion {
    #[serde(deserialize_with = "one_name")]
    name: Name,
}

async fn delete(
    Extension(backend): Extension<Arc<Backend>>,
    document: Parameters<Deletion>,
    IfMatch(seen): IfMatch,
) -> Reply {
    let receipt = backend.delete(document.0.name, seen).await?;
    if receipt.existed { Ok(Json(receipt).into_response()) } else { Err(missing(receipt.snapshot)) }
}

async fn move_all(
    Extension(backend): Extension<Arc<Backend>>,
    order: Parameters<MoveOrder>,
    IfMatch(seen): IfMatch,
) -> Reply {
    match backend.move_all(order.0, seen).await? {
        moved if moved.existed => Ok((tag::header(backend.just_seen(moved.snapshot)), Json(moved)).into_response()),
        _ => Err(Problem::new(Kind::NotFound, "The library holds no document of this name, or under this prefix.")),
    }
}

async fn overview(Extension(backend): Extension<Arc<Backend>>, _: NoParameters) -> Reply {
    Ok(Json(backend.overview()).into_response())
}

async fn status(Extension(backend): Extension<Arc<Backend>>, _: NoParameters) -> Reply {
    Ok(Json(backend.status().await?).into_response())
}

async fn refresh(Extension(backend): Extension<Arc<Backend>>, _: NoParameters) -> Reply {
    backend.refresh().await?;
    Ok(Json(backend.overview()).into_response())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::Value;

    use super::*;

    #[test]
    fn the_description_lists_exactly_the_routes() {
        let description: Value = yaml_serde::from_str(OPENAPI).unwrap();
        let mut described = BTreeSet::new();
        for (path, item) in description["paths"].as_object().unwrap() {
            let methods = item.as_object().unwrap().keys().filter(|key| *key != "parameters");
            described.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
        }
        assert_eq!(described, routes().map(|(method, path, _)| format!("{method} {path}")).into());
    }
}
