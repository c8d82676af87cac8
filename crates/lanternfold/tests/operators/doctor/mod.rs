//! Each trouble is caused on real processes, and must show in `doctor`, in the metrics and in the alerts.

mod alerts;
mod scene;

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lanternfold_node::settings::{NodeSettings, write_toml};
use lanternfold_protocol::catalog::{Archive, Keeping};
use lanternfold_testbed::local::Plan;
use scene::{ON_OWN_DISK, Scene, free_address, until};

use crate::{PROGRAM, block_on, start, turn};

#[track_caller]
fn has(text: &str, words: &[&str]) {
    words.iter().for_each(|words| assert!(text.contains(words), "nothing says {words:?} in\n{text}"));
}

#[test]
fn the_troubles_of_single_machines_are_named_with_their_remedies() {
    let mut scene = Scene::start();
    scene.restart(ON_OWN_DISK, |node, _| {
        let mount = r#"mount -t tmpfs -o size=32m small "$0" && exec "$@""#;
        let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount].map(PathBuf::from);
        node.command.splice(..0, wrapper.into_iter().chain([node.data.clone()]));
    });
    for name in ["server 0", "relay 1", "librarian 0"] {
        scene.restart(name, |_, _| {});
        scene.until_metric(name, "lanternfold_ready 1");
    }
    has(&scene.finds(&[], 0, &[]), &["It can take 6 more server failures."]);
    scene.finds(&["relay-01"], 0, &[]);
    scene.until_metric("server 0", "lanternfold_spare_failures 6");
    scene.until_metric("relay 1", "lanternfold_spare_failures 6");
    scene.until_metric("librarian 0", "lanternfold_spare_failures 6");
    scene.alerts(&[]);

    let clock = scene.restart_with_clock("relay 0");
    std::fs::write(clock, "+3d").unwrap();
    let server = scene.node(ON_OWN_DISK);
    std::fs::write(format!("/proc/{}/root{}/other", server.pid, server.data.display()), vec![1; 29 << 20]).unwrap();
    let other_build = scene.path("other-build");
    let renamed = Command::new("sed").env("LC_ALL", "C").args([r"s/[0-9]\.[0-9]\.[0-9] (/9.9.9 (/g", PROGRAM]).output();
    std::fs::write(&other_build, renamed.unwrap().stdout).unwrap();
    std::fs::set_permissions(&other_build, PermissionsExt::from_mode(0o700)).unwrap();
    scene.restart("server 3", |node, _| node.command[0] = other_build);
    scene.restart("server 4", |node, _| node.environment[0].1 = "nonesuch".into());
    scene.restart("server 5", |_, settings| settings.listen = free_address());
    scene.certify(3);

    let report = scene.finds(
        &[],
        0,
        &[
            "warning reach: server 5",
            "warning clock: relay 0",
            "warning disk: server 2",
            "warning certificate: relay 0, relay 1, librarian 0",
            "warning version: server 3",
            "warning congestion-control: server 4",
        ],
    );
    has(
        &report,
        &["3 days ahead", "of 32 MiB free", "expires in 3 days", "9.9.9 (", "modprobe tcp_bbr", "5 more server"],
    );
    has(&scene.finds(&["server-05"], 0, &["warning reach: server 5"]), &["tried from relay 0, relay 1, this machine"]);
    scene.finds(&["server-02"], 0, &["warning disk: server 2"]);
    scene.finds(&["server-00"], 0, &[]);
    assert_eq!(scene.run(&["status"]).code, 0);

    scene.until_metric("relay 0", "lanternfold_clock_offset_seconds 259");
    scene.until_metric("server 3", "lanternfold_build_differs 1");
    // By its own clock, relay 0's certificate has just ended.
    scene.until_metric("relay 0", "lanternfold_certificate_seconds_left -");
    scene.alerts(&[
        ("BuildDiffers", "server 3"),
        ("CertificateEndsSoon", "librarian 0"),
        ("CertificateEndsSoon", "relay 1"),
        ("CertificateExpired", "relay 0"),
        ("ClockWrong", "relay 0"),
        ("CongestionControlRefused", "server 4"),
        ("DiskNearlyFull", "server 2"),
        ("NodeNotCatchingUp", "relay 0"),
        ("NodeUnreached", "server 5"),
    ]);
}

