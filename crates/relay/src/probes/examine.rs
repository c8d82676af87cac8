//! From a probe's answers to the servers that lied. The scheme's `probe` module explains why a verdict is certain.

use std::iter::repeat_n;
use std::slice;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lanternfold_net::gather::Gathered;
use lanternfold_protocol::catalog::Region;
use lanternfold_protocol::messages::{Ask, Sum};
use lanternfold_protocol::queries::{Aimed, Span};
use lanternfold_protocol::timing::{CHORE_PAUSE, QUERY_LIFETIME, USUAL_CALL};
use lanternfold_protocol::trust::Mask;
use lanternfold_protocol::{Account, Members, Peer, offload};
use lanternfold_scheme::{Fingerprint, Fingerprinter, Fingerprints};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Keys, Probe, seal_all};
use crate::Relay;

/// Which sums of a probe are in question, and the weights that they are fingerprinted with.
#[derive(Clone)]
struct Case {
    probe: Arc<Probe>,
    width: usize,
    fingerprinter: Arc<Fingerprinter>,
}

impl Relay {
    /// If a probe's sums of some width do not agree, finds out whose were wrong and leaves those out.
    pub(super) async fn check_probe(&self, probe: Probe, gathered: Gathered) {
        let (scheme, span, first) = (probe.members.roster.scheme, probe.queries.span, Case::new(probe));
        let disagreement = offload(move || {
            gathered.widths().map(|width| Case { width, ..first.clone() }).find_map(|case| {
                let sums = gathered.of_width(case.width).into_iter();
                let answers: Fingerprints =
                    sums.map(|(share, sum)| (share, case.fingerprint(&case.probe.masks[share], sum))).collect();
                (!scheme.answers_agree(&answers)).then_some((case, answers))
            })
        });
        let Some((case, answers)) = disagreement.await else {
            return self.probes.failing.lock().retain(|&other| other != span);
        };
        let Ok(_examining) = self.probes.examining.try_lock() else { return };
        match self.examine(&case, &answers, scheme.examination_rounds()).await {
            Some(wrong) => wrong.into_iter().for_each(|share| self.convict(&case.probe.members.servers[share])),
            None => {
                tracing::error!("some servers answer wrongly, and too few answer rightly to tell which");
                sleep(CHORE_PAUSE).await;
            }
        }
    }

    /// A server that has served its time must answer rightly for all of each region. It knows that those are a test, so this
    /// keeps out only the damaged. It is never sent an ordinary probe, which it could point out to its friends.
    pub(super) async fn review_exclusions(&self) {
        loop {
            sleep(CHORE_PAUSE).await;
            let due = self.probes.exclusions.lock().take_due();
            for key in due {
                let members = self.membership.members();
                let server = members.servers.iter().find(|server| server.node.key == key);
                let may_return = match server {
                    Some(server) => self.answers_rightly(&members, server).await == Some(true),
                    None => true,
                };
                if may_return {
                    self.probes.exclusions.lock().release(key);
                    self.records.set_convicted(key, false);
                    tracing::info!(address = server.map(|s| &s.node.address), "a server is no longer left out");
                }
            }
        }
    }

    fn convict(&self, server: &Peer) {
        let (key, address) = (server.node.key, &server.node.address);
        self.records.set_convicted(key, true);
        if let Some(exclusion) = self.probes.exclusions.lock().convict(key) {
            tracing::error!(address, seconds = exclusion.as_secs(), "a server answers wrongly, and is left out");
        }
    }

    async fn answers_rightly(&self, members: &Members, server: &Arc<Peer>) -> Option<bool> {
        let (share, head) = (members.roster.share_of(&server.node.key)?, self.status.lock().head?);
        let manifest = self.manifest(&Account::own(), head.id).await.ok()?;
        let is_in_use = |&region: &Region| region == Region::Documents || manifest.size_of(region) > 0;
        for span in Region::ALL.into_iter().filter(is_in_use).flat_map(Span::covering) {
            let case = Case::new(self.prepare_probe(head, span, self.own_keys()).await.ok()?);
            let answer = case.ask(vec![(share, server)], self.own_keys(), 0).await.pop()?;
            if !self.examine(&case, &[answer], 1).await?.is_empty() {
                return Some(false);
            }
        }
        Some(true)
    }

