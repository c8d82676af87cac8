//! The room over real HTTP, in front of a library that records each call and can be made to fail.
//! `testing/browser` covers the page, and a real library.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lanternfold_client::search::{NameSearch, SearchRequest, TextPage};
use lanternfold_client::{
    About, Catalog, Class, Details, Doubt, Entry, Error, HistoryId, LibraryStatus, Limits, Listing, Mismatch, Name,
    Names, Receipt, Retrieved, Seen,
};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_protocol::catalog::{Manifest, Outcome};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_room::{Library, Room, Settings, Status};
use lanternfold_scheme::Slot;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
const CATALOG: [(&str, &[u8]); 2] = [("Reyes-v-Alder.txt", b"affirmed"), ("spoiled.txt", b"never seen")];

struct Recorder {
    has_catalog: bool,
    is_large: Mutex<bool>,
    /// In place of the usual one.
    listing: Mutex<Option<Arc<Listing>>>,
    /// Of the index.
    snapshot: Mutex<u64>,
    /// By any program on the device.
    seen: Mutex<Option<u64>>,
    refuses_refreshes: Mutex<bool>,
    calls: mpsc::UnboundedSender<&'static str>,
    /// Each call of `get_all` waits for a permit between its two records.
    answers: Semaphore,
}

impl Recorder {
    fn record(&self, call: &'static str) {
        let _ = self.calls.send(call);
    }
}

#[async_trait]
impl Library for Recorder {
    fn collection(&self, _: &str) -> Arc<dyn Library> {
        unreachable!("collections are tested with a real library")
    }

    fn everybodys(&self) -> Arc<dyn Library> {
        unreachable!("collections are tested with a real library")
    }

    fn collections(&self) -> Vec<String> {
        Vec::new()
    }

    fn require_member(&self) -> Result<(), Error> {
        Ok(())
    }

    fn names(&self, old: Option<Arc<Names>>) -> Option<Arc<Names>> {
        let listing = self.listing()?;
        let index = old.map_or_else(|| NameSearch::new(listing.clone()), |old| old.index.updated(listing.clone()));
        Some(Names { most: index.documents(), index }.into())
    }

