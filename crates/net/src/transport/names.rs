//! Finding a host's addresses. Only the system's own resolver obeys all of the system's settings, and it cannot be
//! interrupted. So each host has one look-up under way in the process, on a thread that nothing else needs. An answer
//! is kept however late it comes, and serves for as long as there is no newer one.
//!
//! The system waits 5 s for a question that was lost, or that went to a dead name server, though another would be answered at
//! once. So the look-up of a host that has no address yet is hedged with a few more, if any name was ever found quickly.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::Duration;

use lanternfold_protocol::timing::{CHORE_PAUSE, LINK_PATIENCE, USUAL_CALL};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

static NAMES: LazyLock<Names> = LazyLock::new(|| Names {
    hosts: Mutex::default(),
    quickest: watch::Sender::new(Duration::MAX),
    last_found: Mutex::default(),
    probe: Host::default(),
});
/// Of one look-up. If every other question is lost, one host in 64 is then still late.
const MOST_HEDGES: usize = 5;

/// All that the process has learnt from its resolver.
struct Names {
    hosts: Mutex<BTreeMap<String, Host>>,
    /// The least time in which a look-up has found its host. Every find is told here, but for those of hedges.
    quickest: watch::Sender<Duration>,
    last_found: Mutex<Option<String>>,
    /// Stands for that name while it is asked for again. It keeps no address, so only a new answer counts.
    probe: Host,
}

#[derive(Clone, Default)]
struct Host(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    addresses: Vec<SocketAddr>,
    /// When the last look-up began.
    asked: Option<Instant>,
    is_asking: bool,
    hedges: usize,
    /// Why the last that ended found nothing.
    failure: Option<String>,
}

/// Where `host:port` is.
pub(super) async fn addresses_of(address: &str) -> io::Result<Vec<SocketAddr>> {
    let parts = address.rsplit_once(':').and_then(|(name, port)| Some((name.to_owned(), port.parse().ok()?)));
    let (name, port) = parts.ok_or(io::ErrorKind::InvalidInput)?;
    let host = NAMES.hosts.lock().entry(name.clone()).or_default().clone();
    let own = name.clone();
    let again = move || look_up(&own);
    let first = move || {
        let (began, found) = (Instant::now(), look_up(&name)?);
        *NAMES.last_found.lock() = Some(name);
        NAMES.quickest.send_modify(|quickest| *quickest = began.elapsed().min(*quickest));
        Ok(found)
    };
    let mut addresses = tokio::select! {
        biased;
        addresses = host.addresses(first) => addresses?,
        never = host.hedge(NAMES.quickest.subscribe(), again) => match never {},
    };
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

/// Ends after a time with no find, in which a host that has an address will have given it. A name server that is working
/// through a queue must not be asked for more.
pub(super) async fn until_none_is_found() {
    let mut finds = NAMES.quickest.subscribe();
    while let Ok(Ok(())) = timeout(2 * USUAL_CALL, finds.changed()).await {}
}

/// Asks again for the name that was last found, and ends when the resolver has said anything of it. That tells a name
/// server which has gone from a name that is silent.
pub(super) async fn probe() {
    let Some(name) = NAMES.last_found.lock().clone() else { return };
    _ = NAMES.probe.addresses(move || look_up(&name).map(|_| Vec::new())).await;
}

fn look_up(name: &str) -> io::Result<Vec<SocketAddr>> {
    (name, 0).to_socket_addrs().map(Vec::from_iter)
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

    /// Repeats the look-up that is under way, each time that it is late by the `quickest`. Only that one may report a failure.
    /// It is not late while other names are being found: it may stand behind them in a queue, which hedges would lengthen.
    async fn hedge(
        &self,
        mut quickest: watch::Receiver<Duration>,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Clone + Send + 'static,
    ) -> Infallible {
        let usual = *quickest.wait_for(|&took| took < LINK_PATIENCE).await.expect("its sender is kept");
        loop {
            while let Ok(Ok(())) = timeout(usual + USUAL_CALL, quickest.changed()).await {}
            let is_due = self.0.send_if_modified(|known| {
                let is_due = known.is_asking && known.addresses.is_empty() && known.hedges < MOST_HEDGES;
                known.hedges += usize::from(is_due);
                is_due
            });
            if is_due {
                let (host, look_up) = (self.clone(), look_up.clone());
                _ = std::thread::Builder::new().name("look-up".into()).spawn(move || {
                    if let Ok(found) = look_up() {
                        host.0.send_modify(|known| known.addresses = found);
                    }
                });
            }
        }
    }

    fn conclude(&self, outcome: io::Result<Vec<SocketAddr>>) {
        self.0.send_modify(|known| {
            (known.is_asking, known.hedges) = (false, 0);
            known.failure = outcome.map(|found| known.addresses = found).err().map(|error| error.to_string());
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use tokio::time::{advance, sleep};

    use super::*;

    /// A look-up that ends when it is sent its answer.
    fn silence() -> (mpsc::Sender<Vec<SocketAddr>>, impl FnOnce() -> io::Result<Vec<SocketAddr>>) {
        let (answer, answered) = mpsc::channel();
        (answer, move || answered.recv().map_err(io::Error::other))
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_name_takes_one_thread_and_its_late_answer_serves_through_the_next_silence() {
        let (host, here) = (Host::default(), vec![SocketAddr::from(([127, 0, 0, 1], 0))]);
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

    #[tokio::test(start_paused = true)]
    async fn a_lost_question_is_asked_again_a_few_times_and_only_once_some_name_was_found_quickly() {
        let (host, here) = (Host::default(), vec![SocketAddr::from(([127, 0, 0, 1], 0))]);
        let (_lost, first) = silence();
        timeout(CHORE_PAUSE, host.addresses(first)).await.unwrap_err();

        let (answer, answered) = mpsc::channel();
        let answered = Arc::new(Mutex::new(answered));
        let again = move || answered.lock().recv().map_err(io::Error::other);
        for (quickest, hedges) in [(Duration::MAX, 0), (LINK_PATIENCE, 0), (USUAL_CALL, MOST_HEDGES)] {
            let quickest = watch::Sender::new(quickest);
            timeout(9 * LINK_PATIENCE, host.hedge(quickest.subscribe(), again.clone())).await.unwrap_err();
            assert_eq!(host.0.borrow().hedges, hedges);
        }
        answer.send(here.clone()).unwrap();
        assert_eq!(host.addresses(silence().1).await.unwrap(), here);
    }

    /// Bug 2241.
    #[tokio::test(start_paused = true)]
    async fn a_question_is_not_asked_again_while_others_are_being_answered() {
        let (host, quickest) = (Host::default(), watch::Sender::new(Duration::ZERO));
        host.0.send_modify(|known| known.is_asking = true);
        let finds = async {
            for _ in 0..40 {
                sleep(USUAL_CALL / 2).await;
                quickest.send_modify(|_| {});
            }
        };
        tokio::select! {
            () = finds => assert_eq!(host.0.borrow().hedges, 0),
            never = host.hedge(quickest.subscribe(), || Ok(Vec::new())) => match never {},
        }
    }
}
