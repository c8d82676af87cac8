//! `--collection`, for members, strangers and the admin.

use std::collections::BTreeSet;

use lanternfold_client::{Client, Options, Profile};
use lanternfold_net::gather::read_stripe;

use super::*;

/// Runs a line of words with that person's profile, and a state of their own.
fn run(user: &User, who: &str, line: &str) -> Ran {
    let own = ["--profile", &user.library(&format!("{who}.toml")), "--state", &format!("state-{who}")];
    user.run(&Vec::from_iter(line.split(' ').chain(own)))
}

/// `brief.txt` is another document in each collection.
fn with_briefs() -> User {
    let mut user = User::new();
    user.up(&["--documents", "0", "--collections", "A,B", "--port", &free_ports()]);
    for (who, scope, name, text) in [
        ("writer", "", "brief.txt", "A public form."),
        ("writer", "", "ruling.txt", "The eviction is void."),
        ("writer-A", " --collection A", "brief.txt", "A first draft."),
        ("writer-A", " --collection A", "brief.txt", "Her eviction was retaliation."),
        ("writer-B", " --collection B", "brief.txt", "His eviction was lawful."),
    ] {
        user.write(name, text);
        run(&user, who, &format!("put {name}{scope}")).succeeds();
    }
    user
}

#[test]
fn two_documents_of_one_name_are_both_found_and_each_has_its_own_citers() {
    let mut user = User::new();
    user.up(&["--documents", "0", "--collections", "A", "--port", &free_ports()]);
    for (folder, scope, case) in
        [("all", "", "Roe v. Alder,1 U.S. 10"), ("own", " --collection A", "Poe v. Birch,2 U.S. 20")]
    {
        user.write(&format!("{folder}/ruling"), "It is so ordered.");
        user.write(&format!("{folder}/by-{folder}"), format!("We rely on {}.", case.replace(',', ", ")));
        user.write("list.csv", format!("name,title,citations\nruling,{case}\nby-{folder},A note,"));
        run(
            &user,
            if scope.is_empty() { "writer" } else { "writer-A" },
            &format!("put {folder} --details list.csv{scope}"),
        )
        .succeeds();
    }
    run(&user, "admin", "index").succeeds();
    let search = |line: &str| run(&user, "reader-A", &format!("search --collection A {line}"));
    assert_eq!(search("Alder").lines(), ["ruling"]);
    let first = search("ruling --json --limit 1").json();
    let second = search(&format!("ruling --json --after {}", first["next"].as_str().unwrap())).json();
    assert_eq!([&first, &second].map(|page| &page["documents"][0]["title"]), ["Roe v. Alder", "Poe v. Birch"]);
    assert_eq!(search("--citing ruling").lines(), ["by-own"]);
    assert_eq!(search("--citing ruling --everybodys").lines(), ["by-all"]);
}

#[test]
fn a_collections_case_is_cited_by_a_document_of_everybodys() {
    let mut user = User::new();
    user.up(&["--documents", "0", "--collections", "A", "--port", &free_ports()]);
    user.write("own/ruling", "It is so ordered.");
    user.write("list.csv", "name,title,citations\nruling,Poe v. Birch,2 U.S. 20");
    run(&user, "writer-A", "put own --details list.csv --collection A").succeeds();
    user.write("note", "We rely on 2 U.S. 20.");
    run(&user, "writer", "put note").succeeds();
    run(&user, "admin", "index").succeeds();
    let citers = run(&user, "reader-A", "search --collection A --citing ruling").lines();
    assert_eq!(citers, ["note"], "a citer is missing");
}

#[test]
fn only_a_member_is_told_where_a_collections_document_lies_even_at_her_first_call() {
    let user = with_briefs();
    let exists = |who: &str| {
        let profile = Profile::load(user.library(&format!("{who}.toml"))).unwrap();
        let client = Client::open(&profile, Options::forgetful()).unwrap().collection("A");
        let hints = tokio::runtime::Runtime::new().unwrap().block_on(client.locate(&["brief.txt".parse().unwrap()]));
        hints.map(|hints| hints[0].exists())
    };
    assert!(exists("reader-A").unwrap());
    assert!(matches!(exists("reader-B"), Err(lanternfold_client::Error::NotAuthorised(..))));
}

