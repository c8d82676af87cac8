//! `import`, of records and of folders.

use std::io::Write;

use super::*;

impl User {
    /// The name of each write in the log, sorted.
    fn names_written(&self) -> Vec<String> {
        let lines = self.run(&["--profile", &self.library("admin.toml"), "log", "--json"]).lines();
        let name = |line: &String| serde_json::from_str::<Value>(line).unwrap()["name"].as_str().unwrap().to_owned();
        let mut names = Vec::from_iter(lines.iter().map(name));
        names.sort();
        names
    }
}

#[test]
fn bad_rows_are_reported_and_a_repeat_stores_only_what_was_mended_changed_or_deleted() {
    let user = User::with_library(0);
    let table = |second: &str, third: &str| {
        let first = r#""1","He said \"no\",<LF>twice.",,"Ash v. Elm""#.replace("<LF>", "\n");
        user.write(
            "opinions.csv",
            format!("id,plain_text,html,case_name\n{first}\n2,{second},,\n3,,{third},\n4,Gone.,,\n"),
        );
        user.run(&["import", "opinions.csv", "--prefix", "cl/"])
    };
    table("", "Won.").fails(2, &["line 4: it has no text", "Stored 3 documents", "1 of 4 failed"]);
    user.run(&["rm", "cl/4"]).succeeds();
    table("Mended.", "Tie.").fails(0, &["Stored 3 documents. An earlier run had stored 1 more."]);
    let written = ["cl/1", "cl/2", "cl/3", "cl/3", "cl/4", "cl/4", "cl/4"];
    assert_eq!(user.names_written(), written);
    for (name, text) in [("cl/1", "He said \"no\",\ntwice."), ("cl/2", "Mended."), ("cl/3", "Tie."), ("cl/4", "Gone.")]
    {
        assert_eq!(user.run(&["get", name]).bytes(), text.as_bytes());
    }
    assert_eq!(user.run(&["search", "Ash", "Elm"]).lines(), ["cl/1"]);

    // Its notes are gone now, as they would be on another machine.
    table("Mended.", "Tie.").fails(0, &["Stored 4 documents."]);
    assert_eq!(user.names_written(), written);
    user.write("titles.jsonl", r#"{"name": "cl/4", "text": "Gone.", "title": "Oak v. Yew"}"#);
    user.run(&["import", "titles.jsonl"]).succeeds();
    assert_eq!(user.run(&["search", "Oak", "Yew"]).lines(), ["cl/4"]);
}

#[test]
fn an_import_that_is_killed_stores_each_document_once_when_it_is_repeated() {
    let user = User::with_library(0);
    let names = Vec::from_iter((0..3000).map(|number| format!("{number:04}")));
    let lines = String::from_iter(names.iter().map(|name| format!("{{\"id\":\"{name}\",\"text\":\"Case {name}\"}}\n")));
    let start = || {
        let mut import = Running(user.command(&["import", "-"]).stdin(Stdio::piped()).spawn().unwrap());
        import.0.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
        import
    };
    let first = start();
    eventually("some are stored", || !user.run(&["ls"]).0.stdout.is_empty());
    drop(first);
    assert!(start().0.wait().unwrap().success());
    assert_eq!(user.names_written(), names);
    assert_eq!(user.run(&["get", "2999"]).bytes(), b"Case 2999");
}

#[test]
fn a_folder_is_imported_without_its_litter_and_an_outage_ends_that_at_once() {
    let user = User::with_library(0);
    ["cases/a.txt", "cases/2026/b.txt", "cases/.DS_Store"].iter().for_each(|path| user.write(path, path));
    (0..2).for_each(|_| user.run(&["import", "cases"]).succeeds());
    assert_eq!(user.names_written(), ["2026/b.txt", "a.txt"]);
    assert_eq!(user.run(&["get", "2026/b.txt"]).bytes(), b"cases/2026/b.txt");
    user.run(&["import", "cases/a.txt"]).fails(2, &["neither JSON lines nor a table"]);
    user.run(&["--profile", &user.library("reader.toml"), "import", "cases"]).fails(6, &[]);

    user.nodes().iter().filter(|node| node.role == "server").take(7).for_each(|node| node.kill());
    user.run(&["import", "cases"]).fails(4, &["refused"]);
}

#[test]
fn a_repeat_that_has_nothing_to_send_still_has_the_earlier_writes_settled() {
    let user = User::with_library(0);
    user.write("cases.csv", "name,text\na,Won.\nb,\n");
    user.run(&["import", "cases.csv"]).fails(2, &["1 of 2 failed"]);
    user.write("cases.csv", "name,text\na,Won.\n");
    user.nodes().iter().filter(|node| node.role == "librarian").for_each(|node| node.kill());
    user.run(&["import", "cases.csv"]).fails(7, &[]);
}

#[test]
fn a_repeat_stores_again_what_somebody_has_replaced_with_as_many_bytes_and_names_a_row_that_may_be_cut() {
    let user = User::with_library(0);
    user.write("cases.csv", "name,text\na,Affirmed.\nb,Won.\nc,\n");
    user.run(&["import", "cases.csv"]).fails(2, &["1 of 3 failed"]);
    user.write("a", "Reversed.");
    user.run(&["put", "a", "--state", "other"]).succeeds();
    user.write("cases.csv", "name,text\na,Affirmed.\nb,Won.\nc,Granted");
    user.run(&["import", "cases.csv"]).fails(0, &["line 4 (c): no line break", "An earlier run had stored 1 more."]);
    assert_eq!(user.run(&["get", "a"]).bytes(), b"Affirmed.");
}
