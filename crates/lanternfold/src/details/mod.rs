//! Where a document's details come from when it is uploaded: a writer's [`List`], and otherwise the document itself.
//!
//! A PDF is parsed in the [`Sandbox`] alone. What comes back is text, which is bounded here and read with regular
//! expressions that take linear time.

mod caption;
mod lines;
mod list;
mod numbers;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use lanternfold_client::{Details, DetailsError, Fields};

pub use self::list::{List, ListError, Row, split_citations};
use crate::room::pdf::Sandbox;

/// A caption may follow a cover page, and the official reports give a case's citation on its odd pages only.
const PAGES_READ: usize = 4;
const TEXT_BYTES_READ: usize = 16 << 10;

/// The details that were `given`, and for the rest whatever the document says of itself. Only given details can be in
/// error: a document that cannot be read merely adds nothing.
pub async fn complete(given: Fields, document: &Bytes, pdfs: &Sandbox) -> Result<Details, DetailsError> {
    let given = Details::new(&given)?;
    let own = match pdfs.inspect(document.clone(), PAGES_READ).await {
        Some(pdf) => of_pdf(pdf.title.as_deref().unwrap_or_default(), &pdf.pages.concat()),
        None if document.starts_with(b"%PDF-") => Fields::default(),
        None => of_text(document),
    };
    Ok(given.or_guessed(&Details::new(&own)?))
}

fn of_pdf(title: &str, text: &str) -> Fields {
    let (page, (label, names_a_case)) = (caption::read(text), caption::read_label(title));
    // A court that reuses a file may leave another case's name in it.
    let is_stale = page.title.is_some() && label.title.as_deref().is_some_and(|title| !caption::is_in(title, text));
    let decided = page.date.filter(|_| label.date.is_some_and(|date| date.month_and_day().is_none()));
    within_limits(match (names_a_case, is_stale) {
        (true, false) => either(Fields { date: decided.or(label.date), ..label }, page),
        (true, true) => page,
        (false, _) => either(page, label),
    })
}

/// Any text may mention a case, so only one that is headed by a court and a caption is taken for a court's paper.
fn of_text(document: &[u8]) -> Fields {
    let start = document[..document.len().min(TEXT_BYTES_READ)].utf8_chunks().next();
    let fields = caption::read(start.map_or("", |text| text.valid()));
    if fields.court.is_some() && fields.title.is_some() { within_limits(fields) } else { Fields::default() }
}

fn either(first: Fields, second: Fields) -> Fields {
    Fields {
        title: first.title.or(second.title),
        citations: if first.citations.is_empty() { second.citations } else { first.citations },
        docket: first.docket.or(second.docket),
        court: first.court.or(second.court),
        date: first.date.or(second.date),
    }
}

/// So that nothing in a document can make its upload fail.
fn within_limits(Fields { title, citations, docket, court, date }: Fields) -> Fields {
    let cut = |text: String, limit| {
        let text = text.replace(char::is_control, " ");
        text[..text.floor_char_boundary(limit)].to_owned()
    };
    let citations = citations.into_iter().take(Details::MAX_CITATIONS);
    Fields {
        title: title.map(|title| cut(title, Details::MAX_TITLE_BYTES)),
        citations: citations.map(|citation| cut(citation, Details::MAX_CITATION_BYTES)).collect(),
        docket: docket.map(|docket| cut(docket, Details::MAX_DOCKET_BYTES)),
        court: court.map(|court| cut(court, Details::MAX_COURT_BYTES)),
        date,
    }
}

/// A regular expression that is compiled at its first use, from parts that are put end to end.
macro_rules! pattern {
    ($($part:expr),+ $(,)?) => {{
        static PATTERN: std::sync::LazyLock<regex::Regex> =
            std::sync::LazyLock::new(|| regex::Regex::new(&[$($part),+].concat()).expect("the pattern is valid"));
        &*PATTERN
    }};
}
use pattern;
