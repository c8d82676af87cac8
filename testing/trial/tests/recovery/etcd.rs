//! A real etcd cluster on loopback, and the register's contract on it.

use std::process::{Child, Stdio};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use lanternfold_librarian::register::{EtcdRegister, EtcdSettings, Register};
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::trust::{Digest, SigningKey};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;

pub struct Etcd {
    pub settings: EtcdSettings,
    members: Vec<Member>,
    folder: TempDir,
}

struct Member {
    command: Command,
    child: Option<Child>,
}

impl Etcd {
    /// Three members.
    pub async fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), EtcdSettings::default(), &[]).await
    }

    async fn start_in(folder: TempDir, mut settings: EtcdSettings, arguments: &[&str]) -> Self {
        let (host, first) = ("127.0.0.1", Plan::new("", 0).on_free_ports().unwrap().port.unwrap());
        let addresses: Vec<_> = (first..first + 6).map(|port| format!("{host}:{port}")).collect();
        let scheme = if settings.ca.is_some() { "https" } else { "http" };
        settings.endpoints = addresses[..3].iter().map(|address| format!("{scheme}://{address}")).collect();
        if settings.ca.is_some() {
            certify(folder.path(), "member", &format!("subjectAltName=IP:{host}"));
        }
        let peers: Vec<_> = addresses[3..].iter().map(|address| format!("http://{address}")).collect();
        let cluster = format!("0={},1={},2={}", peers[0], peers[1], peers[2]);
        let member = |index: usize| {
            let (client, peer, mut command) = (&settings.endpoints[index], &peers[index], Command::new("etcd"));
            command.current_dir(&folder).stdout(Stdio::null()).stderr(Stdio::null()).args(arguments);
            command.args(["--name", &index.to_string(), "--data-dir", &format!("data/{index}")]);
            command.args(["--listen-client-urls", client, "--advertise-client-urls", client]);
            command.args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]);
            command.args(["--initial-cluster", &cluster]);
            Member { command, child: None }
        };
        let mut etcd = Self { members: (0..3).map(member).collect(), settings, folder };
        etcd.revive().await;
        etcd
    }

    /// Starts or resumes every member, and waits until each serves.
    pub async fn revive(&mut self) {
        for Member { command, child } in &mut self.members {
            let child = child.get_or_insert_with(|| command.spawn().expect("scripts/test installs etcd"));
            kill_process(Pid::from_child(child), Signal::CONT).unwrap();
        }
        for endpoint in &self.settings.endpoints {
            let register = new_register(&EtcdSettings { endpoints: vec![endpoint.clone()], ..self.settings.clone() });
            until("etcd served", async || register.read().await.is_ok()).await;
        }
    }

    pub fn kill(&mut self, member: usize) {
        if let Some(mut child) = self.members[member].child.take() {
            _ = child.kill();
            _ = child.wait();
        }
    }

    pub fn kill_all(&mut self) {
        (0..self.members.len()).for_each(|member| self.kill(member));
    }

    pub fn pause(&mut self, member: usize) {
        kill_process(Pid::from_child(self.members[member].child.as_ref().unwrap()), Signal::STOP).unwrap();
    }

    /// Holds every member's data.
    pub fn data(&self) -> PathBuf {
        self.folder.path().join("data")
    }

    pub async fn leader(&self) -> usize {
        let mut leader = None;
        until("etcd had a leader", async || {
            for member in 0..self.members.len() {
                let status = self.post(member, "maintenance/status", json!({})).await;
                leader = leader.or((status["leader"] == status["header"]["member_id"]).then_some(member));
            }
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    async fn post(&self, member: usize, method: &str, request: Value) -> Value {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let request = http.post(format!("{}/v3/{method}", self.settings.endpoints[member])).json(&request);
        request.send().await.unwrap().error_for_status().unwrap().json().await.unwrap()
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.kill_all();
    }
}

/// That of a library of its own.
fn new_register(settings: &EtcdSettings) -> EtcdRegister {
    EtcdRegister::new(settings, &SigningKey::generate().public()).unwrap()
}

fn snapshot(number: u64) -> SnapshotId {
    SnapshotId { number, manifest: Digest(rand::random()) }
}

/// Writes `NAME.key` and `NAME.crt`, signed by the folder's `ca` unless it is one, and both together as `NAME.pem`.
fn certify(folder: &Path, name: &str, extension: &str) {
    let subject = if name == "nameless" { "/O=Test".into() } else { format!("/CN={name}") };
    let mut arguments = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 \
         -subj {subject} -keyout {name}.key -out {name}.crt -addext {extension}"
    );
    if !name.ends_with("ca") {
        arguments += " -addext basicConstraints=CA:FALSE -CA ca.crt -CAkey ca.key";
    }
    run(Command::new("openssl").current_dir(folder).args(arguments.split_whitespace()));
    let parts = ["crt", "key"].map(|kind| fs::read(folder.join(format!("{name}.{kind}"))).unwrap());
    fs::write(folder.join(format!("{name}.pem")), parts.concat()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_many_swaps_wins_and_every_member_shows_it_at_once() {
    let (etcd, library) = (Etcd::start().await, SigningKey::generate().public());
    let through = |endpoint: &String| {
        EtcdRegister::new(&EtcdSettings { endpoints: vec![endpoint.clone()], ..EtcdSettings::default() }, &library)
    };
    let registers: Vec<_> = etcd.settings.endpoints.iter().map(|endpoint| through(endpoint).unwrap()).collect();
    let mut held = None;
    for number in 1..=20 {
        let swap = async |register: &EtcdRegister| {
            let to = snapshot(number);
            register.swap(held, to).await.unwrap().then_some(to)
        };
        let winners: Vec<_> =
            futures::future::join_all(registers.iter().map(swap)).await.into_iter().flatten().collect();
        assert_eq!(winners.len(), 1);
        held = Some(winners[0]);
        for register in &registers {
            assert_eq!(register.read().await.unwrap(), held);
        }
    }
    assert_eq!(new_register(&etcd.settings).read().await.unwrap(), None, "each library has a key of its own");

    let key =
        BASE64.encode(format!("lanternfold/{library}/register-{}", lanternfold_protocol::trust::encoding::FORMAT));
    etcd.post(0, "kv/put", json!({ "key": key, "value": BASE64.encode("damaged") })).await;
    assert_eq!(registers[1].read().await.unwrap(), None);
    assert!(!registers[1].swap(held, snapshot(21)).await.unwrap());
    assert!(registers[1].swap(None, snapshot(21)).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn over_https_both_ends_must_show_the_right_certificate() {
    let folder = tempfile::tempdir().unwrap();
    certify(folder.path(), "ca", "keyUsage=keyCertSign");
    certify(folder.path(), "other-ca", "keyUsage=keyCertSign");
    certify(folder.path(), "librarian", "extendedKeyUsage=clientAuth");
    let [ca, other_ca, identity] =
        ["ca.crt", "other-ca.crt", "librarian.pem"].map(|name| Some(folder.path().join(name)));
    let arguments = "--cert-file member.crt --key-file member.key --client-cert-auth --trusted-ca-file ca.crt";
    let settings = EtcdSettings { ca, identity, ..EtcdSettings::default() };
    let etcd = Etcd::start_in(folder, settings, &Vec::from_iter(arguments.split(' '))).await;

    let (register, first) = (new_register(&etcd.settings), snapshot(1));
    assert!(register.swap(None, first).await.unwrap());
    assert_eq!(register.read().await.unwrap(), Some(first));
    assert!(new_register(&EtcdSettings { identity: None, ..etcd.settings.clone() }).read().await.is_err());
    assert!(new_register(&EtcdSettings { ca: other_ca, ..etcd.settings.clone() }).read().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_authentication_on_a_librarian_logs_in_again_after_a_restart_or_is_told_what_to_mend() {
    let folder = tempfile::tempdir().unwrap();
    certify(folder.path(), "ca", "keyUsage=keyCertSign");
    certify(folder.path(), "named", "extendedKeyUsage=clientAuth");
    certify(folder.path(), "nameless", "extendedKeyUsage=clientAuth");
    let home = folder.path().to_owned();
    let file = |name: &str| Some(home.join(name));
    fs::write(home.join("password"), "open sesame\n").unwrap();
    let arguments = "--cert-file member.crt --key-file member.key --client-cert-auth --trusted-ca-file ca.crt";
    let settings = EtcdSettings { ca: file("ca.crt"), identity: file("nameless.pem"), ..EtcdSettings::default() };
    let mut etcd = Etcd::start_in(folder, settings, &Vec::from_iter(arguments.split(' '))).await;
    for step in [
        "user,add,root:other",
        "user,add,librarian:open sesame",
        "user,add,idler:open sesame",
        "role,add,librarians",
        "role,grant-permission,librarians,--prefix,readwrite,lanternfold/",
        "user,grant-role,librarian,librarians",
        "auth,enable",
    ] {
        let through =
            ["--endpoints", &etcd.settings.endpoints[0], "--cacert=ca.crt", "--cert=named.crt", "--key=named.key"];
        run(Command::new("etcdctl").current_dir(&home).args(through).args(step.split(',')));
    }
    let anonymous = etcd.settings.clone();
    etcd.settings =
        EtcdSettings { user: Some("librarian".into()), password_file: file("password"), ..anonymous.clone() };
    etcd.revive().await;

    let (register, first, second) = (new_register(&etcd.settings), snapshot(1), snapshot(2));
    assert!(register.swap(None, first).await.unwrap());
    etcd.kill_all();
    etcd.revive().await;
    assert!(register.swap(Some(first), second).await.unwrap());
    assert_eq!(register.read().await.unwrap(), Some(second));

    for (settings, remedy) in [
        (anonymous, "set `user` and `password_file`"),
        (EtcdSettings { password_file: file("ca.crt"), ..etcd.settings.clone() }, "check `user` and `password_file`"),
        (EtcdSettings { user: Some("idler".into()), ..etcd.settings.clone() }, "permission for the prefix"),
        (EtcdSettings { identity: file("named.pem"), ..etcd.settings.clone() }, "give `identity` one without"),
    ] {
        let said = new_register(&settings).read().await.unwrap_err().to_string();
        assert!(said.contains("until an operator acts") && said.contains(remedy), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn etcd_does_not_keep_the_registers_earlier_values_for_ever() {
    let etcd = Etcd::start().await;
    let (register, mut number) = (new_register(&etcd.settings), 0);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let first_value = json!({ "key": BASE64.encode("any"), "revision": 2 });
    until("etcd forgot the first value", async || {
        // Snapshots as they come after a while, without the wait for those in between.
        number += 128;
        if let Ok(held) = register.read().await {
            _ = register.swap(held, snapshot(number)).await;
        }
        let asked = http.post(format!("{}/v3/kv/range", etcd.settings.endpoints[0])).json(&first_value);
        asked.send().await.unwrap().text().await.unwrap().contains("has been compacted")
    })
    .await;
}
