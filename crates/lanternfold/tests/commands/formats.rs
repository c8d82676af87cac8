//! An office's files, from the upload to a search of their text.

use std::io::Write;
use std::process::Stdio;

use crate::User;
use crate::search::pdf;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../formats/samples");

fn found(user: &User, words: &str) -> Vec<String> {
    let mut names = user.run(&["search", "--text", words]).lines();
    names.sort();
    names
}

#[test]
fn briefs_and_mail_are_found_by_their_words_and_not_by_their_markup() {
    let user = User::with_library(0);
    let briefs = ["brief.docx", "brief.odt", "brief.rtf"];
    for name in briefs {
        user.write(&format!("in/{name}"), std::fs::read(format!("{SAMPLES}/{name}")).unwrap());
    }
    user.write("in/page.html", "<p class=garnishment>Casta&ntilde;eda</p>");
    user.write(
        "in/mail.eml",
        "From: a@example.org\nContent-Type: multipart/mixed; boundary=a\n\n--a\nContent-Transfer-Encoding: base64\n\n\
         Z2FybmlzaG1lbnQ=\n--a\nContent-Type: image/png; name=lease.png\n\n\0\0\0\n--a--\n",
    );
    let put = user.run(&["put", "in"]);
    let said = String::from_utf8_lossy(&put.0.stderr).into_owned();
    put.succeeds();
    assert!(said.contains("mail.eml: some of it, such as an attachment") && said.lines().count() == 2, "{said}");

    user.run(&["index", "--profile", &user.library("admin.toml")]).succeeds();
    for words in ["\"constructive eviction\"", "laches", "566 U.S. 156"] {
        assert_eq!(found(&user, words), briefs, "{words}");
    }
    assert_eq!(found(&user, "Castañeda"), ["page.html"]);
    assert_eq!(found(&user, "garnishment fonttbl"), ["mail.eml"]);
    assert_eq!(found(&user, "is:scan"), ["mail.eml"]);
    assert_eq!(user.run(&["search", "Peña v. Tilden"]).lines(), briefs, "their titles are guessed");
}

/// A picture of a page with these words.
fn scan(user: &User, lines: &[&str]) -> Vec<u8> {
    let mut drawing = user.command(&["inspect-pdf"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    write!(drawing.stdin.take().unwrap(), "{{\"Draw\": 0}}\n{}", pdf("", lines)).unwrap();
    let output = drawing.wait_with_output().unwrap().stdout;
    let drawn = output.strip_prefix(b"ready\n").unwrap();
    let (width, pixels) = (usize::from(u16::from_le_bytes([drawn[0], drawn[1]])), &drawn[2..]);
    let start = format!(
        "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj\n2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj\n\
         3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 4 0 R/Resources<</XObject<</I 5 0 R>>>>>> endobj\n\
         4 0 obj <</Length 24>> stream\n612 0 0 792 0 0 cm /I Do\nendstream endobj\n\
         5 0 obj <</Subtype/Image/Width {width}/Height {}/BitsPerComponent 8/ColorSpace/DeviceGray/Length {}>> stream\n",
        pixels.len() / width,
        pixels.len()
    );
    [start.as_bytes(), pixels, b"\nendstream endobj\ntrailer <</Root 1 0 R>>\n%%EOF"].concat()
}

#[test]
fn a_scan_is_found_by_its_words_once_tesseract_is_installed_and_is_marked_as_machine_read() {
    let mut user = User::new();
    user.up(&["--long-documents", "--port", &crate::free_ports()]);
    user.write(
        "in/scan.pdf",
        scan(&user, &["The landlord must return the deposit", "within thirty days of this order."]),
    );
    user.write("in/typed.txt", "The deposit was kept.");
    user.run(&["put", "in"]).succeeds();

    let index = ["index", "--profile", &user.library("admin.toml")];
    assert!(user.command(&index).env("PATH", "").output().unwrap().status.success());
    assert_eq!(found(&user, "deposit"), ["typed.txt"]);
    assert!(found(&user, "is:machine-read").is_empty());

    user.run(&[&index[..], &["--rebuild"]].concat()).succeeds();
    for words in ["\"return the deposit within thirty days\"", "is:machine-read", "is:scan"] {
        assert_eq!(found(&user, words), ["scan.pdf"], "{words}");
    }
}
