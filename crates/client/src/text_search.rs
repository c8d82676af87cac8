//! Searching the documents' text: choose blocks, fetch them privately, and rank on the device.
//!
//! Choosing and ranking take times that depend on the words and on what writers have stored. So each hides in a pause
//! whose end was set before it began, and what is sent depends on neither.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::catalog::{BlockNumber, Listed, Listing, Name, TextIndex};
use lanternfold_text::{BLOCKS_PER_SEARCH, Header, Numbering, Plan, Question};

use crate::search::{self, Query, TextPage};
use crate::{Client, Delivery, Error, FixedDelay, Wanted};

const _: () = assert!(BLOCKS_PER_SEARCH == TextIndex::BLOCKS_IN_A_SEARCH);

/// Each is several times what one core needs for the worst words (journal/text-index.md).
const CHOOSING: Duration = Duration::from_millis(3);
const RANKING: Duration = Duration::from_millis(10);
const RANKING_A_DOCUMENT: Duration = Duration::from_nanos(400);
/// An indexer switches at most once a minute, so more than this would not be chance.
const MOST_TRIES: usize = 3;

/// What a search of the text looks for. The [`Query`] gives the filters and the page in either case.
#[derive(Clone)]
pub enum About {
    /// The query's text: words, `"quoted phrases"` and citations.
    Words,
    /// The documents that cite this one.
    Citing(Name),
}

/// What came back for a search, still unread. It holds no link to anyone.
pub struct TextDelivery {
    about: About,
    query: Query,
    listing: Arc<Listing>,
    /// `None` if the library has no index.
    fetched: Option<Fetched>,
}

struct Fetched {
    header: Arc<Header>,
    plan: Plan,
    delivery: Delivery,
}

impl Client {
    /// Searches the text privately. Peers see that a search was made, and nothing of what it is about. It returns at a
    /// moment that was set before the ranking began. Each page of results takes a search of its own.
    pub async fn search_text(&self, about: About, query: Query) -> Result<TextPage, Error> {
        let delivery = self.fetch_text(about, query).await?;
        let delay = delivery.delay();
        self.device.threads.on_opening(move || delivery.open(), move || delay.end()).outcome().await?
    }

    /// All of [`Self::search_text`] that the network sees, for a program that [disconnects](Self::disconnect) before it ranks.
    pub async fn fetch_text(&self, about: About, query: Query) -> Result<TextDelivery, Error> {
        let mut tries = 1;
        let fetched = loop {
            match self.fetch_blocks(&about, &query).await {
                Err(Error::Superseded) if tries < MOST_TRIES => tries += 1,
                outcome => break outcome?,
            }
        };
        Ok(TextDelivery { about, query, listing: self.current_listing().await?, fetched })
    }

    async fn fetch_blocks(&self, about: &About, query: &Query) -> Result<Option<Fetched>, Error> {
        let index = self.text_index().await?;
        let listing = self.current_listing().await?;
        if index.switched == 0 {
            return Ok(None);
        }
        let header = Arc::new(Header::parse(&index.header).map_err(|error| Error::unavailable(error.to_string()))?);

        let delay = FixedDelay::of(CHOOSING);
        let (about, text, own_header) = (about.clone(), query.text.clone(), header.clone());
        let choose = move || {
            let plan = Plan::new(&own_header, &question(&about, &text, &listing));
            let numbers = plan.blocks.iter().map(|at| BlockNumber { generation: at.part, block: at.block });
            let wanted = Wanted::blocks(&index, &numbers.collect::<Vec<_>>());
            (plan, wanted)
        };
        let (plan, wanted) = self.device.threads.on_opening(choose, move || delay.end()).outcome().await?;
        Ok(Some(Fetched { header, plan, delivery: self.fetch(wanted?).await? }))
    }

    /// The listing, no older than the last snapshot that was pinned or followed.
    async fn current_listing(&self) -> Result<Arc<Listing>, Error> {
        if self.listing().map(|listing| listing.snapshot()) < self.snapshot() {
            self.refresh_listing().await?;
        }
        self.listing().ok_or_else(|| Error::unavailable("the catalog is being replaced"))
    }
}

fn question(about: &About, text: &str, listing: &Listing) -> Question {
    match about {
        About::Words => Question::typed(text),
        About::Citing(name) => {
            let citations = listing.get(name.as_str()).into_iter().flat_map(|listed| listed.details.citations());
            Question::citing(name.as_str(), citations)
        }
    }
}

impl TextDelivery {
    /// A pause, beginning now, that is long enough for [`Self::open`].
    pub fn delay(&self) -> FixedDelay {
        let ranking = RANKING + RANKING_A_DOCUMENT * self.listing.most_documents() as u32;
        FixedDelay::for_own_work(&self.fetched.iter().map(|fetched| &fetched.delivery).collect::<Vec<_>>(), ranking)
    }

    /// Decodes, verifies and ranks on this thread. Nothing hides how long that takes.
    pub fn open(&self) -> Result<TextPage, Error> {
        let Some(Fetched { header, plan, delivery }) = &self.fetched else {
            return Ok(TextPage::without_index(&self.listing));
        };
        let blocks = delivery.open_blocks()?;
        let documents: Vec<Listed> = self.listing.iter().collect();
        let numbering = Numbering::new(header, &blocks[0], documents.iter().map(|document| document.name));
        let mut found = plan.rank(header, &blocks, &numbering);
        if let About::Citing(name) = &self.about {
            found.retain(|found| documents[found.position as usize].name != name.as_str());
        }
        Ok(TextPage {
            page: search::page_of(found, &documents, &self.listing, &self.query),
            indexed: Some(header.snapshot),
            without_text: header.without_text,
            left_out: plan.left_out.clone(),
        })
    }
}