    fn listing(&self) -> Option<Arc<Listing>> {
        let document = |(name, bytes): (_, &[u8])| {
            (
                Name::new(name).unwrap(),
                (
                    Entry { slot: Slot(0), stored: 0, length: bytes.len() as u32, slots: 1, is_text: false },
                    Details::default(),
                ),
            )
        };
        let usual =
            || Catalog::founding(Default::default(), CATALOG.map(document).into(), Vec::new()).listing().clone().into();
        self.listing.lock().unwrap().clone().or_else(|| self.has_catalog.then(usual))
    }
    fn is_large(&self) -> bool {
        *self.is_large.lock().unwrap()
    }
    fn snapshot(&self) -> Option<u64> {
        self.has_catalog.then(|| *self.snapshot.lock().unwrap())
    }
    fn newest_seen(&self) -> Option<u64> {
        *self.seen.lock().unwrap()
    }
    fn has_given_up(&self, _: &Listing) -> bool {
        false
    }
    fn history(&self) -> HistoryId {
        HistoryId::default()
    }
    fn progress(&self) -> Option<(u64, u64)> {
        (!self.has_catalog).then_some((1, 4))
    }
    fn can_write(&self) -> bool {
        true
    }
    fn limits(&self) -> Limits {
        Limits { slot_bytes: 16 }
    }
    fn is_test(&self) -> bool {
        true
    }
    async fn refresh(&self) -> Result<u64, Error> {
        let is_refused = *self.refuses_refreshes.lock().unwrap();
        self.record("refresh");
        if is_refused {
            return Err(Error::Refused(lanternfold_client::Cause::Deadline));
        }
        let snapshot = *self.snapshot.lock().unwrap();
        if self.has_catalog { Ok(snapshot) } else { std::future::pending().await }
    }
    async fn tidy(&self) {}
    async fn level_listing(&self) {}
    async fn status(&self) -> Result<Status, Error> {
        self.record("status");
        let library = LibraryStatus {
            name: "recorder".into(),
            roster: 1,
            snapshot: 7,
            spare_failures: 6,
            serves_retrievals: true,
            refuses_long_retrievals: false,
            nodes: Vec::new(),
            scheme: Default::default(),
        };
        Ok(Status { shares: 40, shares_needed: 34, shares_up: 40, library })
    }
    async fn get_all(&self, names: &[Name], class: Class) -> Vec<Result<Retrieved, Error>> {
        self.record(if class == Class::Plain { "query" } else { "long query" });
        self.answers.acquire().await.unwrap().forget();
        self.record("answer");
        let get = |name: &Name| {
            if name.as_str() == "spoiled.txt" {
                return Err(Error::Verification(Mismatch::Answers));
            }
            if name.as_str() == "refused.txt" {
                return Err(Error::Refused(lanternfold_client::Cause::Deadline));
            }
            if name.as_str() == "long.pdf" && class != Class::Sixteen {
                return Err(Error::Long { snapshot: 7 });
            }
            let bytes = CATALOG.iter().find(|(held, _)| *held == name.as_str()).map(|(_, bytes)| bytes.to_vec());
            Ok(Retrieved { snapshot: 7, bytes, liars: Vec::new(), course: Default::default() })
        };
        names.iter().map(get).collect()
    }
    async fn put(
        &self,
        _: Name,
        _: Bytes,
        _: Details,
        _: lanternfold_client::EarlierDetails,
        _: Option<Seen>,
        _: &Sandbox,
    ) -> Result<(Receipt, Vec<lanternfold_client::vetting::Caution>), Error> {
        self.record("put");
        Ok((Receipt { snapshot: 8, existed: true }, Vec::new()))
    }
    async fn search_text(&self, _: About, _: SearchRequest) -> Result<TextPage, Error> {
        self.record("search");
        self.answers.acquire().await.unwrap().forget();
        self.record("answer");
        Err(Error::Superseded)
    }
    async fn move_all(
        &self,
        _: lanternfold_room::MoveOrder,
        _: Option<Seen>,
    ) -> Result<lanternfold_client::Moved, Error> {
        Err(Error::UnknownOutcome(Doubt::Disconnected))
    }

    async fn delete(&self, _: Name, _: Option<Seen>) -> Result<Receipt, Error> {
        Err(Error::UnknownOutcome(Doubt::Disconnected))
    }
}

struct Visit {
    host: String,
    library: Arc<Recorder>,
    calls: mpsc::UnboundedReceiver<&'static str>,
}

struct Reply {
    status: u16,
    head: String,
    body: String,
}

impl Reply {
    fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }
}

impl Visit {
    /// Returns once the room has made the calls it makes at its start.
    async fn start(has_catalog: bool, answers: usize) -> Self {
        let (sender, calls) = mpsc::unbounded_channel();
        let library = Arc::new(Recorder {
            has_catalog,
            is_large: Mutex::default(),
            listing: Mutex::default(),
            snapshot: Mutex::default(),
            seen: Mutex::default(),
            refuses_refreshes: Mutex::default(),
            calls: sender,
            answers: Semaphore::new(answers),
        });
        let (token, refresh_period) = (TOKEN.parse().unwrap(), Duration::from_secs(3600));
        let page = axum::Router::new().route("/", axum::routing::get(async || "the page"));
        let settings = Settings {
            listen: "127.0.0.1:0".parse().unwrap(),
            token,
            secret: lanternfold_room::forward::Secret::random(),
            refresh_period,
            pdf_command: vec!["false".into()],
            page,
        };
        let room = Room::bind(library.clone(), settings).await.unwrap();
        let mut visit = Self { host: room.address().split('/').nth(2).unwrap().to_owned(), library, calls };
        tokio::spawn(room.serve());
        visit.expect(&["refresh", "status"]).await;
        visit
    }

