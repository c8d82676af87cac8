//! Nothing about a retrieval is left where a person could come across it: in a log, a metric, a `Debug` string, an
//! error or the reader's state. Nor does the command give it away by when it leaves.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};

use lanternfold_client::{Client, Name, Options};
use lanternfold_scheme::{Query, Scheme};
use lanternfold_wiretap::{Bench, Condition, Experiment, Move, Pair, Route, Stage, Visit};
use walkdir::WalkDir;

/// The command, which `cargo build` puts beside the trial's own.
fn program() -> PathBuf {
    Path::new(env!("CARGO_BIN_EXE_lanternfold-trial")).with_file_name("lanternfold")
}

/// One library at a time: each is over 40 processes.
static TURN: Mutex<()> = Mutex::new(());

#[test]
fn a_retrieval_leaves_no_trace_of_its_target() {
    let _turn = TURN.lock();
    let stage = Stage::start(&program(), Stage::SMALL_SLOT_BYTES).unwrap();
    the_state_and_chatter_of_get_are_the_same_for_every_target(&stage);
    no_log_status_or_debug_string_holds_a_name_slot_or_query(&stage);
}

/// Liars can make one seat quicker to give up on than the others, by milliseconds for a slot of the usual size.
#[test]
fn the_moment_at_which_get_disconnects_does_not_tell_the_seat() {
    let _turn = TURN.lock();
    let stage = Stage::start(&program(), Scheme::default().slot_bytes).unwrap();
    let experiment = Experiment {
        rounds: 200,
        pairs: vec![Pair::FirstAndLastSlot],
        conditions: vec![Condition::ServersAimAtSeat],
        routes: vec![Route::Direct],
        readers: Some(2),
        get_with: Some(program()),
    };
    let report = experiment.run(&stage, |_| {}).unwrap();
    assert!(report.is_conclusive() && report.alarms().is_empty() && report.comparisons[0].failures > 200, "{report}");
}

/// With lookups made slow, a visit that had one inside it could not be over in less time than one takes.
#[test]
#[ignore = "needs the planted build"]
fn get_looks_up_all_its_names_before_it_sends_anything() {
    use std::time::{Duration, Instant};

    let _turn = TURN.lock();
    let stage = Stage::start(&program(), Stage::SMALL_SLOT_BYTES).unwrap();
    let (names, lookup) = ([stage.names.first.clone(), stage.names.missing.clone()], Duration::from_secs(2));
    let bench = Bench::new(&stage, Route::Relayed, 0).unwrap();
    let is_shorter_than_a_lookup = |_| {
        let (mut slow, started) = (Command::new(program()), Instant::now());
        slow.env("LANTERNFOLD_PLANT", lanternfold_planted::SLOW_LOOKUP);
        // The first query of each visit is turned down, so that a second attempt is timed as well.
        let script = Condition::Refusals.script(stage.scheme, Route::Relayed, false);
        let (events, failed) = bench.run_get(slow, &names, script).unwrap();
        assert!(started.elapsed() >= 2 * lookup, "the lookups were not slow");
        let times: Vec<_> = events.iter().filter(|event| event.concerns_reader).map(|event| event.at).collect();
        !failed && times[times.len() - 1] - times[0] < lookup
    };
    // A busy machine can make a visit longer, and never shorter.
    assert!((0..10).any(is_shorter_than_a_lookup));
}

