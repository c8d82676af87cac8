//! The blocks of the index of the documents' text: an indexer stores them, and a reader fetches a few privately.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lanternfold_protocol::catalog::{BlockNumber, Generation, GenerationId, Receipt, TextIndex, WriteId};
use lanternfold_protocol::messages::{IndexChange, WriteIndex};
use lanternfold_protocol::trust::Role;

use crate::{Blocks, Client, Delivery, Device, Error, Wanted};

/// A commit takes all the writes that wait. This many stay well within the memory that a librarian allows a credential.
const WRITES_AT_ONCE: usize = 12;

impl Device {
    /// The index that readers now search. It is public, and a reader that follows the library has it already.
    pub async fn text_index(&self) -> Result<Arc<TextIndex>, Error> {
        if !self.network.is_following() {
            self.refresh().await?;
        }
        let index = self.network.index.view().ok_or_else(|| Error::unavailable("the catalog is being replaced"))?;
        Ok(index.text_index().clone())
    }

    /// Fetches up to [`TextIndex::BLOCKS_IN_A_SEARCH`] blocks. Peers see that a search was made, and neither which
    /// blocks nor how many. A number that is out of range gives an empty block. It returns as [`Self::get`] does.
    ///
    /// After [`Error::Superseded`], which depends on no block, get the [new index](Self::text_index) and ask again.
    pub async fn get_blocks(&self, index: &TextIndex, numbers: &[BlockNumber]) -> Result<Blocks, Error> {
        let wanted = Wanted::blocks(index, numbers)?;
        let mut blocks = self.fetch_and_open(vec![wanted], Delivery::open_blocks).await.remove(0)?;
        blocks.truncate(numbers.len());
        Ok(blocks)
    }
}

impl Client {
    /// The most that one block holds.
    pub fn block_bytes(&self) -> usize {
        self.scheme().block_bytes()
    }

    /// See [`Device::text_index`].
    pub async fn text_index(&self) -> Result<Arc<TextIndex>, Error> {
        self.device.text_index().await
    }

    /// See [`Device::get_blocks`].
    pub async fn get_blocks(&self, index: &TextIndex, numbers: &[BlockNumber]) -> Result<Blocks, Error> {
        self.device.get_blocks(index, numbers).await
    }

    /// Prepares blocks for [`Self::fetch`] and [`Delivery::open_blocks`]. Sends nothing.
    pub fn look_up_blocks(&self, index: &TextIndex, numbers: &[BlockNumber]) -> Result<Wanted, Error> {
        Wanted::blocks(index, numbers)
    }

    /// Stores blocks, which no reader sees before [a switch](Self::switch_text_index) names them. The next switch erases
    /// them unless it does, and so nothing is left of an indexer that failed halfway.
    pub async fn store_generation(&self, blocks: Vec<Bytes>) -> Result<Generation, Error> {
        let id = GenerationId { begun: self.refresh().await?, nonce: rand::random() };
        let write = |first: usize| {
            let blocks = blocks[first..].iter().take(WriteIndex::MOST_BLOCKS).cloned().collect();
            self.write_index(IndexChange::Store { generation: id, first: first as u32, blocks })
        };
        let writes = futures::stream::iter((0..blocks.len()).step_by(WriteIndex::MOST_BLOCKS)).map(write);
        writes.buffer_unordered(WRITES_AT_ONCE).try_for_each(|_| async { Ok(()) }).await?;
        Ok(Generation { id, blocks: blocks.len() as u32 })
    }

    /// Switches all readers from the index `old` to a new one, in a single commit. `generations` may include some of
    /// the old one's, and the librarian erases all that it leaves out. Every search that starts after this returns uses it.
    ///
    /// [`Error::Superseded`] means that nothing was changed, because another indexer has switched meanwhile.
    pub async fn switch_text_index(
        &self,
        old: &TextIndex,
        header: Bytes,
        generations: Vec<Generation>,
    ) -> Result<TextIndex, Error> {
        if generations.len() > TextIndex::MOST_GENERATIONS {
            return Err(Error::Input(format!("an index has at most {} generations", TextIndex::MOST_GENERATIONS)));
        }
        let change =
            IndexChange::Switch { replaces: old.switched, header: header.clone(), generations: generations.clone() };
        Ok(TextIndex { switched: self.write_index(change).await?.snapshot, header, generations })
    }

    async fn write_index(&self, change: IndexChange) -> Result<Receipt, Error> {
        if !matches!(self.role, Role::Indexer | Role::Admin) {
            return Err(Error::NotAuthorised("storing the index takes an indexer's profile or an admin's".into()));
        }
        let write = WriteIndex { id: WriteId(rand::random()), after: 0, change };
        let written = self.device.ask(|network| async move { network.write(write).await }).await;
        let receipt = written.map_err(|disconnected| Error::UnknownOutcome(disconnected.to_string()))??;
        if receipt.existed { Ok(receipt) } else { Err(Error::Superseded) }
    }
}
