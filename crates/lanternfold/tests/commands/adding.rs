//! What an upload stores, and what its writer is told.

use serde_json::{Value, json};

use crate::User;
use crate::search::{open_room, pdf};

fn only_hit(user: &User, fields: &[&str]) -> Value {
    let page = user.run(&["search", "", "--json"]).json();
    assert_eq!(page["total"], 1);
    fields.iter().map(|&field| page["documents"][0][field].clone()).collect()
}

#[test]
fn details_that_were_given_stay_with_the_same_bytes_and_pass_to_others_only_on_request() {
    let user = User::with_library(0);
    let put = |title: &str, flags: &[&str]| {
        user.write("1.pdf", pdf(title, &[]));
        user.run(&[&["put", "1.pdf"], flags].concat()).succeeds();
        only_hit(&user, &["title", "docket", "citations", "guessed"])
    };
    // The two files have one length.
    let (lafler, frye) = ("10-209 Lafler v. Cooper (03/21/2012)", "10-444 Missouri v. Frye (03/21/2012)");
    let listed = ["--details", "list.csv"];
    user.write("list.csv", "name,title,citations\n1.pdf,Lafler,566 U.S. 156\n");
    let given = |docket| json!(["Lafler", docket, ["566 U.S. 156"], ["date", "docket"]]);
    let guessed = |title, docket| json!([title, docket, null, ["title", "date", "docket"]]);

    assert_eq!(put(lafler, &listed), given("10-209"));
    assert_eq!(put(lafler, &[]), given("10-209"));
    assert_eq!(put(frye, &[]), guessed("Missouri v. Frye", "10-444"));

    put(lafler, &listed);
    // What was only read from the old document follows the new one.
    assert_eq!(put(frye, &["--keep-details"]), given("10-444"));
    assert_eq!(put(frye, &["--clear-details"]), guessed("Missouri v. Frye", "10-444"));

    let (_room, ask) = open_room(&user);
    ask("PUT", "document?name=1.pdf&title=Frye", "One");
    ask("PUT", "document?name=1.pdf&keep_details=true", "Two");
    assert_eq!(only_hit(&user, &["title"]), json!(["Frye"]));
    ask("PUT", "document?name=1.pdf", "Six");
    assert_eq!(only_hit(&user, &["title"]), json!([null]));
}

#[test]
fn an_accented_name_is_one_document_however_it_is_spelled_and_its_text_has_details_in_any_encoding() {
    let user = User::with_library(0);
    let (windows, mac) = ("Zoë Müller.txt", "Zoe\u{308} Mu\u{308}ller.txt");
    let ruling = "SUPREME COURT OF MAINE\rZOË MÜLLER v. ABE STONE\rDecided June 1, 2004\r";
    let in_windows_1252: Vec<_> = ruling.chars().map(|c| c as u8).collect();
    let in_utf16: Vec<_> = format!("\u{feff}{ruling}").encode_utf16().flat_map(u16::to_be_bytes).collect();
    for (name, other, bytes) in [(windows, mac, in_windows_1252), (mac, windows, in_utf16)] {
        user.write(name, &bytes);
        user.run(&["put", name]).succeeds();
        assert_eq!(
            only_hit(&user, &["name", "title", "date"]),
            json!([windows, "Zoë Müller v. Abe Stone", "2004-06-01"])
        );
        assert_eq!(user.run(&["get", other]).bytes(), bytes);
    }
    assert_eq!(user.run(&["ls", "Zoe\u{308}"]).lines(), [windows]);
    user.run(&["rm", mac]).succeeds();
}

