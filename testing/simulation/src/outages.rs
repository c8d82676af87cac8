//! Who was out when, and whether that excuses each failure.
//!
//! The history's checker has to allow for what it cannot see, and gives a node 5 s to rejoin. Here a server counts
//! again the moment that it is reachable. After a start it counts once it says that it is ready, and for reads after 3 s at
//! the latest, unless something else holds it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternfold_history::{Fault, FaultKind, Layout, Micros, Node, Operation, Outcome, SECOND};
use lanternfold_protocol::messages::State;
use lanternfold_protocol::timing::READ_PATIENCE;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{PublicKey, Roster, Signed};

use crate::library::Library;
use crate::machine::Machine;
use crate::report::{self, now, seconds};

/// After a librarian, the register or too many servers were out, how long until writes must flow again.
const WRITES_RESUME: Micros = 5 * SECOND;
/// The same for reads, after too many servers were out or had just started.
const READS_RESUME: Micros = 3 * SECOND;
/// Whatever nodes are out or hostile. While any is, it counts anew at a look-up and at each range.
const LONGEST_RETRIEVAL: Micros = 5 * SECOND;
const READERS_CAP: Micros = READ_PATIENCE.as_micros() as Micros + SECOND;
/// How long a write may wait while too many servers are out, and its own librarian and the register are in order.
const LONGEST_REFUSAL: Micros = 5 * SECOND;
/// Whatever fails: a writer in doubt begins tries for 12 s, and the last may meet a slow register and an outage.
const LONGEST_WRITE: Micros = 20 * SECOND;

#[derive(Default)]
pub struct Outages {
    /// The roster that the tenant is replacing. A librarian waits for its servers until it hears of the new one.
    pub outgoing_roster: Option<Arc<Roster>>,
    /// Each holds until the next.
    changes: Vec<(Micros, Condition)>,
    /// When a server last started, or those that had started could not get ready.
    hindered: Micros,
    /// For each reader, when a reply to a range or a look-up came.
    progress: BTreeMap<PublicKey, Vec<Micros>>,
    /// For each name, when a write of it was sent to which librarian.
    sent: BTreeMap<String, Vec<(Micros, Node)>>,
}

