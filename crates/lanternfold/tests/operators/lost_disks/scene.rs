//! A tenant's library whose nodes and folders the test handles itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use lanternfold_testbed::local::Plan;
use serde_json::Value;
use tempfile::TempDir;

pub const SLOT_BYTES: usize = 16 << 10;
pub const COLLECTION: &str = "Housing";

pub struct Scene {
    pub servers: Vec<String>,
    /// So many pieces give a stripe back.
    pub seats: usize,
    running: BTreeMap<String, Child>,
    home: TempDir,
}

impl Scene {
    /// With 10 servers it is a pilot.
    pub fn new(servers: u16, has_workers: bool) -> Self {
        let port = Plan { unused_ports: 80, ..Plan::new("", 0) }.on_free_ports().unwrap().port.unwrap();
        let at = |offset: u16| format!("--address 127.0.0.1:{0} --listen 127.0.0.1:{0}", port + offset);
        let mut scene = Self {
            servers: (0..servers).map(|share| format!("server-{share}")).collect(),
            seats: if servers == 10 { 4 } else { 24 },
            running: BTreeMap::new(),
            home: tempfile::tempdir().unwrap(),
        };
        let library = scene.must("tenant init Test");
        let file = scene.path("tenant/library.toml");
        let mut settings: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
        let pilot = if servers == 10 { "servers = 10\nseats = 4\ncolluders = 2\nsilent = 2\nlanes = 2" } else { "" };
        let own = format!("long_documents = true\nsettling_ms = 0\n[scheme]\nslot_bytes = {SLOT_BYTES}\n{pilot}");
        settings.extend(own.parse::<toml::Table>().unwrap());
        fs::write(file, settings.to_string()).unwrap();

        for (number, node) in (0..).zip(scene.nodes()) {
            let (role, card) = match number < servers {
                true => (format!("share {number}"), format!("cell-0/{number}")),
                false => (node.clone(), format!("{node}s/a")),
            };
            scene.must(&format!("node init {node} --library {library} --{role} --operator {node} {}", at(number)));
            fs::copy(scene.path(&format!("{node}/card.toml")), scene.path(&format!("tenant/cards/{card}.toml")))
                .unwrap();
        }
        scene.must("tenant sign");
        for node in scene.nodes() {
            scene.must(&format!("node join {node} tenant/roster --genesis tenant/genesis"));
        }
        scene.start(&scene.nodes());
        scene.nodes().iter().for_each(|node| _ = scene.must(&format!("node wait {node} --for 180s")));
        scene.must("tenant issue admin --role admin --rate 1000 -o admin.toml");
        scene.must(&format!("tenant collection create {COLLECTION}"));
        scene.must("tenant issue clerk --role writer --rate 1000 -o clerk.toml");
        scene.must(&format!("tenant collection add {COLLECTION} clerk --write"));
        for (number, server) in (50..).zip(scene.servers.clone()).filter(|_| has_workers) {
            let last_word = |said: String, line| {
                said.lines().nth(line).unwrap().rsplit(' ').next().unwrap().trim_end_matches('.').to_owned()
            };
            let (key, worker) =
                (last_word(scene.must(&format!("worker list {server}")), 0), format!("worker-{number}"));
            let card = last_word(scene.must(&format!("worker init {worker} --server {key} {}", at(number))), 1);
            scene.start(&[worker]);
            scene.must(&format!("worker add {server} {card}"));
        }
        scene.until_whole();
        scene
    }

    /// All but the workers, which keep nothing.
    pub fn nodes(&self) -> Vec<String> {
        [&self.servers[..], &["relay".into(), "librarian".into()]].concat()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub fn data(&self, server: &str) -> PathBuf {
        self.path(server).join("data")
    }

    /// The names in a server's folder that begin so.
    pub fn files(&self, server: &str, prefix: &str) -> BTreeSet<String> {
        let names =
            fs::read_dir(self.data(server)).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.starts_with(prefix)).collect()
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(std::env::var("MODELLED_PROGRAM").as_deref().unwrap_or(crate::PROGRAM));
        command.args(words.split_whitespace()).current_dir(self.home.path()).stdin(Stdio::null());
        command.env_clear().env("HOME", self.home.path()).env("LANTERNFOLD_PASSPHRASE", "only for this test");
        command
    }

    pub fn run(&self, words: &str) -> Output {
        let output = self.command(words).output().unwrap();
        if !output.status.success() {
            println!("  {words}: {}", String::from_utf8_lossy(&output.stderr).lines().last().unwrap_or_default());
        }
        output
    }

    pub fn must(&self, words: &str) -> String {
        let output = self.run(words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn as_admin(&self, words: &str) -> Output {
        self.run(&format!("--profile admin.toml {words}"))
    }

    /// Has whoever may run a command repeat it, for as long as it meets an outage.
    pub fn answered(&self, words: &str) -> Output {
        let person = if words.starts_with("put ") || words.starts_with("rm ") { "clerk" } else { "admin" };
        let words = &format!("--profile {person}.toml {words}");
        until(words, || Some(self.run(words)).filter(|output| output.status.code() != Some(4)))
    }

    pub fn start(&mut self, nodes: &[String]) {
        for node in nodes {
            let log = fs::File::options().create(true).append(true).open(self.path(node).join("log")).unwrap();
            self.running.insert(node.clone(), self.command(&format!("serve {node}")).stderr(log).spawn().unwrap());
        }
    }

    pub fn kill(&mut self, nodes: &[String]) {
        let mut children = Vec::from_iter(nodes.iter().map(|node| self.running.remove(node).unwrap()));
        children.iter_mut().for_each(|child| _ = child.kill());
        children.iter_mut().for_each(|child| _ = child.wait());
    }

    /// Until every node is ready, and every server has all of one snapshot on its disk.
    pub fn until_whole(&self) {
        self.until_every_node("all are whole", |node| {
            node["state"] == "ready" && node["missing_pieces"].as_u64() <= Some(0)
        });
    }

    /// As far as they can beside a loss.
    pub fn until_started(&self) {
        self.until_every_node("all have started", |node| {
            node["role"] == "relay" || node["state"] == "ready" || node["state"] == "catching-up"
        });
    }

    /// Also until the servers are at one snapshot.
    fn until_every_node(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        until(what, || {
            let status: Value = serde_json::from_slice(&self.as_admin("status --direct --json").stdout).ok()?;
            let nodes = status["nodes"].as_array()?;
            let agrees = |node: &Value| node["role"] != "server" || node["snapshot"] == nodes[0]["snapshot"];
            nodes.iter().all(|node| holds(node) && agrees(node)).then_some(())
        });
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.kill(&Vec::from_iter(self.running.keys().cloned()));
        if std::thread::panicking() {
            self.home.disable_cleanup(true);
            println!("The disks and logs are in {}.", self.home.path().display());
        }
    }
}

pub fn until<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(Instant::now() < deadline, "waited in vain: {what}");
        std::thread::sleep(Duration::from_millis(200));
    }
}
