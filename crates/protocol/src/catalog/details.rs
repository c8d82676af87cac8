//! What a lawyer knows a document by, apart from its name.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::catalog::Date;

/// A letter for each field, in the order of the line.
const GUESS_MARKS: [char; 5] = ['T', 'D', 'N', 'C', 'R'];
/// What JSON calls each field, in the same order.
const FIELD_NAMES: [&str; 5] = ["title", "date", "docket", "court", "citations"];

/// A document's details, checked and bounded. Each may be absent, and by default all are.
///
/// They are kept as one line, `title ⇥ date ⇥ docket ⇥ court ⇥ citation ⇥ citation…` without the tabs at its end. A
/// [`Listing`](crate::catalog::Listing) lends them as `Details<&str>`. They tell the document, so `Debug` leaves them out.
///
/// If some were only guessed from the document, the date is followed by a question mark and a letter for each of those.
/// After that come the custom fields, each after a semicolon.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Details<Line = Arc<str>>(pub(crate) Line);

/// Details as a person or a program gives them, and as JSON shows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fields {
    /// Such as `Lafler v. Cooper`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub title: Option<String>,
    /// Such as `566 U.S. 156`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub citations: Vec<String>,
    /// Such as `10-209`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub docket: Option<String>,
    /// The court that the document comes from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub court: Option<String>,
    /// When it was decided or filed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<Date>,
    /// The tenant's own, such as `Matter: 2024-0117`. A semicolon parts one from the next.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub custom: Vec<String>,
}

/// What a put does with the details that the name had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EarlierDetails {
    /// They are kept if the document is the same, byte for byte. Any other may be another case, and they are dropped.
    #[default]
    KeepIfSame,
    /// They are dropped.
    Clear,
    /// The new ones are laid [over](Details::over) them.
    Keep,
    /// They are kept, and the put is refused as changed unless the name has this document, byte for byte. A writer
    /// learns in this way whether a file is stored already, without retrieving it.
    Repeat,
    /// As [`Self::KeepIfSame`], [for one put of many](Self::for_many).
    LeaveIfSame,
    /// As [`Self::Clear`], for one of many.
    LeaveOrClear,
    /// As [`Self::Keep`], for one of many.
    LeaveOrKeep,
}

impl EarlierDetails {
    /// The same for the documents of a folder or a table, which nobody has chosen one by one, and which may come again and
    /// again. Such a put is not logged, and keeps no earlier version, if it would change neither bytes nor details. A
    /// document that goes in chunks is always stored. And it is refused if it would bring new bytes to a name that has ever
    /// been purged, or a purged document to another name.
    pub fn for_many(self) -> Self {
        match self {
            Self::KeepIfSame => Self::LeaveIfSame,
            Self::Clear => Self::LeaveOrClear,
            Self::Keep => Self::LeaveOrKeep,
            other => other,
        }
    }

    /// The reverse of [`Self::for_many`].
    pub fn for_one(self) -> Self {
        [Self::KeepIfSame, Self::Clear, Self::Keep].into_iter().find(|one| one.for_many() == self).unwrap_or(self)
    }
}

/// The start of a document as plain text, from which the librarian guesses the details that its writer did not give.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heading {
    /// For a PDF, the `Title` of its metadata, which may be empty.
    pub pdf_title: Option<String>,
    /// The start of a text, or the text of a PDF's first pages, with a line break after every line.
    pub text: String,
}

impl Heading {
    /// A caption may follow a cover page, and the official reports give a case's citation on its odd pages only.
    pub const PAGES: usize = 4;
    /// No more of the text is read.
    pub const MAX_TEXT_BYTES: usize = 16 << 10;
    /// No more of the title is read.
    pub const MAX_TITLE_BYTES: usize = 4 << 10;
}

/// One field of a line, with all the citations as one.
#[derive(Clone, Copy, Default)]
struct Cell<'a> {
    text: &'a str,
    is_guess: bool,
}

impl Cell<'_> {
    fn if_given(self) -> Self {
        if self.is_guess { Self::default() } else { self }
    }
}

