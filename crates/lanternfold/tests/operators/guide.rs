//! A shell that follows the rehearsal, which begins in docs/tenants.md.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::MutexGuard;

use lanternfold_client::{Client, Options, Profile};
use lanternfold_testbed::local::Plan;
use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

use crate::mistakes::FOUNDING;
use crate::{PROGRAM, turn};

/// The pages, in the rehearsal's order.
const GUIDE: &str = concat!(
    include_str!("../../../../docs/tenants.md"),
    include_str!("../../../../docs/credentials.md"),
    include_str!("../../../../docs/importing.md"),
    include_str!("../../../../docs/revoking.md"),
    include_str!("../../../../docs/monitoring.md"),
    include_str!("../../../../docs/upgrading.md"),
    include_str!("../../../../docs/machines.md"),
    include_str!("../../../../docs/register.md"),
    include_str!("../../../../docs/exports.md"),
);
pub const DISASTERS: &str = include_str!("../../../../docs/disasters.md");
const WEB_GUIDE: &str = include_str!("../../../../docs/web.md");
const LIBRARIANS: &str = include_str!("../../../../docs/librarians.md");
const COLLECTIONS: &str = include_str!("../../../../docs/collections.md");
const UNDOING: &str = include_str!("../../../../docs/undoing.md");
const MONITORING: &str = include_str!("../../../../docs/monitoring.md");
const ALERTS: &str = include_str!("../../../../docs/samples/operators/alerts.yml");
const DONE: &str = "-- done --";

pub struct Shell {
    bash: Child,
    printed: BufReader<ChildStdout>,
    home: TempDir,
    _turn: Option<MutexGuard<'static, ()>>,
}

/// Each section's title and commands.
fn sections(guide: &'static str) -> impl Iterator<Item = (&'static str, String)> {
    guide.split("\n## ").skip(1).map(|section| {
        let blocks = section.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
        (section.lines().next().unwrap(), blocks.collect())
    })
}

/// The first of them.
fn free_ports() -> u16 {
    Plan { unused_ports: 80, ..Plan::new("", 0) }.on_free_ports().unwrap().port.unwrap()
}

impl Shell {
    /// In an empty folder, with nothing done but the guide's preparations.
    pub fn new() -> Self {
        Self::on(free_ports(), Some(turn()))
    }

    /// As [`Self::new`], for a caller who has taken the turn, and who runs one shell at a time on each thread.
    pub fn beside_others() -> Self {
        thread_local!(static PORT: u16 = free_ports());
        Self::on(PORT.with(|port| *port), None)
    }

    fn on(port: u16, _turn: Option<MutexGuard<'static, ()>>) -> Self {
        let home = tempfile::tempdir().unwrap();
        std::fs::create_dir(home.path().join("work")).unwrap();
        let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut bash = Command::new("bash");
        bash.env_clear().env("PATH", path).env("HOME", home.path()).env("PORT", port.to_string());
        bash.current_dir(home.path().join("work")).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut bash = bash.process_group(0).spawn().unwrap();
        let mut shell = Self { printed: BufReader::new(bash.stdout.take().unwrap()), bash, home, _turn };
        // The trap ends the nodes even if the test is killed. A failure in the middle of `a && b` does not stop bash,
        // so the guide follows each such list with a command that needs it to have worked.
        shell.run("exec 2>&1; set -euo pipefail; trap 'kill -KILL 0' EXIT");
        shell.follow("Rehearse on one machine");
        shell
    }

    /// With a library that runs, and holds the guide's two documents.
    pub fn with_library() -> Self {
        let mut shell = Self::new();
        for title in FOUNDING {
            shell.follow(title);
        }
        shell
    }

    /// A section's, for a library with one librarian, whose register is a file that a test can copy or spoil.
    pub fn commands(title: &str) -> String {
        let find = |guides: &[_]| guides.iter().copied().flat_map(sections).find(|section| section.0 == title);
        let Some((_, commands)) = find(&[GUIDE, DISASTERS, COLLECTIONS]) else {
            return find(&[LIBRARIANS]).expect("a guide has this section").1;
        };
        let (before, others) = commands.split_once("\nstart_etcd\n").unwrap_or((&commands, "done"));
        [before, others.split_once("done").unwrap().1]
            .concat()
            .replace(" --etcd $ETCD", "")
            .replace("ETCDCTL_API=3 etcdctl --endpoints $ETCD del --prefix lanternfold/", "rm librarian/data/*")
    }

