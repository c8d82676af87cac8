//! The record of what hostile nodes have got away with, which decides what their lies excuse.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_history::Micros;
use lanternfold_protocol::messages::{Ask, Retrieve};
use lanternfold_protocol::trust::{Digest, PublicKey};
use parking_lot::Mutex;

use crate::library::Library;
use crate::machine::Machine;
use crate::report;

#[derive(Default)]
pub struct Lies(Mutex<Record>);

#[derive(Default)]
struct Record {
    wrong_answers: Vec<(Micros, PublicKey, Question)>,
    /// Each with the reader who was given it.
    wrong_folds: Vec<(Micros, PublicKey)>,
    /// The reader who made each aim.
    readers: BTreeMap<Digest, PublicKey>,
    /// The servers whose answers reached a reader without a relay, by the retrieval's ticket.
    heard: BTreeMap<u32, BTreeSet<PublicKey>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Asker {
    Relay(PublicKey),
    /// By the ticket of the retrieval.
    Reader(u32),
}

/// Who asked a server, and for whose sake.
#[derive(Clone, Copy)]
pub struct Question {
    asker: Asker,
    /// A probe has none.
    reader: Option<PublicKey>,
}

impl Lies {
    pub fn note_aim(&self, reader: &Machine, aim: &[u8]) {
        self.0.lock().readers.insert(Digest::of(aim), reader.key.public());
    }

    pub(super) fn question(&self, ask: &Ask) -> Question {
        let asker = ask.relay.map_or(Asker::Reader(ask.ticket), Asker::Relay);
        Question { asker, reader: self.0.lock().readers.get(&Digest::of(&ask.aim)).copied() }
    }

    pub fn note_answer_heard(&self, ticket: u32, from: &Machine) {
        self.0.lock().heard.entry(ticket).or_default().insert(from.key.public());
    }

    pub(super) fn note_wrong_answer(&self, by: PublicKey, to: Question) {
        report::count("wrong answers");
        self.0.lock().wrong_answers.push((report::now(), by, to));
    }

    pub(super) fn note_wrong_fold(&self, retrieve: &Retrieve) {
        report::count("wrong folds");
        let record = &mut *self.0.lock();
        record.wrong_folds.push((report::now(), record.readers[&Digest::of(&retrieve.aim)]));
    }

    pub fn has_lied(&self, server: &PublicKey) -> bool {
        self.0.lock().wrong_answers.iter().any(|(_, by, _)| by == server)
    }

    pub(super) fn count(&self, server: &Machine, relay: &Machine, since: Micros) -> usize {
        let pair = (server.key.public(), Asker::Relay(relay.key.public()));
        self.0.lock().wrong_answers.iter().filter(|&&(at, by, to)| at >= since && (by, to.asker) == pair).count()
    }

    /// Whether a lie may have spoiled this reader's retrieval that began at `since`. Behind a relay any lie to one of
    /// its queries may. A reader who is given the answers themselves must correct one wrong one for every two that it
    /// has beyond a quorum.
    pub fn may_have_spoiled(&self, library: &Library, reader: PublicKey, since: Micros) -> bool {
        let (record, rosters, scheme) = (self.0.lock(), library.rosters.lock(), library.shape.scheme);
        let meanwhile = || record.wrong_answers.iter().filter(|&&(at, _, to)| at >= since && to.reader == Some(reader));
        let shares_in = |servers: &BTreeSet<PublicKey>| {
            let shares = servers.iter().filter_map(|key| rosters.iter().find_map(|roster| roster.share_of(key)));
            shares.collect::<BTreeSet<_>>().len()
        };
        let is_beyond_repair = |asker: Asker| {
            let Asker::Reader(ticket) = asker else { return true };
            let Some(heard) = record.heard.get(&ticket) else { return false };
            let wrong = meanwhile()
                .filter(|(_, by, to)| to.asker == asker && heard.contains(by))
                .map(|&(_, by, _)| by)
                .collect();
            match shares_in(&wrong) {
                0 => false,
                wrong => shares_in(heard) < scheme.write_quorum() + 2 * wrong,
            }
        };
        record.wrong_folds.iter().any(|&(at, to)| at >= since && to == reader)
            || meanwhile().any(|&(.., to)| is_beyond_repair(to.asker))
    }
}
