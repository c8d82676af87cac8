//! Details, from `put` to `search`, and through an export into the library again.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use serde_json::json;

use crate::{Running, User};

/// A PDF of one page with these lines.
pub fn pdf(title: &str, lines: &[&str]) -> String {
    let text: String = lines.iter().map(|line| format!("({line}) Tj 0 -20 Td ")).collect();
    let stream = format!("BT /F 12 Tf 90 700 Td {text}ET");
    format!(
        "%PDF-1.7\n1 0 obj << /Type /Catalog /Pages 2 0 R >> endobj\n2 0 obj << /Type /Pages /Count 1 /Kids [3 0 R] >> endobj\n\
        3 0 obj << /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Contents 4 0 R \
        /Resources << /Font << /F << /Subtype /Type1 /BaseFont /Helvetica >> >> >> >> endobj\n\
        4 0 obj << /Length {} >> stream\n{stream}\nendstream endobj\n\
        5 0 obj << /Title ({title}) >> endobj\ntrailer << /Root 1 0 R /Info 5 0 R >>\n%%EOF",
        stream.len()
    )
}

#[test]
fn cases_are_found_by_details_from_a_list_or_from_their_pdfs_and_an_export_keeps_those() {
    let user = User::with_library(0);
    let heading = ["SUPREME COURT OF OHIO", "MOREAU v. TILDEN", "No. 10-210", "Decided May 2, 2011"];
    let damaged = "%PDF-1.7 /Title (Broken v. Torn) and no more";
    user.write("cases/1.pdf", pdf("10-209 Lafler v. Cooper (03/21/2012)", &[]));
    user.write("cases/2.pdf", pdf("Microsoft Word - draft.doc", &heading));
    user.write("cases/3.pdf", damaged);
    user.write("cases/4.txt", "We reverse.");
    user.write(
        "list.csv",
        "name,title,citations,date\n2.pdf,,1 Ohio St. 3d 2,\n4.txt,Cooper v. Aaron,358 U.S. 1,1958\n",
    );
    user.write("wrong.csv", "name,date\n4.txt,soon\n");
    user.run(&["put", "cases", "--details", "wrong.csv"]).fails(2, &["wrong.csv", "entry 1", "date"]);
    assert!(user.run(&["ls"]).lines().is_empty());
    user.run(&["put", "cases", "--details", "list.csv"]).succeeds();
    user.run(&["put", "cases/1.pdf", "--name", "../no path"]).succeeds();
    assert_eq!(user.run(&["get", "3.pdf"]).bytes(), damaged.as_bytes());

    let search = |arguments: &[&str]| user.run(&[&["search"], arguments].concat());
    assert_eq!(search(&["Lafler v. Cooper, 566 U.S. 156 (2012)"]).lines(), ["../no path", "1.pdf"]);
    let warns = |typed| String::from_utf8_lossy(&search(&[typed]).0.stderr).contains("Not confirmed: 1.pdf (2012)");
    assert!(warns("Lafler v. Cooper, 566 U.S. 156") && !warns("Lafler v. Cooper, No. 10-209"));
    assert_eq!(search(&["Lafler v. Cooper, 566 U.S. 156", "--json"]).json()["documents"][0]["unconfirmed"], true);
    assert_eq!(search(&["1 Ohio St.3d 2"]).lines(), ["2.pdf"]);
    assert_eq!(search(&["--court", "Ohio"]).lines(), ["2.pdf"]);
    assert_eq!(search(&["cooper", "--year", "-1999"]).lines(), ["4.txt"]);
    assert_eq!(search(&["cooper", "--offset", "1", "--limit", "1"]).lines(), ["1.pdf"]);
    assert!(search(&["10-211"]).lines().is_empty());
    let near = search(&["moraeu"]);
    assert!(String::from_utf8_lossy(&near.0.stderr).contains("Near misses") && near.lines() == ["2.pdf"]);
    let hit = &search(&["moraeu", "--json"]).json()["documents"][0];
    let fields = ["near", "title", "docket", "court", "date"].map(|field| &hit[field]);
    assert_eq!(fields, ["spelling", "Moreau v. Tilden", "10-210", "Supreme Court of Ohio", "2011-05-02"]);

    let all = || search(&["", "--json"]).json()["documents"].clone();
    let before = all();
    user.run(&["--profile", &user.library("admin.toml"), "export", "backup"]).succeeds();
    for name in ["../no path", "1.pdf", "2.pdf", "3.pdf", "4.txt"] {
        user.run(&["rm", name]).succeeds();
    }
    user.run(&["put", "backup/documents", "backup/other", "--details", "backup/index.jsonl"]).succeeds();
    assert_eq!(all(), before);
}