    /// The shares whose `answers` were wrong.
    async fn examine(&self, case: &Case, answers: &[(usize, Fingerprint)], rounds: usize) -> Option<Vec<usize>> {
        let members = &case.probe.members;
        let servers = &members.servers;
        let rounds =
            join_all((0..rounds).map(|round| case.ask(servers.iter().enumerate().collect(), self.own_keys(), round)))
                .await;
        let scheme = members.roster.scheme;
        // A lie in the examination itself is as good a proof, and may be the only one of a server that we seldom ask.
        let lied_in = |round: &Fingerprints| scheme.wrong_answers(round, slice::from_ref(round)).unwrap_or_default();
        for share in rounds.iter().flat_map(lied_in) {
            self.convict(&servers[share]);
        }
        let verdict = scheme.wrong_answers(answers, &rounds);
        // With so many answers, as many liars as the library allows for would have been found.
        if verdict.is_none() && rounds.iter().all(|round| round.len() >= scheme.seats + 2 * scheme.colluders) {
            let span = Some(case.probe.queries.span).filter(|span| span.is_scanned()).unwrap_or(Span::Documents);
            let mut failing = self.probes.failing.lock();
            failing.retain(|&other| other != span);
            failing.push(span);
        }
        verdict
    }
}

impl Case {
    /// Of the widest sums, which take in every lane.
    fn new(probe: Probe) -> Self {
        let scheme = probe.queries.scheme(&probe.members.roster.scheme);
        let fingerprinter = Arc::new(Fingerprinter::new(scheme.answer_bytes(), &mut rand::rng()));
        Self { probe: Arc::new(probe), width: scheme.lanes, fingerprinter }
    }

    /// Sends each of these shares' servers the query that share number `round` had in the probe.
    async fn ask(&self, servers: Vec<(usize, &Arc<Peer>)>, keys: Keys, round: usize) -> Fingerprints {
        let (scheme, probe) = (self.probe.queries.scheme(&self.probe.members.roster.scheme), self.probe.clone());
        let seal = move || {
            // The query is finished already, and an aim of zeros leaves it as it is.
            let (same, aim) = (repeat_n(&probe.first_queries[round], scheme.servers), vec![0; probe.queries.aim.len()]);
            seal_all(&probe.members, &keys, probe.queries.head, probe.queries.span, same, aim.into())
        };
        let (Aimed { head, sealed, aim, span, .. }, masks) = offload(seal).await;
        let call = async |(share, server): (usize, &Arc<Peer>)| {
            // The lowest ticket is the last that a full server turns away.
            let ask = Ask::new(head, sealed[share].clone(), aim.clone(), 0, [self.width].into_iter().collect());
            let sums = server.call(Ask { span, ..ask }).await.ok()?.sums.0;
            let sum = sums.into_iter().find(|sum| sum.masked.len() == scheme.answer_bytes())?;
            Some((share, self.fingerprint(&masks[share], sum)))
        };
        let mut calls: FuturesUnordered<_> = servers.into_iter().map(call).collect();
        let (mut answers, mut deadline) = (Vec::new(), Instant::now() + QUERY_LIFETIME);
        while let Ok(Some(answer)) = timeout_at(deadline, calls.next()).await {
            answers.extend(answer);
            if answers.len() >= scheme.seats + 2 * scheme.colluders {
                deadline = deadline.min(Instant::now() + USUAL_CALL);
            }
        }
        answers
    }

    fn fingerprint(&self, mask: &Mask, sum: Sum) -> Fingerprint {
        let mut bytes = Vec::from(sum.masked);
        mask.apply(self.width, &sum.nonce, &mut bytes);
        self.fingerprinter.of(&bytes)
    }
}