    pub fn follow(&mut self, title: &str) -> String {
        self.run(&Self::commands(title))
    }

    /// What the commands print. They must all succeed.
    pub fn run(&mut self, commands: &str) -> String {
        self.try_to(commands).unwrap_or_else(|printed| panic!("{commands}\nfailed with\n{printed}"))
    }

    /// Runs the commands up to the first that fails. The shell goes on.
    pub fn until_refused(&mut self, commands: &str) {
        let attempt = format!("attempt() {{ trap 'trap - ERR; return 0' ERR\n{commands}\n}}");
        self.run(&format!("{attempt}\nset +eu; attempt; trap - ERR; set -eu"));
    }

    /// What the commands print, as an error if one fails. That ends the shell.
    pub fn try_to(&mut self, commands: &str) -> Result<String, String> {
        writeln!(self.bash.stdin.as_ref().unwrap(), "{{\n{commands}\necho '{DONE}'\n}} </dev/null").unwrap();
        let mut printed = String::new();
        while !printed.trim_end().ends_with(DONE) {
            if self.printed.read_line(&mut printed).unwrap() == 0 {
                return Err(printed);
            }
        }
        Ok(printed.trim_end().trim_end_matches(DONE).into())
    }

    pub fn prints(&mut self, commands: &str, words: &str) {
        let printed = self.run(commands);
        assert!(printed.contains(words), "{commands}\nprinted\n{printed}");
    }

    pub fn refuses(&mut self, arguments: &str, code: u8, words: &str) {
        let printed = self.run(&format!("lanternfold {arguments} || echo \"exit $?\""));
        assert!(printed.contains(words) && printed.contains(&format!("exit {code}")), "{arguments}\n{printed}");
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.home.path().join("work").join(file)
    }

    pub fn client(&self, profile: &str, options: Options) -> Client {
        Client::open(&Profile::load(self.path(profile)).unwrap(), options).unwrap()
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.bash), Signal::KILL);
        _ = self.bash.wait();
        if std::thread::panicking() {
            _ = Command::new("sh").args(["-c", "tail -n 2 */log"]).current_dir(self.path("")).status();
        }
    }
}

#[test]
fn the_guide_works_from_an_empty_folder() {
    let mut shell = Shell::new();
    let printed: String = sections(GUIDE).map(|(_, commands)| shell.run(&commands)).collect();
    for words in [
        "Judgment for the tenant.",
        "The index has the text of 2 documents",
        "refused, with exit code 6",
        "It can take 6 more server failures.",
        "+ server of share 4",
        "Roster 6 is in force on 44 of 44 nodes.",
        "The register was empty or damaged",
        "2 documents, in backup",
    ] {
        assert!(printed.contains(words), "nothing said {words:?} in\n{printed}");
    }
    assert!(!printed.contains("Set up three librarians"), "{printed}");
    assert_eq!(shell.run("jobs -r"), "");
    assert_eq!(shell.run("grep -rlE '^(signing|secret_key) =' . | xargs stat -c %a | sort -u"), "600\n");
    shell.run("lanternfold completions bash >completions && source completions && complete -p lanternfold");
}

#[test]
fn the_guide_sets_up_three_librarians_of_which_two_must_sign() {
    let mut shell = Shell::with_library();
    shell.prints("lanternfold --profile ada.toml doctor", "only one librarian");
    shell.prints(&Shell::commands("Add two librarians"), "+ two librarians sign each commit");
    shell.run("stop librarian-1; echo Granted. >order; lanternfold --profile clerk.toml put order");
    shell.prints("lanternfold --profile ada.toml get order", "Granted.");
    shell.run("stop librarian-2");
    shell.refuses("--profile clerk.toml put order", 4, "two librarians must sign");
}

#[test]
fn the_guide_to_undoing_writes_works() {
    let mut shell = Shell::with_library();
    let blocks = UNDOING.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let printed: Vec<_> = blocks.map(|commands| shell.run(commands)).collect();
    for (block, words) in [
        (0, "delete\tiqbal.txt\trestorable"),
        (0, "Dismissed."),
        (2, "remove\tforged\nrestore\tiqbal.txt"),
        (2, "Put back 2 of the 2 names that clerk wrote."),
        (2, "Dismissed."),
        (3, "gone, with exit code 3"),
        (3, "1 documents, in after-the-order"),
        (4, "Verified the whole log."),
    ] {
        assert!(printed[block].contains(words), "nothing said {words:?} in\n{}", printed[block]);
    }
    shell.prints("lanternfold restore --writer clerk --since $FIRST", "Put back 0 of the 2");
    shell.prints(
        "sed -i 's/^restore_days = 30/restore_days = 0/' tenant/library.toml; lanternfold tenant sign",
        "+ restore_days = 0",
    );
    shell.prints("lanternfold log", "restorable");
    shell.run("lanternfold tenant publish; for _ in $(seq 300); do lanternfold log >log; grep -q restorable log || break; sleep 0.1; done");
    assert!(!shell.run("cat log").contains("restorable"));
}

