//! Storing the blocks of the index of the documents' text, as an indexer does.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lanternfold_protocol::catalog::{Generation, GenerationId, Receipt, TextIndex, WriteId};
use lanternfold_protocol::messages::{IndexChange, WriteIndex};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::warrant::AnyWrite;

use crate::{Admin, Doubt, Error, Mistake};

/// A commit takes all the writes that wait. This many stay well within the memory that a librarian allows a credential.
const WRITES_AT_ONCE: usize = 12;
/// An indexer switches seconds apart, and a try takes one commit.
const MOST_OVERTAKINGS: usize = 20;

impl Admin<'_> {
    /// Stores blocks, which no reader sees before [a switch](Self::switch_text_index) names them. The next switch erases
    /// them unless it does, and so nothing is left of an indexer that failed halfway.
    ///
    /// The ids of its writes follow from `fresh`, which nothing else may ever have.
    pub async fn store_generation(self, fresh: WriteId, blocks: Vec<Bytes>) -> Result<Generation, Error> {
        self.store_generation_of(self.0.refresh().await?, fresh, blocks).await
    }

    /// The same for blocks that were made from this snapshot. After any later switch it stores nothing, and fails with
    /// [`Error::Superseded`]. So the words of a document that has been purged meanwhile never reach the servers.
    pub async fn store_generation_of(
        self,
        snapshot: u64,
        fresh: WriteId,
        blocks: Vec<Bytes>,
    ) -> Result<Generation, Error> {
        let generation = Generation { id: GenerationId::of_write(snapshot, fresh), blocks: blocks.len() as u32 };
        self.store_blocks(generation.id, fresh, 0, blocks, false).await.map(|()| generation)
    }

    /// Stores some of a generation's blocks, from number `from` on. If they `are_dealt`, only rounds by hands can fetch them.
    pub async fn store_blocks(
        self,
        id: GenerationId,
        fresh: WriteId,
        from: u32,
        blocks: Vec<Bytes>,
        are_dealt: bool,
    ) -> Result<(), Error> {
        let write = |first: usize| {
            let blocks = blocks[first..].iter().take(WriteIndex::MOST_BLOCKS).cloned().collect();
            self.write_index(
                fresh.derive(first as u64),
                IndexChange::Store { generation: id, first: from + first as u32, blocks, are_dealt },
            )
        };
        let writes = futures::stream::iter((0..blocks.len()).step_by(WriteIndex::MOST_BLOCKS)).map(write);
        writes.buffer_unordered(WRITES_AT_ONCE).try_for_each(|_| async { Ok(()) }).await
    }

    /// Switches all readers from the index `old` to a new one, in a single commit. `generations` may include some of
    /// the old one's, and the librarian erases all that it leaves out. Every search that starts after this returns uses it.
    ///
    /// [`Error::Superseded`] means that nothing was changed, because another indexer has switched meanwhile.
    pub async fn switch_text_index(
        self,
        id: WriteId,
        old: &TextIndex,
        header: Bytes,
        generations: Vec<Generation>,
    ) -> Result<TextIndex, Error> {
        if generations.len() > TextIndex::MOST_GENERATIONS {
            return Err(Mistake::TooManyGenerations.into());
        }
        let change =
            IndexChange::Switch { replaces: old.switched, header: header.clone(), generations: generations.clone() };
        Ok(TextIndex { switched: self.write_index(id, change).await?.snapshot, header, generations })
    }

    /// Switches to the index that is in use, or to none if there is none, and returns the snapshot that did. Whatever an
    /// indexer has begun and not listed can then not be stored, and one that follows the library makes all of the index anew.
    pub async fn overtake_indexers(self) -> Result<u64, Error> {
        Ok(self.overtake_with(|old| old.generations.clone()).await?.switched)
    }

    /// The same, and they also read all documents again. It returns the index that has that order.
    pub async fn order_rebuilding(self) -> Result<TextIndex, Error> {
        // The last of a full list is only there for searches that are under way.
        let with_order = |old: &TextIndex| {
            let kept = old.generations.iter().copied().take(TextIndex::MOST_GENERATIONS - 1);
            kept.chain(old.exists().then(|| Generation::order_to_rebuild(old.switched))).collect()
        };
        self.overtake_with(with_order).await
    }

    async fn overtake_with(self, generations: impl Fn(&TextIndex) -> Vec<Generation>) -> Result<TextIndex, Error> {
        for _ in 0..MOST_OVERTAKINGS {
            let old = self.0.text_index().await?;
            match self.switch_text_index(WriteId::random(), &old, old.header.clone(), generations(&old)).await {
                Err(Error::Superseded) => {}
                outcome => return outcome,
            }
        }
        Err(Error::Superseded)
    }

    async fn write_index(self, id: WriteId, change: IndexChange) -> Result<Receipt, Error> {
        if self.0.role != Role::Admin {
            self.0.require(Role::Indexer, "storing the index")?;
        }
        let write = AnyWrite::Index(WriteIndex { id, after: 0, change, warrant: Default::default() });
        let marks = self.0.marks.clone();
        let written = self.0.ask(|network| async move { network.write(write, None, &marks).await }).await;
        let receipt = written.unwrap_or(Err(Error::UnknownOutcome(Doubt::Disconnected)))?;
        if receipt.existed { Ok(receipt) } else { Err(Error::Superseded) }
    }
}
