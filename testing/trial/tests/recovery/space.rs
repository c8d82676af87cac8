//! What is kept follows the live library, not its past, in a library that keeps no earlier versions.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use lanternfold_client::{Client, Options};
use lanternfold_net::gather::history::{self, Peers, Progress};
use lanternfold_net::gather::{fetch_piece, read_stripe};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Catalog, Name, Opened, SealedCatalog, Shelf};
use lanternfold_protocol::messages::GetManifests;
use lanternfold_protocol::trust::Digest;
use lanternfold_server::store::File;

use super::*;

async fn catalog(scene: &Scene) -> Catalog {
    scene.operator.admin().catalog(None).await.unwrap()
}

fn roots(catalog: &Catalog) -> BTreeSet<Digest> {
    catalog.stripes().iter().flatten().map(|stripe| stripe.root).collect()
}

/// For each server, its files and their sizes.
fn disks(scene: &Scene) -> Vec<Vec<(File, u64)>> {
    let file = |path: PathBuf| Some((File::parse(path.file_name()?.to_str()?)?, path.metadata().ok()?.len()));
    scene.library.nodes[..40].iter().map(|node| files_in(&node.data).into_iter().filter_map(file).collect()).collect()
}

/// Servers hand out pieces from memory, so this asks whether that has let go of one.
async fn is_in_no_memory(scene: &Scene, root: Digest) -> bool {
    let members = scene.operator.members();
    let replies =
        join_all(members.servers.iter().enumerate().map(|(share, peer)| fetch_piece(peer, root, share))).await;
    replies.iter().all(|reply| matches!(reply, Err(Refusal::Missing)))
}

