//! A writer may upload any PDF. Whatever is in it, its inspection gives its text or nothing, and comes to an end.

use futures::StreamExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::PROGRAM;

/// Text in a usual font and in one of its own, a path, a picture and a form. Its words are apart, to be replaced.
const SEED: &str = "%PDF-1.7
1 0 obj << /Type /Catalog /Pages 2 0 R >> endobj
2 0 obj << /Type /Pages /Count 1 /Kids [ 3 0 R ] >> endobj
3 0 obj << /Type /Page /Parent 2 0 R /MediaBox [ 0 0 612 792 ] /Rotate 0 /Contents 4 0 R /Resources <<
  /XObject << /Picture 5 0 R /Form 6 0 R >> /Font << /Usual << /Subtype /Type1 /BaseFont /Helvetica >>
  /Own << /Subtype /Type3 /FontBBox [ 0 0 9 9 ] /FontMatrix [ 0.1 0 0 0.1 0 0 ] /FirstChar 97 /LastChar 97
    /Widths [ 9 ] /Encoding << /Differences [ 97 /a ] >> /CharProcs << /a 6 0 R >> >> >> >> >> endobj
4 0 obj << /Length 112 >> stream
BT /Usual 12 Tf 90 700 Td (We reverse.) Tj /Own 20 Tf 0 -50 Td (a) Tj ET 90 0 0 90 9 9 cm /Picture Do /Form Do
endstream endobj
5 0 obj << /Subtype /Image /Width 2 /Height 1 /BitsPerComponent 8 /ColorSpace /DeviceGray /Filter /ASCIIHexDecode
  /Length 5 >> stream
40c0>
endstream endobj
6 0 obj << /Subtype /Form /BBox [ 0 0 9 9 ] /Length 36 >> stream
0.1 w [ 1 2 ] 0 d 0 0 m 9 9 l 9 0 l S
endstream endobj
trailer << /Root 1 0 R >>";

/// The seed with each number in turn made odd, huge or a reference to a parent, and with bytes changed by lot.
fn edited() -> Vec<Vec<u8>> {
    const NUMBERS: [&str; 6] = ["0", "-1", "2", "6", "0.000001", "4294967296"];
    let (words, mut rng) = (SEED.split(' ').collect::<Vec<_>>(), StdRng::seed_from_u64(1));
    let mut pdfs = Vec::new();
    for at in (0..words.len()).filter(|&at| words[at].parse::<f64>().is_ok()) {
        pdfs.extend(NUMBERS.map(|number| [&words[..at], &[number], &words[at + 1..]].concat().join(" ").into_bytes()));
    }
    for edits in [1, 2, 4, 16].repeat(25) {
        let mut pdf = SEED.as_bytes().to_vec();
        (0..edits).for_each(|_| pdf[rng.random_range(0..SEED.len())] = rng.random());
        pdfs.push(pdf);
    }
    pdfs
}

#[tokio::test]
async fn an_edited_pdf_is_read_or_called_unreadable_and_the_sandbox_goes_on() {
    let sandbox = lanternfold_intake::pdf::Sandbox::new(vec![PROGRAM.into(), "inspect-pdf".into()], 2);
    let inspect = |pdf: Vec<u8>| sandbox.inspect(pdf.into(), 2);
    let read: Vec<_> = futures::stream::iter(edited()).map(inspect).buffered(2).map(Result::unwrap).collect().await;
    let (count, all) = (read.iter().flatten().count(), read.len());
    println!("{count} of {all} were read");
    assert!((all / 2..all).contains(&count), "the edits must reach both the reading and its failure");
    assert!(sandbox.text(SEED.into()).await.unwrap().unwrap().starts_with("We reverse.\n"));
}

#[tokio::test]
async fn inspecting_gives_a_pdfs_metadata_and_text_and_nothing_of_a_damaged_one() {
    let sandbox = lanternfold_intake::pdf::Sandbox::new(vec![PROGRAM.into(), "inspect-pdf".into()], 1);
    let info =
        "7 0 obj << /Title (Lafler v. Cooper) /CreationDate (D:20120321100000Z) >> endobj trailer << /Info 7 0 R";
    let pdf = SEED.replace("trailer <<", info);
    let inspection = sandbox.inspect(pdf.clone().into(), 2).await.unwrap().unwrap();
    assert_eq!(inspection.title.as_deref(), Some("Lafler v. Cooper"));
    assert!(inspection.text().unwrap().starts_with("We reverse.\n"));
    assert_eq!(sandbox.inspect(pdf.into(), 0).await.unwrap().unwrap().text(), None);
    assert_eq!(sandbox.inspect("%PDF-1.7 and no more".into(), 2).await.unwrap(), None);
}

/// The real reader, after some commands of a shell.
fn sandbox_after(commands: &str) -> lanternfold_intake::pdf::Sandbox {
    let command = ["/bin/sh", "-c", &format!("{commands}; exec \"$0\" inspect-pdf"), PROGRAM];
    lanternfold_intake::pdf::Sandbox::new(command.map(Into::into).into(), 1)
}

#[tokio::test]
async fn a_reader_that_is_killed_or_cannot_start_gives_no_verdict_on_the_pdf() {
    assert!(sandbox_after("kill -KILL $$").text(SEED.into()).await.is_err());
    let missing = lanternfold_intake::pdf::Sandbox::new(vec!["/no/such/program".into()], 1);
    assert!(missing.text(SEED.into()).await.is_err());
    for unstarted in ["exit 127", "exit 1", "exit 0"] {
        assert!(sandbox_after(unstarted).text(SEED.into()).await.is_err(), "{unstarted}");
    }
    for own in ["ulimit -c 0; kill -ABRT $$", "ulimit -c 0; ulimit -S -t 1; while :; do :; done", "echo ready; exit 1"]
    {
        assert_eq!(sandbox_after(own).text(SEED.into()).await.unwrap(), None, "{own}");
    }
}

#[tokio::test]
async fn a_pdf_is_read_although_an_hour_passes_in_one_pause() {
    let folder = tempfile::tempdir().unwrap();
    let resumed = folder.path().join("resumed");
    let sandbox = sandbox_after(&format!("until [ -e '{}' ]; do sleep 0.1; done", resumed.display()));
    let mut text = std::pin::pin!(sandbox.text(SEED.into()));
    assert!(futures::poll!(&mut text).is_pending());
    tokio::time::pause();
    tokio::time::advance(std::time::Duration::from_secs(3600)).await;
    tokio::time::resume();
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    assert!(futures::poll!(&mut text).is_pending());
    std::fs::write(resumed, "").unwrap();
    assert!(text.await.unwrap().unwrap().starts_with("We reverse.\n"));
}
