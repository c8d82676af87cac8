//! The state of every node, as each one tells it.

use std::time::Duration;

use futures::future::join_all;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{GetStatus, State, Status};
use lanternfold_trust::Role;
use serde::Serialize;
use tokio::time::timeout;

use crate::{Client, Error};

#[derive(Clone, Debug, Serialize)]
pub struct LibraryStatus {
    pub name: String,
    /// The newest that any server has.
    pub snapshot: u64,
    /// How many more servers the worst cell can lose. Below zero, writes are refused, and retrievals too unless
    /// another replica stands in.
    pub spare_failures: i64,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    pub role: Role,
    /// Among the nodes of its role.
    pub index: usize,
    pub address: String,
    /// For a server.
    pub cell: Option<u32>,
    pub share: Option<usize>,
    pub operator: Option<String>,
    /// `ready`, `starting`, `catching-up`, `blocked`, `lying` or `down`.
    pub state: &'static str,
    pub snapshot: Option<u64>,
    /// Snapshots behind the newest.
    pub behind: u64,
    pub missing_pieces: u64,
    /// Queries or retrievals taken since the node started.
    pub retrievals: u64,
    pub trouble: Option<String>,
}

impl Client {
    pub async fn status(&self) -> Result<LibraryStatus, Error> {
        let (fleet, replies) = loop {
            let fleet = self.fleet();
            let peers: Vec<_> = fleet.servers().chain(&fleet.relays).chain(&fleet.librarians).cloned().collect();
            let calls: Vec<_> =
                peers.iter().map(|peer| timeout(Duration::from_millis(1500), peer.call(GetStatus))).collect();
            let replies: Vec<_> =
                join_all(calls).await.into_iter().map(|reply| reply.unwrap_or(Err(Refusal::Broken))).collect();
            if let Some(at) =
                replies.iter().position(|reply| reply.as_ref().is_ok_and(|status| status.roster > fleet.roster.version))
            {
                _ = self.shared().membership.learn_from(&peers[at]).await;
            }
            if self.fleet().roster.version == fleet.roster.version {
                break (fleet, replies);
            }
        };
        let denials: Vec<_> = replies
            .iter()
            .filter_map(|reply| reply.as_ref().err())
            .filter(|r| matches!(r, Refusal::Denied(_)))
            .collect();
        if denials.len() * 2 > replies.len() {
            return Err(denials[0].clone().into());
        }

        let (roster, heard) = (&fleet.roster, || replies.iter().flatten());
        let mut heads: Vec<_> = heard().filter_map(|status| status.head).collect();
        heads.sort_by_key(|head| head.number());
        let snapshot = heads.iter().rfind(|head| fleet.verify(head).is_ok()).map_or(0, |head| head.number());
        let relays = &replies[fleet.servers().count()..][..fleet.relays.len()];
        let mut nodes: Vec<NodeStatus> = Vec::new();
        for ((role, node), reply) in roster.nodes().zip(&replies) {
            let (place, status) = (roster.place_of(&node.key), reply.as_ref().ok());
            let Status { applied, missing_pieces, retrievals, trouble, .. } = status.cloned().unwrap_or_default();
            nodes.push(NodeStatus {
                role,
                index: nodes.last().filter(|last| last.role == role).map_or(0, |last| last.index + 1),
                address: node.address.clone(),
                cell: place.map(|(cell, _)| cell.id),
                share: place.map(|(_, share)| share),
                operator: place.map(|(_, share)| roster.shares[share].operator.clone()),
                state: match status.map(|status| status.state) {
                    None => "down",
                    _ if place.is_some_and(|(_, share)| !roster.shares[share].sealing_key.is_sound()) => "blocked",
                    _ if relays.iter().flatten().any(|relay| relay.liars.contains(&node.key)) => "lying",
                    Some(State::Starting) => "starting",
                    Some(State::CatchingUp) => "catching-up",
                    Some(State::Ready) => "ready",
                    Some(State::Blocked) => "blocked",
                },
                snapshot: Some(applied).filter(|&applied| applied > 0),
                // A relay holds no snapshot, and only reports the one it last saw.
                behind: if applied > 0 && role != Role::Relay { snapshot.saturating_sub(applied) } else { 0 },
                missing_pieces,
                retrievals,
                trouble,
            });
        }
        let ready = |id| nodes.iter().filter(|node| node.cell == Some(id) && node.state == "ready").count();
        let fewest = roster.cells.iter().map(|cell| ready(cell.id)).min().unwrap_or(0);
        let spare_failures = fewest as i64 - roster.scheme.write_quorum() as i64;
        Ok(LibraryStatus { name: roster.name.clone(), snapshot, spare_failures, nodes })
    }
}