#[test]
fn only_members_read_list_search_and_write_a_collection() {
    let user = with_briefs();
    let (member, admin) = (|line| run(&user, "reader-A", line), |line| run(&user, "admin", line));
    admin("index").succeeds();
    admin("reseal --collection A").succeeds();
    assert_eq!(member("get brief.txt").bytes(), b"A public form.");
    assert_eq!(member("get brief.txt --collection A").bytes(), b"Her eviction was retaliation.");
    assert_eq!(member("ls --collection A").lines(), ["brief.txt"]);
    assert_eq!(member("search ruling --collection A").lines(), ["ruling.txt"]);
    let briefs = member("search brief --collection A --json").json();
    assert_eq!([0, 1].map(|at| briefs["documents"][at]["in_collection"].as_bool()), [None, Some(true)]);
    assert_eq!(briefs["total"], 2);
    assert_eq!(member("search --text eviction --collection A --json").json()["total"], 2);
    assert_eq!(member("search --text eviction").lines(), ["ruling.txt"]);
    for line in ["get brief.txt", "ls", "search brief", "search --text eviction", "put brief.txt", "rm brief.txt"] {
        run(&user, "writer-B", &format!("{line} --collection A")).fails(6, &["not a member"]);
    }
    admin("export all --collection A").fails(2, &["no --collection"]);

    run(&user, "writer-A", "rm brief.txt --collection A").succeeds();
    assert_eq!((admin("log --collection A").lines().len(), admin("log").lines().len()), (3, 6));
    admin("restore brief.txt --collection A").succeeds();
    assert_eq!(member("get brief.txt --collection A").bytes(), b"Her eviction was retaliation.");
    admin("purge brief.txt --collection A").succeeds();
    assert!(member("ls --collection A").lines().is_empty());
    assert_eq!(member("get brief.txt").bytes(), b"A public form.");
    assert_eq!(run(&user, "reader-B", "get brief.txt --collection B").bytes(), b"His eviction was lawful.");
}

#[test]
fn an_export_keeps_collections_apart_and_a_new_library_takes_them_back() {
    let (old, mut new) = (with_briefs(), User::new());
    run(&old, "admin", "export first").succeeds();
    assert_eq!(run(&old, "admin", "export backup --from first").lines()[0], "4 documents are as they were in first.");
    assert_eq!(old.read("backup/documents/brief.txt"), b"A public form.");
    assert_eq!(old.read("backup/collections/2-B/documents/brief.txt"), b"His eviction was lawful.");
    let log = run(&old, "admin", "log").lines();
    old.write("backup/older/collections/1-A/documents/brief.txt", "As an export after a loss would have it.");
    run(&old, "writer", "put backup").succeeds();
    run(&old, "writer", "import backup/older").fails(2, &["replaced or deleted"]);
    run(&old, "writer", "import backup/older/collections").succeeds();
    assert!(
        run(&old, "reader", "ls")
            .lines()
            .iter()
            .all(|name| ["collections", "history", "1-A"].iter().all(|part| !name.contains(part)))
    );
    drop(old.up);

    new.up(&["--from", old.home.path().join("backup").to_str().unwrap(), "--port", &free_ports()]);
    assert_eq!(run(&new, "admin", "log").lines(), log);
    assert_eq!(run(&new, "reader-B", "get brief.txt --collection B").bytes(), b"His eviction was lawful.");
    run(&new, "admin", "restore brief.txt --collection A").succeeds();
    assert_eq!(run(&new, "reader-A", "get brief.txt --collection A").bytes(), b"A first draft.");
    assert_eq!(run(&new, "reader", "get brief.txt").bytes(), b"A public form.");
}

/// The index has only hashes of words, which a search for the words would miss.
#[test]
fn two_libraries_of_the_same_documents_have_nothing_of_them_or_their_index_in_common() {
    let [one, other] = [(); 2].map(|()| {
        let user = with_briefs();
        run(&user, "admin", "index").succeeds();
        let admin = Client::open(&Profile::load(user.library("admin.toml")).unwrap(), Options::forgetful()).unwrap();
        let stored = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let catalog = admin.admin().catalog(None).await.unwrap();
            assert!(catalog.blocks().count() > 0);
            let mut stored = vec![catalog.text_index().header.to_vec()];
            for stripe in catalog.stripes().iter().flatten() {
                stored.extend(read_stripe(&admin.members(), stripe).await.unwrap().documents().map(<[u8]>::to_vec));
            }
            stored
        });
        // Lengths and padding are no secret.
        let runs = stored.iter().flat_map(|bytes| bytes.windows(8)).filter(|run| !run.contains(&0));
        BTreeSet::from_iter(runs.map(<[u8]>::to_vec))
    });
    assert!(one.len() > 500);
    assert_eq!(one.intersection(&other).count(), 0);
}

#[test]
fn a_members_write_must_name_a_collection_or_everybody() {
    let user = with_briefs();
    user.write("desk/memo.txt", "Settle.");
    user.write("rows.csv", "name,text\nmemo.txt,Settle.\n");
    let (member, log) = (|line: &str| run(&user, "writer-A", line), run(&user, "admin", "log").lines());
    let writes = ["put desk/memo.txt", "put desk", "sync desk", "import desk", "import rows.csv", "rm memo.txt"];
    for line in writes {
        member(line).fails(2, &["--collection", "--everybody"]);
        member(&format!("{line} --everybody --collection A")).fails(2, &["not both"]);
    }
    let profile = Profile::load(user.library("writer-A.toml")).unwrap();
    let (client, name) = (Client::open(&profile, Options::forgetful()).unwrap(), || "brief.txt".parse().unwrap());
    let outcomes = tokio::runtime::Runtime::new().unwrap().block_on(async {
        [client.put(name(), "x").await, client.delete(name()).await, client.describe(name(), Default::default()).await]
    });
    for outcome in outcomes {
        assert!(matches!(outcome, Err(lanternfold_client::Error::Input(lanternfold_client::Mistake::NoDestination))));
    }
    assert_eq!(run(&user, "admin", "log").lines(), log);
    writes.iter().for_each(|line| member(&format!("{line} --everybody")).succeeds());
}