    async fn send(&self, method: &str, path: &str, headers: &str, body: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.host).await.unwrap();
        let framing = format!("connection: close\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
        let request = format!("{method} {path} HTTP/1.1\r\n{headers}\r\n{framing}\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    async fn begin(&self, method: &str, path: &str, body: &str) -> TcpStream {
        self.send(method, &format!("/{TOKEN}/v1/{path}"), &format!("host: {}", self.host), body).await
    }

    async fn ask(&self, method: &str, path: &str, body: &str) -> Reply {
        reply(self.begin(method, path, body).await).await
    }

    async fn expect(&mut self, calls: &[&str]) {
        for call in calls {
            let made = tokio::time::timeout(Duration::from_secs(60), self.calls.recv()).await;
            assert_eq!(made, Ok(Some(*call)));
        }
    }

    /// Slowness can only let a stray call go unseen, never fail the test.
    async fn expect_no_more(&mut self) {
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(self.calls.try_recv().ok(), None);
    }
}

async fn reply(mut stream: TcpStream) -> Reply {
    let mut text = String::new();
    stream.read_to_string(&mut text).await.unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    Reply { status: head[9..12].parse().unwrap(), head: head.to_owned(), body: body.to_owned() }
}

#[tokio::test]
async fn a_wrong_token_host_or_origin_is_turned_away_before_the_library_hears_of_it() {
    let mut visit = Visit::start(true, 9).await;
    let own_host = format!("host: {}", visit.host);
    let rebound = format!("host: evil.example:{}", visit.host.rsplit(':').next().unwrap());
    let path = format!("/{TOKEN}/v1/document?name=a");
    for (path, headers) in [
        ("/", &own_host),
        ("/v1/document?name=a", &own_host),
        (&path.replacen('0', "1", 1), &own_host),
        (&path.replacen("f/", "/", 1), &own_host),
        (&path, &rebound),
        (&path, &"host: 127.0.0.1:1".to_owned()),
        (&path, &format!("{own_host}\r\norigin: http://127.0.0.1:1")),
        (&path, &format!("{own_host}\r\norigin: null")),
    ] {
        let reply = reply(visit.send("GET", path, headers, "").await).await;
        assert_eq!((reply.status, &reply.json()["error"]), (403, &json!("forbidden")), "{path} {headers}");
        assert!(!reply.head.contains(TOKEN) && !reply.body.contains(TOKEN));
    }
    visit.expect_no_more().await;
}

#[tokio::test]
async fn found_missing_and_spoiled_documents_each_cause_one_retrieval_and_nothing_else() {
    let mut visit = Visit::start(true, 9).await;
    for (name, status) in [("Reyes-v-Alder.txt", 200), ("Reyes-v-Alder.txt", 200), ("gone", 404), ("spoiled.txt", 502)]
    {
        assert_eq!(visit.ask("GET", &format!("document?name={name}"), "").await.status, status);
        visit.expect(&["query", "answer"]).await;
        visit.expect_no_more().await;
    }
}

#[tokio::test]
async fn a_document_comes_whole_as_plain_bytes_that_no_cache_may_keep() {
    let visit = Visit::start(true, 1).await;
    let headers = format!("host: {}\r\nrange: bytes=0-1\r\nif-none-match: *", visit.host);
    let reply =
        reply(visit.send("GET", &format!("/{TOKEN}/v1/document?name=Reyes-v-Alder.txt"), &headers, "").await).await;
    assert_eq!((reply.status, reply.body.as_str()), (200, "affirmed"));
    for header in ["cache-control: no-store", "content-type: application/octet-stream", "lanternfold-snapshot: 7"] {
        assert!(reply.head.contains(header), "{header}");
    }
}

#[tokio::test]
async fn a_retrieval_runs_to_its_end_when_the_caller_leaves() {
    let mut visit = Visit::start(true, 0).await;
    let caller = visit.begin("GET", "document?name=a", "").await;
    visit.expect(&["query"]).await;
    drop(caller);
    visit.expect_no_more().await;
    visit.library.answers.add_permits(1);
    visit.expect(&["answer"]).await;
}

#[tokio::test]
async fn a_search_of_the_text_runs_to_its_end_when_the_caller_leaves() {
    let mut visit = Visit::start(true, 0).await;
    let caller = visit.begin("GET", "search/text?q=a", "").await;
    visit.expect(&["search"]).await;
    drop(caller);
    visit.expect_no_more().await;
    visit.library.answers.add_permits(1);
    visit.expect(&["answer"]).await;
}

#[tokio::test]
async fn several_names_go_to_the_library_together() {
    let mut visit = Visit::start(true, 0).await;
    let names = json!({ "names": ["spoiled.txt", "gone", "Reyes-v-Alder.txt", "Reyes-v-Alder.txt"] });
    let caller = visit.begin("POST", "retrievals", &names.to_string()).await;
    visit.expect(&["query"]).await;
    visit.expect_no_more().await;
    visit.library.answers.add_permits(1);
    let outcomes = &reply(caller).await.json()["documents"];
    assert_eq!([&outcomes[0]["error"], &outcomes[1]["error"]], ["verification", "not_found"]);
    assert_eq!(outcomes[3], json!({ "name": "Reyes-v-Alder.txt", "snapshot": 7, "base64": "YWZmaXJtZWQ=" }));

    let too_many = json!({ "names": vec!["a"; 17] }).to_string();
    assert_eq!(visit.ask("POST", "retrievals", &too_many).await.status, 400);
}

#[tokio::test]
async fn searching_and_the_overview_ask_the_library_nothing() {
    let mut visit = Visit::start(true, 0).await;
    let found = visit.ask("GET", "search?q=adler+reyes", "").await.json();
    let hit = json!({ "name": "Reyes-v-Alder.txt", "near": "spelling", "unconfirmed": false, "bytes": 8, "slots": 1, "text": null });
    assert_eq!(found["documents"], json!([hit]));
    let first = visit.ask("GET", "search?limit=1&court=&year=", "").await.json();
    let second = visit.ask("GET", &format!("search?after={}", first["next"].as_str().unwrap()), "").await.json();
    assert_eq!([&first["documents"][0]["name"], &second["documents"][0]["name"]], ["Reyes-v-Alder.txt", "spoiled.txt"]);
    assert_eq!((&second["total"], &second["next"]), (&json!(2), &Value::Null));
    assert_eq!(visit.ask("GET", "search?year=soon", "").await.json()["error"], "bad_input");
    assert_eq!(visit.ask("GET", "overview", "").await.json()["catalog"], json!({ "snapshot": 0, "documents": 2 }));
    visit.expect_no_more().await;
}

#[tokio::test]
async fn before_the_first_catalog_a_search_says_so_rather_than_finding_nothing() {
    let visit = Visit::start(false, 0).await;
    assert_eq!(visit.ask("GET", "search?q=reyes", "").await.json()["error"], "no_catalog");
    let overview = visit.ask("GET", "overview", "").await.json();
    assert_eq!(overview["catalog"], Value::Null);
    assert_eq!(overview["download"], json!({ "parts_done": 1, "parts": 4 }));
}

#[tokio::test]
async fn a_write_that_is_too_large_or_would_replace_unasked_is_not_sent() {
    let mut visit = Visit::start(true, 0).await;
    assert_eq!(visit.ask("PUT", "document?name=new", &"x".repeat(16 * 1024 + 1)).await.json()["error"], "too_large");
    assert_eq!(visit.ask("PUT", "document?name=spoiled.txt&replace=false", "x").await.json()["error"], "exists");
    visit.expect(&["refresh"]).await;
    visit.expect_no_more().await;
    let receipt = visit.ask("PUT", "document?name=spoiled.txt", &"x".repeat(16)).await.json();
    assert_eq!(receipt, json!({ "snapshot": 8, "existed": true }));
}

#[tokio::test]
async fn a_write_with_an_unknown_outcome_is_not_called_a_refusal() {
    let reply = Visit::start(true, 0).await.ask("DELETE", "document?name=a", "").await;
    assert_eq!((reply.status, &reply.json()["error"]), (504, &json!("unknown_outcome")));
}

#[tokio::test]
async fn garbage_a_huge_head_and_one_that_never_ends_are_hung_up_on() {
    let visit = Visit::start(true, 0).await;
    let mut streams = Vec::new();
    for start in ["\0\0\0\r\n".to_owned(), format!("GET / HTTP/1.1\r\nx: {}", "y".repeat(1 << 20)), "GET /".into()] {
        let mut stream = TcpStream::connect(&visit.host).await.unwrap();
        _ = stream.write_all(start.as_bytes()).await;
        streams.push(stream);
    }
    assert_eq!(visit.ask("GET", "no-such-route", "").await.status, 404);
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(31)).await;
    tokio::time::resume();
    for mut stream in streams {
        _ = tokio::time::timeout(Duration::from_secs(60), stream.read_to_end(&mut Vec::new())).await.unwrap();
    }
}

