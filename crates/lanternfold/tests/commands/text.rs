//! Indexing the documents' text, and searching it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lanternfold_client::search::SearchRequest;
use lanternfold_client::{About, Client, Details, Fields, Listed, Name, Options, Profile};
use lanternfold_intake::indexer::{Goal, Indexer, PURGING, Settings};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_scheme::Settings as Shape;
use lanternfold_testbed::local::{Library, Plan};

use crate::search::pdf;
use crate::{Running, User, eventually, free_ports};

const PROGRAM: &str = env!("CARGO_BIN_EXE_lanternfold");
const CAPTION: &str = "SUPREME COURT OF THE UNITED STATES\nLAFLER v. COOPER\nNo. 10-209\nDecided March 21, 2012\n\n";

#[test]
fn up_indexes_what_is_put_and_a_search_finds_words_phrases_citations_and_scans() {
    let mut user = User::new();
    user.up = Some(Running::until_ready(&mut user.command(&["up", "--documents", "30", "--port", &free_ports()])));
    let search = |arguments: &[&str]| user.run(&[&["search"], arguments].concat());
    assert_eq!(search(&["--text", "plea", "--json"]).json()["indexed"], serde_json::Value::Null);

    let brief = "His plea was no bargain, as we have said before and now say again in a good many more words than \
        are needed. See Lafler v. Cooper, 566 U. S. 156 (2012). He was de-";
    user.write("cases/lafler.txt", format!("{CAPTION}A plea bargain calls for counsel. Plea bargaining is usual."));
    user.write("cases/brief.pdf", pdf("", &[&brief.replace('(', "\\(").replace(')', "\\)"), "ported."]));
    user.write("cases/scan.pdf", pdf("", &["FILED"]));
    user.write("cases/torn.pdf", "%PDF-1.7 plea and no more");
    user.run(&["put", "cases"]).succeeds();
    let found = |words: &str| search(&["--text", words]).lines();
    eventually("up's indexer has run", || found("plea").len() == 2 && found("is:scan").len() == 2);

    assert_eq!(found("bargains pleas"), ["lafler.txt", "brief.pdf"]);
    assert_eq!(found("\"plea bargain\""), ["lafler.txt"]);
    assert_eq!(found("plea-bargain"), ["lafler.txt"]);
    assert_eq!(found("deportation"), ["brief.pdf"]);
    assert_eq!(search(&["--text", "plea", "--year", "2012", "--court", "supreme"]).lines(), ["lafler.txt"]);
    assert!(search(&["--text", "plea", "--court", "Ohio"]).lines().is_empty());
    assert_eq!(search(&["--text", "plea", "--offset", "1"]).lines(), ["brief.pdf"]);
    assert_eq!(search(&["--citing", "lafler.txt"]).lines(), ["brief.pdf"]);
    search(&["--citing", "absent"]).fails(3, &[]);

    let cited = search(&["--text", "566 U.S. 156", "--json"]).json();
    let (first, second) = (&cited["documents"][0], &cited["documents"][1]);
    assert!(first["name"] == "lafler.txt" && first["inferred"] == true, "{cited}");
    assert!(second["name"] == "brief.pdf" && second["inferred"].is_null(), "{cited}");
    assert!(cited["sent_bytes"].as_u64() > Some(0) && cited["received_bytes"].as_u64() > Some(1_000_000), "{cited}");

    user.run(&["rm", "lafler.txt"]).succeeds();
    assert_eq!(found("plea"), ["brief.pdf"], "a deleted document is dropped before the indexer has noticed");
    user.run(&["index"]).fails(6, &["indexer's or an admin's"]);
    let report = user.run(&["index", "--profile", &user.library("admin.toml")]).lines();
    assert!(report[0].contains("the text of 2 documents") && report[2..] == ["scan.pdf", "torn.pdf"], "{report:?}");
}

