//! An operator gives a running server workers, and takes them away again.

use super::*;

/// With 6 servers down and 2 without their workers, no read does without server 0.
#[test]
fn an_operator_adds_restarts_and_removes_workers_while_the_library_runs() {
    let mut user = User::with_library(100);
    let folder = |index: usize| user.library(&format!("nodes/server-{index:02}"));
    let (server, port) = (folder(0), free_ports().parse::<u16>().unwrap());
    let listed = user.run(&["worker", "list", &server]).lines();
    assert_eq!(listed[1], "The server scans by itself.");
    let last_word = |line: &str| line.rsplit(' ').next().unwrap().trim_end_matches('.').to_owned();
    let (key, address) = (last_word(&listed[0]), |number: u16| format!("127.0.0.1:{}", port + number));
    let workers = [0, 1, 2].map(|number| {
        let (dir, at) = (format!("worker-{number}"), address(number));
        last_word(&user.run(&["worker", "init", &dir, "--server", &key, "--address", &at, "--listen", &at]).lines()[1])
    });
    let start = |number| Running(user.command(&["serve", &format!("worker-{number}")]).spawn().unwrap());
    let mut running = [0, 1, 2].map(start);
    let document = user.run(&["get", "doc-000007"]).bytes();
    let reads = |user: &User| assert!(user.run(&["get", "doc-000007"]).bytes() == document);

    let added = user.run(&["worker", "add", &server, &workers[0], &workers[1], &workers[2]]).lines();
    assert_eq!(added[3], "It takes 2 of them to hold the shard, and 1 can be lost with no pause.");
    // They turn other servers away, which therefore go on scanning by themselves until they are restarted.
    assert_eq!(user.run(&["worker", "add", &folder(1), &workers[0]]).0.status.code(), Some(4));
    user.write(&format!("{}/workers.toml", folder(2)), format!("workers = [{:?}]", workers[1]));
    assert_eq!(user.status()["spare_failures"], 6);
    let nodes = user.nodes();
    let restarted = [1, 2].map(|index| (nodes[index].kill(), nodes[index].start_again()));
    eventually("they say so", || [1, 2].iter().all(|&index| user.status()["nodes"][index]["state"] == "blocked"));
    assert_eq!(user.status()["spare_failures"], 4);
    assert!(user.run(&["status"]).lines()[1].contains("workers: 3 serving (1 to spare)"));
    assert!(String::from_utf8_lossy(&user.run(&["doctor"]).0.stdout).contains("workers are out"));
    nodes[34..40].iter().for_each(Node::kill);
    reads(&user);

    running[1].0.kill().and_then(|()| running[1].0.wait()).unwrap();
    reads(&user);
    running[1] = start(1);
    user.run(&["worker", "remove", &server, &address(9)]).fails(2, &["no worker is listed"]);
    user.run(&["worker", "add", &server, &format!("{key}@{}", address(0))]).fails(2, &["listed twice"]);
    user.run(&["worker", "add", &server, &address(0)]).fails(2, &["KEY@HOST:PORT"]);
    user.run(&["worker", "add", &server, "--slices", "4"]).fails(2, &["4 slices"]);
    let left = user.run(&["worker", "remove", &server, &address(0), &address(2)]).lines();
    assert_eq!(left[1], "It takes 1 of them to hold the shard, and 0 can be lost with no pause.");
    [0, 2].into_iter().for_each(|number| running[number].0.kill().unwrap());
    reads(&user);
    assert_eq!(user.run(&["worker", "remove", &server, &address(1)]).lines(), ["The server scans by itself."]);
    drop(running);
    reads(&user);
    drop(restarted);
    user.stop(Signal::TERM);
}
