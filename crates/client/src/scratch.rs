//! Room for sealed bytes that may be too many for memory.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use bytes::Bytes;
use futures::TryStreamExt;
use lanternfold_net::gather::history::{self, Source};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Spool;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::Malformed;
use parking_lot::Mutex;

use crate::Error;

#[cfg(not(target_family = "wasm"))]
type Room = tempfile::SpooledTempFile;
#[cfg(target_family = "wasm")]
type Room = io::Cursor<Vec<u8>>;

/// Beyond 16 MiB, its bytes lie in a temporary file that has no name.
pub(crate) struct Scratch {
    room: Mutex<Room>,
    length: usize,
}

impl Default for Scratch {
    fn default() -> Self {
        #[cfg(not(target_family = "wasm"))]
        let room = Room::new(16 << 20);
        #[cfg(target_family = "wasm")]
        let room = Room::default();
        Self { room: room.into(), length: 0 }
    }
}

impl Scratch {
    /// One with these blobs of a checkpoint. The inner error is the device's own.
    pub async fn download(
        source: &dyn Source,
        checkpoint: u64,
        digests: &[Digest],
    ) -> Result<Result<Self, Error>, Refusal> {
        let (mut blobs, mut scratch) = (history::fetch_blobs(source, checkpoint, digests.to_vec()), Self::default());
        while let Some(blob) = blobs.try_next().await? {
            if let Err(error) = scratch.append(&blob) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(scratch))
    }

    /// Returns where they lie.
    pub fn append(&mut self, bytes: &[u8]) -> Result<Range<usize>, Error> {
        let (room, start) = (self.room.get_mut(), self.length);
        let written: io::Result<()> = room.seek(SeekFrom::Start(start as u64)).and_then(|_| room.write_all(bytes));
        written.map_err(|error| Error::State("the temporary folder (TMPDIR)".into(), error))?;
        self.length += bytes.len();
        Ok(start..self.length)
    }
}

impl Spool for Scratch {
    fn length(&self) -> usize {
        self.length
    }

    fn read(&self, range: Range<usize>) -> Result<Bytes, Malformed> {
        let (mut room, mut bytes) = (self.room.lock(), vec![0; range.len()]);
        room.seek(SeekFrom::Start(range.start as u64)).and_then(|_| room.read_exact(&mut bytes)).or(Err(Malformed))?;
        Ok(bytes.into())
    }
}
