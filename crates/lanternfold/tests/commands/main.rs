//! The commands as a person or a script uses them, on libraries of 40 real servers.

mod adding;
mod api;
mod backups;
mod bad_input;
mod collections;
mod corrections;
mod documents;
mod exit_codes;
mod folders;
mod following;
mod formats;
mod importing;
mod large_search;
mod locks;
mod long;
mod losses;
mod moves;
mod records;
mod running;
mod search;
mod shares;
mod syncing;
mod text;
mod undoing;
mod unplanted;
mod version;
mod whole_answers;
mod workers;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use lanternfold_testbed::local::Plan;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

const SLOT_BYTES: usize = 256 << 10;

/// A user with an empty home, in which every command runs. Their library is the one that a plain `up` starts.
struct User {
    up: Option<Running>,
    home: TempDir,
}

/// Dropping it kills the process.
struct Running(Child);

/// What a command came to.
struct Ran(Output);

#[derive(Deserialize)]
struct Node {
    role: String,
    index: usize,
    pid: i32,
    address: String,
    data: PathBuf,
    command: Vec<String>,
}

impl User {
    fn new() -> Self {
        Self { up: None, home: tempfile::tempdir().unwrap() }
    }

    fn with_library(documents: usize) -> Self {
        let mut user = Self::new();
        user.up(&["--documents", &documents.to_string(), "--port", &free_ports()]);
        user
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanternfold"));
        command.args(arguments).current_dir(self.home.path()).env("HOME", self.home.path()).stdin(Stdio::null());
        command.env_remove("XDG_DATA_HOME").env_remove("LANTERNFOLD_PROFILE");
        command
    }

    fn run(&self, arguments: &[&str]) -> Ran {
        Ran(self.command(arguments).output().unwrap())
    }

    fn up(&mut self, arguments: &[&str]) {
        self.up = Some(Running::until_ready(self.command(&["up", "--no-indexer"]).args(arguments)));
    }

    /// Signals `up`, which must then succeed.
    fn stop(&mut self, signal: Signal) {
        let mut up = self.up.take().unwrap();
        kill_process(Pid::from_child(&up.0), signal).unwrap();
        assert!(up.0.wait().unwrap().success());
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
    }

    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).unwrap()
    }

    /// A file in the library's folder.
    fn library(&self, name: &str) -> String {
        self.path(".local/share/lanternfold/library").join(name).to_str().unwrap().to_owned()
    }

    fn nodes(&self) -> Vec<Node> {
        serde_json::from_slice(&self.read(&self.library("nodes.json"))).unwrap()
    }

    fn status(&self) -> Value {
        self.run(&["status", "--json"]).json()
    }
}

impl Running {
    fn until_ready(command: &mut Command) -> Self {
        let (mut running, mut line) = (Self(command.stdout(Stdio::piped()).spawn().unwrap()), String::new());
        BufReader::new(running.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "{line:?}");
        running
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Ran {
    #[track_caller]
    fn bytes(self) -> Vec<u8> {
        assert!(self.0.status.success(), "{}: {}", self.0.status, String::from_utf8_lossy(&self.0.stderr));
        self.0.stdout
    }

    #[track_caller]
    fn succeeds(self) {
        self.bytes();
    }

    #[track_caller]
    fn lines(self) -> Vec<String> {
        String::from_utf8(self.bytes()).unwrap().lines().map(Into::into).collect()
    }

    #[track_caller]
    fn json(self) -> Value {
        serde_json::from_slice(&self.bytes()).unwrap()
    }

    /// Checks the exit code, that the complaint has these words, and that nothing else was printed.
    #[track_caller]
    fn fails(self, code: i32, words: &[&str]) {
        let complaint = String::from_utf8_lossy(&self.0.stderr);
        assert_eq!(self.0.status.code(), Some(code), "{complaint}");
        assert!(words.iter().all(|word| complaint.contains(word)), "{words:?} are not all in: {complaint}");
        assert!(self.0.stdout.is_empty());
    }
}

impl Node {
    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid).unwrap(), signal).unwrap();
    }

    fn kill(&self) {
        self.signal(Signal::KILL);
        eventually("the node ends", || !self.is_running());
    }

    fn is_running(&self) -> bool {
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.pid)).unwrap_or_default();
        let (line, status) = (read("cmdline"), read("status"));
        if !line.is_empty() {
            // Its id may have gone to another process, or to a thread of one. The line is cut short if it dies between two reads.
            return (self.command.join("\0") + "\0").starts_with(&line);
        }
        // Its command line goes before its sockets do. They are closed once only its first thread is left, waiting to be reaped.
        status.contains("Name:\tlanternfold\n") && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
    }

    fn start_again(&self) -> Running {
        Running(Command::new(&self.command[0]).args(&self.command[1..]).stderr(Stdio::null()).spawn().unwrap())
    }
}

/// The first of them. They are enough for further librarians and relays, or a worker for each server.
fn free_ports() -> String {
    Plan { unused_ports: 80, ..Plan::new(Path::new(""), 0) }.on_free_ports().unwrap().port.unwrap().to_string()
}

fn random_bytes(length: usize) -> Vec<u8> {
    rand::random_iter().take(length).collect()
}

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
