//! Settling on a wire version. It happens in the TLS handshake (ALPN), so it costs no round trip, and nobody in between
//! can force an older version or forge a mismatch.

use std::io;

use lanternfold_protocol::Versions;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// What two ends settle on if they have nothing else in common. TLS's own alert would not say who is behind, and anyone
/// could send it. Neither this name nor the exchange that follows it may ever change.
const NO_VERSION: &str = "lanternfold/versions";

/// The protocols to name in a handshake, the preferred first.
pub fn offered() -> Vec<Vec<u8>> {
    let Versions { oldest, newest } = Versions::wire();
    (oldest..=newest).rev().map(name).chain([NO_VERSION.into()]).collect()
}

/// The version that a handshake settled on, if any.
pub fn agreed(handshake: &rustls::CommonState) -> Option<u8> {
    let Versions { oldest, newest } = Versions::wire();
    (oldest..=newest).find(|&version| handshake.alpn_protocol() == Some(&name(version)))
}

/// For ends that agreed on none: each tells the other what it speaks. Returns the other's.
pub async fn exchange(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Versions> {
    let Versions { oldest, newest } = Versions::wire();
    stream.write_all(&[oldest, newest]).await?;
    stream.flush().await?;
    Ok(Versions { oldest: stream.read_u8().await?, newest: stream.read_u8().await? })
}

fn name(version: u8) -> Vec<u8> {
    format!("lanternfold/{version}").into()
}
