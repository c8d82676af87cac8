//! The messages that have come in part.

use std::io;

use bytes::Bytes;
use lanternfold_protocol::{PART_BYTES, Priority};
use tokio::io::AsyncRead;

use crate::transport::frame::{FrameHeader, breach};

/// A sender has one message under way for each priority, so that is all that a hostile one can leave here. `T` is held
/// for each until it is whole.
pub(crate) struct Inbox<T>(Vec<Unfinished<T>>);

struct Unfinished<T> {
    call: u64,
    length: usize,
    come: usize,
    /// `None` if it was refused, and its bytes are thrown away.
    kept: Option<(Vec<u8>, T)>,
}

impl<T> Inbox<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn has(&self, call: u64) -> bool {
        self.0.iter().any(|message| message.call == call)
    }

    /// The bytes that have yet to come.
    pub fn awaited_bytes(&self) -> usize {
        self.0.iter().map(|message| message.length - message.come).sum()
    }

    /// Expects the parts of the message that this header announces. Without `held`, they are only counted.
    pub fn begin(&mut self, FrameHeader { call, length, .. }: FrameHeader, held: Option<T>) -> io::Result<()> {
        if length <= PART_BYTES || self.has(call) || self.0.len() == Priority::ALL.len() {
            return Err(breach("a message that may not begin"));
        }
        self.0.push(Unfinished { call, length, come: 0, kept: held.map(|held| (Vec::new(), held)) });
        Ok(())
    }

    /// Forgets the messages of all other calls.
    pub fn retain(&mut self, is_wanted: impl Fn(u64) -> bool) {
        self.0.retain(|message| is_wanted(message.call));
    }

    /// Reads the part behind this header. Returns its message if that is now whole, and was kept.
    pub async fn read_part(
        &mut self,
        header: FrameHeader,
        from: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<(Bytes, T)>> {
        // Only the beginning is paid for, so the number of parts is not the sender's to choose.
        let is_next =
            |it: &Unfinished<T>| (it.call, PART_BYTES.min(it.length - it.come)) == (header.call, header.length);
        let place = self.0.iter().position(is_next).ok_or_else(|| breach("a part that continues no message"))?;
        let message = &mut self.0[place];
        match &mut message.kept {
            Some((bytes, _)) => header.append_body(from, bytes, message.length).await?,
            None => header.skip_body(from).await?,
        }
        message.come += header.length;
        if message.come < message.length {
            return Ok(None);
        }
        Ok(self.0.swap_remove(place).kept.map(|(bytes, held)| (bytes.into(), held)))
    }
}
