//! Readers against servers that go back in time, or lie.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_never_accepts_an_older_snapshot_even_after_every_server_was_rolled_back() {
    let mut scene = Scene::start(|plan| plan.relays = 1).await;
    let everyone = [servers(0..40), vec![Node::Relay(0), Node::Librarian(0)]].concat();
    let (data, old, new) = (scene.library.plan.dir.join("data"), scene.scratch("old"), scene.scratch("new"));
    let file = scene.scratch("ruling");
    let put = async |scene: &Scene, text| {
        fs::write(&file, text).unwrap();
        assert_eq!(scene.command("writer", &[Path::new("put"), &file]).await.code, 0);
    };
    put(&scene, "first").await;
    scene.go_on_for(3).await;
    scene.strike(Kill, &everyone).await;
    copy_folder(&data, &old);
    scene.revive(&everyone).await;
    scene.go_on_for(3).await;
    put(&scene, "second").await;
    // Every command is a process of its own, which has only what the one before stored.
    assert_eq!(scene.command("reader", &["get", "ruling"]).await.stdout, b"second");
    // The rollback loses acknowledged writes by design, so the history ends before it.
    scene.judge().await;

    scene.strike(Kill, &everyone).await;
    copy_folder(&data, &new);
    copy_folder(&old, &data);
    scene.revive(&everyone).await;
    assert_eq!(scene.command("newcomer", &["get", "ruling"]).await.stdout, b"first", "the rollback took");
    let assert_refuses = async |scene: &Scene, codes: &[i32]| {
        let (relayed, direct) = (["get", "ruling"], ["get", "ruling", "--direct"]);
        let (relayed, direct) = tokio::join!(scene.command("reader", &relayed), scene.command("reader", &direct));
        for ended in [relayed, direct] {
            assert!(codes.contains(&ended.code) && ended.stdout.is_empty(), "{ended:?}");
        }
    };
    assert_refuses(&scene, &[4]).await;
    // The reader's queries carried its head, so now the servers know what they have lost.
    scene.until_in_state(&servers(0..40), "blocked").await;
    // Its head alone is enough, and damage to that is not taken for a fresh start.
    let state = files_in(&scene.scratch("reader")).remove(0);
    flip_a_bit(&state.join("index/checkpoint"));
    assert_refuses(&scene, &[4]).await;
    flip_a_bit(&files_in(&state.join("marks"))[0]);
    assert_refuses(&scene, &[1]).await;
    flip_a_bit(&files_in(&state.join("marks"))[0]);

    scene.strike(Kill, &everyone).await;
    copy_folder(&new, &data);
    scene.revive(&everyone).await;
    assert_eq!(scene.command("reader", &["get", "ruling"]).await.stdout, b"second");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn a_direct_reader_corrects_three_liars_and_names_them() {
    const LIARS: [usize; 3] = [2, 19, 39];
    let mut scene = Scene::start_with(
        |plan| plan.relays = 0,
        |process| {
            if process.role == lanternfold_protocol::trust::Role::Server && LIARS.contains(&process.index) {
                process.environment.push(("LANTERNFOLD_PLANT".into(), lanternfold_planted::LYING_SERVER.into()));
            }
        },
    )
    .await;
    let file = scene.scratch("ruling");
    fs::write(&file, "the exact bytes").unwrap();
    assert_eq!(scene.command("device", &[Path::new("put"), &file]).await.code, 0);
    let addresses: Vec<_> = scene.library.nodes.iter().map(|node| node.address.to_string()).collect();
    // A liar whose answer came too late goes unnoticed, and does no harm.
    until("the reader had named all three", async || {
        let ended = scene.command("device", &["get", "ruling", "--direct"]).await;
        assert_eq!(ended.stdout, b"the exact bytes", "{ended:?}");
        let named: Vec<_> = (0..40).filter(|&index| ended.text.contains(&addresses[index])).collect();
        assert!(named.iter().all(|index| LIARS.contains(index)), "{ended:?}");
        named == LIARS
    })
    .await;
    scene.go_on_for(16).await;
    assert_nothing_failed(&scene.judge().await);
}

/// Reads fail until the liars are caught, so the load's history is not judged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn under_load_a_relay_leaves_out_four_liars_with_four_others_down() {
    const LIARS: [usize; 4] = [2, 11, 19, 33];
    let plant = |process: &mut lanternfold_testbed::local::Process| {
        if process.role == lanternfold_protocol::trust::Role::Server && LIARS.contains(&process.index) {
            process.environment.push(("LANTERNFOLD_PLANT".into(), lanternfold_planted::LYING_SERVER.into()));
        }
    };
    let mut scene = Scene::start_with(|plan| plan.relays = 1, plant).await;
    scene.strike(Kill, &servers(36..40)).await;
    scene.until_in_state(&servers(LIARS), "lying").await;
    let generated = scene.library.plan.generated;
    for index in 0..generated.documents {
        // A reader that had gone around the relay would name the liars itself.
        assert!(scene.operator.get(&generated.name(index)).await.unwrap().liars.is_empty());
    }
    assert_eq!(scene.status().await.nodes.iter().filter(|node| node.state == "lying").count(), LIARS.len());
}