#[tokio::test]
async fn a_long_retrieval_is_made_only_when_it_is_asked_for_and_then_for_any_document() {
    let mut visit = Visit::start(true, 2).await;
    assert_eq!(visit.ask("GET", "document?name=long.pdf", "").await.json()["error"], "long");
    visit.expect(&["query", "answer"]).await;
    assert_eq!(visit.ask("GET", "document?name=long.pdf&long=3", "").await.json()["error"], "bad_input");
    assert_eq!(visit.ask("GET", "document?name=Reyes-v-Alder.txt&long=16", "").await.body, "affirmed");
    visit.expect(&["long query", "answer"]).await;
    visit.expect_no_more().await;
}

#[tokio::test]
async fn a_request_that_would_be_taken_for_another_is_refused() {
    let mut visit = Visit::start(true, 9).await;
    for (method, query, header) in [
        ("PUT", "name=M%FCller.txt", ""),
        ("GET", "name=M%FCller.txt", ""),
        ("DELETE", "name=M%FCller.txt", ""),
        ("PUT", "name=a&title=M%FCller", ""),
        ("PUT", "name=Smith&Sons.txt", ""),
        ("GET", "name=Smith&Sons.txt", ""),
        ("DELETE", "name=Smith&Sons.txt", ""),
        ("PUT", "name=a", "\r\ncontent-range: bytes 10-15/16"),
        ("PUT", "name=a", "\r\ncontent-encoding: gzip"),
        ("PUT", "name=a", "\r\ncontent-type: multipart/form-data; boundary=x"),
        ("PUT", "name=a", "\r\nif-none-match: *"),
        ("DELETE", "name=a", "\r\nif-match: 7"),
    ] {
        let (path, headers) = (format!("/{TOKEN}/v1/document?{query}"), format!("host: {}{header}", visit.host));
        assert_eq!(reply(visit.send(method, &path, &headers, "").await).await.status, 400, "{method} {query} {header}");
    }
    let put = async |framing: &str, body: &str| {
        let mut stream = TcpStream::connect(&visit.host).await.unwrap();
        let start = format!("PUT /{TOKEN}/v1/document?name=M%C3%BCller.txt HTTP/1.1\r\nhost: {}", visit.host);
        stream.write_all(format!("{start}\r\nconnection: close{framing}\r\n\r\n{body}").as_bytes()).await.unwrap();
        reply(stream).await.status
    };
    assert_eq!(put("", "").await, 400);
    assert_eq!(put("\r\ntransfer-encoding: chunked", "1\r\nx\r\n0\r\n\r\n").await, 200);
    visit.expect(&["put"]).await;
}

