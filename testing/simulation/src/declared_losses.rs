//! The tenant declares that the newest snapshots are lost, and the library goes on from an earlier one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Cause, Error, Mismatch, Options, Seen};
use lanternfold_librarian::{RecoveryError, recover_register};
use lanternfold_protocol::Membership;
use lanternfold_protocol::messages::State;
use lanternfold_protocol::trust::{Role, Signed};
use tokio::time::{Instant, sleep};

use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{status, tell};
use crate::library::Library;
use crate::load::Load;
use crate::network::Dialer;
use crate::register::Remote;
use crate::run::run;
use crate::shape::Shape;
use crate::tenant::declare_loss;

const SECOND: Duration = Duration::from_secs(1);

fn shape() -> Shape {
    Shape { librarians: 1, ..Shape::small() }
}

/// What `recover-register` does, with a librarian's key. Returns the snapshot that the register then holds.
pub async fn recover(library: &Arc<Library>) -> Result<u64, RecoveryError> {
    let process = library.machines_of(&library.roster().librarians).iter().find_map(|it| it.process()).unwrap();
    let network = Arc::new(Dialer { library: library.clone(), process: process.clone(), credential: None });
    let roster = Signed::new(&*library.roster(), &library.root());
    let librarian = Membership::new(library.key(), roster, network, |_| Ok(())).unwrap();
    let recovered = recover_register(&librarian, &Remote { library: library.clone(), process }).await?;
    if recovered.was.is_some_and(|was| was.number > recovered.is.number) {
        library.truth.lock().note_lost(recovered.is);
    }
    Ok(recovered.is.number)
}

/// These stories lose acknowledged writes, so only their own assertions count.
fn with_a_loss(story: impl AsyncFn(&Load)) {
    for seed in 0..3 {
        let mut violations = run(seed, shape, &story).violations;
        violations.retain(|violation| violation.starts_with("Panic"));
        assert!(violations.is_empty(), "seed {seed}: {violations:#?}");
    }
}

async fn read(load: &Load) -> Result<Vec<u8>, Error> {
    Ok(load.person(Role::Reader).client.get(&load.name(0)).await?.bytes.unwrap().to_vec())
}

/// The librarian runs on throughout, and two servers that hold what is lost come back only afterwards.
#[test]
fn what_is_declared_lost_stays_so_and_only_a_device_that_saw_it_is_told() {
    with_a_loss(async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let [unharmed, harmed] = [(); 2].map(|()| load.person(Role::Writer).client);
        sleep(SECOND).await;
        let kept = unharmed.put(load.name(0), vec![7]).await.unwrap().snapshot;
        let copies = Vec::from_iter(servers[2..].iter().map(|server| server.drive.files()));
        for byte in 8..12 {
            harmed.put(load.name(0), vec![byte]).await.unwrap();
        }
        let go_back = async || {
            servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
            for (server, copy) in servers[2..].iter().zip(&copies) {
                server.drive.replace(copy.clone());
                restore(library, server);
            }
            sleep(10 * SECOND).await;
            assert!(matches!(recover(library).await, Err(RecoveryError::NotShownCurrent)));
            assert!(read(load).await.is_err());
        };
        go_back().await;
        declare_loss(library).await;
        assert!(read(load).await.is_err(), "an epoch alone shows nothing, since later copies have it too");
        assert_eq!(recover(library).await.unwrap(), kept);
        sleep(5 * SECOND).await;
        assert_eq!(read(load).await.unwrap(), [7]);

        servers.iter().for_each(|server| restore(library, server));
        sleep(20 * SECOND).await;
        let written = unharmed.put(load.name(0), vec![20]).await.unwrap().snapshot;
        sleep(5 * SECOND).await;
        assert!(servers.iter().map(|it| status(it)).all(|it| (it.state, it.applied) == (State::Ready, written)));
        assert_eq!(recover(library).await.unwrap(), written, "recovering again lowers nothing");
        let told = harmed.get(&load.name(0)).await;
        assert!(matches!(told, Err(Error::Verification(Mismatch::Loss(_)))), "{told:?}");
        assert_eq!(read(load).await.unwrap(), [20]);
    });
}