#[test]
fn the_guide_to_reading_in_a_browser_works() {
    let mut shell = Shell::new();
    sections(GUIDE).filter(|(title, _)| FOUNDING.contains(title)).for_each(|(_, commands)| _ = shell.run(&commands));
    shell.refuses("tenant page site", 2, "no relay in the roster has a web address");
    shell.run("export LANTERNFOLD_PAGE=built; mkdir built; echo page >built/index.html; echo 'connect-src {connect}' >built/csp.txt");
    let printed = shell
        .run(&WEB_GUIDE.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect::<String>());
    for words in [
        "+ front at https://localhost:",
        "The front answers 204.",
        "Roster 3 is in force on 45 of 45 nodes.",
        "content-security-policy \"connect-src https://login.quillmarsh.example\" always;",
    ] {
        assert!(printed.contains(words), "nothing said {words:?} in\n{printed}");
    }
    shell.prints("cat site/config.json", r#""clientId": "lanternfold""#);
    shell.run("rm built/index.html");
    shell.refuses("tenant page other", 2, "the page is not built");
    // It would go into nginx's settings.
    shell.run(r#"sed -i 's|^web = .*|web = "https://relay; script-src *"|' tenant/cards/relays/b.toml"#);
    shell.refuses("tenant sign", 2, "is not a web address");
    assert_eq!(shell.run("jobs -r"), "");
}

#[test]
fn the_metrics_that_the_guide_and_the_alerts_name_exist_and_follow_what_happens() {
    let mut shell = Shell::with_library();
    shell.follow("Monitor");
    shell.run(
        r#"page() { curl -sS -w '%{http_code}' localhost:$((PORT + 99))/$1; }
        await() { for _ in $(seq 300); do page $1 >page; grep -q "$2" page && return; sleep 0.2; done; cat page; false; }
        lanternfold --profile ada.toml get --direct iqbal.txt
        await metrics '^lanternfold_request_seconds_count{request="Ask"} [1-9]'
        await metrics '^lanternfold_scan_read_bytes_total [1-9]'
        await metrics '^lanternfold_spare_failures 6$'
        stop server-8; stop server-9
        await metrics '^lanternfold_spare_failures 4$'
        lanternfold tenant revoke ada
        lanternfold --profile ada.toml get --direct iqbal.txt || true
        await metrics '^lanternfold_refusals_total{request="Connect",reason="denied"} [1-9]'
        await metrics '^lanternfold_roster_version 2$'"#,
    );
    let metrics = shell.run("page metrics");
    let words =
        [GUIDE, MONITORING, ALERTS].into_iter().flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    // A server has no certificate, and no tallies of the others. The doctor's tests look for those metrics on a relay.
    let tallies = ["slow", "wait_seconds", "asked_percent", "last_percent", "missed_percent", "bytes_per_second"];
    let is_a_tally = |word: &str| word.strip_prefix("lanternfold_server_").is_some_and(|it| tallies.contains(&it));
    let is_a_relays = |word: &str| word.contains("_certificate_") || is_a_tally(word);
    for name in words.filter(|word| word.starts_with("lanternfold_") && !is_a_relays(word)) {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "there is no {name}");
    }
    assert!(metrics.contains(&format!("lanternfold_build_info{{build=\"{}\",wire=\"11\"", lanternfold_node::BUILD)));
    assert!(!metrics.contains("iqbal") && !metrics.contains("ada"));

    // Alone, a server cannot learn the newest head.
    shell.run("for pid in server-*/pid; do stop ${pid%/pid}; done; start server-0; lanternfold node wait server-0 --for 1s || true");
    shell.run("until curl -s localhost:$((PORT + 99))/health; do sleep 0.1; done");
    let alone =
        "starting: it is waiting for enough servers that know the newest snapshot: it needs 21, and reaches 0\n503";
    assert_eq!(shell.run("page ready"), alone);
}