/// As after `replace-root --stolen`, which takes the library back from a thief's snapshots.
#[tokio::test]
async fn a_search_follows_the_catalog_to_another_of_the_same_or_a_lower_number() {
    let visit = Visit::start(true, 0).await;
    let first = visit.library.listing().unwrap();
    for (name, commits) in [("forged.txt", 3), ("other.txt", 3), ("genuine.txt", 1)] {
        let mut catalog = Catalog::empty(Keyring::from_seed([0; 32], &[]).into());
        let entry = Entry { slot: Slot(0), stored: 0, length: 1, slots: 1, is_text: false };
        let put = |name| (Name::new(name).unwrap(), Outcome::Put(entry, Details::default()));
        for _ in 0..commits {
            let outcomes = first.iter().map(|listed| listed.name).chain([name]).map(put).collect();
            catalog.apply(&Manifest::new(catalog.commit_of(&outcomes).unwrap())).unwrap();
        }
        *visit.library.listing.lock().unwrap() = Some(catalog.listing().clone().into());
        assert_eq!(visit.ask("POST", "refresh", "").await.status, 200);
        let found = visit.ask("GET", "search", "").await;
        assert!(found.body.contains(name) && found.json()["total"] == 3, "{name} in {}", found.body);
    }
}

#[tokio::test]
async fn a_list_that_lacks_the_rooms_own_write_is_withheld_until_a_refresh_succeeds() {
    let visit = Visit::start(true, 0).await;
    *visit.library.refuses_refreshes.lock().unwrap() = true;
    assert_eq!(visit.ask("PUT", "document?name=new", "text").await.status, 200);
    assert_eq!(visit.ask("GET", "search", "").await.json()["error"], "no_catalog");

    *visit.library.refuses_refreshes.lock().unwrap() = false;
    assert_eq!(visit.ask("POST", "refresh", "").await.status, 200);
    assert_eq!(visit.ask("GET", "search", "").await.status, 200);
}

