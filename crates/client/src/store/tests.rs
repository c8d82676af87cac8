use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::executor::block_on;
use lanternfold_protocol::simulate_on_this_thread;
use lanternfold_protocol::trust::encoding::{decode, encode};
use tempfile::tempdir;

use super::*;

#[async_trait::async_trait]
impl Host for MemoryStore {
    async fn call(&self, request: Bytes) -> io::Result<Bytes> {
        Ok(serve(self, &request).await)
    }
}

#[tokio::test]
async fn every_store_gives_back_what_was_put_by_key_and_by_prefix() {
    let folder = tempdir().unwrap();
    let files = FileStore::open(folder.path().join("library")).unwrap();
    let shared = Shared::new(Arc::new(MemoryStore::default()), Arc::new(MemoryStore::default()));
    for store in [&files as &dyn Store, &MemoryStore::default(), &shared] {
        let large = Bytes::from(vec![7; 1 << 20]);
        assert_eq!(store.get("index/checkpoint").await.unwrap(), None);
        assert!(store.get_all(MARKS).await.unwrap().is_empty());
        store.remove_all("index/changes/").await.unwrap();

        store.put("index/checkpoint", large.clone()).await.unwrap();
        for (key, value) in [("marks/2-b", "old"), ("marks/2-b", "two"), ("marks/1-a", "one"), ("marks/1-a", "one")] {
            store.put_durably(key, value.into()).await.unwrap();
        }
        assert_eq!(store.get_all(MARKS).await.unwrap(), ["one", "two"]);
        store.remove_all("marks/1-a").await.unwrap();
        assert_eq!(store.get_all(MARKS).await.unwrap(), ["two"]);
        assert_eq!(store.get("marks/2-b").await.unwrap().unwrap(), "two");
        assert_eq!(store.get("index/checkpoint").await.unwrap(), Some(large));
    }
}

#[test]
fn a_reader_of_files_never_misses_both_a_version_and_the_one_that_replaces_it() {
    let (folder, is_over) = (tempdir().unwrap(), AtomicBool::new(false));
    let store = FileStore::open(folder.path().into()).unwrap();
    let replace = |number: u32| {
        simulate_on_this_thread();
        block_on(store.put(&format!("marks/{number:08}"), encode(&number).into())).unwrap();
        block_on(store.remove_all(&format!("marks/{:08}", number - 1))).unwrap();
    };
    replace(1);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (2..500).for_each(replace);
            is_over.store(true, SeqCst);
        });
        let mut newest = 1;
        while !is_over.load(SeqCst) {
            let found: u32 = decode(block_on(store.get_all(MARKS)).unwrap().last().unwrap()).unwrap();
            assert!(found >= std::mem::replace(&mut newest, found));
        }
    });
}

#[tokio::test]
async fn a_page_reaches_only_the_marks_and_rosters_of_its_host() {
    let host = MemoryStore::default();
    for key in ["index/checkpoint", "marks/../../elsewhere", "/marks/1", "marks"] {
        let put = encode(&(key, 1_u8, Bytes::from("value")));
        let reply: Result<Vec<Bytes>, String> = decode(&serve(&host, &put).await).unwrap();
        assert!(reply.is_err(), "{key}");
    }
    serve(&host, &encode(&("marks/1", 1_u8, Bytes::from("value")))).await;
    assert_eq!(host.get_all("").await.unwrap(), ["value"]);
}