#[test]
fn a_pdf_with_a_scanned_page_is_listed_as_a_scan_however_many_words_its_other_pages_have() {
    let user = User::with_library(0);
    let words = |count| format!("BT /F 2 Tf 9 700 Td ({}) Tj ET ", "rent ".repeat(count));
    let picture = |side| format!("q {side} 0 0 {side} 0 0 cm BI /W 8 /H 8 /BPC 8 /CS /G ID {} EI Q ", "x".repeat(64));
    for (name, second) in [
        ("scanned", picture(600) + &words(12)),
        ("recognised", picture(600) + &words(40)),
        ("sealed", picture(90) + &words(3)),
        ("blank", String::new()),
    ] {
        let page = |at: usize, drawn: &str| {
            format!(
                "{at} 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 1{at} 0 R\
                 /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj\n\
                 1{at} 0 obj <</Length {}>> stream\n{drawn}\nendstream endobj\n",
                drawn.len()
            )
        };
        let start = "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj\n\
                     2 0 obj <</Type/Pages/Kids[3 0 R 4 0 R]/Count 2>> endobj\n";
        let pages = page(3, &words(100)) + &page(4, &second);
        user.write(&format!("cases/{name}"), format!("{start}{pages}trailer <</Root 1 0 R>>"));
    }
    user.run(&["put", "cases"]).succeeds();
    user.run(&["index", "--profile", &user.library("admin.toml")]).succeeds();
    assert_eq!(user.run(&["search", "--text", "is:scan"]).lines(), ["scanned"]);
    assert_eq!(user.run(&["search", "--text", "rent"]).lines().len(), 4);
}

#[test]
fn a_scanned_page_is_listed_if_two_courts_have_stamped_it_or_it_is_painted_as_a_pattern() {
    let user = User::with_library(0);
    let text = |text: &str| format!("BT /F 2 Tf 9 700 Td ({text}) Tj ET ");
    let picture = format!("q 600 0 0 600 0 0 cm BI /W 8 /H 8 /BPC 8 /CS /G ID {} EI Q ", "x".repeat(64));
    let stamps = "Case 1:12-cv-01234-ABC-DEF Document 45-3 Filed 01/02/13 Page 2 of 10 PageID #: 123 \
                  Case: 13-1234 Document: 22-1 Page: 87 Date Filed: 06/07/2013";
    let stream = |at: usize, entries: &str, drawn: &str| {
        format!("{at} 0 obj <<{entries}/Length {}>> stream\n{drawn}\nendstream endobj\n", drawn.len())
    };
    let tile = "/PatternType 1/PaintType 1/TilingType 1/XStep 600/YStep 600/BBox[0 0 600 600]/Resources<<>>";
    for (name, second) in [
        ("stamped", picture.clone() + &text(stamps)),
        ("painted", "/Pattern cs /P scn 0 0 600 600 re f".into()),
        ("sealed", "/Pattern cs /P scn 0 0 90 90 re f".into()),
        ("framed", "/Pattern CS /P SCN 0 0 600 600 re S".into()),
        ("tinted", "0.9 g 0 0 600 600 re f".into()),
    ] {
        let page = |at: usize, drawn: &str| {
            format!(
                "{at} 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 1{at} 0 R/Resources\
                 <</Pattern<</P 5 0 R>>/Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj\n"
            ) + &stream(10 + at, "", drawn)
        };
        let start = "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj\n\
                     2 0 obj <</Type/Pages/Kids[3 0 R 4 0 R]/Count 2>> endobj\n";
        let objects = page(3, &text(&"rent ".repeat(100))) + &page(4, &second) + &stream(5, tile, &picture);
        user.write(&format!("cases/{name}"), format!("{start}{objects}trailer <</Root 1 0 R>>"));
    }
    user.run(&["put", "cases"]).succeeds();
    user.run(&["index", "--profile", &user.library("admin.toml")]).succeeds();
    let found = user.run(&["search", "--text", "is:scan"]);
    let mut scans = found.lines();
    scans.sort();
    assert_eq!(scans, ["painted", "stamped"]);
}

/// A library without an indexer, whose blocks are so small that a few documents make a large index.
pub struct Small {
    library: Library,
    pub writer: Client,
    pub user: User,
}

impl Small {
    async fn start() -> Self {
        Self::start_with(None).await
    }

    pub async fn empty(large_from: Option<u64>) -> Self {
        let user = User::new();
        let scheme = Shape { slot_bytes: 8192, ..Shape::default() }.try_into().unwrap();
        let plan = Plan { scheme, ..Plan::new(user.path("library"), 0) }.on_free_ports().unwrap();
        let plan = Plan { large_from, ..plan };
        let library = Library::start(plan, PROGRAM.as_ref()).await.unwrap();
        let writer = Client::open(&library.writer().unwrap(), Options::forgetful()).unwrap();
        Self { library, writer, user }
    }

    pub async fn start_with(large_from: Option<u64>) -> Self {
        let small = Self::empty(large_from).await;
        let texts: Vec<String> =
            (0..50).map(|case| (0..1000).map(|word| format!("c{case}w{word} ")).collect()).collect();
        futures::future::join_all(texts.iter().enumerate().map(|(case, text)| small.put(format!("case {case}"), text)))
            .await;
        small
    }