#[tokio::test]
async fn a_list_that_lacks_what_another_program_has_seen_is_withheld_and_the_clock_alone_refreshes_it() {
    let mut visit = Visit::start(true, 0).await;
    *visit.library.refuses_refreshes.lock().unwrap() = true;
    *visit.library.seen.lock().unwrap() = Some(1);
    visit.expect(&["refresh", "status"]).await;
    assert_eq!(visit.ask("GET", "search", "").await.json()["error"], "no_catalog");

    // As when a thief's snapshots are disowned.
    *visit.library.seen.lock().unwrap() = Some(0);
    assert_eq!(visit.ask("GET", "search", "").await.status, 200);
}

#[tokio::test]
async fn a_list_that_stays_older_than_a_retrieval_is_withheld_and_fetched_anew_however_that_decoded() {
    let case = async |name| {
        let mut visit = Visit::start(true, 2).await;
        *visit.library.snapshot.lock().unwrap() = 7;
        assert_eq!(visit.ask("GET", "document?name=refused.txt", "").await.status, 503);
        assert_eq!(visit.ask("GET", "search", "").await.status, 200);

        visit.ask("GET", &format!("document?name={name}"), "").await;
        assert_eq!(visit.ask("GET", "search", "").await.json()["error"], "no_catalog", "the list is older than {name}");
        visit.expect(&["query", "answer", "query", "answer", "refresh", "status"]).await;

        // As when a thief's snapshots are disowned.
        *visit.library.snapshot.lock().unwrap() = 0;
        assert_eq!(visit.ask("GET", "search", "").await.status, 200);
    };
    futures::future::join_all(["Reyes-v-Alder.txt", "gone", "spoiled.txt", "long.pdf"].map(case)).await;
}

#[tokio::test]
async fn a_large_library_is_not_listed_from_an_older_catalog_than_was_fetched() {
    let visit = Visit::start(true, 9).await;
    *visit.library.is_large.lock().unwrap() = true;
    assert_eq!(visit.ask("GET", "search", "").await.status, 200);
    // As when the listing of that snapshot does not open.
    *visit.library.snapshot.lock().unwrap() = 7;
    assert_eq!(visit.ask("GET", "search", "").await.json()["error"], "no_catalog");
}

#[tokio::test]
async fn a_large_library_is_sent_a_search_for_any_words_and_a_refresh_for_a_lists_first_page_alone() {
    let mut visit = Visit::start(true, 9).await;
    *visit.library.is_large.lock().unwrap() = true;
    for words in ["search?q=", "search?q=+", "search?q=Reyes"] {
        visit.ask("GET", words, "").await;
        visit.expect(&["search", "answer"]).await;
    }
    visit.ask("GET", "search?court=Ohio", "").await;
    let first = visit.ask("GET", "search?limit=1", "").await.json();
    visit.expect(&["refresh", "refresh"]).await;
    let second = visit.ask("GET", &format!("search?after={}", first["next"].as_str().unwrap()), "").await.json();
    assert_eq!(second["documents"][0]["name"], "spoiled.txt");
    assert!(visit.calls.try_recv().is_err(), "a later page has sent something");
}