fn the_state_and_chatter_of_get_are_the_same_for_every_target(stage: &Stage) {
    let names = &stage.names;
    let traces = |name: &Name, route: &[&str]| {
        let (home, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut get = lanternfold(stage, home.path());
        get.args(["get", name.as_str(), "-o"]).arg(elsewhere.path().join("document")).args(route);
        let output = (0..10).map(|_| get.output().unwrap()).find(|output| output.status.code() != Some(4)).unwrap();
        assert_eq!(output.status.code(), Some(if *name == names.missing { 3 } else { 0 }));
        assert!(!String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains(name.as_str()));
        files(home.path())
    };
    let expected = traces(&names.first, &[]);
    assert!(!expected.is_empty());
    for name in [&names.last, &names.empty, &names.missing] {
        assert!(traces(name, &[]) == expected && traces(name, &["--direct"]) == expected);
    }
}

fn no_log_status_or_debug_string_holds_a_name_slot_or_query(stage: &Stage) {
    let (wanted, missing) = (&stage.names.last, &stage.names.missing);
    let client = Client::open(&stage.reader, Options::forgetful()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let entry = (0..10).find_map(|_| runtime.block_on(client.admin().catalog(None)).ok()).unwrap().get(wanted).unwrap();

    let reader_log = stage.folder().join("reader.log");
    let logs = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).with_ansi(false).without_time();
    logs.with_writer(File::create(&reader_log).unwrap()).init();
    let mut queries = Vec::new();
    for route in [Route::Direct, Route::Relayed] {
        // With servers down, and then with answers that are nonsense, so that there is trouble to report.
        let bench = Bench::new(stage, route, 6).unwrap();
        for nonsense in [false, true] {
            let script = move |_, request, _| {
                // Well before the end, so that it lands in a sum or a fold and leaves the reply well formed.
                Move::edit(request, move |reply| match reply.split_at(reply.len() * 2 / 3) {
                    (before, [byte, after @ ..]) if nonsense && reply.len() > 1300 => {
                        [before, &[!byte], after].concat().into()
                    }
                    _ => reply,
                })
            };
            let Visit { events, deliveries } =
                bench.visit(&[wanted.clone(), missing.clone()], Arc::new(script)).unwrap();
            queries.extend(stage.opened_queries(&events).into_values().flatten());
            for outcome in deliveries.into_iter().map(|delivery| delivery?.open()) {
                tracing::trace!(?outcome, error = outcome.as_ref().err().map(ToString::to_string));
            }
        }
    }
    let query = Query::from(queries[0].clone());
    tracing::trace!(?wanted, ?missing, ?entry, slot = ?entry.slot, ?query, "what a careless caller might log");

    let status = lanternfold(stage, &stage.folder().join("home")).args(["status", "--json"]).output().unwrap().stdout;
    let mut written = files(stage.folder());
    written.extend([("status.log".into(), status), ("metrics.log".into(), metrics(stage))]);
    let mut secrets: Vec<Vec<u8>> = queries.iter().flat_map(|query| spellings(&query[..8])).collect();
    secrets.push(missing.as_str().into());
    // The catalog holds these for every document, so only what is meant for people must be free of them.
    let tag = stage.reader.keys.tag(wanted);
    let mut public_elsewhere = vec![wanted.as_str().into()];
    public_elsewhere.extend(spellings(&tag.short().to_le_bytes()[1..]));
    public_elsewhere.push(tag.short().to_string().into());
    public_elsewhere.extend(spellings(&stage.document(wanted).unwrap()[..8]));
    for (path, bytes) in &written {
        let is_log = path.extension().is_some_and(|extension| extension == "log");
        let mut marks = secrets.iter().chain(public_elsewhere.iter().filter(|_| is_log));
        assert!(!marks.any(|mark| bytes.windows(mark.len()).any(|window| window == mark)), "{}", path.display());
    }

    let reader_log = fs::read_to_string(reader_log).unwrap();
    assert!(reader_log.contains("cannot connect") && reader_log.contains("Verification"), "{reader_log}");
    let mut numbers = reader_log.split(|c: char| !c.is_alphanumeric()).filter_map(|word| word.parse().ok());
    assert!(!numbers.any(|number: u32| [entry.slot.0, entry.length].contains(&number)), "{reader_log}");
}

fn lanternfold(stage: &Stage, home: &Path) -> Command {
    let mut command = Command::new(program());
    command.env_clear().env("HOME", home).env("TMPDIR", home).env("LANTERNFOLD_LOG", "trace");
    command.env("LANTERNFOLD_PROFILE", stage.folder().join("library/reader.toml"));
    command
}

fn metrics(stage: &Stage) -> Vec<u8> {
    let (mut stream, mut page) = (TcpStream::connect(stage.monitor).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: monitor\r\nConnection: close\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    assert!(page.contains(r#"request="Ask""#), "{page}");
    page.into()
}

/// Raw, in hexadecimal, and as `Debug` and JSON print a list.
fn spellings(bytes: &[u8]) -> [Vec<u8>; 4] {
    let list = |separator| bytes.iter().map(u8::to_string).collect::<Vec<_>>().join(separator).into_bytes();
    [bytes.to_vec(), bytes.iter().flat_map(|byte| format!("{byte:02x}").into_bytes()).collect(), list(", "), list(",")]
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = WalkDir::new(folder).into_iter().flatten().map(|entry| entry.into_path());
    paths.filter_map(|path| Some((path.strip_prefix(folder).ok()?.to_owned(), fs::read(&path).ok()?))).collect()
}
