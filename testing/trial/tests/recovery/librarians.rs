//! A librarian that dies or freezes in the middle of a commit.

use lanternfold::deploy::local::Process;
use lanternfold::deploy::node::membership;
use lanternfold::deploy::settings::NodeSettings;
use lanternfold_history::FaultKind;
use lanternfold_planted::stops;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{GetStatus, Publish};
use lanternfold_protocol::trust::Role;
use lanternfold_trial::cpu::is_still;

use super::*;

const FIRST: Node = Node::Librarian(0);

pub fn plant_stops(process: &mut Process) {
    if (process.role, process.index) == (Role::Librarian, 0) {
        process.environment.push(("LANTERNFOLD_PLANT".into(), stops::PLANT.into()));
    }
}

pub async fn until_frozen(scene: &mut Scene) {
    let pid = scene.process(FIRST).pid;
    until("the librarian reached its stop", async || is_still(pid)).await;
    assert!(scene.process(FIRST).is_running());
}

async fn at_each_step_of_a_commit(fault: FaultKind, undo: FaultKind) {
    let etcd = Etcd::start().await;
    let adjust = |plan: &mut Plan| (plan.librarians, plan.etcd) = (2, Some(etcd.settings.clone()));
    let mut scene = Scene::start_with(adjust, plant_stops).await;
    for stop in stops::ALL {
        let writer = scene.visitor().await;
        let (existed, ()) = tokio::join!(writer.puts(stop), async {
            until_frozen(&mut scene).await;
            scene.strike(fault, &[FIRST]).await;
        });
        assert!(!existed, "the retry at {stop} was applied a second time");
        // If the first librarian wakes and finishes what it was doing, the read below finds the older document.
        assert!(writer.puts(stop).await);

        scene.strike(undo, &[FIRST]).await;
        scene.go_on_for(1).await;
        let snapshot = scene.status().await.snapshot;
        until("the first librarian had caught up", async || {
            let status = scene.status().await;
            let first = status.nodes.iter().find(|node| node.role == Role::Librarian).unwrap();
            first.state == "ready" && first.snapshot >= Some(snapshot)
        })
        .await;
        writer.does(Verb::Get, stop).await;
    }
    assert_nothing_failed(&scene.judge().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn a_write_applies_once_when_its_librarian_is_killed_at_any_step() {
    at_each_step_of_a_commit(Kill, Start).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn a_write_applies_once_when_its_librarian_freezes_at_any_step_and_wakes_after_another_took_over() {
    at_each_step_of_a_commit(Pause, Resume).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn an_outcome_that_nobody_can_tell_is_reported_as_unknown() {
    let mut scene = Scene::start_with(|_| {}, plant_stops).await;
    scene.go_on_for(2).await;
    let file = scene.scratch("document");
    fs::write(&file, "committed, and never acknowledged").unwrap();
    let put = |scene: &Scene, name| scene.command("device", &["put", file.to_str().unwrap(), "--name", name]);

    let in_doubt = put(&scene, stops::SWAPPED);
    until_frozen(&mut scene).await;
    scene.strike(Kill, &[FIRST]).await;
    let (in_doubt, never_sent) = tokio::join!(in_doubt, put(&scene, "never-sent"));
    assert!(in_doubt.code == 7 && in_doubt.text.contains("may or may not"), "{in_doubt:?}");
    assert_eq!(never_sent.code, 4, "{never_sent:?}");

    scene.revive(&[FIRST]).await;
    assert_eq!(scene.command("device", &["get", stops::SWAPPED]).await.stdout, fs::read(&file).unwrap());
    assert_eq!(scene.command("device", &["get", "never-sent"]).await.code, 3);
    assert_no_retrieval_failed(&scene.judge().await);
}

/// The one way to win a swap for a number that is taken.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the planted build"]
async fn a_librarian_that_wakes_to_a_restored_register_acknowledges_nothing_that_is_lost() {
    let mut scene = Scene::start_with(|plan| plan.librarians = 2, plant_stops).await;
    scene.go_on_for(2).await;
    let (second, register) = (Node::Librarian(1), scene.data(FIRST).join("register"));
    scene.strike(Kill, &[second]).await;
    let writer = scene.visitor().await;
    let (_, old) = tokio::join!(writer.does(PUT, stops::STAGED), async {
        until_frozen(&mut scene).await;
        scene.strike(Pause, &[FIRST]).await;
        let old = fs::read(&register).unwrap();
        scene.revive(&[second]).await;
        old
    });
    scene.go_on_for(3).await;
    scene.strike(Kill, &[second]).await;
    fs::write(&register, old).unwrap();

    scene.strike(Resume, &[FIRST]).await;
    scene.until_in_state(&[FIRST], "blocked").await;
    // Its writer has left, but one that waited would be acknowledged if the servers took this head.
    let settings = NodeSettings::load(&scene.process(FIRST).settings).unwrap();
    let members = membership(&settings, &settings.load_keys().unwrap()).unwrap().members();
    let stray = members.librarians[0].call(GetStatus).await.unwrap().head.unwrap();
    for server in members.servers() {
        assert!(matches!(server.call(Publish { head: stray, is_settled: true }).await, Err(Refusal::Unavailable(_))));
    }

    register::see_writes_stop_and_recover(&mut scene).await;
    writer.does(Verb::Get, stops::STAGED).await;
    assert_no_retrieval_failed(&scene.judge().await);
}