#[test]
fn litter_is_left_out_of_a_folder_and_files_that_will_not_serve_readers_are_named() {
    let user = User::with_library(0);
    let sound = pdf("", &["Affirmed."]);
    user.write("in/sound.pdf", &sound);
    user.write("in/cut.pdf", &sound[..sound.len() / 2]);
    user.write("in/empty.pdf", "");
    user.write("in/a/Thumbs.db", "x");
    user.write("in/~$motion.docx", "x");
    user.write("list.csv", "name,Judge\nsound.pdf,Oak\n");
    let put = user.run(&["put", "in", "--details", "list.csv"]);
    let said = String::from_utf8_lossy(&put.0.stderr).into_owned();
    put.succeeds();
    for part in
        ["in/a/Thumbs.db, in/~$motion.docx", "cut.pdf: this PDF is cut off", "empty.pdf: it is empty", "\"Judge\""]
    {
        assert!(said.contains(part) && !said.contains("sound.pdf"), "{part} in {said}");
    }
    user.run(&["put", "in/a/Thumbs.db"]).succeeds();
    assert_eq!(user.run(&["ls"]).lines(), ["Thumbs.db", "cut.pdf", "empty.pdf", "sound.pdf"]);
}

#[test]
fn the_api_refuses_a_parameter_that_it_does_not_know() {
    let user = User::with_library(1);
    let (_room, ask) = open_room(&user);
    for (method, path) in [
        ("GET", "search?query=nothing"),
        ("GET", "status?verbose=1"),
        ("GET", "overview?verbose=1"),
        ("POST", "refresh?force=1"),
        ("POST", "retrievals?long=4"),
        ("DELETE", "document?name=doc-000000&long=4"),
    ] {
        let reply = ask(method, path, "");
        assert!(
            reply["error"] == "bad_input" && reply["message"].to_string().contains("unknown field"),
            "{path}: {reply}"
        );
    }
}

#[test]
fn the_api_says_when_a_long_pdf_is_stored_without_its_text() {
    let user = crate::long::with_long_documents();
    let (_room, ask) = open_room(&user);
    let cautions = |name: &str, lines| {
        // Too long for one slot, however well it compresses.
        let long = pdf("", lines).replacen('\n', &format!("\n%{}\n", "x".repeat(5 << 18)), 1);
        let reply = ask("PUT", &format!("document?name={name}"), &long);
        assert_eq!(reply["existed"], false, "{reply}");
        Vec::from_iter(reply["cautions"].as_array().into_iter().flatten().map(|caution| caution["code"].clone()))
    };
    assert!(cautions("sound.pdf", &["Affirmed."]).is_empty());
    assert_eq!(cautions("blank.pdf", &[]), ["scan", "text_unread"]);
    ask("PUT", "document?name=taken.pdf.txt", "Somebody's notes.");
    assert_eq!(cautions("taken.pdf", &["Affirmed."]), ["text_has_no_name"]);
}

#[test]
fn fields_of_the_tenants_own_are_searched_kept_with_the_same_bytes_and_exported() {
    let user = User::with_library(0);
    user.write("in/a.txt", "SUPREME COURT OF OHIO\nMOREAU v. TILDEN\nNo. 10-210\nDecided May 2, 2011\n");
    user.write("in/b.txt", "Dear landlord,");
    user.write("list.csv", "name,Custom: Matter,custom:Client\na.txt,2024-0117,Ortiz\nb.txt,2024-0118,\n");
    user.run(&["put", "in", "--details", "list.csv"]).succeeds();
    user.run(&["put", "in/a.txt"]).succeeds();
    user.run(&["export", "backup", "--profile", &user.library("admin.toml")]).succeeds();
    user.run(&["rm", "a.txt"]).succeeds();
    user.run(&["put", "backup/documents", "--details", "backup/index.jsonl"]).succeeds();

    for words in ["2024-0117", "matter 2024-0117", "ortiz"] {
        assert_eq!(user.run(&["search", words]).lines(), ["a.txt"], "{words}");
    }
    let found = &user.run(&["search", "ortiz", "--json"]).json()["documents"][0];
    assert_eq!(found["custom"], serde_json::json!(["Matter: 2024-0117", "Client: Ortiz"]));
    assert_eq!(found["date"], "2011-05-02");
}
