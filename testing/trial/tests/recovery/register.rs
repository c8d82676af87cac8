//! A register that is out of reach, lost or behind.

use super::*;
use crate::scene::Ended;

const LIBRARIANS: [Node; 2] = [Node::Librarian(0), Node::Librarian(1)];

async fn start_on(etcd: &Etcd) -> Scene {
    let scene = Scene::start(|plan| (plan.librarians, plan.etcd) = (2, Some(etcd.settings.clone()))).await;
    scene.go_on_for(3).await;
    scene
}

async fn recover(scene: &mut Scene) -> Ended {
    let settings = scene.process(LIBRARIANS[0]).settings.clone();
    scene.command("device", &[Path::new("recover-register"), &settings]).await
}

async fn see_writes_stop(scene: &Scene) {
    let writer = scene.visitor().await;
    until("a writer was told what to do", async || match writer.does(PUT, "while-stopped").await.outcome {
        Outcome::Refused { message, .. } => message.contains("run `lanternfold recover-register`"),
        Outcome::Unknown { .. } => false,
        other => panic!("a write ended as {other:?}"),
    })
    .await;
    let status = scene.command("device", &["status"]).await.text;
    assert!(status.lines().any(|line| line.contains("blocked") && line.contains("recover-register")), "{status}");
}

/// Returns what the command said.
pub async fn see_writes_stop_and_recover(scene: &mut Scene) -> String {
    see_writes_stop(scene).await;
    let recovered = recover(scene).await;
    assert_eq!(recovered.code, 0, "{recovered:?}");
    scene.go_on_for(3).await;
    scene.visitor().await.puts("after-recovery").await;
    recovered.text
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_go_on_when_etcd_loses_its_leader() {
    let mut etcd = Etcd::start().await;
    let mut scene = start_on(&etcd).await;
    for lose in [Etcd::kill, Etcd::pause, Etcd::kill] {
        let leader = etcd.leader().await;
        lose(&mut etcd, leader);
        scene.go_on_for(6).await;
        scene.visitor().await.puts("without-the-leader").await;
        etcd.revive().await;
    }
    assert_no_retrieval_failed(&scene.judge().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retrievals_go_on_with_all_of_etcd_and_every_librarian_down() {
    let mut etcd = Etcd::start().await;
    let mut scene = start_on(&etcd).await;
    etcd.kill_all();
    let outcome = scene.visitor().await.does(PUT, "without-etcd").await.outcome;
    assert!(matches!(&outcome, Outcome::Refused { message, .. } if message.contains("register")), "{outcome:?}");

    scene.strike(Kill, &LIBRARIANS).await;
    // Neither servers that start nor a reader that is new need them.
    scene.strike(Kill, &servers(0..6)).await;
    scene.revive(&servers(0..6)).await;
    scene.strike(Kill, &servers(6..12)).await;
    let newcomer = scene.visitor().await;
    for index in 0..30 {
        newcomer.does(Verb::Get, &format!("doc-{index:06}")).await;
        sleep(Duration::from_millis(100)).await;
    }

    scene.strike(Start, &LIBRARIANS).await;
    etcd.revive().await;
    scene.go_on_for(3).await;
    assert_no_retrieval_failed(&scene.judge().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_etcd_that_is_restored_or_lost_stops_writes_until_the_register_is_recovered() {
    let mut etcd = Etcd::start().await;
    let mut scene = start_on(&etcd).await;
    etcd.kill_all();
    copy_folder(&etcd.data(), &scene.scratch("backup"));
    etcd.revive().await;
    scene.go_on_for(4).await;

    etcd.kill_all();
    copy_folder(&scene.scratch("backup"), &etcd.data());
    etcd.revive().await;
    assert!(see_writes_stop_and_recover(&mut scene).await.contains("The register held snapshot"));

    etcd.kill_all();
    fs::remove_dir_all(etcd.data()).unwrap();
    etcd.revive().await;
    assert!(see_writes_stop_and_recover(&mut scene).await.contains("empty or damaged"));
    assert_no_retrieval_failed(&scene.judge().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_register_is_recovered_only_from_a_write_quorum() {
    let mut scene = Scene::start(|_| {}).await;
    scene.go_on_for(3).await;
    scene.strike(Kill, &LIBRARIANS[..1]).await;
    let register = scene.data(LIBRARIANS[0]).join("register");
    flip_a_bit(&register);
    let damaged = fs::read(&register).unwrap();
    scene.strike(Start, &LIBRARIANS[..1]).await;
    see_writes_stop(&scene).await;

    scene.strike(Kill, &servers(10..17)).await;
    let refused = recover(&mut scene).await;
    assert!(refused.code == 4 && refused.text.contains("only 33 servers"), "{refused:?}");
    assert!((10..17).all(|index| refused.text.contains(&format!("server {index} "))), "{refused:?}");
    assert_eq!(fs::read(&register).unwrap(), damaged);

    scene.revive(&servers([10])).await;
    let said = see_writes_stop_and_recover(&mut scene).await;
    assert!((11..17).all(|index| said.contains(&format!("server {index} "))) && !said.contains("server 10 "), "{said}");
    scene.judge().await;
}

/// As after a librarian's death between its swap and its first publication.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn recovery_never_lowers_a_register_that_is_ahead_of_the_servers() {
    let mut scene = Scene::start_with(|_| {}, librarians::plant_stops).await;
    scene.go_on_for(3).await;
    let (writer, register) = (scene.visitor().await, scene.data(LIBRARIANS[0]).join("register"));
    tokio::join!(writer.does(PUT, lanternfold_planted::stops::SWAPPED), async {
        librarians::until_frozen(&mut scene).await;
        scene.strike(Kill, &LIBRARIANS[..1]).await;
        let ahead = fs::read(&register).unwrap();
        assert_eq!(
            lanternfold_librarian::register::from_text(&ahead).unwrap().unwrap().number,
            scene.status().await.snapshot + 1
        );
        let ended = recover(&mut scene).await;
        assert!(ended.code == 0 && ended.text.contains("not behind"), "{ended:?}");
        assert_eq!(fs::read(&register).unwrap(), ahead);
        scene.revive(&LIBRARIANS[..1]).await;
    });
    assert_no_retrieval_failed(&scene.judge().await);
}
