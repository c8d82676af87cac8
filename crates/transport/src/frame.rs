//! A frame is a kind (1 byte), a call's number (8), the body's length (4) and the body. Numbers are little-endian.

use std::io;

use bytes::{BufMut, Bytes};
use lanternfold_protocol::Refusal;
use lanternfold_trust::encoding::encode;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The caller's first frame: its credential, if it is a person. Calls may follow at once.
    Hello,
    Call,
    Cancel,
    Reply,
    /// For call 0, it refuses the whole connection.
    Refusal,
    /// The node is alive, and has nothing else to say yet.
    Beat,
}

#[derive(Debug)]
pub struct Frame {
    pub kind: Kind,
    pub call: u64,
    pub body: Bytes,
}

/// The start of a frame, from which its receiver decides whether to take the rest.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub kind: Kind,
    pub call: u64,
    pub length: usize,
}

impl Frame {
    pub fn new(kind: Kind, call: u64, body: impl Into<Bytes>) -> Self {
        Self { kind, call, body: body.into() }
    }

    pub fn reply(call: u64, outcome: Result<Bytes, Refusal>) -> Self {
        match outcome {
            Ok(body) => Self::new(Kind::Reply, call, body),
            Err(refusal) => Self::new(Kind::Refusal, call, encode(&refusal)),
        }
    }

    /// Reads a frame with a body of at most `limit` bytes.
    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let header = Header::read(from, limit).await?;
        Ok(Self::new(header.kind, header.call, header.read_body(from).await?))
    }

    pub async fn write(&self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut header = [self.kind as u8; 13];
        header[1..9].copy_from_slice(&self.call.to_le_bytes());
        header[9..].copy_from_slice(&(self.body.len() as u32).to_le_bytes());
        to.write_all(&header).await?;
        to.write_all(&self.body).await
    }
}

impl Header {
    /// Fails with [`io::ErrorKind::InvalidData`] for an unknown kind, or a body of more than `limit` bytes.
    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let mut header = [0; 13];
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

    pub async fn skip_body(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        tokio::io::copy(&mut from.take(self.length as u64), &mut tokio::io::sink()).await.map(drop)
    }
}
