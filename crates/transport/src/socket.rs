//! A TCP socket that tells what passes through it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;

/// Enough for a whole answer or fold to leave in one system call.
pub(crate) const TLS_BUFFER_BYTES: usize = 320 << 10;

/// Bytes counted at the sockets, TLS included.
#[derive(Debug, Default)]
pub struct Traffic {
    pub(crate) sent: AtomicU64,
    pub(crate) received: AtomicU64,
}

impl Traffic {
    pub fn sent_bytes(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    pub fn received_bytes(&self) -> u64 {
        self.received.load(Relaxed)
    }
}

pub(crate) trait Observer: Unpin {
    fn received(&self, bytes: usize);
    fn sent(&self, _bytes: usize) {}
}

pub(crate) struct Socket<O> {
    stream: TcpStream,
    observer: O,
}

impl<O: Observer> Socket<O> {
    /// TLS would read 4 KiB at a time, which is 22 system calls for one answer.
    pub fn buffered(stream: TcpStream, observer: O) -> io::Result<BufReader<Self>> {
        stream.set_nodelay(true)?;
        Ok(BufReader::with_capacity(96 << 10, Self { stream, observer }))
    }
}

impl<O: Observer> AsyncRead for Socket<O> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        if buffer.filled().len() > before {
            self.observer.received(buffer.filled().len() - before);
        }
        Poll::Ready(Ok(()))
    }
}

impl<O: Observer> AsyncWrite for Socket<O> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, cx: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices).map_ok(|bytes| {
            self.observer.sent(bytes);
            bytes
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
