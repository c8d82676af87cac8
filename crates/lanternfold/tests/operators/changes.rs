//! Changing the machines of a library that is in use.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use lanternfold_client::{Client, Name, Options};
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::cold_starts::until_they_say;
use crate::guide::Shell;

pub const DOCUMENTS: usize = 480;
const PAUSE: Duration = Duration::from_millis(100);

/// The first document is replaced again and again, and the others stay.
#[derive(Default)]
pub struct Load {
    pub acknowledged: AtomicU64,
    pub over: AtomicBool,
}

pub fn name(index: usize) -> Name {
    Name::new(&format!("load-{index}")).unwrap()
}

pub fn document(index: usize, version: u64) -> Vec<u8> {
    [version, index as u64].map(u64::to_le_bytes).as_flattened().repeat(2000)
}

impl Load {
    pub async fn write(self: Arc<Self>, client: Client) -> Vec<String> {
        let mut failures = Vec::new();
        for version in (1..).take_while(|_| !self.over.load(SeqCst)) {
            match client.put(name(0), document(0, version)).await {
                Ok(_) => self.acknowledged.store(version, SeqCst),
                Err(error) => failures.push(format!("write {version}: {error}")),
            }
            sleep(PAUSE).await;
        }
        failures
    }

    pub async fn read(self: Arc<Self>, label: String, client: Client) -> Vec<String> {
        let (mut failures, mut count, mut slowest) = (Vec::new(), 0, Duration::ZERO);
        while !self.over.load(SeqCst) {
            let index = if count % 2 == 0 { 0 } else { rand::random_range(1..DOCUMENTS) };
            let (least, started) = (if index == 0 { self.acknowledged.load(SeqCst) } else { 0 }, Instant::now());
            match client.get(&name(index)).await {
                Ok(retrieved) => {
                    let bytes = retrieved.bytes.unwrap();
                    let version = u64::from_le_bytes(bytes[..8].try_into().unwrap());
                    assert!(version >= least && bytes == document(index, version), "{label} read a wrong document");
                }
                Err(error) => failures.push(format!("{label}, at roster {}: {error}", client.members().roster.version)),
            }
            (count, slowest) = (count + 1, slowest.max(started.elapsed()));
            sleep(PAUSE).await;
        }
        println!("{label}: {count} retrievals, the slowest in {slowest:?}");
        assert!(count > 10);
        failures
    }
}

#[test]
fn machines_are_replaced_and_a_replica_added_and_retired_with_no_failed_retrieval_or_write() {
    let (mut shell, runtime, load) = (Shell::with_library(), Runtime::new().unwrap(), Arc::new(Load::default()));
    let _context = runtime.enter();
    let writer = shell.client("clerk.toml", Options::forgetful());
    for batch in (0..DOCUMENTS).collect::<Vec<_>>().chunks(48) {
        runtime.block_on(try_join_all(batch.iter().map(|&index| writer.put(name(index), document(index, 0))))).unwrap();
    }
    let mut tasks = vec![runtime.spawn(load.clone().write(writer))];
    for (direct, home) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let client = shell.client("clerk.toml", Options { direct, home, ..Options::forgetful() });
        tasks.push(runtime.spawn(load.clone().read(format!("reader {home}, direct: {direct}"), client)));
    }
    for title in ["Replace a machine", "Add a replica", "Retire a replica"] {
        let started = Instant::now();
        shell.follow(title);
        println!("{title}: {:?}", started.elapsed());
        std::thread::sleep(Duration::from_secs(2));
    }
    load.over.store(true, SeqCst);
    assert_eq!(runtime.block_on(try_join_all(tasks)).unwrap().concat(), [""; 0]);
    println!("{} writes", load.acknowledged.load(SeqCst));
    // Ada's device has slept since the first roster, none of whose servers is left.
    shell.prints("rm -rf ~/.local; lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn a_roster_that_would_stop_writes_or_leave_stale_servers_attesting_reaches_no_node() {
    let (mut shell, adding) = (Shell::with_library(), Shell::commands("Add a replica"));
    let (signing, starting) = adding.split_at(adding.find("for node in replica-*").unwrap());
    shell.run(signing);
    shell.refuses("tenant publish", 4, "only 0 servers of cell 1 are running");
    shell.run("cmp relay/roster tenant/published/roster-1");
    // A revocation neither waits for the new cell nor brings it in.
    shell.prints("lanternfold tenant revoke ada", "Roster 3 is in force on 42 of 42 nodes");
    shell.prints("lanternfold tenant sign", "+ cell 1");
    shell.run(starting);

    shell.run("sed -i '/cards.cell-0/d' tenant/library.toml; lanternfold tenant sign");
    shell.run("for node in replica-{0..6}; do stop $node; done");
    shell.refuses("tenant publish", 4, "cell 0 cannot retire until");
    shell.run("for node in replica-{0..6}; do start $node; lanternfold node wait $node; done");
    shell.run("for node in server-{0..16}; do stop $node; done");
    shell.refuses("tenant publish", 4, "17 servers of cell 0 cannot be told");
    shell.run("cmp server-39/roster tenant/published/roster-4");
    shell.prints("lanternfold tenant publish --gone", "Roster 5 is in force");
    shell.run("cmp server-39/roster tenant/roster; lanternfold node wait librarian");
    shell.run("lanternfold --profile clerk.toml put cases");

    // With the relay gone too, the retired servers are all that a device from the first roster knows.
    shell.prints("stop relay; lanternfold --profile registrar.toml --state new get iqbal.txt", "Dismissed.");
}