#[test]
fn a_write_that_was_decided_on_a_lost_snapshot_is_refused_once_its_number_has_come_again() {
    write_by_a_lost_number(false);
}

#[test]
#[should_panic(expected = "a lost number passed")]
fn known_bug_1011_a_lost_number_is_refused_on_a_device_that_it_was_carried_to() {
    write_by_a_lost_number(true);
}

fn write_by_a_lost_number(is_carried: bool) {
    with_a_loss(async move |load| {
        let (library, servers, name) = (&load.library, &load.library.servers(), load.name(0));
        let ((profile, network), folder) = (library.network_of(Role::Writer), tempfile::tempdir().unwrap());
        let state = Some(folder.path().to_owned());
        let start = || library.open(&profile, Options { state: state.clone(), ..Options::default() }, network.clone());
        let (running, colleague) = (start(), load.person(Role::Writer).client);
        sleep(SECOND).await;
        running.put(name.clone(), vec![7]).await.unwrap();
        let (copies, mut lost) = (Vec::from_iter(servers.iter().map(|server| server.drive.files())), 0);
        for byte in 8..14 {
            lost = running.put(name.clone(), vec![byte]).await.unwrap().snapshot;
        }
        let exact = Seen { snapshot: lost, history: running.history() };
        servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
        servers.iter().zip(copies).for_each(|(server, copy)| server.drive.replace(copy));
        servers.iter().for_each(|server| restore(library, server));
        sleep(10 * SECOND).await;
        declare_loss(library).await;
        recover(library).await.unwrap();
        sleep(5 * SECOND).await;

        assert!(colleague.put(name.clone(), vec![20]).await.unwrap().snapshot < lost);
        while colleague.put(load.name(1), vec![0]).await.unwrap().snapshot < lost {}
        running.accept_loss().await.unwrap().unwrap();
        colleague.put(load.name(1), vec![1]).await.unwrap();
        let now = running.refresh().await.unwrap();
        let elsewhere = if is_carried { colleague.having_seen(lost) } else { colleague.having_seen_exactly(exact) };
        for writer in [running.having_seen(lost), start().having_seen(lost), elsewhere] {
            let outcome = writer.put(name.clone(), vec![21]).await;
            assert!(matches!(outcome, Err(Error::Refused(Cause::Changed))), "a lost number passed: {outcome:?}");
        }
        assert_eq!(read(load).await.unwrap(), [20]);
        let written = running.having_seen(now).put(name.clone(), vec![22]).await.unwrap();
        start().having_seen(written.snapshot).delete(name).await.unwrap();
    });
}

#[test]
fn a_loss_that_is_declared_while_all_is_well_drops_no_acknowledged_write() {
    tell(12, shape(), async |load| {
        let (library, end) = (&load.library, Instant::now() + 3 * SECOND);
        let keep_writing = async |index| {
            let (writer, mut last) = (load.person(Role::Writer).client, None);
            for byte in (0..=u8::MAX).take_while(|_| Instant::now() < end) {
                last = writer.put(load.name(index), vec![byte]).await.ok().map(|_| byte).or(last);
                sleep(SECOND / 50).await;
            }
            (index, writer, last.unwrap())
        };
        let declare = async {
            sleep(dice::millis(500..=1500)).await;
            declare_loss(library).await;
            // A commit that was under way is given up.
            while recover(library).await.is_err() {}
        };
        let (writers, ()) = tokio::join!(biased; join_all((0..4).map(keep_writing)), declare);
        for (index, writer, last) in writers {
            assert!(writer.get(&load.name(index)).await.unwrap().bytes.unwrap()[0] >= last);
            writer.put(load.name(index), vec![1]).await.expect("writes go on");
        }
    });
}
