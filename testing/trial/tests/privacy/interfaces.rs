//! The wiretap's transcripts of the command, the local API and the Rust client. `python/tests` has those of Python, and
//! `web/reader/test` those of Node.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use lanternfold_client::search::SearchRequest;
use lanternfold_client::{About, Class, Client, Options, Profile};
use lanternfold_planted::{UNEVEN_ERRANDS, plant};
use lanternfold_wiretap::Stage;
use lanternfold_wiretap::transcripts::{Errand, GROUPS, differences};
use serde_json::Value;
use tokio::runtime::Runtime;

/// Runs an errand with a profile, a state folder, and the name of a planted bug or none.
type Interface = fn(&Path, &Path, &Errand, &'static str) -> Option<usize>;

const INTERFACES: [(&str, Interface); 3] =
    [("the command", by_the_command), ("the API", by_the_api), ("Rust", in_rust)];

#[test]
fn no_interface_sends_more_or_longer_requests_for_one_target_than_for_another() {
    let _turn = crate::turn();
    let stage = Stage::start_with_everything(&program()).unwrap();
    for (name, run) in INTERFACES {
        let found = differences(&stage, 12, &|profile, state, errand| run(profile, state, errand, "")).unwrap();
        assert!(found.is_empty(), "{name}: {found:#?}");
    }
}

#[test]
#[ignore = "needs the planted build"]
fn a_query_that_is_left_out_or_repeated_is_caught_through_every_interface() {
    let _turn = crate::turn();
    let stage = Stage::start_with_everything(&program()).unwrap();
    for (name, run) in INTERFACES {
        let found = differences(&stage, 1, &|profile, state, errand| run(profile, state, errand, UNEVEN_ERRANDS));
        assert_eq!(found.unwrap().len(), GROUPS, "{name}");
    }
}

fn program() -> PathBuf {
    Path::new(env!("CARGO_BIN_EXE_lanternfold-trial")).with_file_name("lanternfold")
}

fn lanternfold(profile: &Path, state: &Path, bug: &str) -> Command {
    let mut command = Command::new(program());
    command.env("LANTERNFOLD_PLANT", bug).arg("--profile").arg(profile).arg("--state").arg(state);
    command
}

fn total_in(page: &[u8]) -> Option<usize> {
    Some(serde_json::from_slice::<Value>(page).ok()?["total"].as_u64()? as usize)
}

fn by_the_command(profile: &Path, state: &Path, errand: &Errand, bug: &str) -> Option<usize> {
    let output = |words: &[&str]| {
        let output = lanternfold(profile, state, bug).args(words).output().unwrap();
        output.status.success().then_some(output.stdout)
    };
    match errand {
        Errand::Get(name, Class::Plain) => Some(output(&["get", name.as_str()])?.len()),
        Errand::Get(name, class) => Some(output(&["get", name.as_str(), &format!("--long={}", class.slots())])?.len()),
        Errand::Search(words) => total_in(&output(&["search", "--text", "--json", words])?),
    }
}

fn by_the_api(profile: &Path, state: &Path, errand: &Errand, bug: &str) -> Option<usize> {
    let mut open = lanternfold(profile, state, bug);
    let mut room = open.args(["open", "--no-browser"]).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let address = BufReader::new(room.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let call = async |route: String| {
        http.get(format!("{address}v1/{route}")).send().await.ok()?.error_for_status().ok()?.bytes().await.ok()
    };
    let has_started = |overview: Value| !overview["status"].is_null() && !overview["catalog"].is_null();
    let visit = async {
        while !has_started(serde_json::from_slice(&call("overview".into()).await?).ok()?) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        match errand {
            Errand::Get(name, class) => {
                let long = if *class == Class::Plain { String::new() } else { format!("&long={}", class.slots()) };
                Some(call(format!("document?name={}{long}", name.as_str())).await?.len())
            }
            Errand::Search(words) => total_in(&call(format!("search/text?q={words}")).await?),
        }
    };
    let outcome =
        Runtime::new().unwrap().block_on(async { tokio::time::timeout(Duration::from_secs(60), visit).await });
    room.kill().and_then(|()| room.wait()).unwrap();
    outcome.ok()?
}

fn in_rust(profile: &Path, state: &Path, errand: &Errand, bug: &'static str) -> Option<usize> {
    let _bug = (!bug.is_empty()).then(|| plant(bug));
    let options = Options { state: Some(state.into()), ..Options::default() };
    let client = Client::open(&Profile::load(profile).unwrap(), options).unwrap();
    let outcome = Runtime::new().unwrap().block_on(async {
        match errand {
            Errand::Get(name, class) => Some(client.get_as(name, *class).await.ok()?.bytes?.len()),
            Errand::Search(words) => {
                let query = SearchRequest { text: words.clone(), ..SearchRequest::default() };
                Some(client.search_text(About::Words, query).await.ok()?.page.total)
            }
        }
    });
    client.steps().disconnect();
    outcome
}
