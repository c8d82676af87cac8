//! The same searches in a small and in a large library, against a plain scan of the documents.

use lanternfold_client::search::{NameSearch, Page, SearchRequest};
use lanternfold_client::{About, Details, Error, Fields, Name};
use lanternfold_intake::indexer::{Goal, PURGING};

use crate::text::Small;

#[derive(Clone)]
struct Ruling {
    name: String,
    title: String,
    citation: String,
    court: String,
    year: usize,
    text: String,
}

type Scan = fn(&Ruling) -> bool;

fn rulings() -> Vec<Ruling> {
    let ruling = |at: usize| Ruling {
        name: format!("ruling-{at:03}"),
        title: match at {
            0 => "Board of Education of Larkspur Village Central School District v. Okonkwo".into(),
            1 => "Wal-Mart Stores v. O’Brien".into(),
            2 => "In re DeShaney".into(),
            3 => format!("{} v. Zanzibar", "Li, ".repeat(45)),
            4..18 => "Okonkwo v. Tilden".into(),
            18..48 => "Moreau v. School".into(),
            _ => "Riverton School v. Pupil".into(),
        },
        citation: if at == 5 { "PLR 201913756".into() } else { format!("12 F.3d {}", 100 + at) },
        // Together they are more than the least room that an index has for courts.
        court: format!("Court {at} {}", "of Oyer and Terminer ".repeat(5).trim_end()),
        year: 2000 + at % 9,
        text: match at % 10 {
            0 => "Dismissed with prejudice. See 12 F.3d 101.",
            1 => "Dismissed with costs, and without prejudice. See 12 F.3d 102.",
            _ => "Affirmed.",
        }
        .into(),
    };
    (0..150).map(ruling).collect()
}

async fn store(library: &Small, ruling: &Ruling) {
    let Ruling { name, title, citation, court, year, text } = ruling;
    let fields = serde_json::json!({"title": title, "citations": [citation], "court": court, "date": year.to_string()});
    let details = Details::new(&serde_json::from_value::<Fields>(fields).unwrap()).unwrap();
    let name = Name::new(name).unwrap();
    until_written(async || library.writer.put(name.clone(), text.clone()).await).await;
    until_written(async || library.writer.describe(name.clone(), details.clone()).await).await;
}

/// On a busy disk the register may not answer in time, and a writer is then told to repeat the write.
async fn until_written<T>(write: impl AsyncFn() -> Result<T, Error>) {
    for _ in 0..5 {
        match write().await {
            Err(Error::Refused(_) | Error::UnknownOutcome(_)) => {}
            outcome => return drop(outcome.unwrap()),
        }
    }
    write().await.unwrap();
}

async fn page(library: &Small, is_large: bool, about: &About, query: &SearchRequest) -> Page {
    if is_large || !matches!(about, About::Names) {
        return library.writer.search_text(about.clone(), query.clone()).await.unwrap().page;
    }
    library.writer.refresh_listing().await.unwrap();
    NameSearch::new(library.writer.listing().unwrap()).search(query)
}

async fn agrees_with_a_scan(is_large: bool) {
    let (library, rulings) = (Small::empty(is_large.then_some(0)).await, rulings());
    futures::future::join_all(rulings.iter().map(|ruling| store(&library, ruling))).await;
    let mut indexer = library.indexer("cache", PURGING);
    indexer.update(Goal::Exact).await.unwrap();

    let searches: [(About, &str, &str, &str, Scan); 14] = [
        (About::Names, "Okonkwo v. School", "", "", |it| it.title.contains("Okonkwo") && it.title.contains("School")),
        (About::Names, "walmart", "", "", |it| it.title.contains("Wal-Mart")),
        (About::Names, "o brien", "", "", |it| it.title.contains("O’Brien")),
        (About::Names, "de shaney", "", "", |it| it.title.contains("DeShaney")),
        (About::Names, "in re", "", "", |it| it.title.contains("In re")),
        (About::Names, "zanzibar", "", "", |it| it.title.contains("Zanzibar")),
        (About::Names, "PLR 201913756", "", "", |it| it.citation == "PLR 201913756"),
        (About::Names, "moreau 2001", "", "", |it| it.title.contains("Moreau") && it.year == 2001),
        (About::Names, "", "Court 149", "", |it| it.court.contains("149")),
        (About::Names, "school", "", "2005", |it| it.title.contains("School") && it.year == 2005),
        (About::Words, "affirmed", "Court 148", "", |it| it.court.contains("148")),
        (About::Words, "\"with prejudice\"", "", "", |it| it.text.contains("with prejudice")),
        (About::Words, "costs", "", "2001-2003", |it| it.text.contains("costs") && (2001..=2003).contains(&it.year)),
        (About::Citing(Name::new("ruling-001").unwrap()), "", "", "", |it| it.text.contains("12 F.3d 101")),
    ];
    for (about, text, court, years, scan) in searches {
        let (court, years) = (Some(court.into()), years.parse().ok());
        let (mut query, mut found) = (SearchRequest { text: text.into(), court, years, ..Default::default() }, vec![]);
        let expected = Vec::from_iter(rulings.iter().filter(|it| scan(it)).map(|it| it.name.clone()));
        loop {
            let page = page(&library, is_large, &about, &query).await;
            assert!(page.cut_short && page.next.is_some() || page.found == expected.len() && !page.cut_short, "{text}");
            found.extend(page.documents.into_iter().filter(|hit| hit.near.is_none()).map(|hit| hit.name));
            assert!(!found.is_empty(), "the first page for {text} has no match");
            query.after = page.next;
            if query.after.is_none() {
                break;
            }
        }
        found.sort();
        assert_eq!(found, expected, "{text}");
    }

    // Some of each page are deleted, and the index is made anew, before the next is asked for.
    for (about, text, count) in [(About::Words, "costs", 15), (About::Names, "moreau", 30)] {
        let (mut query, mut found) = (SearchRequest { text: text.into(), limit: 12, ..Default::default() }, vec![]);
        loop {
            let page = page(&library, is_large, &about, &query).await;
            found.extend(page.documents.iter().map(|hit| hit.name.clone()));
            query.after = page.next;
            if query.after.is_none() {
                break;
            }
            let is_spare = |title: &str| text == "moreau" || !title.contains("Moreau");
            for hit in page.documents.iter().filter(|hit| hit.details.title.as_deref().is_some_and(is_spare)).take(2) {
                library.writer.delete(Name::new(&hit.name).unwrap()).await.unwrap();
            }
            indexer.update(Goal::Exact).await.unwrap();
        }
        found.sort();
        assert!(found.len() == count && found.is_sorted_by(|one, next| one < next), "{found:?}");
    }

    // The indexer hears neither of a redacted copy, nor of another document under a name that was deleted.
    library.put("ruling-140".into(), "Dismissed.").await;
    library.writer.delete(Name::new("ruling-130").unwrap()).await.unwrap();
    library.put("ruling-130".into(), "Acquitted.").await;
    for (about, text, court) in [
        (About::Words, "prejudice", "Court 140"),
        (About::Words, "prejudice", "Court 130"),
        (About::Names, "12 F.3d 230", ""),
    ] {
        let query = SearchRequest { text: text.into(), court: Some(court.into()), ..Default::default() };
        for hit in page(&library, is_large, &about, &query).await.documents {
            assert!(hit.outdated && hit.details.title.is_none() && (hit.near.is_some() || hit.unconfirmed), "{text}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_librarys_answers_are_those_of_a_plain_scan() {
    agrees_with_a_scan(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_librarys_answers_are_those_of_a_plain_scan() {
    agrees_with_a_scan(true).await;
}