/// Why some [`Fields`] cannot be a document's details.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DetailsError {
    /// A field is longer than it may be.
    #[error("the {field} has {bytes} bytes, and the limit is {limit}")]
    TooLong {
        /// Which field.
        field: &'static str,
        /// Its length.
        bytes: usize,
        /// The most that it may have.
        limit: usize,
    },
    /// This field holds a control character.
    #[error("the {0} cannot hold control characters")]
    Control(&'static str),
    /// There are this many citations, which is more than [`Details::MAX_CITATIONS`].
    #[error("there are {0} citations, and the limit is {limit}", limit = Details::MAX_CITATIONS)]
    TooManyCitations(usize),
    /// There are this many custom fields, which is more than [`Details::MAX_CUSTOM_FIELDS`].
    #[error("there are {0} custom fields, and the limit is {limit}", limit = Details::MAX_CUSTOM_FIELDS)]
    TooManyCustomFields(usize),
    /// The date is not a year or a day.
    #[error("a date is written as 2012-03-21, or as 2012")]
    Date,
}

impl Details {
    /// The longest title.
    pub const MAX_TITLE_BYTES: usize = 400;
    /// The longest docket number.
    pub const MAX_DOCKET_BYTES: usize = 64;
    /// The longest name of a court.
    pub const MAX_COURT_BYTES: usize = 128;
    /// The longest citation.
    pub const MAX_CITATION_BYTES: usize = 64;
    /// The most citations of one document.
    pub const MAX_CITATIONS: usize = 6;
    /// The longest custom field.
    pub const MAX_CUSTOM_BYTES: usize = 80;
    /// The most custom fields of one document.
    pub const MAX_CUSTOM_FIELDS: usize = 4;
    /// Of the whole line, which the limits above keep within this.
    pub(crate) const MAX_BYTES: usize = 1024 + Self::MAX_CUSTOM_FIELDS * (Self::MAX_CUSTOM_BYTES + 1);

    /// Each run of white space becomes one space, and a field that is then empty counts as absent.
    pub fn new(Fields { title, citations, docket, court, date, custom }: &Fields) -> Result<Self, DetailsError> {
        let tidy = |field, text: Option<&String>, limit| {
            let text = text.map_or(Vec::new(), |text| text.split_whitespace().collect()).join(" ");
            match text.len() {
                bytes if bytes > limit => Err(DetailsError::TooLong { field, bytes, limit }),
                _ if text.chars().any(char::is_control) => Err(DetailsError::Control(field)),
                _ => Ok(text),
            }
        };
        let citations = citations.iter().map(|one| tidy("citation", Some(one), Self::MAX_CITATION_BYTES));
        let citations: Vec<_> = citations.filter(|one| one.as_deref() != Ok("")).collect::<Result<_, _>>()?;
        if citations.len() > Self::MAX_CITATIONS {
            return Err(DetailsError::TooManyCitations(citations.len()));
        }
        let custom = custom.iter().flat_map(|some| some.split(';'));
        let custom = custom.map(|one| tidy("custom field", Some(&one.into()), Self::MAX_CUSTOM_BYTES));
        let custom: Vec<_> = custom.filter(|one| one.as_deref() != Ok("")).collect::<Result<_, _>>()?;
        if custom.len() > Self::MAX_CUSTOM_FIELDS {
            return Err(DetailsError::TooManyCustomFields(custom.len()));
        }
        let fields = [
            tidy("title", title.as_ref(), Self::MAX_TITLE_BYTES)?,
            [vec![date.map_or(String::new(), String::from)], custom].concat().join(";"),
            tidy("docket number", docket.as_ref(), Self::MAX_DOCKET_BYTES)?,
            tidy("court", court.as_ref(), Self::MAX_COURT_BYTES)?,
            citations.join("\t"),
        ];
        Ok(Self(fields.join("\t").trim_end_matches('\t').into()))
    }

    /// These details, and where one is absent the guess at it, marked as a guess.
    pub fn or_guessed(&self, guesses: &Self) -> Self {
        let guesses = guesses.cells().map(|cell| Cell { is_guess: true, ..cell });
        Self::first_of([self.cells(), guesses])
    }

    /// These details without those that are only guesses.
    pub fn given(&self) -> Self {
        Self::first_of([self.cells().map(Cell::if_given)])
    }

