//! Stands in for the nodes' fronts, and passes the page's calls on over the client's own connections. So the profile's
//! key stays out of the browser, and the page works with a library that has no fronts.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{get, post};
use lanternfold_client::Client;
use lanternfold_protocol::messages::GetRoster;
use lanternfold_protocol::trust::{Pass, PublicKey};
use lanternfold_protocol::{Health, Peer, Refusal};

use crate::front::respond::{self, Rejection};
use crate::front::{Upload, check_version};
use crate::site::Site;

/// More than any node takes from a person.
const REQUEST_BYTES: usize = 64 << 20;

/// The page, signed in as the client is.
pub fn page(client: &Client) -> Result<Site> {
    let members = client.members();
    let mut site = Site::new(members.library, &members.signed)?;
    site.connect.clear();
    site.config["signIn"].take();
    site.config["via"] = "nodes/".into();
    site.config["role"] = if client.can_write() { "writer" } else { "reader" }.into();
    Ok(site)
}

/// The routes that [`page`] tells the page of.
pub fn router(client: Arc<Client>) -> Router {
    Router::new()
        .route("/nodes/{key}/v1/call", post(call))
        .route("/nodes/{key}/v1/alive", get(alive))
        .with_state(client)
}

async fn call(
    State(client): State<Arc<Client>>,
    Path(key): Path<PublicKey>,
    RawQuery(query): RawQuery,
    body: Body,
) -> Response {
    let mut upload = Upload::new(body);
    let read = async {
        check_version(query.as_deref())?;
        let pass = upload.length(Pass::MOST_BYTES).await?;
        upload.bytes(pass).await?;
        let length = upload.length(REQUEST_BYTES).await?;
        Ok::<_, Rejection>((upload.last_bytes(length).await?, peer(&client, key)?))
    };
    match read.await {
        Ok((request, peer)) => {
            let callee = peer.clone();
            // Only the node's own signs of life are passed on.
            let is_alive = move || peer.health().unheard < 2 * Health::BEAT;
            respond::stream(async move { callee.call_encoded(request).await }, is_alive, (), Arc::default())
        }
        Err(rejection) => upload.reject(rejection).await,
    }
}

async fn alive(State(client): State<Arc<Client>>, Path(key): Path<PublicKey>) -> StatusCode {
    let reply = async { peer(&client, key)?.call(GetRoster { newer_than: u64::MAX }).await };
    match reply.await {
        Err(Refusal::Unreachable | Refusal::Broken) => StatusCode::BAD_GATEWAY,
        _ => StatusCode::NO_CONTENT,
    }
}

fn peer(client: &Client, key: PublicKey) -> Result<Arc<Peer>, Refusal> {
    let members = client.members();
    members
        .relays
        .iter()
        .chain(&members.librarians)
        .find(|peer| peer.node.key == key)
        .cloned()
        .ok_or(Refusal::Unreachable)
}