pub fn open_room(user: &User) -> (Running, impl Fn(&str, &str, &str) -> serde_json::Value) {
    let mut room = Running(user.command(&["open", "--no-browser"]).stdout(Stdio::piped()).spawn().unwrap());
    let address = BufReader::new(room.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let (host, root) = address.trim_start_matches("http://").split_once('/').unwrap();
    let (host, root) = (host.to_owned(), root.to_owned());
    let ask = move |method: &str, path: &str, body: &str| {
        let (mut stream, mut reply, length) = (TcpStream::connect(&host).unwrap(), String::new(), body.len());
        write!(stream, "{method} /{root}v1/{path} HTTP/1.0\r\nhost: {host}\r\ncontent-length: {length}\r\n\r\n{body}")
            .unwrap();
        stream.read_to_string(&mut reply).unwrap();
        serde_json::from_str::<serde_json::Value>(reply.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    (room, ask)
}

#[test]
fn the_list_of_the_api_is_at_once_as_fresh_as_a_document_that_it_has_returned() {
    let user = User::with_library(0);
    let (_room, ask) = open_room(&user);
    assert_eq!(ask("POST", "refresh", "")["catalog"]["documents"], 0);
    for count in 1..=3 {
        user.write("number", count.to_string());
        user.run(&["put", "number", "--name", &format!("ruling-{count}")]).succeeds();
        assert_eq!(ask("GET", &format!("document?name=ruling-{count}"), ""), count);
        assert_eq!(ask("GET", "search", "")["total"], count, "the list is older than the document");
    }
}

#[test]
fn the_api_searches_no_list_from_before_what_another_program_on_the_device_has_written() {
    let user = User::with_library(0);
    let (_room, ask) = open_room(&user);
    assert_eq!(ask("POST", "refresh", "")["catalog"]["documents"], 0);
    user.write("ruling", "affirmed");
    user.run(&["put", "ruling"]).succeeds();
    // Only on a very slow machine does the first search end before the refresh.
    let mut replies = (0..12).map(|_| ask("GET", "search", ""));
    let found = replies.find(|reply| reply["error"] != "no_catalog").expect("the list catches up");
    assert_eq!(found["total"], 1, "the list is older than the upload");
}

#[test]
fn of_uploads_through_the_api_that_may_not_replace_only_one_takes_a_name() {
    let user = User::with_library(0);
    let (_room, ask) = open_room(&user);
    let add = |number: usize| (number, ask("PUT", "document?name=a&replace=false", &number.to_string()));
    let replies = std::thread::scope(|scope| {
        [0, 1, 2, 3].map(|number| scope.spawn(move || add(number))).map(|adding| adding.join().unwrap())
    });
    let stored: Vec<_> = replies.iter().filter(|(_, reply)| reply["error"] != "exists").collect();
    assert!(stored.len() == 1 && stored[0].1["existed"] == false, "{replies:?}");
    assert_eq!(ask("GET", "document?name=a", ""), stored[0].0);
    ask("DELETE", "document?name=a", "");
    assert_eq!(add(4).1["existed"], false);
}

#[test]
fn an_upload_through_the_api_gets_the_details_given_and_the_rest_from_its_pdf() {
    let user = User::with_library(0);
    let (_room, ask) = open_room(&user);
    let document = pdf("10-209 Lafler v. Cooper (03/21/2012)", &[]);
    assert_eq!(ask("PUT", &format!("document?name=a&docket={}", "1".repeat(65)), &document)["error"], "bad_input");
    assert_eq!(ask("PUT", "document?name=a&citations=566+U.S.+156%3B132+S.+Ct.+1376", &document)["existed"], false);
    assert_eq!(ask("PUT", "document?name=a", &document)["existed"], true);
    let hit = &ask("GET", "search?q=132+S.Ct.+1376&year=2012", "")["documents"][0];
    assert_eq!(
        (&hit["title"], &hit["citations"]),
        (&json!("Lafler v. Cooper"), &json!(["566 U.S. 156", "132 S. Ct. 1376"]))
    );
    ask("PUT", "document?name=a&clear_details=true", &document);
    assert_eq!(ask("GET", "search?q=132+S.Ct.+1376", "")["total"], 0);
}

/// A slow machine can only hide a missing pause, never fail the test.
#[test]
fn a_search_by_name_lasts_a_fixed_pause_however_little_it_has_to_do() {
    let user = User::with_library(1);
    for words in ["doc", "nothing"].repeat(5) {
        let began = std::time::Instant::now();
        user.run(&["search", words]).succeeds();
        assert!(began.elapsed().as_millis() >= 100, "{:?}", began.elapsed());
    }
}