#[test]
fn nothing_stays_green_while_every_browser_is_locked_out() {
    let mut scene = Scene::start();
    scene.restart("relay 0", |_, _| {});
    let is_red = |scene: &Scene, (node, shut): (&str, usize), why: &str, alert: &str| {
        let status = scene.run(&["status"]);
        assert_eq!((status.code, status.out.matches("no-pages").count()), (4, shut), "{status:?}");
        has(&status.err, &["those who read in a browser", why]);
        assert_eq!(scene.page(node, "ready"), Some((503, format!("not for pages: {why}\n"))));
        scene.alerts(&[(alert, node), ("NodeNotCatchingUp", node)]);
        assert_eq!(scene.run(&["get", "doc-000000", "-o", "../got"]).code, 0, "the command needs no front");
    };
    let (outage, fronts) = ("outage pages: relay 0, relay 1", "relay 0, relay 1, librarian 0");

    scene.certify(-2);
    let (reach, certificate) = (format!("warning reach: {fronts}"), format!("warning certificate: {fronts}"));
    has(&scene.finds(&[], 4, &[outage, &reach, &certificate]), &["expired 2 days ago", "Renew it"]);
    is_red(&scene, ("relay 0", 3), "its certificate has expired", "CertificateExpired");
    scene.certify(90);
    scene.finds(&[], 0, &[]);

    scene.restart("librarian 0", |_, _| {});
    // The doctor sees it at once, and the librarian when it next looks.
    scene.provider_is_up.store(false, Relaxed);
    has(&scene.run(&["doctor"]).out, &["keys cannot be had from here", "502"]);
    scene.finds(&[], 4, &["outage pages: librarian 0", "warning provider", "warning provider: librarian 0"]);
    is_red(&scene, ("librarian 0", 1), "it cannot get the sign-in provider's keys", "ProviderUnreachable");

    scene.provider_is_up.store(true, Relaxed);
    scene.restart("librarian 0", |_, _| {});
    until(|| Some(scene.run(&["status"])).filter(|ran| ran.code == 0).ok_or("one sound librarian ends the outage"));
}

#[test]
fn the_slack_runs_out_and_the_outage_names_the_operators() {
    let mut scene = Scene::start();
    scene.restart("server 0", |_, _| {});
    scene.restart("server 39", |_, _| {});
    scene.kill_servers(0..4);
    let down = "server 0, server 1, server 2, server 3";
    scene.finds(&[], 0, &["warning slack", &format!("warning reach: {down}")]);
    has(&scene.finds(&["server-00"], 4, &["outage reach: server 0", "warning slack"]), &["systemctl"]);
    scene.until_metric("server 39", "lanternfold_spare_failures 2");
    scene.alerts(&[("FewSpareFailures", ""), ("NodeDown", "server 0")]);

    scene.kill_servers(4..6);
    assert_eq!(scene.run(&["status"]).code, 0);
    scene.node("librarian 0").kill();
    // Each of several relays may answer with a survey that it made a moment ago.
    let until_status_says = |scene: &Scene, words: &str| {
        until(|| {
            Some(scene.run(&["status", "--json"])).filter(|ran| ran.code == 4 && ran.err.contains(words)).ok_or(words)
        })
    };
    until_status_says(&scene, "No librarian is ready");

    scene.kill_servers(6..7);
    let nodes: serde_json::Value =
        serde_json::from_str(&until_status_says(&scene, "Retrievals and writes").out).unwrap();
    let operator = nodes["nodes"][6]["operator"].as_str().unwrap();
    for command in [&["status", "--direct"][..], &["doctor"], &["doctor", "server-39"]] {
        let ran = scene.run(command);
        assert_eq!(ran.code, 4, "{ran:?}");
        has(
            &(ran.out + &ran.err),
            &[
                "Retrievals and writes are refused for want of servers. Of these, 1 must return.",
                &format!("server 6 ({operator}, "),
            ],
        );
        // Whoever reads the report may stop early, as `head` does.
        let (_, unread) = std::io::pipe().unwrap();
        assert_eq!(scene.command(command).stdout(unread).output().unwrap().status.code(), Some(4), "{command:?}");
    }
}

