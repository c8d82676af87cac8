//! A librarian that dies or freezes in the middle of a commit.

use lanternfold_history::FaultKind;
use lanternfold_librarian::register::from_text;
use lanternfold_node::membership;
use lanternfold_node::settings::NodeSettings;
use lanternfold_planted::stops;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{GetStatus, Publish};
use lanternfold_protocol::trust::Role;
use lanternfold_testbed::local::Process;
use lanternfold_trial::cpu::is_still;

use super::*;
use crate::scene::Visitor;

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

/// Has a new writer put the name `stop`, and strikes the first librarian there. Also returns whether the name existed.
async fn put_and_strike_at(scene: &mut Scene, stop: &'static str, fault: FaultKind) -> (Visitor, bool) {
    let (pid, log) = (scene.process(FIRST).pid, scene.process(FIRST).log.clone());
    let times_given_way = || fs::read_to_string(&log).unwrap().matches(stops::GAVE_WAY).count();
    for _ in 0..5 {
        let (writer, before) = (scene.visitor().await, times_given_way());
        assert!(!is_still(pid), "something other than the put reached {stop}");
        let existed = {
            let mut put = std::pin::pin!(writer.puts(stop));
            tokio::select! {
                biased;
                () = until_frozen(scene) => Some(tokio::join!(put, scene.strike(fault, &[FIRST])).0),
                existed = &mut put => {
                    assert!(!existed, "the write at {stop} was applied a second time");
                    assert!(times_given_way() > before, "the write was acknowledged without passing {stop}");
                    None
                }
            }
        };
        match existed {
            Some(existed) => return (writer, existed),
            // The first librarian kept losing to the second, and sent the writer there. No fault has been tried yet.
            None => _ = writer.does(Verb::Delete, stop).await,
        }
    }
    panic!("the first librarian never reached {stop}");
}

async fn at_each_step_of_a_commit(fault: FaultKind, undo: FaultKind) {
    let etcd = Etcd::start().await;
    let adjust = |plan: &mut Plan| (plan.librarians, plan.etcd) = (2, Some(etcd.settings.clone()));
    let mut scene = Scene::start_with(adjust, plant_stops).await;
    for stop in stops::ALL {
        let (writer, existed) = put_and_strike_at(&mut scene, stop, fault).await;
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
    fs::write(&register, &old).unwrap();

    scene.strike(Resume, &[FIRST]).await;
    // It may count as blocked before its swap, since it has heard from no server.
    let (began, pause) = (std::time::Instant::now(), std::time::Duration::from_millis(50));
    while fs::read(&register).unwrap() == old && began.elapsed() < 200 * pause {
        tokio::time::sleep(pause).await;
    }
    scene.until_in_state(&[FIRST], "blocked").await;
    let settings = NodeSettings::load(&scene.process(FIRST).settings).unwrap();
    let keys = settings.load_keys().unwrap();
    let members = membership(&settings, &keys).unwrap().members();
    let [before, won] = [old, fs::read(&register).unwrap()].map(|bytes| from_text(&bytes).unwrap().unwrap());
    assert_eq!(won.number, before.number + 1, "the late swap was meant to win");
    let signed = members.librarians[0].call(GetStatus).await.unwrap().head.unwrap();
    assert_ne!(signed.id, won, "it signed a second head for one number");

    // Nor would the servers take that head, and so let a writer that had waited be acknowledged.
    let stray = Head::sign_for(&members.library, won, signed.roster, &keys.signing);
    for server in members.servers.iter() {
        assert!(matches!(server.call(Publish { head: stray, is_settled: true }).await, Err(Refusal::Unavailable(_))));
    }

    register::see_writes_stop_and_recover(&mut scene).await;
    writer.does(Verb::Get, stops::STAGED).await;
    assert_no_retrieval_failed(&scene.judge().await);
}
