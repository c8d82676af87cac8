//! Long documents, their texts, and compression.

use super::*;

pub fn with_long_documents() -> User {
    let mut user = User::new();
    user.up(&["--long-documents", "--port", &free_ports()]);
    user
}

/// One line of text, and a comment that makes the file this long and does not compress.
pub fn pdf(line: &str, length: usize) -> Vec<u8> {
    let contents = format!("BT /F 12 Tf 90 700 Td ({line}) Tj ET");
    let rest = format!(
        "\n1 0 obj << /Type /Catalog /Pages 2 0 R >> endobj\n2 0 obj << /Type /Pages /Count 1 /Kids [3 0 R] >> endobj\n\
         3 0 obj << /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Contents 4 0 R\n\
         /Resources << /Font << /F << /Subtype /Type1 /BaseFont /Helvetica >> >> >> >> endobj\n\
         4 0 obj << /Length {} >> stream\n{contents}\nendstream endobj\ntrailer << /Root 1 0 R >>\n%%EOF",
        contents.len()
    );
    let comment: Vec<_> = random_bytes(length).into_iter().map(|byte| byte | 0x80).collect();
    [b"%PDF-1.7\n%", &comment[..], rest.as_bytes()].concat()
}

#[test]
fn a_long_retrieval_brings_any_document_and_a_plain_one_says_that_it_is_long() {
    let user = with_long_documents();
    let lengths = [("short", 10), ("two", SLOT_BYTES + 1), ("four", 4 * SLOT_BYTES), ("sixteen", 16 * SLOT_BYTES)];
    lengths.iter().for_each(|(name, length)| user.write(&format!("in/{name}"), random_bytes(*length)));
    user.write("in/compressed", "So ordered. ".repeat(SLOT_BYTES / 3));
    user.run(&["put", "in"]).succeeds();
    assert_eq!(user.run(&["ls"]).lines(), ["compressed", "four", "short", "sixteen", "two"]);
    assert_eq!(user.run(&["ls", "--long"]).lines(), ["four", "sixteen", "two"]);

    for name in ["short", "compressed", "two", "four", "sixteen"] {
        let original = user.read(&format!("in/{name}"));
        assert!(user.run(&["get", "--long", name]).bytes() == original, "{name}");
        assert!(user.run(&["get", name, "--long", "--direct"]).bytes() == original, "{name}");
    }
    assert!(user.run(&["get", "compressed"]).bytes() == user.read("in/compressed"));
    assert!(user.run(&["get", "four", "--long=4"]).bytes() == user.read("in/four"));
    user.run(&["get", "two", "-o", "out"]).fails(8, &["--long"]);
    assert!(!user.path("out").exists());
    user.run(&["get", "sixteen", "--long=4"]).fails(8, &[]);
    user.run(&["get", "missing", "--long"]).fails(3, &[]);
    user.run(&["get", "short", "--long=5"]).fails(2, &["256 or 1024"]);
    let received = user.run(&["get", "short", "--long", "--json", "-o", "out"]).json()["received_bytes"].as_u64();
    assert!(received > Some(16 * SLOT_BYTES as u64));

    std::fs::File::create(user.path("huge")).unwrap().set_len(1024 * SLOT_BYTES as u64 + 1).unwrap();
    user.run(&["put", "huge"]).fails(2, &["268435457", "268435456"]);
}

#[test]
fn a_long_pdfs_text_comes_and_goes_with_it_also_through_an_export() {
    let user = with_long_documents();
    let put = |bytes: &[u8]| {
        user.write("a.pdf", bytes);
        user.run(&["put", "a.pdf"]).succeeds();
        assert!(user.run(&["get", "a.pdf", "--long"]).bytes() == bytes);
        user.run(&["ls"]).lines()
    };
    for line in ["We affirm.", "We reverse."] {
        assert_eq!(put(&pdf(line, 2 * SLOT_BYTES)), ["a.pdf", "a.pdf.txt"]);
        assert_eq!(user.run(&["get", "a.pdf.txt"]).lines(), [line]);
    }
    user.run(&["--profile", &user.library("admin.toml"), "export", "copy"]).succeeds();
    assert!(user.read("copy/documents/a.pdf") == user.read("a.pdf"));
    assert_eq!(user.read("copy/texts/a.pdf.txt"), b"We reverse.\n");

    assert_eq!(put(&pdf("Short.", 10)), ["a.pdf"]);
    assert_eq!(put(&pdf("Damaged.", 2 * SLOT_BYTES)[..2 * SLOT_BYTES]), ["a.pdf"]);
    user.run(&["put", "copy/documents"]).succeeds();
    assert_eq!(user.run(&["get", "a.pdf.txt"]).lines(), ["We reverse."]);
    user.run(&["rm", "a.pdf"]).succeeds();
    assert!(user.run(&["ls"]).lines().is_empty());
}