#[test]
fn a_server_that_stutters_is_named_until_it_has_stopped() {
    let mut scene = Scene::start();
    scene.restart("relay 0", |_, _| {});
    // With none to spare, reads cannot avoid it.
    scene.kill_servers(34..40);
    let down = "warning reach: server 34, server 35, server 36, server 37, server 38, server 39";
    let pid = scene.node("server 7").pid.to_string();
    let (stutters, reads) = (AtomicBool::new(true), AtomicBool::new(true));
    let mut read = scene.command(&["get", "doc-000000", "-o", "../got"]);
    std::thread::scope(|scope| {
        // Also if an assertion fails.
        let (_reading, stuttering) = (Lower(&reads), Lower(&stutters));
        scope.spawn(|| {
            while reads.load(Relaxed) {
                read.output().unwrap();
            }
        });
        scope.spawn(|| {
            while stutters.load(Relaxed) {
                let script = "kill -STOP $0; sleep 0.8; kill -CONT $0; sleep 0.1";
                Command::new("sh").args(["-c", script, &pid]).status().unwrap();
            }
        });
        scene.finds(&[], 0, &["warning slack", down, "warning pace: server 7"]);
        until(|| Some(scene.run(&["doctor"]).out).filter(|it| it.contains("looks for stalls")).ok_or("no advice"));
        scene.until_metric("relay 0", r#"lanternfold_server_slow{share="7"} 1"#);
        for figure in ["wait_seconds", "asked_percent", "last_percent", "missed_percent", "bytes_per_second"] {
            scene.until_metric("relay 0", &format!(r#"lanternfold_server_{figure}{{share="7"}}"#));
        }
        let is_shown = |line: &str| line.starts_with("server 7 ") && line.contains(" ms ") && line.contains(" slow");
        until(|| Some(scene.run(&["status"])).filter(|ran| ran.out.lines().any(is_shown)).ok_or("not in the table"));

        drop(stuttering);
        scene.finds(&[], 0, &["warning slack", down]);
    });
}

struct Lower<'a>(&'a AtomicBool);

impl Drop for Lower<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

#[test]
fn a_server_raises_an_alert_if_more_relays_find_it_slow_than_not() {
    for (verdicts, expected) in [(&[1, 0][..], &[][..]), (&[1, 0, 1], &[("ServerSlow", "")])] {
        let of = |(relay, is_slow)| {
            alerts::scrape(
                &format!("relay {relay}"),
                Some(&format!(r#"lanternfold_server_slow{{share="7"}} {is_slow}"#)),
            )
        };
        let scrape = verdicts.iter().enumerate().flat_map(of).collect();
        alerts::fire(&scrape, &scrape, expected);
    }
}

#[test]
fn an_index_that_nobody_brings_up_to_date_is_noticed() {
    let mut scene = Scene::start();
    let clock = scene.restart_with_clock("librarian 0");
    scene.until_metric("librarian 0", "lanternfold_ready 1");
    let succeeds = |arguments: &[&str]| assert_eq!(scene.run(arguments).code, 0, "{arguments:?}");
    let put = |name: &str| {
        std::fs::write(scene.path(name), "The judgment is reversed.").unwrap();
        succeeds(&["put", scene.path(name).to_str().unwrap(), "--profile", "../writer.toml"]);
    };
    let index = || succeeds(&["index", "--profile", "../admin.toml"]);
    put("first.txt");
    index();
    put("second.txt");

    // Two hours pass, for the librarian alone.
    std::fs::write(clock, "+2h").unwrap();
    let report = scene.finds(&[], 0, &["warning clock: librarian 0", "warning text-index: librarian 0"]);
    has(&report, &["a write has waited 2 hours", "index --follow"]);
    scene.until_metric("librarian 0", "lanternfold_clock_offset_seconds 7");
    scene.alerts(&[("ClockWrong", "librarian 0"), ("TextIndexBehind", "librarian 0")]);

    index();
    scene.finds(&[], 0, &["warning clock: librarian 0"]);
}

#[test]
fn a_full_archive_is_an_outage_that_no_waiting_ends() {
    let mut scene = Scene::keeping(Keeping { bytes: 5 * Archive::VERSION_WEIGHT, ..Keeping::default() });
    scene.restart("librarian 0", |_, _| {});
    scene.until_metric("librarian 0", "lanternfold_ready 1");
    std::fs::write(scene.path("draft"), "Another draft.").unwrap();
    let put = || scene.run(&["put", scene.path("draft").to_str().unwrap(), "--profile", "../writer.toml"]);
    (0..5).for_each(|_| assert_eq!(put().code, 0));
    has(&scene.finds(&[], 0, &["warning archive"]), &["80% of their room", "restore_gigabytes"]);
    scene.alerts(&[("ArchiveNearlyFull", "librarian 0")]);

    assert_eq!(put().code, 0);
    for refused in [put(), scene.run(&["rm", "draft", "--profile", "../writer.toml"])] {
        assert!(refused.code == 4 && !refused.err.contains("ry again"), "{refused:?}");
        has(&refused.err, &["until the tenant raises restore_gigabytes"]);
    }
    has(&scene.finds(&[], 4, &["outage archive"]), &["deletions and replacements are refused"]);
    assert_eq!(scene.run(&["status"]).code, 4);
    scene.alerts(&[("ArchiveFull", "librarian 0")]);
}

/// No sound server keeps a key for so long, so this one figure is made up.
#[test]
fn a_sealing_key_that_outlives_its_time_raises_an_alert() {
    for (age, expected) in [(7200, &[][..]), (7400, &[("SealingKeyTooOld", "server")])] {
        let scrape = alerts::scrape("server", Some(&format!("lanternfold_sealing_key_age_seconds {age}")));
        alerts::fire(&scrape, &scrape, expected);
    }
}

#[test]
fn librarians_with_registers_of_their_own_are_found_out() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let plan = Plan::new(folder.path(), 0);
    let mut library = block_on(start(Plan { librarians: 2, ..plan }));
    let doctor = || {
        let mut command = Command::new(PROGRAM);
        command.args(["doctor", "--profile", "reader.toml", "--state", "state"]).current_dir(folder.path());
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    assert!(!doctor().contains("register"));

    let second = library.nodes.last_mut().unwrap();
    second.kill();
    let mut settings = NodeSettings::load(&second.settings).unwrap();
    settings.data = folder.path().join("elsewhere");
    write_toml(&second.settings, &settings).unwrap();
    second.start().unwrap();
    until(|| Some(doctor()).filter(|report| report.contains("do not share one register")).ok_or("not found"));
}
