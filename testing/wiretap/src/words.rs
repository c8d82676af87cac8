//! Texts to search, and the words that are worth telling apart.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lanternfold_client::search::{SearchRequest, TextPage};
use lanternfold_client::{Client, Error, Options, Profile};
use lanternfold_intake::indexer::{Goal, Indexer, PURGING, Settings};
use lanternfold_intake::pdf::Sandbox;

pub(crate) const TEXTS: usize = 50;
/// Each text has so many words of its own, so that the index has several stripes of small blocks.
const OWN_WORDS: usize = 1000;
/// So many of those follow `of the`, whose runs then take several blocks.
const AFTER_A_PHRASE: usize = 200;

/// What a reader types.
#[derive(Clone, Copy)]
pub enum Words {
    /// In one text.
    Rare,
    /// In all.
    Common,
    Absent,
    /// More rare words than a search has blocks for.
    Many,
    /// In all texts, many times.
    CommonPhrase,
    RarePhrase,
}

impl Words {
    pub fn query(self) -> SearchRequest {
        let text = match self {
            Self::Rare => "t7w7".into(),
            Self::Common => "counsel".into(),
            Self::Absent => "zymurgy".into(),
            Self::Many => (0..30).map(|text| format!("t{text}w1 ")).collect(),
            Self::CommonPhrase => "\"of the\"".into(),
            Self::RarePhrase => "\"t7w701 t7w702 t7w703 t7w704 t7w705\"".into(),
        };
        SearchRequest { text, ..SearchRequest::default() }
    }

    /// Whether a search failed. It is an error if it found anything else than it should.
    pub fn has_failed(self, outcome: Result<TextPage, Error>) -> Result<bool> {
        let Ok(TextPage { page, .. }) = outcome else { return Ok(true) };
        let expected = match self {
            Self::Rare | Self::RarePhrase => 1..=1,
            Self::Common | Self::CommonPhrase => TEXTS..=TEXTS,
            Self::Absent => 0..=0,
            Self::Many => 15..=30,
        };
        ensure!(expected.contains(&page.total), "a search found {} documents", page.total);
        Ok(false)
    }
}

/// Uploads the texts, and has the real indexer index them. `folder` is the library's.
pub(crate) async fn put_and_index(writer: &Client, folder: &Path) -> Result<()> {
    let put = async |text: usize| {
        let before = |word| if word < AFTER_A_PHRASE { "of the " } else { "" };
        let own: String = (0..OWN_WORDS).map(|word| format!("{}t{text}w{word} ", before(word))).collect();
        anyhow::Ok(writer.put(format!("text {text}").parse()?, own + "counsel").await?)
    };
    try_join_all((0..TEXTS).map(put)).await?;

    let admin = Client::open(&Profile::load(folder.join("admin.toml"))?, Options::forgetful())?;
    let settings = Settings {
        pdfs: Arc::new(Sandbox::new(Vec::new(), 1)),
        at_once: 4,
        purging: PURGING,
        ignores: Box::new(|listed| !listed.name.starts_with("text ")),
    };
    Indexer::new(admin, &folder.join("indexer"), settings)?.update(Goal::Exact).await?;
    let blocks: u32 = writer.steps().text_index().await?.generations.iter().map(|generation| generation.blocks).sum();
    ensure!(
        blocks as usize > 3 * writer.members().roster.scheme.seats,
        "with {blocks} blocks, different words would share too many"
    );
    Ok(())
}
