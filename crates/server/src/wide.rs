//! Answering for one range of the wide rows. Their pieces lie on disk as the archive's do, and are read when they are needed.
//! Workers, if there are any, hold those of the shorter classes in memory.

mod coverings;
mod leases;
mod passes;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Lacking, Shelve};
use lanternfold_protocol::queries::{Axes, Span, digest_of_aim};
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, Refusal};
use lanternfold_scheme::{Query, Scheme, Widths};

pub use self::coverings::Coverings;
pub use self::leases::Leases;
pub(crate) use self::passes::Passes;
use self::passes::{Asked, Rows, Terms};
use crate::Server;
use crate::kept::Lanes;
use crate::scan::{Chores, FarLanes, Needed, Traffic, add};
use crate::store::{File, parse_piece};
use crate::work::in_background;

/// Knows a piece again whose hash has been checked once, for a fraction of that work. It guards against damage and not against
/// forgery: whoever can write to the disk can make the server say anything.
#[derive(Clone, Copy, PartialEq)]
pub struct Checksum {
    length: usize,
    crc: u32,
}

impl Checksum {
    fn of(data: &[u8]) -> Self {
        Self { length: data.len(), crc: crc32fast::hash(data) }
    }

    /// A piece's bytes are the last of its file.
    fn find_in(self, file: &Bytes) -> Option<Bytes> {
        Some(file.slice(file.len().checked_sub(self.length)?..)).filter(|data| Self::of(data) == self)
    }
}

/// Each is checked as it is read, so a damaged disk makes this server late, and not a liar.
impl Rows for Server {
    async fn pieces(&self, roots: &[Digest], chores: &Chores) -> Result<Vec<Bytes>, Refusal> {
        if roots.is_empty() {
            return Ok(Vec::new());
        }
        let files = join_all(roots.iter().map(|&root| self.store.read(File::Volume(root)))).await;
        // A file costs less than a call, and its bytes need no cipher.
        let traffic = Traffic::of(roots.len().div_ceil(2), self.scheme.slot_bytes / 2);
        let (share, known) = (self.share, self.inventory.lock().volumes.checksums(roots));
        let check = move |(file, (root, known)): (Option<Bytes>, (Digest, Option<Checksum>))| {
            let file = file?;
            match known {
                Some(known) => Some((known.find_in(&file)?, known)),
                None => parse_piece(&file, &root, share).map(|piece| (piece.data.clone(), Checksum::of(&piece.data))),
            }
        };
        let checked = chores.run(traffic, move || Vec::from_iter(files.into_iter().zip(known).map(check))).await;
        let mut pieces = Vec::new();
        for (&root, checked) in roots.iter().zip(checked) {
            self.inventory.lock().volumes.note_checksum(root, checked.as_ref().map(|&(_, checksum)| checksum));
            pieces.push(match checked {
                Some((data, _)) => data,
                // This has it mended, or finds it on its way to the disk.
                None => in_background(self.read_volume(root)).await.ok_or(Refusal::Rebuilding)?.data,
            });
        }
        Ok(pieces)
    }
}

/// The totals of a range of which workers hold only some pieces.
struct PartlyFar {
    scheme: Scheme,
    far: Arc<dyn FarLanes>,
    here: Vec<u8>,
}

#[async_trait::async_trait]
impl FarLanes for PartlyFar {
    async fn sums(self: Arc<Self>, widths: Widths) -> Result<Vec<u8>, Refusal> {
        let mut sums = self.far.clone().sums(widths).await?;
        add(&mut sums, &self.scheme.sums(&self.here, widths));
        Ok(sums)
    }
}

impl Server {
    /// Each lane's total for one range.
    pub(crate) async fn scan_range(
        &self,
        account: &Arc<Account>,
        head: Head,
        range: Range,
        axes: Axes,
        prepared: &Query,
        aim: &[u8],
    ) -> Result<Lanes, Refusal> {
        if !self.members().roster.long_documents {
            return Err(Refusal::Behind);
        }
        let digest = digest_of_aim(head.id, Span::Range(range), axes, &[aim, prepared.as_bytes()].concat());
        let asked = Asked { account, range, digest };
        if let Some(totals) = self.passes.go_on((self, &self.work), asked).await {
            return totals.map(Lanes::Here);
        }
        let scheme = axes.scheme(&self.scheme);
        let needed = self.soon(|inventory| inventory.covering(&scheme, head.id, range)).await??;
        let queries = range.finish(&scheme, self.share, prepared, aim);
        let coefficients = queries.and_then(|queries| range.expand(&scheme, &queries));
        let coefficients = coefficients.map_err(|error| Refusal::Invalid(error.to_string()))?;

        let workers = self.scanner.clone().elsewhere().filter(|_| range.is_short());
        let (far, rest) = workers.and_then(|workers| workers.begin_range(scheme, &needed, &coefficients)).unzip();
        let rest = rest.unwrap_or(needed);
        if let Some(far) = far.as_ref().filter(|_| rest.is_empty()) {
            self.work.short_ranges.pay(Traffic::of(3, scheme.answer_bytes())).await;
            return Ok(Lanes::Far(far.clone()));
        }
        let mut terms = Terms::new();
        for &Needed { kind, row, root } in &*rest {
            let by_lane = terms.entry(root).or_insert_with(|| vec![0; scheme.lanes]);
            by_lane.iter_mut().zip(&coefficients[kind]).for_each(|(sum, lane)| *sum ^= lane[row]);
        }
        drop(coefficients);
        let buffer = self.kept.lock().spare_buffer();
        let here = self.passes.totals((self, &self.work), asked, terms, buffer).await?;
        Ok(match far {
            Some(far) => Lanes::Far(Arc::new(PartlyFar { scheme, far, here })),
            None => Lanes::Here(here),
        })
    }

    /// Stores our piece of a chunk.
    pub(crate) async fn shelve(
        &self,
        librarian: &Account,
        Shelve { upload, writer, piece }: Shelve,
    ) -> Result<(), Refusal> {
        let (root, share) = (piece.label.root(), self.share);
        let (traffic, check) = (Traffic::of(2, piece.data.len()), move || piece.is(&root, share).then_some(piece));
        let piece = self.work.writes.run(traffic, check).await.ok_or(Refusal::Malformed)?;
        {
            let mut inventory = self.inventory.lock();
            // A start refuses a folder that has volumes and no head.
            inventory.head.ok_or(Refusal::Behind)?;
            inventory.leases.note_shelved(upload, (librarian.id(), writer), root)?;
            // Our caller may leave while it is being written.
            inventory.volumes.note_doubtful(root);
        }
        self.save_volumes(vec![piece], Vec::new()).await
    }

    pub(crate) fn unshelved(&self, roots: impl IntoIterator<Item = Digest>) -> Lacking {
        let inventory = self.inventory.lock();
        Lacking(roots.into_iter().filter(|root| !inventory.volumes.is_saved(root)).collect())
    }
}
