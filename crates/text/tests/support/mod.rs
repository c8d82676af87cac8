//! An index in memory, for the tests and the examples.

use bytes::Bytes;
use lanternfold_text::{
    Address, Builder, Built, Contents, Directory, Document, Header, Keys, Layout, Question, Ranking, Scratch,
    SearchPlan, Shelf, Source, Text, Unreadable,
};

/// Stands for the keys of the collections up to this one. It hides nothing, but opens only what was sealed alike.
pub struct KeysUpTo(pub u16);

pub const ALL_KEYS: KeysUpTo = KeysUpTo(u16::MAX);

pub struct Texts<F>(pub F);

#[derive(Default)]
pub struct Index {
    pub header: Header,
    pub parts: Vec<Vec<Vec<u8>>>,
    pub contents: Vec<Contents>,
}

impl KeysUpTo {
    fn mark(&self, collection: u16, context: &[u8]) -> Option<[u8; 2]> {
        let hash = context.iter().fold(collection, |hash, &byte| hash.wrapping_mul(257).wrapping_add(byte.into()));
        (collection <= self.0).then_some(hash.to_le_bytes())
    }
}

impl Keys for KeysUpTo {
    fn seal(&self, collection: u16, context: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
        Some([plain, &self.mark(collection, context)?].concat())
    }

    fn open(&self, collection: u16, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        sealed.strip_suffix(&self.mark(collection, context)?).map(Vec::from)
    }
}

impl<F: Fn(&Document) -> Text + Sync> Source for Texts<F> {
    fn text(&self, document: &Document) -> std::io::Result<Text> {
        Ok(self.0(document))
    }
}

pub fn builder(memory: usize, has_records: bool) -> Builder {
    Builder::new(Scratch { folder: std::env::temp_dir(), memory }, has_records)
}

impl Index {
    pub fn add_part(&mut self, builder: Builder, layout: Layout, texts: &dyn Source) {
        let Built { part, mut blocks, contents } =
            builder.finish(&mut self.contents, layout, texts, &ALL_KEYS, self.parts.len() as u64).unwrap();
        let blocks = Vec::from_iter((0..blocks.count()).map(|block| blocks.read(block).unwrap()));
        assert!(blocks.iter().all(|block| block.len() <= layout.block_bytes));
        self.parts.push(blocks);
        self.contents.push(contents);
        self.header.parts.push(part);
        self.header = Header::open(&self.header.seal(&ALL_KEYS).unwrap(), &KeysUpTo(0)).unwrap();
    }

    pub fn block(&self, Address { part, block }: Address) -> &[u8] {
        self.parts.get(part).and_then(|part| part.get(block as usize)).map_or(&[], Vec::as_slice)
    }

    pub fn plan(
        &self,
        question: &Question,
        chosen: u16,
        room: usize,
        keys: &dyn Keys,
    ) -> Result<SearchPlan, Unreadable> {
        Ok(SearchPlan::new(self.shelves(chosen, keys)?, question, room))
    }

    pub fn shelves(&self, chosen: u16, keys: &dyn Keys) -> Result<Vec<Shelf>, Unreadable> {
        let directories = self.header.parts.iter().zip(&self.parts).map(|(part, blocks)| match &part.directory {
            Directory::Here(bytes) => bytes.clone(),
            Directory::InBlocks(_, at) => blocks.get(at.start as usize..at.end as usize).unwrap_or(&[]).concat().into(),
        });
        self.header.shelves(&Vec::<Bytes>::from_iter(directories), chosen, keys)
    }

    pub fn rank(&self, plan: &SearchPlan) -> Result<Ranking, Unreadable> {
        plan.rank(&Vec::from_iter(plan.blocks.iter().map(|&at| self.block(at))), &ALL_KEYS)
    }
}
