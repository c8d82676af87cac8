//! Parties who belong to the library and turn on it. Whatever they send, no node panics and no reader gets wrong bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use lanternfold_client::Error;
use lanternfold_protocol::Link;
use lanternfold_protocol::catalog::{Head, Manifest};
use lanternfold_protocol::messages::{Compact, OfferRoster, Publish, Request, Stage};
use lanternfold_protocol::trust::encoding::{decode, encode};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::edited;
use crate::library::{DOCUMENTS, Exchange, FOUNDING, LIBRARIAN, Library, RELAY, SERVERS, WRITER};

/// One of each kind of exchange between each two kinds of party, from a session of reading and then writing.
pub static RECORDING: LazyLock<Vec<Exchange>> = LazyLock::new(|| {
    let recording = Arc::new(Mutex::new(BTreeMap::new()));
    let tape = recording.clone();
    let tap = move |Exchange { from, to, request, outcome }: &mut Exchange| {
        let kind = ((*from).max(SERVERS - 1), (*to).max(SERVERS - 1), request[0], outcome[0]);
        let exchange = Exchange { from: *from, to: *to, request: request.clone(), outcome: outcome.clone() };
        tape.lock().entry(kind).or_insert(exchange);
    };
    Library::with(tap, async |library| {
        read(library).await.unwrap();
        write(library).await.unwrap();
        let (snapshot, checkpoint) = (FOUNDING.genesis.head.id, Default::default());
        send(
            library,
            LIBRARIAN,
            0,
            Compact { snapshot, checkpoint, runs: Default::default(), signatures: Vec::new(), pause_ms: 0 },
        )
        .await;
        send(library, WRITER, 0, OfferRoster(FOUNDING.profile.roster.clone())).await;
    });
    std::mem::take(&mut *recording.lock()).into_values().collect()
});

/// Who sends it, to whom, and a request.
pub fn calls() -> Vec<Vec<u8>> {
    RECORDING.iter().map(|exchange| [&[exchange.from, exchange.to], &exchange.request[..]].concat()).collect()
}

/// One request of any bytes. Unless it is part of a write, the library serves afterwards as it did before.
pub fn caller(input: &[u8]) {
    let [from, to, request @ ..] = input else { return };
    let (from, to) = (from % (WRITER + 1), to % (LIBRARIAN + 1));
    let visit = async |library: &Arc<Library>| {
        let line = library.line(from, to);
        let outcome = timeout(Duration::from_secs(60), line.call(Bytes::copy_from_slice(request))).await;
        _ = outcome.expect("every request is answered or refused");
        if from != LIBRARIAN && (from, to) != (WRITER, LIBRARIAN) {
            read(library).await.expect("the library still serves");
        }
    };
    Library::with(|_| {}, visit);
}

/// Who lies, in reply to which kind of request, and the edits that make a lie of the truth.
pub fn lies() -> Vec<Vec<u8>> {
    let replies = RECORDING.iter().filter(|exchange| exchange.to != LIBRARIAN);
    let kinds: BTreeSet<_> = replies.map(|exchange| (exchange.to.max(SERVERS - 1), exchange.request[0])).collect();
    // The first server is the one that readers and peers turn to first.
    kinds.into_iter().map(|(to, kind)| vec![if to == RELAY { RELAY } else { 0 }, kind, 0x41, 1, 0, 0]).collect()
}

/// A server or the relay changes its replies, to readers and to other nodes alike.
pub fn liar(input: &[u8]) {
    let [liar, kind, script @ ..] = input else { return };
    let (liar, kind, script) = (liar % (RELAY + 1), *kind, script.to_vec());
    let tap = move |exchange: &mut Exchange| {
        if (exchange.to, exchange.request[0]) == (liar, kind) {
            exchange.outcome = edited(&exchange.outcome, &script);
        }
    };
    Library::with(tap, async |library| {
        _ = write(library).await;
        _ = read(library).await;
    });
}

/// The length of a manifest, that, and its pieces.
pub fn commits() -> Vec<Vec<u8>> {
    let stages = RECORDING.iter().filter_map(|exchange| match decode(&exchange.request) {
        Ok(Request::Stage(Stage { manifest, pieces })) => Some([manifest.into(), encode(&pieces)]),
        _ => None,
    });
    stages.map(|[manifest, pieces]| [&(manifest.len() as u16).to_le_bytes()[..], &manifest, &pieces].concat()).collect()
}

/// A librarian stages, signs and publishes any manifest. It may ruin the contents, but crashes no server or reader.
pub fn rogue(input: &[u8]) {
    let Some((length, rest)) = input.split_first_chunk() else { return };
    let Some((manifest, pieces)) = rest.split_at_checked(u16::from_le_bytes(*length).into()) else { return };
    let Ok(manifest) = Manifest::parse(Bytes::copy_from_slice(manifest)) else { return };
    let head = Head::sign(&FOUNDING.profile.library, &manifest, &FOUNDING.keys[usize::from(LIBRARIAN)]);
    let stage = Stage { manifest: manifest.bytes().clone(), pieces: decode(pieces).unwrap_or_default() };
    let visit = async |library: &Arc<Library>| {
        for server in 0..SERVERS {
            send(library, LIBRARIAN, server, stage.clone()).await;
        }
        send(library, LIBRARIAN, 0, Publish { head, is_settled: true }).await;
        send(
            library,
            LIBRARIAN,
            0,
            Compact {
                snapshot: head.id,
                checkpoint: manifest.checkpoint,
                runs: Default::default(),
                signatures: Vec::new(),
                pause_ms: 0,
            },
        )
        .await;
        sleep(Duration::from_secs(1)).await;
        _ = library.client(true).get(&"new".parse().unwrap()).await;
    };
    Library::with(|_| {}, visit);
}

async fn send(library: &Arc<Library>, from: u8, to: u8, request: impl Into<Request>) {
    _ = library.line(from, to).call(encode(&request.into()).into()).await;
}

/// Retrieves by both routes, as newcomers. Panics on wrong bytes.
pub async fn read(library: &Arc<Library>) -> Result<(), Error> {
    let mut outcome = Ok(());
    for direct in [true, false] {
        let client = library.client(direct);
        let retrieved = client.get(&DOCUMENTS.name(3)).await;
        let expected = DOCUMENTS.document(&FOUNDING.roster.scheme, 3);
        outcome = outcome.and(retrieved.map(|retrieved| assert!(retrieved.bytes == Some(expected), "wrong bytes")));
        _ = client.status().await;
    }
    outcome
}

pub async fn write(library: &Arc<Library>) -> Result<(), Error> {
    library.client(false).put("new".parse().unwrap(), "a new ruling").await.map(drop)
}