#[test]
fn a_disk_is_not_discarded_while_the_library_needs_it() {
    let mut shell = Shell::with_library();
    shell.refuses("node discard server-0", 2, "is running");
    shell.run("for node in server-{0..6}; do stop $node; done");
    shell.refuses("node discard server-0", 4, "only 33 servers");
    shell.refuses("node discard librarian", 2, "register");
    shell.refuses("node discard server-7 --copy ../tenant", 2, "beside");
    shell.run("start server-6; lanternfold node wait server-6; lanternfold node discard server-0");
    shell.run("test ! -e server-0/data; test -e server-0/keys.toml");
}

#[test]
fn writers_follow_a_new_librarian_by_themselves() {
    let (mut shell, runtime) = (Shell::with_library(), Runtime::new().unwrap());
    let _context = runtime.enter();
    let running = shell.client("clerk.toml", Options::forgetful());
    runtime.block_on(running.put(name(0), document(0, 0))).unwrap();
    shell.run(Shell::commands("Replace a librarian").split_once("lanternfold --profile").unwrap().0);
    runtime.block_on(running.put(name(0), document(0, 1))).unwrap();
    shell.run("lanternfold --profile clerk.toml --state new rm iqbal.txt");
}

#[test]
fn a_replica_that_starts_alone_answers_once_a_librarian_runs_and_the_other_can_be_declared_gone() {
    let mut shell = crate::mistakes::small_library(&["Add a replica"]);
    shell.run("echo New. >iqbal.txt; lanternfold --profile clerk.toml put iqbal.txt");
    shell.run("for node in librarian server-* replica-*; do stop $node; done");
    shell.run(&format!("{START_THE_REPLICA}; {}", until_they_say("replica-*", "waits for a librarian")));
    shell.run("! lanternfold --profile ada.toml get iqbal.txt");

    shell.run("start librarian; for node in replica-* relay; do lanternfold node wait $node; done");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "New.");
    shell.run(
        "sed -i '/cards.cell-0/d' tenant/library.toml; lanternfold tenant sign; lanternfold tenant publish --gone",
    );
    shell.run("lanternfold node wait librarian; lanternfold --profile clerk.toml put cases");
}

const START_THE_REPLICA: &str = "for node in replica-*; do start $node; done";
const SWAP_ITS_DISKS: &str =
    "for node in replica-*; do mv $node/data $node/was; mv $node/copy $node/data; mv $node/was $node/copy; done";

/// After a power cut only cell 1 has started, and from copies that lack the last write.
fn with_a_replica_of_old_copies() -> Shell {
    let mut shell = crate::mistakes::small_library(&["Add a replica"]);
    shell.run("for node in replica-*; do stop $node; cp -a $node/data $node/copy; done");
    shell.run("for node in replica-*; do start $node; done; for node in replica-* librarian; do lanternfold node wait $node; done");
    shell.run(
        "echo New. >iqbal.txt; for _ in $(seq 20); do lanternfold --profile clerk.toml put iqbal.txt && break; done",
    );
    shell.run("for node in librarian server-* replica-*; do stop $node; done");
    shell.run(&format!(
        "{SWAP_ITS_DISKS}; {START_THE_REPLICA}; {}",
        until_they_say("replica-*", "waits for a librarian")
    ));
    shell
}

/// The librarian starts after the power cut, and so has nothing but its register to go by.
#[test]
fn a_lost_replica_is_not_retired_for_one_that_has_come_back_whole_from_old_copies() {
    let mut shell = with_a_replica_of_old_copies();
    shell.run("start librarian; sed -i '/cards.cell-0/d' tenant/library.toml; lanternfold tenant sign");
    shell.refuses("tenant publish --gone", 4, "cell 0 cannot retire");

    shell.run(&format!("for node in replica-*; do stop $node; done; {SWAP_ITS_DISKS}; {START_THE_REPLICA}"));
    shell.run("for node in replica-* relay; do lanternfold node wait $node; done; lanternfold tenant publish --gone");
    shell.prints("lanternfold --profile ada.toml get iqbal.txt", "New.");
}
