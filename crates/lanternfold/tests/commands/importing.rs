//! What an import brings back of an export, besides the documents' bytes.

use lanternfold_client::{Client, Details, EarlierDetails, Fields, Options, Profile};
use serde_json::json;

use super::*;
use crate::long::{pdf, with_long_documents};

impl User {
    /// For what the page and programs can write, and the commands cannot.
    pub fn as_a_program(&self, work: impl AsyncFnOnce(Client)) {
        let profile = Profile::load(self.library("writer.toml")).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { work(Client::open(&profile, Options::forgetful()).unwrap()).await });
    }

    fn export_and_remove(&self, names: &[&str]) {
        self.run(&["--profile", &self.library("admin.toml"), "export", "backup"]).succeeds();
        names.iter().for_each(|name| self.run(&["rm", name]).succeeds());
    }

    fn import(&self, paths: &[&str]) -> Ran {
        self.run(&[&["put", "--details", "backup/index.jsonl", "backup/documents"], paths].concat())
    }

    /// The title, docket number and citations of the only document.
    fn details(&self) -> Value {
        let hit = &self.run(&["search", "", "--json"]).json()["documents"][0];
        json!([hit["title"], hit["docket"], hit["citations"]])
    }
}

#[test]
fn citations_come_back_as_they_were_whatever_marks_are_in_them() {
    let user = User::with_library(0);
    let citations = ["384 U.S. 436, 86 S. Ct. 1602, 16 L. Ed. 2d 694", "1 A. 2; 3 B. 4", "10 Ohio Misc. 9, 36 Ohio 2"];
    user.write("a", "We reverse.");
    user.run(&["put", "a"]).succeeds();
    user.as_a_program(async |client| {
        let details = Details::new(&Fields { citations: citations.map(String::from).into(), ..Fields::default() });
        client.describe("a".parse().unwrap(), details.unwrap()).await.unwrap();
    });
    user.export_and_remove(&["a"]);
    user.import(&[]).succeeds();
    assert_eq!(user.details(), json!([null, null, citations]));
}

#[test]
fn what_was_guessed_is_still_a_guess_and_what_was_given_is_still_given() {
    let user = User::with_library(0);
    user.write("1.pdf", search::pdf("10-209 Lafler v. Cooper (03/21/2012)", &[]));
    user.write("list.csv", "name,citations\n1.pdf,566 U.S. 156\n");
    user.run(&["put", "1.pdf", "--details", "list.csv"]).succeeds();
    user.export_and_remove(&[]);

    // A title that was given to another document since then does not outrank the guess.
    user.write("1.pdf", search::pdf("10-444 Missouri v. Frye (03/21/2012)", &[]));
    user.write("list.csv", "name,title\n1.pdf,Frye\n");
    user.run(&["put", "1.pdf", "--details", "list.csv"]).succeeds();
    user.import(&[]).succeeds();
    assert_eq!(user.details(), json!(["Lafler v. Cooper", "10-209", ["566 U.S. 156"]]));

    user.run(&["put", "1.pdf", "--keep-details"]).succeeds();
    assert_eq!(user.details(), json!(["Missouri v. Frye", "10-444", ["566 U.S. 156"]]));
}

#[test]
fn a_guess_that_was_removed_is_not_made_again() {
    let user = User::with_library(0);
    user.write("1.pdf", search::pdf("10-209 Lafler v. Cooper (03/21/2012)", &[]));
    user.run(&["put", "1.pdf"]).succeeds();
    user.as_a_program(async |client| {
        let details = Details::new(&Fields { title: Some("L. v. C.".into()), ..Fields::default() });
        client.describe("1.pdf".parse().unwrap(), details.unwrap()).await.unwrap();
    });
    user.export_and_remove(&["1.pdf"]);
    user.import(&[]).succeeds();
    assert_eq!(user.details(), json!(["L. v. C.", null, null]));
}

#[test]
fn a_text_that_cannot_be_made_anew_comes_back_with_its_document_or_is_named() {
    let (user, names) = (with_long_documents(), ["../scan", "scan"]);
    user.as_a_program(async |client| {
        for name in names {
            let (scan, text) = (random_bytes(2 * SLOT_BYTES).into(), async { Ok(Some(format!("Read from {name}"))) });
            let (name, details) = (name.parse().unwrap(), Details::default());
            client.put_with(name, scan, details, None, EarlierDetails::Keep, text).await.unwrap();
        }
    });
    user.export_and_remove(&names);
    user.import(&["backup/other"]).succeeds();
    for name in names {
        assert_eq!(user.run(&["get", &format!("{name}.txt")]).lines(), [format!("Read from {name}")]);
        user.run(&["rm", name]).succeeds();
    }
    assert!(user.run(&["ls"]).lines().is_empty(), "the texts were not tied to their documents");

    user.write("backup/texts/scan.txt", "Altered");
    user.import(&["backup/other"]).fails(2, &["scan.txt: it is damaged", "1 of 3 failed"]);
    assert_eq!(user.run(&["ls"]).lines(), ["../scan", "../scan.txt", "scan"]);
    fs::remove_file(user.path("backup/texts/scan.txt")).unwrap();
    user.import(&["backup/other"]).fails(2, &["scan.txt: cannot read it"]);
}