#[derive(Clone, Default, PartialEq)]
struct Condition {
    out: BTreeMap<Node, Out>,
    /// Those that are not out.
    librarians: BTreeSet<Node>,
    /// Whether two of them must sign each commit.
    checks_commits: bool,
    /// So many servers are out only because they have yet to be ready.
    starting: usize,
    /// Too many servers are out.
    may_refuse_reads: bool,
    /// Too many servers are out, or the register is.
    may_refuse_writes: bool,
    /// Too many servers have stopped, and the register is in order.
    must_refuse_writes: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Out {
    /// Cut off from some, short of disk, or catching up: it need not serve, but may.
    Maybe,
    Surely,
}

/// Takes note of the present. To be called after each fault, and often while nodes recover.
pub fn observe(library: &Library) {
    let (roster, scheme) = (library.roster(), library.shape.scheme);
    let mut condition = Condition { checks_commits: roster.checks_commits(), ..Condition::default() };
    let has_changed = roster.version > 1;
    let servers = library.servers();
    for (share, machine) in servers.iter().enumerate() {
        // Whom a new roster replaced may still stand in for a while.
        let out = is_out(machine).map(|out| if has_changed { Out::Maybe } else { out });
        condition.out.extend(out.map(|out| (Node::Server(share), out)));
        condition.starting += usize::from(out.is_some() && !has_a_fault(machine));
    }
    let servers_out = condition.out.len();
    condition.may_refuse_writes = servers_out > scheme.silent;
    let stopped = servers.iter().filter(|machine| !machine.is_running()).count();
    condition.must_refuse_writes = !has_changed && stopped > scheme.silent;
    let outgoing = library.outages.lock().outgoing_roster.clone();
    if let Some(outgoing) = outgoing {
        let out = library.machines_of(&outgoing.servers).iter().filter(|machine| !is_sound(machine)).count();
        condition.may_refuse_writes |= out > scheme.silent && has_an_untold_librarian(library);
    }
    for (at, machine) in library.machines_of(&roster.librarians).iter().enumerate() {
        match is_out(machine) {
            Some(out) => _ = condition.out.insert(Node::Librarian(at), out),
            None => _ = condition.librarians.insert(Node::Librarian(at)),
        }
    }
    let relays = library.machines_of(&roster.relays);
    condition.out.extend(relays.iter().enumerate().filter_map(|(at, relay)| Some((Node::Relay(at), is_out(relay)?))));
    let register = library.register.lock();
    if register.ailment.is_some() || register.late > 0 || !register.delay.is_zero() {
        // The history knows no register, and to a writer this is the same as losing the librarians.
        for librarian in std::mem::take(&mut condition.librarians) {
            condition.out.insert(librarian, Out::Maybe);
        }
        (condition.may_refuse_writes, condition.must_refuse_writes) = (true, false);
    }

    let Outages { changes, hindered, .. } = &mut *library.outages.lock();
    // After half of the servers have restarted, it takes the librarians' word to show that their disks are no old copies.
    let lacks_librarians = condition.librarians.len() <= usize::from(condition.checks_commits);
    let has_one_started = changes.last().is_none_or(|(_, last)| last.starting < condition.starting);
    if has_one_started || lacks_librarians || servers_out - condition.starting > scheme.silent {
        *hindered = now();
    }
    condition.may_refuse_reads = servers_out > scheme.silent && now() - *hindered <= READS_RESUME;
    if changes.last().is_none_or(|(_, last)| *last != condition) {
        tracing::debug!(condition.may_refuse_reads, "out: {:?}", condition.out.keys());
        changes.push((now(), condition));
    }
}

/// Whether one runs that has not stored the newest roster.
fn has_an_untold_librarian(library: &Library) -> bool {
    let roster = library.roster();
    let newest = Some(encode(&Signed::new(&*roster, &library.root())));
    let is_untold = |machine: &Machine| machine.state.lock().roster.as_ref().map(encode) != newest;
    library.machines_of(&roster.librarians).iter().any(|machine| machine.is_running() && is_untold(machine))
}

/// Takes note that a writer has turned to a librarian.
pub fn note_write(library: &Library, name: &str, librarian: &Machine) {
    let at = library.roster().librarians.iter().position(|node| node.address == librarian.name);
    library.outages.lock().sent.entry(name.into()).or_default().extend(at.map(|at| (now(), Node::Librarian(at))));
}

/// Takes note that one part of a retrieval of several has been answered.
pub fn note_progress(library: &Library, reader: &Machine) {
    library.outages.lock().progress.entry(reader.key.public()).or_default().push(now());
}

pub fn is_sound(machine: &Machine) -> bool {
    is_out(machine).is_none()
}

fn is_out(machine: &Machine) -> Option<Out> {
    if !machine.is_running() {
        return Some(Out::Surely);
    }
    let has_a_fault = has_a_fault(machine);
    let state = &mut *machine.state.lock();
    if state.recovering && state.access.is_some() {
        state.recovering = state.server.as_ref().is_some_and(|server| server.status().state != State::Ready);
    }
    (state.recovering || has_a_fault).then_some(Out::Maybe)
}

fn has_a_fault(machine: &Machine) -> bool {
    let is_running = machine.is_running();
    let state = machine.state.lock();
    !is_running || state.is_hostile || state.cable.is_cut() || machine.drive.ailment().is_some()
}

impl Outages {
    /// `key` is that of the operation's client.
    pub fn check(&self, operation: &Operation, key: Option<PublicKey>) {
        let Operation { client, name, called, returned, outcome, .. } = operation;
        let is_get = operation.is_get();
        let what = || {
            let verb = if is_get { "get" } else { "write" };
            format!("client {client}'s {verb} of {name:?} from {} to {}", seconds(*called), seconds(*returned))
        };
        let is_in_time =
            if is_get { self.is_read_in_time(key, *called, *returned) } else { returned - called <= LONGEST_WRITE };
        if !is_in_time {
            report::violation(format!("PromptRefusal: {} took too long", what()));
        }
        if self.longest_wait_for_a_refusal(operation) > LONGEST_REFUSAL {
            report::violation(format!("PromptRefusal: {} waited over 5 s in an outage of servers alone", what()));
        }
        let is_excused = match is_get {
            true => self.excuse_read(*called, *returned),
            false => self.excuse_write(operation),
        };
        if !is_excused && !operation.is_answered() && *outcome != Outcome::NotKept {
            report::violation(format!("Completion: {} failed with no outage to excuse it: {outcome:?}", what()));
        }
    }