    /// Which of the [`Fields`] are only guesses, by their names in JSON.
    pub fn guessed(&self) -> Vec<&'static str> {
        FIELD_NAMES.into_iter().zip(self.cells()).filter(|(_, cell)| cell.is_guess).map(|(name, _)| name).collect()
    }

    /// These details, with those fields marked as guesses that [`Self::guessed`] named.
    pub fn with_guessed(&self, names: &[String]) -> Self {
        let mut cells = self.cells();
        for (cell, field) in cells.iter_mut().zip(FIELD_NAMES) {
            cell.is_guess = names.iter().any(|name| name == field);
        }
        Self::first_of([cells])
    }

    /// What a name is known by once a document with these details replaces one with the `earlier` ones. What a writer
    /// gave stays until it is given anew. Earlier guesses stay only if nothing could be guessed from the new document.
    pub fn over(&self, earlier: &Self) -> Self {
        let (new, earlier) = (self.cells(), earlier.cells());
        let guesses = if new.iter().any(|cell| cell.is_guess) { new } else { earlier };
        Self::first_of([new.map(Cell::if_given), earlier.map(Cell::if_given), guesses])
    }

    /// The custom fields come last, as one. They are never guessed.
    fn cells(&self) -> [Cell<'_>; 6] {
        let mut texts = self.0.splitn(GUESS_MARKS.len(), '\t');
        let mut texts = GUESS_MARKS.map(|_| texts.next().unwrap_or_default());
        let (date, custom) = texts[1].split_at(texts[1].find(';').unwrap_or(texts[1].len()));
        let (date, marks) = date.split_once('?').unwrap_or((date, ""));
        texts[1] = date;
        std::array::from_fn(|at| match texts.get(at) {
            Some(text) => Cell { text, is_guess: marks.contains(GUESS_MARKS[at]) },
            None => Cell { text: custom, is_guess: false },
        })
    }

    /// Each field from the first of `choices` that has it.
    fn first_of<const N: usize>(choices: [[Cell; 6]; N]) -> Self {
        let (mut texts, mut marks) = (Vec::new(), String::new());
        let first =
            |at: usize| choices.iter().map(|cells| cells[at]).find(|cell| !cell.text.is_empty()).unwrap_or_default();
        for (at, mark) in GUESS_MARKS.into_iter().enumerate() {
            let cell = first(at);
            texts.push(cell.text.to_owned());
            marks.extend(cell.is_guess.then_some(mark));
        }
        if !marks.is_empty() {
            texts[1] += &format!("?{marks}");
        }
        texts[1] += first(GUESS_MARKS.len()).text;
        Self(texts.join("\t").trim_end_matches('\t').into())
    }

    /// The form that has the getters.
    pub fn view(&self) -> Details<&str> {
        Details(&self.0)
    }
}

impl<'a> Details<&'a str> {
    /// The title, if there is one.
    pub fn title(self) -> Option<&'a str> {
        self.field(0)
    }

    /// The date, if there is one.
    pub fn date(self) -> Option<Date> {
        self.field(1)?.split(['?', ';']).next()?.parse().ok()
    }

    /// The docket number, if there is one.
    pub fn docket(self) -> Option<&'a str> {
        self.field(2)
    }

    /// The court, if there is one.
    pub fn court(self) -> Option<&'a str> {
        self.field(3)
    }

    /// The citations, in the order that they were given.
    pub fn citations(self) -> impl Iterator<Item = &'a str> {
        self.0.split('\t').skip(4)
    }

    /// The tenant's own fields, in the order that they were given.
    pub fn custom(self) -> impl Iterator<Item = &'a str> {
        self.field(1).unwrap_or_default().split(';').skip(1)
    }

    /// All of them, as they could be given again.
    pub fn fields(self) -> Fields {
        let [title, docket, court] = [self.title(), self.docket(), self.court()].map(|text| text.map(String::from));
        let (citations, custom) =
            (self.citations().map(String::from).collect(), self.custom().map(String::from).collect());
        Fields { title, citations, docket, court, date: self.date(), custom }
    }

    /// A copy that borrows nothing.
    pub fn owned(self) -> Details {
        Details(self.0.into())
    }

    fn field(self, at: usize) -> Option<&'a str> {
        self.0.split('\t').nth(at).filter(|text| !text.is_empty())
    }
}

impl Serialize for Details {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&self.0)
    }
}

/// Only a line that the methods above could have made is accepted.
impl<'de> Deserialize<'de> for Details {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let line = Some(String::deserialize(from)?).filter(|line| line.len() <= Self::MAX_BYTES);
        let checked = line.map(|line| Self(line.into())).filter(|line| {
            let Ok(unmarked) = Self::new(&line.view().fields()) else { return false };
            let is_tidy = unmarked.cells().map(|cell| cell.text) == line.cells().map(|cell| cell.text);
            is_tidy && Self::first_of([line.cells()]) == *line
        });
        checked.ok_or_else(|| serde::de::Error::custom("these are not a document's details"))
    }
}

impl<Line> fmt::Debug for Details<Line> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Details(..)")
    }
}