#[test]
fn a_text_whose_document_is_short_here_or_was_lost_is_named_and_can_be_stored_alone() {
    let user = User::with_library(0);
    let line = |name: &str, folder: &str| {
        let (file, sha256) = (format!("{folder}/{name}"), lanternfold_protocol::trust::Digest::of(name.as_bytes()));
        user.write(&format!("backup/{file}"), name);
        format!("{}\n", json!({"name": name, "file": file, "sha256": sha256, "stripes": [], "snapshot": 1}))
    };
    let index = [line("short", "documents"), line("short.txt", "texts"), line("lost.txt", "texts")];
    user.write("backup/index.jsonl", index.concat());
    user.import(&[]).fails(2, &["short.txt: its document is not long", "lost.txt: the export's", "2 of 3 failed"]);
    user.import(&["backup/texts"]).succeeds();
    assert_eq!(user.run(&["ls"]).lines(), ["lost.txt", "short", "short.txt"]);
}

#[test]
fn a_text_whose_name_a_document_has_taken_comes_back_or_is_named() {
    let user = with_long_documents();
    user.as_a_program(async |client| {
        let (scan, text) = (random_bytes(2 * SLOT_BYTES).into(), async { Ok(Some("Reversed.".into())) });
        let (name, details) = ("scan".parse().unwrap(), Details::default());
        client.put_with(name, scan, details, None, EarlierDetails::Keep, text).await.unwrap();
    });
    user.export_and_remove(&[]);
    user.write("scan.txt", "Forged.");
    user.run(&["put", "scan.txt"]).succeeds();
    user.import(&[]).fails(2, &["scan.txt: a document that somebody uploaded has its name", "1 of 2 failed"]);
    user.run(&["rm", "scan.txt"]).succeeds();
    user.import(&[]).succeeds();
    assert_eq!(user.run(&["get", "scan.txt"]).lines(), ["Reversed."]);
}

#[test]
fn a_document_that_had_no_details_keeps_none_of_a_forgerys() {
    let user = User::with_library(0);
    user.write("a", "We reverse.");
    user.run(&["put", "a"]).succeeds();
    user.export_and_remove(&[]);
    user.write("list.csv", "name,title,docket,citations\na,Forged,1-1,1 A. 2\n");
    user.run(&["put", "a", "--details", "list.csv"]).succeeds();
    user.import(&[]).succeeds();
    assert_eq!(user.details(), json!([null, null, null]));
}

#[test]
fn a_text_that_was_purged_is_not_made_anew_but_one_that_the_export_lost_is() {
    let user = with_long_documents();
    user.write("a.pdf", pdf("Sealed.", 2 * SLOT_BYTES));
    user.run(&["put", "a.pdf"]).succeeds();
    user.run(&["--profile", &user.library("admin.toml"), "purge", "a.pdf.txt"]).succeeds();
    user.export_and_remove(&[]);
    user.import(&[]).succeeds();
    assert_eq!(user.run(&["ls"]).lines(), ["a.pdf"]);

    // As if it had been short where it came from, or its text had been unreadable.
    for (key, value) in [("long", json!(false)), ("text_missing", json!(true))] {
        let mut line: Value = serde_json::from_slice(&user.read("backup/index.jsonl")).unwrap();
        line.as_object_mut().unwrap().remove("hashed");
        line[key] = value;
        user.write("backup/other.jsonl", format!("{line}\n"));
        user.run(&["rm", "a.pdf"]).succeeds();
        user.run(&["put", "--details", "backup/other.jsonl", "backup/documents/a.pdf"]).succeeds();
        assert_eq!(user.run(&["get", "a.pdf.txt"]).lines(), ["Sealed."], "{key}");
    }
}

#[test]
fn a_new_library_takes_back_all_of_an_export_with_its_log_and_earlier_versions() {
    let mut user = with_long_documents();
    let admin =
        |user: &User, arguments: &[&str]| user.run(&[&["--profile", &user.library("admin.toml")], arguments].concat());
    for line in ["We reverse.", "We affirm."] {
        user.write("a.pdf", pdf(line, 2 * SLOT_BYTES));
        user.run(&["put", "a.pdf"]).succeeds();
    }
    user.write("list.csv", "name,title\nb,Lafler v. Cooper");
    user.write("b", "Deleted.");
    user.run(&["put", "b", "--details", "list.csv"]).succeeds();
    user.run(&["rm", "b"]).succeeds();
    let log = admin(&user, &["log", "--json"]).0;
    admin(&user, &["export", "backup"]).succeeds();
    user.stop(Signal::TERM);
    user.run(&["up", "--from", "backup"]).fails(2, &["holds a library already"]);
    std::fs::remove_dir_all(user.library("")).unwrap();

    let port = free_ports();
    user.write("backup/history/versions/4", "Altered.");
    let arguments = ["--from", "backup", "--long-documents", "--port", &port];
    user.run(&[&["up"], &arguments[..]].concat()).fails(2, &["versions/4 is not as it was exported"]);
    user.run(&["up", "--port", &port]).fails(2, &["was cut short", "--from"]);
    user.write("backup/history/versions/4", "Deleted.");
    user.up(&arguments);

    // With the hash at which it ends.
    assert_eq!(admin(&user, &["log", "--json"]).0, log);
    assert_eq!(user.run(&["get", "a.pdf.txt"]).lines(), ["We affirm."]);
    ["a.pdf", "b"].iter().for_each(|name| admin(&user, &["restore", name]).succeeds());
    assert_eq!(user.run(&["get", "a.pdf.txt"]).lines(), ["We reverse."]);
    assert_eq!(user.run(&["search", "Lafler"]).lines(), ["b"]);
}
