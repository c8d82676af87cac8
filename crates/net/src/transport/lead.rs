//! How far a connection sends ahead. What it has handed to the system can no longer be passed or taken back, but every
//! handing costs a system call, and often a waking.
//!
//! So the lead is half of what TCP may have in flight. That is a whole answer between data centres, and one part on a
//! slow line. Either way it delays a small call by about a round trip at most.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lanternfold_protocol::PART_BYTES;
use tokio::net::TcpStream;

/// Enough for an answer of six sums, or a fold.
const MOST_BYTES: usize = 17 * PART_BYTES;

/// Its clones are the same lead.
#[derive(Clone)]
pub(crate) struct Lead(Arc<AtomicUsize>);

impl Lead {
    pub fn of(stream: &TcpStream) -> Self {
        let lead = Self(Arc::default());
        lead.fit_to(stream);
        lead
    }

    /// A batch of frames is closed once it has so many bytes, and the system takes no more while it has as many unsent.
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Only Linux tells its window and takes the limit. Elsewhere a small call waits behind all that the system holds.
    pub fn fit_to(&self, stream: &TcpStream) {
        let bytes = window(stream).map_or(MOST_BYTES, |window| (window / 2).next_multiple_of(PART_BYTES));
        let bytes = bytes.clamp(PART_BYTES, MOST_BYTES);
        if self.0.swap(bytes, Relaxed) != bytes {
            #[cfg(target_os = "linux")]
            let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(bytes as u32);
        }
    }
}

/// TCP's congestion window, in bytes.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn window(stream: &TcpStream) -> Option<usize> {
    use std::os::fd::AsRawFd;

    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it holds only numbers, for which zeros are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    // SAFETY: the socket is open, and the system writes at most `length` bytes, which `info` has.
    let failed = unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    (failed == 0).then_some(info.tcpi_snd_cwnd as usize * info.tcpi_snd_mss as usize).filter(|&bytes| bytes > 0)
}

#[cfg(not(target_os = "linux"))]
fn window(_: &TcpStream) -> Option<usize> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockRef;
    use tokio::net::TcpSocket;

    use super::*;

    /// A new connection's window is ten packets.
    #[tokio::test]
    async fn the_system_holds_one_part_unsent_for_a_small_window_and_more_for_a_large_one() {
        let listener = crate::transport::bind(([127, 0, 0, 1], 0).into()).unwrap();
        for (packet_bytes, expected) in [(1400, PART_BYTES), (16_000, 5 * PART_BYTES)] {
            let socket = TcpSocket::new_v4().unwrap();
            SockRef::from(&socket).set_tcp_mss(packet_bytes).unwrap();
            let stream = socket.connect(listener.local_addr().unwrap()).await.unwrap();
            assert_eq!(Lead::of(&stream).bytes(), expected);
            assert_eq!(SockRef::from(&stream).tcp_notsent_lowat().unwrap() as usize, expected);
        }
    }
}
