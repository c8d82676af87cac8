//! A frame is a kind (1 byte), a call's number (8), the body's length (4) and the body. Numbers are little-endian.
//!
//! A long message is announced by a [`Kind::Begin`], and follows in parts between which other messages may pass.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::{Part, Refusal};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::transport::inbox::Inbox;

const HEADER_BYTES: usize = 13;

/// What a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The caller's first frame: its credential, if it is a person. Calls may follow at once.
    Hello,
    /// Carries a request.
    Call,
    /// Withdraws a call.
    Cancel,
    /// Carries a call's reply.
    Reply,
    /// For call 0, it refuses the whole connection.
    Refusal,
    /// The node is alive, and has nothing else to say yet.
    Beat,
    /// Announces a request or a reply that comes in parts. It has that message's length, and no body.
    Begin,
    /// Carries the next [`PART_BYTES`](lanternfold_protocol::PART_BYTES) of such a message, or its rest.
    Part,
}

/// One message on a connection.
#[derive(Debug)]
pub struct Frame {
    /// What it is for.
    pub kind: Kind,
    /// The number of the call that it belongs to.
    pub call: u64,
    /// What it carries.
    pub body: Bytes,
}

/// The start of a frame, from which its receiver decides whether to take the rest.
#[derive(Clone, Copy, Debug)]
pub struct FrameHeader {
    /// What the frame is for.
    pub kind: Kind,
    /// The number of the call that it belongs to.
    pub call: u64,
    /// The length of its body, in bytes.
    pub length: usize,
}

impl Frame {
    /// A frame of these parts.
    pub fn new(kind: Kind, call: u64, body: impl Into<Bytes>) -> Self {
        Self { kind, call, body: body.into() }
    }

    /// The frame that ends a call with its reply or its refusal.
    pub fn reply(call: u64, outcome: Result<Bytes, Refusal>) -> Self {
        match outcome {
            Ok(body) => Self::new(Kind::Reply, call, body),
            Err(refusal) => Self::new(Kind::Refusal, call, encode(&refusal)),
        }
    }

    /// Reads a frame with a body of at most `limit` bytes. It is for whoever expects no message in parts.
    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let header = FrameHeader::read(from, limit).await?;
        if header.kind == Kind::Begin {
            return Err(breach("a message in parts"));
        }
        Ok(Self::new(header.kind, header.call, header.read_body(from).await?))
    }

    /// Writes this frame alone, and flushes.
    pub async fn write(&self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut batch = Batch::default();
        batch.push(Self::new(self.kind, self.call, self.body.clone()));
        batch.write(to).await
    }
}

/// Reads whole messages, for a stand-in that takes every one as it comes.
pub struct Messages {
    /// What a message in parts is.
    kind: Kind,
    limit: usize,
    inbox: Inbox<()>,
}

impl Messages {
    /// For a stream of calls or of replies, as `kind` says, of at most `limit` bytes each.
    pub fn new(kind: Kind, limit: usize) -> Self {
        Self { kind, limit, inbox: Inbox::new() }
    }

    /// The next that is whole, as if it had come in one frame.
    pub async fn read(&mut self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame> {
        loop {
            let header = FrameHeader::read(from, self.limit).await?;
            match header.kind {
                Kind::Begin => self.inbox.begin(header, Some(()))?,
                Kind::Part => {
                    if let Some((body, ())) = self.inbox.read_part(header, from).await? {
                        return Ok(Frame::new(self.kind, header.call, body));
                    }
                }
                kind => {
                    self.inbox.retain(|call| call != header.call);
                    return Ok(Frame::new(kind, header.call, header.read_body(from).await?));
                }
            }
        }
    }
}

/// The other end has sent something that it may not.
pub(crate) fn breach(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// Frames that leave in one write. Written apart, each header would be a TLS record, a system call and a packet of its
/// own, and would wake the other end for nothing.
#[derive(Default)]
pub(crate) struct Batch {
    frames: Vec<([u8; HEADER_BYTES], Bytes)>,
    bytes: usize,
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, Frame { kind, call, body }: Frame) {
        self.push_with_length(kind, call, body.len(), body);
    }

    /// Some of a message, which is a frame of the kind `whole` if this is all of it.
    pub fn push_part(&mut self, whole: Kind, part: Part) {
        if part.is_whole() {
            return self.push(Frame::new(whole, part.call, part.bytes));
        }
        if part.offset == 0 {
            self.push_with_length(Kind::Begin, part.call, part.length, Bytes::new());
        }
        self.push(Frame::new(Kind::Part, part.call, part.bytes));
    }

    fn push_with_length(&mut self, kind: Kind, call: u64, length: usize, body: Bytes) {
        let mut header = [kind as u8; HEADER_BYTES];
        header[1..9].copy_from_slice(&call.to_le_bytes());
        header[9..].copy_from_slice(&(length as u32).to_le_bytes());
        self.bytes += HEADER_BYTES + body.len();
        self.frames.push((header, body));
    }

    /// Writes and flushes.
    pub async fn write(self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut slices: Vec<_> =
            self.frames.iter().flat_map(|(header, body)| [IoSlice::new(header), IoSlice::new(body)]).collect();
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match to.write_vectored(unwritten).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut unwritten, written),
            }
        }
        to.flush().await
    }
}

impl FrameHeader {
    /// Fails with [`io::ErrorKind::InvalidData`] for an unknown kind, or a body of more than `limit` bytes.
    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header).await?;
        let [kind, call @ .., a, b, c, d] = header;
        let kinds =
            [Kind::Hello, Kind::Call, Kind::Cancel, Kind::Reply, Kind::Refusal, Kind::Beat, Kind::Begin, Kind::Part];
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        match kinds.get(usize::from(kind)).filter(|_| length <= limit) {
            Some(&kind) => Ok(Self { kind, call: u64::from_le_bytes(call), length }),
            None => Err(breach("a frame of an unknown kind, or too long")),
        }
    }

    /// Reads the body.
    pub async fn read_body(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
        let mut body = Vec::new();
        self.append_body(from, &mut body, self.length).await?;
        Ok(body.into())
    }

    /// Reads it to the end of a message that will be `in_all` bytes long. Memory is taken as the bytes arrive, not as they
    /// are claimed.
    pub(crate) async fn append_body(
        &self,
        from: &mut (impl AsyncRead + Unpin),
        message: &mut Vec<u8>,
        in_all: usize,
    ) -> io::Result<()> {
        let end = message.len() + self.length;
        while message.len() < end {
            let come = message.len();
            if come == message.capacity() {
                message.reserve_exact((in_all - come).min(come.max(320 << 10)));
            }
            if from.read_buf(&mut (&mut *message).limit(end - come)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Reads the body and throws it away.
    pub(crate) async fn skip_body(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        tokio::io::copy(&mut from.take(self.length as u64), &mut tokio::io::sink()).await.map(drop)
    }
}
