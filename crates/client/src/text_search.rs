//! Searching the documents' text: choose blocks, fetch them privately, and rank on the device.
//!
//! Choosing and ranking take times that depend on the words and on what writers have stored. So each hides in a pause
//! whose end was set before it began, and what is sent depends on neither.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::catalog::{BlockNumber, Listed, Listing, Name, TextIndex};
use lanternfold_text::{BLOCKS_PER_SEARCH, Header, Numbering, Question, SearchPlan};

use crate::search::{self, Page, SearchRequest, TextPage};
use crate::{Client, Delivery, Error, FixedDelay, Outage, Wanted};

const _: () = assert!(BLOCKS_PER_SEARCH == TextIndex::BLOCKS_IN_A_SEARCH);

/// Each is several times what one core needs for the worst words (journal/decisions/text-index.md).
const CHOOSING: Duration = Duration::from_millis(3);
const RANKING: Duration = Duration::from_millis(10);
const RANKING_A_DOCUMENT: Duration = Duration::from_nanos(400);
/// An indexer switches at most once a minute, so more than this would not be chance.
const MOST_TRIES: usize = 3;

/// What a search of the text looks for. The [`SearchRequest`] gives the filters and the page in either case.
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
    query: SearchRequest,
    listing: Arc<Listing>,
    /// `None` if the library has no index.
    fetched: Option<Fetched>,
}

struct Fetched {
    search: TextSearch,
    delivery: Delivery,
}

/// The steps of a search that need no network. Nothing hides how long they take.
pub struct TextSearch {
    header: Arc<Header>,
    plan: SearchPlan,
}

impl Client {
    /// Searches the text privately. Peers see that a search was made, and nothing of what it is about. It returns at a
    /// moment that was set before the ranking began. Each page of results takes a search of its own.
    pub async fn search_text(&self, about: About, query: SearchRequest) -> Result<TextPage, Error> {
        let delivery = self.fetch_text(about, query).await?;

        // Steps 5 and 6, in a pause whose end is set here.
        let delay = delivery.delay();
        self.threads.on_opening(move || delivery.open(), move || delay.end()).outcome().await?
    }

    /// Steps 2 to 4 of a search, which are all that the network sees. They are taken again if the index is replaced meanwhile.
    pub(crate) async fn fetch_text(&self, about: About, query: SearchRequest) -> Result<TextDelivery, Error> {
        let mut tries = 1;
        let fetched = loop {
            match self.fetch_blocks(&about, &query).await {
                Err(Error::Superseded) if tries < MOST_TRIES => tries += 1,
                outcome => break outcome?,
            }
        };
        Ok(TextDelivery { about, query, listing: self.current_listing().await?, fetched })
    }

    async fn fetch_blocks(&self, about: &About, query: &SearchRequest) -> Result<Option<Fetched>, Error> {
        // Step 2: learn the header of the index of the text, and the listing. Step 1 was the indexer's.
        let index = self.text_index().await?;
        let listing = self.current_listing().await?;
        if !index.exists() {
            return Ok(None);
        }
        let header = Arc::new(Header::parse(&index.header).map_err(Outage::TextIndex)?);

        // Step 3: choose the blocks, in a pause of fixed length.
        let delay = FixedDelay::of(CHOOSING);
        let (about, text) = (about.clone(), query.text.clone());
        let choose = move || {
            let search = TextSearch::new(header, &question(&about, &text, &listing));
            let wanted = Wanted::blocks(&index, &search.blocks());
            (search, wanted)
        };
        let (search, wanted) = self.threads.on_opening(choose, move || delay.end()).outcome().await?;

        // Step 4: fetch them, by steps 3 to 8 of a retrieval.
        let delivery = self.fetch(wanted?).await?;
        Ok(Some(Fetched { search, delivery }))
    }

    /// A reader that follows the library has it already.
    pub(crate) async fn text_index(&self) -> Result<Arc<TextIndex>, Error> {
        if !self.network.is_following() {
            self.refresh().await?;
        }
        Ok(self.network.index.view().ok_or(Outage::NoCatalog)?.text_index().clone())
    }

    /// The listing, no older than the last snapshot that was pinned or followed.
    async fn current_listing(&self) -> Result<Arc<Listing>, Error> {
        if self.listing().map(|listing| listing.snapshot()) < self.network.index.id().map(|id| id.number) {
            self.refresh_listing().await?;
        }
        Ok(self.listing().ok_or(Outage::NoCatalog)?)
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
        let Some(Fetched { search, delivery }) = &self.fetched else {
            return Ok(TextPage::without_index(&self.listing));
        };

        // Step 5: decode and verify all the blocks.
        let blocks = delivery.open_blocks()?;
        let is_wanted = |listed: &Listed| !matches!(&self.about, About::Citing(name) if name.as_str() == listed.name);
        Ok(search.rank(&blocks, &self.listing, is_wanted, &self.query))
    }
}

impl TextSearch {
    /// Step 3: chooses the blocks.
    pub fn new(header: Arc<Header>, question: &Question) -> Self {
        Self { plan: SearchPlan::new(&header, question), header }
    }

    /// Those to fetch.
    pub fn blocks(&self) -> Vec<BlockNumber> {
        self.plan.blocks.iter().map(|at| BlockNumber { generation: at.part, block: at.block }).collect()
    }

    /// Step 6: ranks the wanted documents that those blocks name.
    pub fn rank(
        &self,
        blocks: &[Vec<u8>],
        listing: &Listing,
        is_wanted: impl Fn(&Listed) -> bool,
        query: &SearchRequest,
    ) -> TextPage {
        let Self { header, plan } = self;
        let documents: Vec<Listed> = listing.iter().collect();
        let numbering = Numbering::new(header, documents.iter().map(|document| document.serial));
        let mut found = plan.rank(header, blocks, &numbering);
        found.retain(|found| is_wanted(&documents[found.position as usize]));
        TextPage {
            page: Page {
                not_understood: plan.not_understood.clone(),
                ..search::page_of(found, &documents, listing, query)
            },
            indexed: Some(header.snapshot),
            without_text: header.without_text,
            unsearched: documents
                .iter()
                .filter(|document| !document.is_text && header.is_before(document.serial))
                .count(),
            left_out: plan.left_out.clone(),
        }
    }
}
