//! The parameters `collection` and `everybody`, which every route takes.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;

use crate::backend::Backend;
use crate::exact::Parameters;
use crate::problem::{Kind, Problem};

#[derive(Deserialize)]
struct Scope {
    collection: Option<String>,
    #[serde(default)]
    everybody: bool,
}

/// Takes them out of the query, and gives the route the backend of that collection.
pub async fn choose(State(backend): State<Arc<Backend>>, request: Request, route: Next) -> Result<Response, Problem> {
    let (mut parts, body) = request.into_parts();
    let Parameters(Scope { collection, everybody }) = Parameters::from_request_parts(&mut parts, &()).await?;
    let rest = parts.uri.query().unwrap_or_default().split('&');
    let rest = rest.filter(|pair| !pair.starts_with("collection=") && !pair.starts_with("everybody="));
    let uri = format!("{}?{}", parts.uri.path(), Vec::from_iter(rest).join("&"));
    parts.uri = uri.parse().expect("it is made of a valid one's parts");
    parts.extensions.insert(match (collection, everybody) {
        (Some(_), true) => return Err(Problem::new(Kind::BadInput, "Give collection or everybody, not both.")),
        (Some(title), false) => backend.within(title),
        (None, true) => backend.for_everybody(),
        (None, false) => backend,
    });
    Ok(route.run(Request::from_parts(parts, body)).await)
}