    /// Whether a reader met an outage, and it was not long over when the reader gave up.
    pub fn excuse_read(&self, from: Micros, until: Micros) -> bool {
        self.between(from.max(until - READS_RESUME), until).any(|then| then.may_refuse_reads)
    }

    pub fn is_read_in_time(&self, reader: Option<PublicKey>, from: Micros, until: Micros) -> bool {
        let replies = reader.and_then(|key| self.progress.get(&key)).into_iter().flatten().copied();
        let progress = replies.filter(|at| (from..until).contains(at));
        let moments = Vec::from_iter([from].into_iter().chain(progress).chain([until]));
        let has_stalled = moments.windows(2).any(|pair| pair[1] - pair[0] > LONGEST_RETRIEVAL);
        // The open bugs 1760 and 1765. If too many servers have stopped outright, `LONGEST_REFUSAL` holds all the same.
        let is_known = has_stalled && self.between(from, until).any(|then| then.may_refuse_reads);
        if is_known {
            report::count("reads that an outage held for over 5 s");
        }
        let is_untroubled = self.between(from, until).all(|then| then.out.is_empty());
        let longest = if is_untroubled { LONGEST_RETRIEVAL } else { READERS_CAP };
        until - from <= longest && (!has_stalled || is_known)
    }

    fn between(&self, from: Micros, until: Micros) -> impl Iterator<Item = &Condition> {
        let first = self.changes.partition_point(|&(at, _)| at < from).saturating_sub(1);
        self.changes[first..].iter().take_while(move |(at, _)| *at <= until).map(|(_, then)| then)
    }

    /// One librarian that is in order all along is enough for a write, whichever it is. Where two must sign, any two are.
    fn excuse_write(&self, write: &Operation) -> bool {
        let during = || self.between(write.called - WRITES_RESUME, write.returned);
        let stays = |librarian| during().all(|then| then.librarians.contains(librarian));
        let needed = 1 + usize::from(during().any(|then| then.checks_commits));
        during().any(|then| then.may_refuse_writes)
            || during().take(1).flat_map(|then| &then.librarians).filter(|it| stays(*it)).count() < needed
    }

    /// The librarians to which a write of this name was sent meanwhile.
    fn librarians_of(&self, operation: &Operation) -> BTreeSet<Node> {
        let sent = self.sent.get(&operation.name).filter(|_| !operation.is_get()).into_iter().flatten();
        sent.filter(|(at, _)| (operation.called..=operation.returned).contains(at)).map(|(_, to)| *to).collect()
    }

    /// A writer whose librarian is out cannot know that servers are too, and rightly goes on trying to learn what became
    /// of its write. The history's checker excuses all of such a write. This excuses only that part of it.
    fn longest_wait_for_a_refusal(&self, operation: &Operation) -> Micros {
        let (called, librarians) = (operation.called, self.librarians_of(operation));
        let (mut longest, mut until) = (0, operation.returned);
        for (at, then) in self.changes.iter().rev() {
            if then.must_refuse_writes && librarians.is_subset(&then.librarians) {
                longest = longest.max(until - called.max(*at));
            } else {
                until = *at;
            }
            if *at <= called {
                break;
            }
        }
        longest
    }

    /// The same record, for the history's checker. To that, a cut that is not done until it heals only may have bitten.
    pub fn faults(&self) -> Vec<Fault> {
        let (mut faults, mut open) = (Vec::new(), BTreeMap::<Node, (Micros, Out)>::new());
        for (at, condition) in self.changes.iter().chain([&(now(), Condition::default())]) {
            for (node, (began, out)) in open.extract_if(.., |node, (_, out)| condition.out.get(node) != Some(out)) {
                let done = if out == Out::Surely { began } else { *at };
                faults.push(Fault { kind: FaultKind::Cut, nodes: vec![node], began, done });
                faults.push(Fault { kind: FaultKind::Heal, nodes: vec![node], began: *at, done: *at });
            }
            condition.out.iter().for_each(|(&node, &out)| _ = open.entry(node).or_insert((*at, out)));
        }
        faults
    }
}

pub fn layout(roster: &Roster) -> Layout {
    Layout {
        shares: roster.scheme.servers,
        tolerated: roster.scheme.silent,
        librarians: roster.librarians.len(),
        settles: roster.settling_ms > 0,
    }
}