#[test]
fn put_names_a_long_pdf_that_it_stores_without_its_text() {
    let user = with_long_documents();
    user.write("in/sound.pdf", pdf("We affirm.", 2 * SLOT_BYTES));
    user.write("in/damaged.pdf", &pdf("Damaged.", 2 * SLOT_BYTES)[..2 * SLOT_BYTES]);
    user.write("in/short.pdf", pdf("", 10));
    user.write("in/other", random_bytes(2 * SLOT_BYTES));
    let output = user.run(&["put", "in"]).0;
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    assert!(said.contains("damaged.pdf: this long PDF is stored without its text"), "{said}");
    assert_eq!(said.matches("without its text").count(), 1, "{said}");
}

#[test]
fn somebody_whose_profile_is_older_than_the_setting_can_get_a_long_document() {
    let mut user = User::with_library(0);
    user.write("old.toml", user.read(&user.library("writer.toml")));
    user.write("long", random_bytes(SLOT_BYTES + 1));
    user.run(&["put", "long", "--profile", "old.toml"]).succeeds();
    user.run(&["get", "long", "--long", "--profile", "old.toml"]).fails(8, &["allow-long-documents"]);
    user.stop(Signal::TERM);
    user.up(&["--long-documents"]);

    assert!(user.run(&["get", "long", "--long", "--profile", "old.toml"]).bytes() == user.read("long"));
}

#[test]
fn an_older_export_that_does_not_tell_a_text_from_an_upload_has_it_settled_by_hand() {
    let mut user = with_long_documents();
    user.write("odd.pdf", pdf("Sealed.", 2 * SLOT_BYTES));
    user.run(&["put", "odd.pdf", "--name", "../odd.pdf"]).succeeds();
    let (admin, text) = (user.library("admin.toml"), user.run(&["get", "../odd.pdf.txt"]).bytes().to_vec());
    let purge = |user: &User| user.run(&["--profile", &admin, "purge", "../odd.pdf"]).succeeds();
    // No folder brings back what its library has purged.
    let begin_anew = |user: &mut User| {
        user.stop(Signal::TERM);
        fs::remove_dir_all(user.library("")).unwrap();
        user.up(&["--long-documents", "--port", &free_ports()]);
    };
    user.run(&["--profile", &admin, "export", "backup"]).succeeds();
    begin_anew(&mut user);

    // As the older program wrote it.
    let hash = lanternfold_protocol::trust::Digest::of(b"../odd.pdf.txt");
    let [as_text, as_other] = ["other-texts", "other"].map(|folder| format!("backup/{folder}/{hash}"));
    fs::rename(user.path(&as_text), user.path(&as_other)).unwrap();
    fs::remove_file(user.path("backup/index.jsonl.sha256")).unwrap();
    let index = String::from_utf8(user.read("backup/index.jsonl")).unwrap();
    let older = index.replace("other-texts/", "other/").replace("\"hashed\":true,", "").replace("\"guessed\":[],", "");
    let in_parts = |line: &str| match line.split_once(",\"long\":true") {
        Some((start, end)) => [start, end].concat().replace("\"stripes\":[", &format!("\"stripes\":[\"{hash}\",")),
        None => line.to_owned(),
    };
    user.write("backup/index.jsonl", String::from_iter(older.split_inclusive('\n').map(in_parts)));

    let import = |user: &User, path: &str| user.run(&["put", "--details", "backup/index.jsonl", path]);
    let first = import(&user, "backup/other");
    purge(&user);
    user.run(&["get", "../odd.pdf.txt"]).fails(3, &[]);
    first.fails(2, &["other-texts", "1 of 2 failed"]);

    user.run(&["put", "--details", "backup/index.jsonl", &as_other, "odd.pdf"]).fails(2, &["other-texts"]);

    // If it was an upload.
    begin_anew(&mut user);
    import(&user, "backup/other").fails(2, &["other-texts"]);
    import(&user, &as_other).succeeds();
    purge(&user);
    assert_eq!(user.run(&["get", "../odd.pdf.txt"]).bytes(), text);

    // If it was the text.
    begin_anew(&mut user);
    fs::rename(user.path(&as_other), user.path(&as_text)).unwrap();
    import(&user, "backup/other").succeeds();
    assert_eq!(user.run(&["get", "../odd.pdf.txt"]).bytes(), text);
    purge(&user);
    user.run(&["get", "../odd.pdf.txt"]).fails(3, &[]);
}