    fn admin(&self) -> String {
        self.library.plan.dir.join("admin.toml").to_str().unwrap().into()
    }

    pub fn admins_client(&self) -> Client {
        Client::open(&Profile::load(self.admin()).unwrap(), Options::forgetful()).unwrap()
    }

    pub fn indexer(&self, cache: &str, purging: Duration) -> Indexer {
        self.indexer_ignoring(cache, purging, |_| false)
    }

    pub fn indexer_ignoring(
        &self,
        cache: &str,
        purging: Duration,
        ignores: impl Fn(&Listed) -> bool + Send + Sync + 'static,
    ) -> Indexer {
        let pdfs = Arc::new(Sandbox::new(Vec::new(), 1));
        let settings = Settings { pdfs, at_once: 4, purging, ignores: Box::new(ignores) };
        Indexer::new(self.admins_client(), &self.user.path(cache), settings).unwrap()
    }

    pub async fn put(&self, name: String, text: &str) {
        self.writer.put(Name::new(&name).unwrap(), text.to_owned()).await.unwrap();
    }

    pub async fn found(&self, text: &str) -> Vec<String> {
        let found = self
            .writer
            .search_text(About::Words, SearchRequest { text: text.into(), ..SearchRequest::default() })
            .await;
        found.unwrap().page.documents.into_iter().map(|hit| hit.name).collect()
    }

    async fn parts_in_use(&self) -> Vec<u32> {
        self.writer.steps().text_index().await.unwrap().generations.iter().map(|part| part.blocks).collect()
    }

