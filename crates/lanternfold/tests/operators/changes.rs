//! Changing the machines of a library that is in use.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use lanternfold_client::{Client, Name, Options};
use tokio::runtime::Runtime;
use tokio::time::sleep;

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
fn machines_are_replaced_with_no_failed_retrieval_or_write() {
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
    shell.follow("Replace a machine");
    // Then all the others, as many at a time as may be.
    for first in (0..40).step_by(6) {
        let shares = format!("$(seq {first} {})", 39.min(first + 5));
        shell.run(&format!("{HEIRS}; sign_heirs {shares}; start_heirs {shares}; lanternfold tenant publish"));
        shell.run(&format!("for share in {shares}; do lanternfold node wait heir-$share; stop server-$share; done"));
    }
    load.over.store(true, SeqCst);
    assert_eq!(runtime.block_on(try_join_all(tasks)).unwrap().concat(), [""; 0]);
    println!("{} writes", load.acknowledged.load(SeqCst));
    // Ada's device has slept since the first roster, none of whose servers is left.
    shell.prints("rm -rf ~/.local; lanternfold --profile ada.toml get iqbal.txt", "Dismissed.");
}

#[test]
fn a_roster_that_would_stop_writes_or_leave_stale_servers_attesting_reaches_no_node() {
    let mut shell = Shell::with_library();
    shell.run(&format!("{HEIRS}; sign_heirs {{0..5}}; stop server-39"));
    shell.refuses("tenant publish", 4, "only 33 servers that hold");
    shell.run("cmp relay/roster tenant/published/roster-1; start server-39; lanternfold node wait server-39");

    // A revocation neither waits for the new servers nor brings them in.
    shell.prints("lanternfold tenant revoke ada", "Roster 3 is in force on 42 of 42 nodes");
    shell.prints("lanternfold tenant sign", "+ server of share 5");
    shell.run("swap() { for share; do stop server-$share; done; start_heirs $@; }");
    shell.run("finish() { lanternfold tenant publish $@; for node in heir-*; do lanternfold node wait $node; done; }");
    shell.run("swap {0..5}; finish; sign_heirs {6..11}; swap {6..11}; finish; sign_heirs {12..16}; swap {12..16}");
    shell.refuses("tenant publish", 4, "17 servers cannot be told");
    shell.run("cmp server-39/roster tenant/published/roster-5");
    shell.prints("finish --gone", "Roster 6 is in force");
    shell.run("cmp server-39/roster tenant/roster; lanternfold node wait librarian");
    shell.run("lanternfold --profile clerk.toml put cases");
}

/// Each takes shares, and makes or starts new servers for them.
const HEIRS: &str = r#"
sign_heirs() {
  for share; do
    lanternfold node init heir-$share --library $LIBRARY --share $share --operator "Operator $share" --address localhost:$((PORT + 40 + share))
    cp heir-$share/card.toml tenant/cards/cell-0/$share.toml
  done
  lanternfold tenant sign
}
start_heirs() { for share; do lanternfold node join heir-$share tenant/roster; start heir-$share; done; }"#;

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
