//! A frame is a kind (1 byte), a call's number (8), the body's length (4) and the body. Numbers are little-endian.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::trust::encoding::encode;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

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

    /// Reads a frame with a body of at most `limit` bytes.
    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let header = FrameHeader::read(from, limit).await?;
        Ok(Self::new(header.kind, header.call, header.read_body(from).await?))
    }

    /// Writes this frame alone, and flushes.
    pub async fn write(&self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut batch = Batch::default();
        batch.push(Self::new(self.kind, self.call, self.body.clone()));
        batch.write(to).await
    }
}

/// Frames that leave in one write. Written apart, each header would be a TLS record, a system call and a packet of its
/// own, and would wake the other end for nothing.
#[derive(Default)]
pub(crate) struct Batch {
    frames: Vec<([u8; HEADER_BYTES], Bytes)>,
    bytes: usize,
}

impl Batch {
    /// Past this, sharing a system call saves less than it costs to encrypt more than the cache holds.
    const ENOUGH_BYTES: usize = 128 << 10;

    pub fn has_room(&self) -> bool {
        self.bytes < Self::ENOUGH_BYTES
    }

    pub fn push(&mut self, Frame { kind, call, body }: Frame) {
        let mut header = [kind as u8; HEADER_BYTES];
        header[1..9].copy_from_slice(&call.to_le_bytes());
        header[9..].copy_from_slice(&(body.len() as u32).to_le_bytes());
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
        let kinds = [Kind::Hello, Kind::Call, Kind::Cancel, Kind::Reply, Kind::Refusal, Kind::Beat];
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        match kinds.get(usize::from(kind)).filter(|_| length <= limit) {
            Some(&kind) => Ok(Self { kind, call: u64::from_le_bytes(call), length }),
            None => Err(io::Error::new(io::ErrorKind::InvalidData, "a frame of an unknown kind, or too long")),
        }
    }

    /// Memory is taken as the bytes arrive, not as they are claimed.
    pub async fn read_body(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
        let mut body = Vec::new();
        while body.len() < self.length {
            let left = self.length - body.len();
            if body.len() == body.capacity() {
                body.reserve_exact(left.min(body.len().max(320 << 10)));
            }
            if from.read_buf(&mut (&mut body).limit(left)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(body.into())
    }

    /// Reads the body and throws it away.
    pub(crate) async fn skip_body(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        tokio::io::copy(&mut from.take(self.length as u64), &mut tokio::io::sink()).await.map(drop)
    }
}