/// Decodes every seat of every stripe, taken or not. One that has anything but documents and zeros fails.
async fn can_be_decoded(scene: &Scene, name: &Name, document: &[u8]) -> bool {
    let (members, catalog) = (scene.operator.members(), catalog(scene).await);
    let stripes = catalog.stripes().iter().flatten();
    let seats = join_all(stripes.map(|stripe| read_stripe(&members, stripe))).await;
    let open =
        |seat: &[u8]| Opened::new(catalog.keyring(), scene.operator.limits(), name, seat).ok()?.unpack(Vec::new()).ok();
    seats.into_iter().any(|seats| seats.unwrap().documents().any(|seat| open(seat).as_deref() == Some(document)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deleted_documents_bytes_leave_every_server_even_one_that_was_away() {
    let mut scene = Scene::start(|plan| plan.keeping.seconds = 0).await;
    let writer = Client::open(&scene.library.writer().unwrap(), Options::forgetful()).unwrap();
    let (name, document) = (Name::new("sealed").unwrap(), Vec::from_iter((0..8000).map(|_| rand::random::<u8>())));
    writer.put(name.clone(), document.clone()).await.unwrap();
    scene.go_on_for(4).await;
    assert!(can_be_decoded(&scene, &name, &document).await);

    scene.strike(Kill, &servers(0..3)).await;
    let before = catalog(&scene).await;
    let (stripe, _) = writer.members().roster.scheme.stripe_and_seat(before.get(&name).unwrap().slot);
    let root = before.stripes()[stripe].as_ref().unwrap().root;
    assert!(!is_in_no_memory(&scene, root).await);
    writer.delete(name.clone()).await.unwrap();
    scene.revive(&servers(0..3)).await;
    assert_nothing_failed(&scene.judge().await);

    until_only_live_pieces_remain(&scene).await;
    assert!(is_in_no_memory(&scene, root).await);
    assert!(!can_be_decoded(&scene, &name, &document).await);
}

async fn until_only_live_pieces_remain(scene: &Scene) {
    until("every disk held the live pieces and the log of writes, and no other pieces or volumes", async || {
        let catalog = catalog(scene).await;
        let log = catalog.archive().shelf(Shelf::Log).iter().map(|volume| File::Volume(volume.coded.root));
        let live: BTreeSet<_> = roots(&catalog).into_iter().map(File::Piece).chain(log).collect();
        let coded = |&(file, _): &(File, u64)| matches!(file, File::Piece(_) | File::Volume(_)).then_some(file);
        disks(scene).iter().all(|files| files.iter().filter_map(coded).collect::<BTreeSet<_>>() == live)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_endless_replacing_and_deleting_space_follows_the_live_library() {
    const WRITES: usize = 8000;
    const NAMES: usize = 800;
    let mut scene = Scene::start(|plan| (plan.generated.documents, plan.keeping.seconds) = (24, 0)).await;
    let (first, writer) =
        (catalog(&scene).await, Client::open(&scene.library.writer().unwrap(), Options::forgetful()).unwrap());
    // Long and random, so that neither the log nor a checkpoint can hide them by compression.
    let name = |index: usize| Name::new(&format!("churn/{}", Digest::of(&index.to_le_bytes()))).unwrap();
    let churn = async |turn: usize| {
        // A window of names moves along: each is new once, replaced once, and deleted once. One in 60 stays.
        let (index, oldest) = (turn / 3, (turn / 3).checked_sub(NAMES / 2).filter(|oldest| oldest % 60 != 0));
        let outcome = match (turn % 3, oldest) {
            (0, _) => writer.put(name(index), vec![1; 900]).await,
            (1, _) => writer.put(name(index.saturating_sub(NAMES / 4)), vec![2; 900]).await,
            (_, oldest) => writer.delete(name(oldest.unwrap_or(usize::MAX))).await,
        };
        outcome.unwrap();
    };
    futures::stream::iter(0..WRITES).for_each_concurrent(64, churn).await;
    // The library shrinks too, leaving a few documents in every stripe.
    let rest = futures::stream::iter((WRITES / 3 - NAMES..=WRITES / 3).filter(|index| index % 12 != 0));
    rest.for_each_concurrent(64, async |index| _ = writer.delete(name(index)).await.unwrap()).await;
    assert_nothing_failed(&scene.judge().await);
    until_only_live_pieces_remain(&scene).await;

    let (last, members) = (catalog(&scene).await, scene.operator.members());
    let (scheme, documents) = (members.roster.scheme, last.iter().count());
    let widths: BTreeSet<_> = last.stripes().iter().flatten().map(|stripe| stripe.width).collect();
    // Up to a sixth of the seats may be free, and a stripe and a half of each width.
    assert!(roots(&last).len() * scheme.seats <= documents * 6 / 5 + widths.len() * scheme.seats * 3 / 2);

    let peers = Peers::new(&members.servers, 0);
    let newcomer = history::fetch::<SealedCatalog>(&peers, None, last.id(), &Progress::default()).await.unwrap();
    let log: usize = newcomer.manifests.iter().map(|manifest| manifest.bytes().len()).sum();
    let download = newcomer.sections.iter().map(|section| section.len()).sum::<usize>() + log;
    let history_bytes = |files: &Vec<(File, u64)>| -> u64 {
        files.iter().filter(|(file, _)| !matches!(file, File::Piece(_))).map(|(_, bytes)| bytes).sum()
    };
    let kept = disks(&scene).iter().map(history_bytes).max().unwrap() as usize;
    println!(
        "{documents} documents in {} stripes; a newcomer fetches {download} bytes; {kept} kept",
        roots(&last).len()
    );
    // The whole log would be about 900 KB. A checkpoint's fixed part is its receipts, 80 KB, and two are kept.
    assert!(download < 150_000 + documents * 150, "{download}");
    assert!(kept < 400_000 + documents * 300, "{kept}");

    for root in roots(&first).difference(&roots(&last)) {
        assert!(is_in_no_memory(&scene, *root).await);
    }
    for peer in members.servers.iter() {
        assert_eq!(peer.call(GetManifests { newest: first.id(), above: 0 }).await.err(), Some(Refusal::Missing));
    }
}
