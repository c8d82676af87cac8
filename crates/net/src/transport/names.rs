//! Finding a host's addresses. Only the system's own resolver obeys all of the system's settings, and it cannot be
//! interrupted. So each host has at most one look-up under way in the process, on a thread that nothing else needs. An answer
//! is kept however late it comes, and serves for as long as there is no newer one.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use lanternfold_protocol::timing::{CHORE_PAUSE, USUAL_CALL};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

static HOSTS: Mutex<BTreeMap<String, Host>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Host(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    addresses: Vec<SocketAddr>,
    /// When the last look-up began.
    asked: Option<Instant>,
    is_asking: bool,
    /// Why the last that ended found nothing.
    failure: Option<String>,
}

/// Where `host:port` is.
pub(super) async fn addresses_of(address: &str) -> io::Result<Vec<SocketAddr>> {
    let parts = address.rsplit_once(':').and_then(|(name, port)| Some((name.to_owned(), port.parse().ok()?)));
    let (name, port) = parts.ok_or(io::ErrorKind::InvalidInput)?;
    let host = HOSTS.lock().entry(name.clone()).or_default().clone();
    let mut addresses = host.addresses(move || (&*name, 0).to_socket_addrs().map(Vec::from_iter)).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

/// Begins an HTTP client that finds its hosts in this way. Its own look-ups would end with each call that ran out of time.
#[cfg(feature = "http")]
pub fn http_client() -> reqwest::ClientBuilder {
    use reqwest::dns::{Addrs, Name, Resolve, Resolving};

    struct Hosts;
    impl Resolve for Hosts {
        fn resolve(&self, name: Name) -> Resolving {
            let address = format!("{}:0", name.as_str());
            Box::pin(async move { Ok(Box::new(addresses_of(&address).await?.into_iter()) as Addrs) })
        }
    }
    reqwest::Client::builder().dns_resolver(Hosts)
}

impl Host {
    async fn addresses(
        &self,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let mut asked = Instant::now();
        let is_due = self.0.send_if_modified(|known| {
            let recent = known.asked.filter(|at| known.is_asking || at.elapsed() < CHORE_PAUSE);
            asked = *known.asked.insert(recent.unwrap_or(asked));
            known.is_asking |= recent.is_none();
            recent.is_none()
        });
        if is_due {
            let (host, thread) = (self.clone(), std::thread::Builder::new().name("look-up".into()));
            if let Err(error) = thread.spawn(move || host.conclude(look_up())) {
                self.conclude(Err(error));
            }
        }
        let mut known = self.0.subscribe();
        _ = timeout_at(asked + USUAL_CALL, known.wait_for(|known| !known.is_asking)).await;
        let known = known.wait_for(|known| !known.is_asking || !known.addresses.is_empty()).await;
        match &*known.expect("we hold the sender") {
            Known { addresses, failure: Some(why), .. } if addresses.is_empty() => Err(io::Error::other(why.clone())),
            known => Ok(known.addresses.clone()),
        }
    }

    fn conclude(&self, outcome: io::Result<Vec<SocketAddr>>) {
        self.0.send_modify(|known| {
            known.is_asking = false;
            known.failure = outcome.map(|found| known.addresses = found).err().map(|error| error.to_string());
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::{advance, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_name_takes_one_thread_and_its_late_answer_serves_through_the_next_silence() {
        let (host, here) = (Host::default(), vec![SocketAddr::from(([127, 0, 0, 1], 0))]);
        let silence = || {
            let (answer, answered) = mpsc::channel();
            (answer, move || answered.recv().map_err(io::Error::other))
        };
        let (answer, first) = silence();
        timeout(2 * CHORE_PAUSE, host.addresses(first)).await.unwrap_err();
        let (unasked, second) = silence();
        timeout(2 * CHORE_PAUSE, host.addresses(second)).await.unwrap_err();
        assert!(unasked.send(Vec::new()).is_err(), "a second look-up is under way");

        answer.send(here.clone()).unwrap();
        host.0.subscribe().wait_for(|known| !known.is_asking).await.unwrap();
        advance(2 * CHORE_PAUSE).await;
        let (_never, third) = silence();
        assert_eq!(host.addresses(third).await.unwrap(), here);
    }
}
