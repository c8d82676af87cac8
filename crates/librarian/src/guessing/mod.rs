//! Guesses a document's details from the [`Heading`] that its writer sends with it.
//!
//! This is done here, and not by each writer, so that the command, the page and any other program get the same details.
//! No document is parsed here: a heading is a little plain text, read with regular expressions that take linear time.
//! A lawyer may file what is shown, so a detail that the heading does not make plain is left out.

mod cited;
mod courts;
mod label;
mod lines;
mod numbers;
mod parties;
mod patterns;
#[cfg(test)]
mod tests;

use lanternfold_protocol::catalog::{Details, Fields, Heading};

use self::patterns::pattern;

/// Whatever the heading plainly says. One that says nothing gives no details.
pub fn details(Heading { pdf_title, text }: &Heading, unix_seconds: u64) -> Details {
    // Two days ahead, for leap years and time zones.
    let this_year = (1970 + (unix_seconds + 2 * 86_400) / 31_556_952) as u16;
    let fields = match pdf_title {
        Some(title) => of_pdf(&title[..title.floor_char_boundary(Heading::MAX_TITLE_BYTES)], text, this_year),
        None => of_text(text, this_year),
    };
    Details::new(&fields).unwrap_or_default()
}

/// What the first pages say, and whether they are headed by a court and a caption.
fn of_pages(text: &str, this_year: u16) -> (Fields, bool) {
    let text = &text[..text.floor_char_boundary(Heading::MAX_TEXT_BYTES)];
    let lines = lines::of(text);
    let head = lines::head(&lines);
    let versus = parties::versus(head);
    let court = courts::own(head, versus);
    let has_court = head.iter().any(|line| courts::is_forum(&line.text));
    let fields = Fields {
        title: parties::title(head, court.as_ref()).map(|title| cited::name(&title, text)),
        citations: numbers::citations(head, &lines, court.as_ref()),
        docket: numbers::docket(head, court.as_ref()).map(|own| numbers::with_companions(own, text)),
        date: numbers::date(head, court.as_ref(), this_year),
        court: court.and_then(|court| court.name),
        custom: Vec::new(),
    };
    (fields, has_court && versus.or_else(|| parties::matter(head)).is_some())
}

fn of_pdf(title: &str, text: &str, this_year: u16) -> Fields {
    let ((page, is_courts), (label, names_a_case)) = (of_pages(text, this_year), label::read(title, this_year));
    // A court that reuses a file may leave another case's name in it.
    let is_stale = page.title.is_some() && label.title.as_deref().is_some_and(|title| !label::is_in(title, text));
    let decided = page.date.filter(|_| label.date.is_some_and(|date| date.month_and_day().is_none()));
    let has_more = |all: &String| label.docket.as_ref().is_some_and(|own| all.starts_with(&format!("{own}, ")));
    let docket = page.docket.clone().filter(has_more).or(label.docket.clone());
    within_limits(match (names_a_case, is_stale) {
        (true, false) => either(Fields { docket, date: decided.or(label.date), ..label }, page),
        (true, true) => page,
        // A court's paper is known by its case. Any other `Title` on one comes from a template.
        (false, _) if is_courts || page.court.is_some() || page.docket.is_some() => page,
        (false, _) => either(page, label),
    })
}

/// Any text may mention a case, so only one that is headed by a court and a caption is taken for a court's paper.
fn of_text(text: &str, this_year: u16) -> Fields {
    let (fields, is_courts) = of_pages(text, this_year);
    if is_courts { within_limits(fields) } else { Fields::default() }
}

fn either(first: Fields, second: Fields) -> Fields {
    Fields {
        title: first.title.or(second.title),
        citations: if first.citations.is_empty() { second.citations } else { first.citations },
        docket: first.docket.or(second.docket),
        court: first.court.or(second.court),
        date: first.date.or(second.date),
        custom: Vec::new(),
    }
}

/// So that nothing in a document can make its upload fail.
fn within_limits(Fields { title, citations, docket, court, date, custom }: Fields) -> Fields {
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
        custom,
    }
}