    /// The blocks of each part, once those are all that the library holds. The librarian erases others after a switch.
    async fn parts(&self) -> Vec<u32> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let catalog = self.writer.admin().catalog(None).await.unwrap();
            let parts: Vec<u32> = catalog.text_index().generations.iter().map(|part| part.blocks).collect();
            if catalog.blocks().count() as u32 == parts.iter().sum::<u32>() {
                return parts;
            }
            assert!(Instant::now() < deadline, "blocks that are out of use were not erased");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_go_into_a_recent_part_and_removed_words_leave_the_library_when_they_are_due() {
    let (small, purging) = (Small::start().await, Duration::from_secs(2));
    let (mut indexer, cache) = (small.indexer("cache", purging), small.user.path("cache"));
    indexer.update(Goal::Following).await.unwrap();
    let [main] = small.parts().await[..] else { panic!("a new index has one part") };

    small.put("case 1".into(), "replaced").await;
    small.put("new".into(), "eviction").await;
    small.writer.delete(Name::new("case 2").unwrap()).await.unwrap();
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(small.parts().await, [main, 1]);
    assert_eq!(small.found("eviction").await, ["new"]);
    assert_eq!(small.found("replaced").await, ["case 1"]);
    assert_eq!(small.found("c1w5 c2w5 c3w5").await, ["case 3"]);

    tokio::time::sleep(purging).await;
    // The main part is made beside the updates.
    while small.parts_in_use().await[0] == main {
        indexer.update(Goal::Following).await.unwrap();
    }
    assert!(matches!(small.parts().await[..], [purged] if purged < main - 5));
    assert_eq!(small.found("eviction c1w5 c2w5").await, ["new"]);
    let texts = || std::fs::read_dir(&cache).unwrap().map(|it| it.unwrap().path()).filter(|path| path.is_file());
    assert_eq!(texts().count(), 50);

    // A damaged cache costs a try, and no document.
    let damaged = texts().next().unwrap();
    std::fs::write(damaged, "damaged").unwrap();
    small.writer.delete(Name::new("case 4").unwrap()).await.unwrap();
    _ = indexer.update(Goal::Exact).await;
    indexer.update(Goal::Exact).await.unwrap();
    assert_eq!(indexer.census().unwrap().0, 49);
}

#[tokio::test]
async fn a_pdf_is_read_although_its_pipe_is_held_open_as_by_a_fork() {
    let script = "exec \"$0\" inspect-pdf 3>/proc/self/fd/0";
    let pdfs = Sandbox::new(["/bin/sh", "-c", script, env!("CARGO_BIN_EXE_lanternfold")].map(Into::into).into(), 1);
    let read = pdfs.inspect(crate::search::pdf("Ash v. Elm", &[]).into(), 1).await;
    assert!(read.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pdf_whose_reader_is_killed_holds_up_no_other_document_and_is_indexed_at_the_next_update() {
    let small = Small::start().await;
    let (sound, pdf) = (
        small.user.path("sound"),
        "%PDF-1.7
        1 0 obj << /Type /Catalog /Pages 2 0 R >> endobj 2 0 obj << /Type /Pages /Count 1 /Kids [ 3 0 R ] >> endobj
        3 0 obj << /Type /Page /Parent 2 0 R /MediaBox [ 0 0 612 792 ] /Contents 4 0 R
          /Resources << /Font << /F << /Subtype /Type1 /BaseFont /Helvetica >> >> >> >> endobj
        4 0 obj << /Length 39 >> stream\nBT /F 12 Tf 72 700 Td (Reversed.) Tj ET\nendstream endobj
        trailer << /Root 1 0 R >>",
    );
    let script = "[ -e \"$1\" ] || kill -KILL $$; exec \"$0\" inspect-pdf";
    let command = vec![
        "/bin/sh".into(),
        "-c".into(),
        script.into(),
        env!("CARGO_BIN_EXE_lanternfold").into(),
        sound.clone().into(),
    ];
    let pdfs = Arc::new(Sandbox::new(command, 1));
    small.put("a.pdf".into(), pdf).await;
    small.put("new".into(), "eviction").await;

    let admin = Client::open(&Profile::load(small.admin()).unwrap(), Options::forgetful()).unwrap();
    let settings = Settings { pdfs, at_once: 4, purging: PURGING, ignores: Box::new(|_| false) };
    let mut indexer = Indexer::new(admin, &small.user.path("cache"), settings).unwrap();
    let failed = indexer.update(Goal::Following).await.err();
    assert!(matches!(failed, Some(lanternfold_intake::indexer::Error::Unread(name, _)) if name == "a.pdf"));
    assert_eq!(small.found("eviction reversed").await, ["new"]);
    let query = SearchRequest { text: "reversed".into(), ..SearchRequest::default() };
    let unsearched = async || small.writer.search_text(About::Words, query.clone()).await.unwrap().unsearched;
    assert_eq!(unsearched().await, 1, "the search passes for complete");
    std::fs::write(sound, "").unwrap();
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(small.found("reversed").await, ["a.pdf"]);
    assert_eq!(unsearched().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_that_is_killed_while_it_stores_leaves_readers_the_whole_of_the_old_index() {
    let small = Small::start().await;
    let index = ["index", "--profile", &small.admin()];
    small.user.run(&index).succeeds();

    // An indexer that gets to its switch before the signal gets to it shows nothing, so another is started.
    for number in 0.. {
        let (old, before) = (small.writer.steps().text_index().await.unwrap(), small.parts().await);
        small.put("new".into(), "eviction").await;
        let running = Running(small.user.command(&index).spawn().unwrap());
        let is_halfway = async || {
            let catalog = small.writer.admin().catalog(None).await.unwrap();
            (catalog.text_index() == &*old).then(|| catalog.blocks().count() as u32 > before[0])
        };
        while is_halfway().await == Some(false) {}
        drop(running);
        // This waits behind any write that it had sent.
        small.put("other".into(), &number.to_string()).await;
        if is_halfway().await == Some(true) {
            break;
        }
        assert!(number < 20, "it was never killed halfway");
        small.put("new".into(), "nothing").await;
        small.user.run(&index).succeeds();
    }
    assert_eq!(small.found("eviction c7w7 c49w999").await.len(), 2);

    small.user.run(&index).succeeds();
    assert_eq!(small.found("eviction c7w7 c49w999").await.len(), 3);
    assert_eq!(small.parts().await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn documents_of_very_many_different_words_keep_no_others_out_of_the_index() {
    let small = Small::start_with(Some(0)).await;
    let mut indexer = small.indexer("cache", PURGING);
    indexer.update(Goal::Exact).await.unwrap().unwrap();
    small.put("new".into(), "eviction").await;
    indexer.update(Goal::Following).await.unwrap().unwrap();
    assert_eq!(small.found("eviction").await, ["new"]);
    for case in [0, 25, 49] {
        assert_eq!(small.found(&format!("c{case}w999")).await, [format!("case {case}")]);
    }
    assert!(small.found("is:scan").await.is_empty());
}

#[test]
fn pages_of_a_search_of_the_text_neither_skip_nor_repeat_a_document_while_others_are_written() {
    let user = User::with_library(0);
    let index = || user.run(&["index", "--profile", &user.library("admin.toml"), "--state", "indexer"]).succeeds();
    (1..=6).for_each(|number| user.write(&format!("cases/{number}"), "A notice of eviction."));
    user.run(&["put", "cases"]).succeeds();
    index();
    let mut next: Option<String> = None;
    let mut page = || {
        let after = next.iter().flat_map(|next| ["--after", next]);
        let words = Vec::from_iter(["search", "--text", "eviction", "--json", "--limit", "2"].into_iter().chain(after));
        let page = user.run(&words).json();
        next = page["next"].as_str().map(String::from);
        page["documents"].as_array().unwrap().iter().map(|hit| hit["name"].as_str().unwrap()).collect::<String>()
    };
    assert_eq!(page(), "12");
    user.run(&["rm", "2"]).succeeds();
    assert_eq!(page(), "34");
    user.run(&["put", "cases/1", "--name", "0"]).succeeds();
    index();
    let mut rest = Vec::from_iter([page(), page()].concat().chars());
    rest.sort_unstable();
    assert_eq!((rest, next), (vec!['0', '5', '6'], None));
}

#[test]
fn a_file_is_found_by_its_words_whatever_its_encoding() {
    let user = User::with_library(0);
    user.write("cases/windows", b"NESTL\xc9\x92S brand and Mu\xf1oz.");
    user.write("cases/strays", b"Pe\xc3\xb1a sued under \xa7\xa7 1983.");
    user.write(
        "cases/wide",
        Vec::from_iter("\u{feff}Peña sued under §§ 1983.".encode_utf16().flat_map(u16::to_le_bytes)),
    );
    user.run(&["put", "cases"]).succeeds();
    user.run(&["index", "--profile", &user.library("admin.toml"), "--state", "indexer"]).succeeds();
    let found = ["Nestlé", "\"Peña sued\""].map(|words| user.run(&["search", "--text", words]).lines());
    assert_eq!(found, [&["windows"][..], &["strays", "wide"]]);
}

#[test]
fn a_search_of_the_text_covers_everybodys_and_the_chosen_collection_with_a_listing_or_without() {
    for size in [&[][..], &["--large-from", "0"]] {
        let (mut user, port) = (User::new(), free_ports());
        let up =
            ["up", "--documents", "0", "--collections", "A,B", "--no-indexer", "--settling-ms", "0", "--port", &port];
        user.up = Some(Running::until_ready(&mut user.command(&[&up, size].concat())));
        let run = |who: &str, words: &str| {
            let own = ["--profile", &user.library(&format!("{who}.toml")), "--state", who];
            user.run(&Vec::from_iter(words.split(' ').chain(own)))
        };
        ["open", "of-a", "of-b"].iter().for_each(|name| user.write(name, "A notice of eviction."));
        run("writer", "put open").succeeds();
        run("writer-A", "put of-a --collection A").succeeds();
        run("writer-B", "put of-b --collection B").succeeds();
        run("admin", "index").succeeds();
        assert_eq!(run("reader-A", "search --text eviction").lines(), ["open"]);
        assert_eq!(run("reader-A", "search --text eviction --collection A").lines(), ["open", "of-a"]);
        run("reader-B", "search --text eviction --collection A").fails(6, &["member"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn citers_are_those_of_the_corrected_details_before_the_indexer_has_seen_them() {
    let (small, name) = (Small::empty(None).await, Name::new("ruling").unwrap());
    let mut indexer = small.indexer("cache", PURGING);
    let call = async |title: &str, citation: &str| {
        let fields = Fields { title: Some(title.into()), citations: vec![citation.into()], ..Fields::default() };
        small.writer.describe(name.clone(), Details::new(&fields).unwrap()).await.unwrap();
    };
    let citers = async || {
        let page = small.writer.search_text(About::Citing(name.clone()), SearchRequest::default()).await.unwrap().page;
        (Vec::from_iter(page.documents.into_iter().map(|hit| hit.name)), page.cut_short)
    };
    small.put("ruling".into(), "Affirmed.").await;
    small.put("of roe".into(), "See Roe v. Alder, 12 F.3d 4 (1990).").await;
    small.put("of poe".into(), "See Poe v. Birch, 56 F.3d 7 (1995).").await;
    call("Roe v. Alder", "12 F.3d 4").await;
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(citers().await, (vec!["of roe".into()], false));
    call("Poe v. Birch", "56 F.3d 7").await;
    assert_eq!(citers().await, (vec!["of poe".into()], true));
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(citers().await, (vec!["of poe".into()], false));
}
