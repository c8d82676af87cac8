//! Searching the index: choose blocks, fetch them privately, and rank on the device.
//!
//! Choosing and ranking take times that depend on the words and on what writers have stored. So each hides in a pause
//! whose end was set before it began, and what is sent depends on neither.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::catalog::{Listing, Tally, TextIndex};
use lanternfold_protocol::keyring::CollectionId;

use crate::search::{About, RANKING, SearchRequest, Subject, TextPage, TextSearch, is_searchable};
use crate::{Blocks, Client, Delivery, Error, FixedDelay, Hint, Outage, Wanted};

/// Several times what one core needs for the worst words (journal/decisions/text-index.md).
const RANKING_A_DOCUMENT: Duration = Duration::from_nanos(400);
/// An index stays for many times as long as a search takes, so more than this would not be chance.
const MOST_TRIES: usize = 3;

/// What came back for a search, its last round still unread. Opening it sends nothing.
pub struct TextDelivery(Fetched);

type Listings = Vec<Arc<Listing>>;

enum Fetched {
    /// At this snapshot the library has no index, or none of names.
    Nothing(u64),
    /// With how many documents all collections have, and what opens the listings that are searched.
    Lists(TextSearch, Delivery, u32, Box<dyn FnOnce() -> Result<Listings, Error> + Send + Sync>),
    /// With a snapshot, a tally that is no older, and where each record's document lies.
    Records(TextSearch, u64, Option<Tally>, Result<Vec<Hint>, Error>),
}

impl Client {
    /// Searches the index privately. Peers see that a search was made, and nothing of what it is about. It returns at a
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
        loop {
            match self.fetch_rounds(about.clone(), query.clone()).await {
                Err(Error::Superseded) if tries < MOST_TRIES => tries += 1,
                outcome => return outcome.map(TextDelivery),
            }
        }
    }

    async fn fetch_rounds(&self, about: About, query: SearchRequest) -> Result<Fetched, Error> {
        // Step 2: learn the header of the index, and the listing if that has no records. Step 1 was the indexer's.
        let index = self.text_index().await?;
        let nothing = Fetched::Nothing(self.steps().seen_snapshot().unwrap_or_default());
        if !is_searchable(&index) {
            return Ok(nothing);
        }
        let (is_by_name, collection) = (matches!(about, About::Names), self.scope());
        let about = match about {
            About::Citing(name) => About::Citing(self.scope.apply(&self.keyring(), &name)),
            other => other,
        };
        let subject = Subject { about, citations: Vec::new(), collection, query };
        let mut search = TextSearch::new(index, self.keyring(), self.directories.clone(), subject)?;
        let listings = match search.has_records() {
            true => Vec::new(),
            false if is_by_name => return Ok(nothing),
            // How long another collection's takes to open would show its size.
            false => vec![self.everybodys().current_listing().await?],
        };

        let mut last = None;
        while let Some((round, pause)) = search.next() {
            // Step 3: read the round before, and choose the blocks, in a pause of fixed length.
            let delay = last.as_ref().map_or(FixedDelay::of(pause), |last| FixedDelay::for_own_work(&[last], pause));
            let listings = listings.clone();
            let choose = move || {
                search.learn_citations(&listings);
                let numbers = search.step(opened(last));
                (Wanted::round(search.index(), round, &numbers), search)
            };
            let wanted;
            (wanted, search) = self.threads.on_opening(choose, move || delay.end()).outcome().await?;

            // Step 4: fetch them, by steps 3 to 8 of a retrieval.
            last = Some(self.fetch(wanted?).await?);
        }
        let last = last.expect("a search has a round");
        if !search.has_records() {
            let client = self.clone();
            let all = move || {
                let chosen = client.listing_of(collection)?.filter(|_| collection != CollectionId::EVERYBODY);
                Ok(listings.into_iter().chain(chosen).collect())
            };
            // The index has about so many bytes for each.
            let documents = self.network.index.view().map_or(0, |index| index.stored_bytes() / 10);
            return Ok(Fetched::Lists(search, last, documents as u32, Box::new(all)));
        }

        let delay = FixedDelay::for_own_work(&[&last], RANKING);
        let read = move || {
            let names = search.take_records(last.open_blocks());
            (Wanted::results(&names), names, search)
        };
        let (wanted, names, search) = self.threads.on_opening(read, move || delay.end()).outcome().await?;
        // The index may not know yet that one of them has been deleted.
        let hints = self.locate_hashed(&names, wanted?).await;
        Ok(Fetched::Records(search, self.steps().seen_snapshot().unwrap_or_default(), self.steps().tally(), hints))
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
        let held = self.listing().filter(|listing| !self.steps().has_given_up(listing));
        if held.map(|listing| listing.snapshot()) < self.network.index.id().map(|id| id.number) {
            self.refresh_listing().await?;
        }
        Ok(self.listing().ok_or(Outage::NoCatalog)?)
    }
}

fn opened(delivery: Option<Delivery>) -> Result<Blocks, Error> {
    delivery.map_or(Ok(Vec::new()), |delivery| delivery.open_blocks())
}

impl TextDelivery {
    /// Whether the library had an index for such a search. That is public.
    pub fn has_index(&self) -> bool {
        !matches!(self.0, Fetched::Nothing(_))
    }

    /// A pause, beginning now, that is long enough for [`Self::open`].
    pub fn delay(&self) -> FixedDelay {
        let Fetched::Lists(search, delivery, documents, _) = &self.0 else { return FixedDelay::of(RANKING) };
        // A few long texts can fill a block with runs.
        let blocks = search.index().generations.iter().fold(0, |sum, part| part.blocks.saturating_add(sum));
        let of_runs = RANKING * blocks.min(TextIndex::BLOCKS_IN_A_SEARCH as u32) / 2;
        FixedDelay::for_own_work(&[delivery], RANKING + of_runs + RANKING_A_DOCUMENT * *documents)
    }

    /// Decodes, verifies and ranks on this thread. Nothing hides how long that takes.
    pub fn open(self) -> Result<TextPage, Error> {
        match self.0 {
            Fetched::Nothing(snapshot) => Ok(TextPage::without_index(snapshot)),
            Fetched::Lists(mut search, delivery, _, listings) => {
                // Step 5: decode and verify all the blocks.
                let blocks = delivery.open_blocks()?;
                search.check()?;
                search.rank(&blocks, &listings()?, |_| true)
            }
            Fetched::Records(search, snapshot, tally, hints) => Ok(search.page(snapshot, tally, &hints?)?.0),
        }
    }
}
