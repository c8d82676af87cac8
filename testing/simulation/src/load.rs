//! Readers and writers, and the record of what they saw.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Change, Class, Client, Error, Name, Options, Testing};
use lanternfold_history::{Action, Digest, Header, History, LogLine, Micros, Operation, Outcome, Refusal};
use lanternfold_protocol::catalog::WriteId;
use lanternfold_protocol::trust::{PublicKey, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::library::Library;
use crate::report::{self, now};
use crate::{dice, long, outages};

const GIVING_UP: Duration = Duration::from_secs(90);
/// A checkpoint is due after 128 changes.
pub const NAMES: usize = 150;

pub struct Load {
    pub library: Arc<Library>,
    operations: Mutex<Vec<Operation>>,
    /// Their keys, by their numbers.
    people: Mutex<Vec<PublicKey>>,
    /// Reading what was written last is the likeliest way to catch a stale or a wrong answer.
    last_written: Mutex<Option<Name>>,
}

#[derive(Clone)]
pub struct Person {
    pub number: u32,
    pub client: Client,
}

impl Load {
    pub fn new(library: Arc<Library>) -> Self {
        Self { library, operations: Mutex::default(), people: Mutex::default(), last_written: Mutex::default() }
    }

    pub fn person(&self, role: Role) -> Person {
        let options = Options { direct: dice::one_in(3), ..Options::default() };
        let ((client, key), mut people) = (self.library.client_and_key(role, options), self.people.lock());
        people.push(key);
        Person { number: people.len() as u32 - 1, client }
    }

    pub fn name(&self, index: usize) -> Name {
        self.library.generated.name(index)
    }

    /// Reads and writes until `end`, and waits for what is under way.
    pub async fn run(&self, end: Instant) {
        // Fewer where each costs more.
        let pause = 300 + 15 * self.library.servers().len();
        let readers = join_all((0..2).map(|_| self.keep_reading(end, pause)));
        let writers = join_all((0..2).map(|_| self.keep_writing(end, pause)));
        tokio::join!(biased; readers, writers, self.import_and_purge(end));
    }

    async fn keep_reading(&self, end: Instant, pause: usize) {
        let mut reader = self.person(Role::Reader);
        while Instant::now() < end {
            if dice::one_in(12) {
                reader = self.person(Role::Reader);
            }
            let recent = self.last_written.lock().clone().filter(|_| dice::one_in(2));
            self.get(&reader, recent.unwrap_or_else(|| self.name(dice::below(NAMES)))).await;
            sleep(dice::millis(0..=2 * pause)).await;
        }
    }

    async fn keep_writing(&self, end: Instant, pause: usize) {
        let writer = self.person(Role::Writer);
        while Instant::now() < end {
            // Half go to a few names, over which the writers race.
            let name = self.name(dice::below(dice::pick(&[3, NAMES])));
            let outcome = self.write(&writer, name.clone(), !dice::one_in(4)).await;
            if matches!(outcome, Outcome::Acknowledged { .. }) && dice::one_in(4) {
                self.get(&writer, name).await;
            }
            sleep(dice::millis(0..=2 * pause)).await;
        }
    }

    /// Fills the library and deletes most of it again, which brings on checkpoints and leaves stripes sparse.
    async fn import_and_purge(&self, end: Instant) {
        let (writer, pause) = (self.person(Role::Writer), dice::pick(&[1500, 5000, 20_000]));
        for is_import in [true, false].into_iter().cycle() {
            sleep(dice::millis(0..=2 * pause).min(end - Instant::now())).await;
            if Instant::now() >= end {
                break;
            }
            let indices = dice::some(dice::within(NAMES / 2..=NAMES), 0..NAMES);
            join_all(indices.into_iter().map(|index| self.write(&writer, self.name(index), is_import))).await;
        }
    }

    pub async fn get(&self, reader: &Person, name: Name) -> Outcome {
        let is_long = self.library.shape.long_documents && dice::one_in(3);
        let (class, action) = if is_long { (Class::Sixteen, Action::GetLong) } else { (Class::Plain, Action::Get) };
        let called = now();
        let outcome = match timeout(GIVING_UP, reader.client.get_as(&name, class)).await {
            Ok(Err(Error::Long { snapshot })) => {
                report::count("told of a long one");
                Outcome::Long { snapshot }
            }
            Ok(Ok(retrieved)) => {
                if is_long && retrieved.bytes.as_ref().is_some_and(|bytes| long::is_long(&self.library, bytes)) {
                    report::count("long documents retrieved");
                }
                report::count("retrievals");
                if !retrieved.course.pinned_first {
                    report::count("retrievals beside their pin");
                }
                if retrieved.course.sent_ahead {
                    report::count("retrievals sent ahead");
                }
                for liar in retrieved.liars.iter().map(|liar| self.library.machine(liar)) {
                    match self.library.lies.has_lied(&liar.key.public()) {
                        true => report::count("wrong answers corrected"),
                        false => report::violation(format!("Lie: {} answered wrongly", liar.name)),
                    }
                }
                Outcome::Read { snapshot: retrieved.snapshot, value: retrieved.bytes.as_deref().map(Digest::of) }
            }
            // It has no place in the history, whose checker knows of no liars. It read nothing and changed nothing.
            Ok(Err(Error::Verification(why))) if self.was_spoiled(reader, called) => {
                report::count("retrievals spoiled by a lie");
                return Outcome::Failed { message: why.to_string() };
            }
            Ok(Err(error)) => {
                report::count("retrievals refused");
                failure(error)
            }
            Err(_) => Outcome::Stalled,
        };
        self.record(reader, name, action, called, outcome)
    }

    /// A lie excuses only the reader who was told it, and not for taking longer.
    fn was_spoiled(&self, reader: &Person, since: Micros) -> bool {
        let key = self.people.lock().get(reader.number as usize).copied();
        key.is_some_and(|key| self.library.lies.may_have_spoiled(&self.library, key, since))
            && self.library.outages.lock().is_read_in_time(key, since, now())
    }

    /// Puts bytes that were never put before, or deletes.
    pub async fn write(&self, writer: &Person, name: Name, is_put: bool) -> Outcome {
        let (called, id) = (now(), WriteId(dice::array()));
        let document = is_put.then(|| long::draw_document(&self.library));
        let upload = document.as_deref().map(|bytes| long::pack(&self.library, bytes));
        let is_long = upload.as_ref().is_some_and(|upload| upload.document.is_long());
        let put = if is_long { Action::PutLong } else { Action::Put };
        let action = document.as_deref().map(Digest::of).map_or(Action::Delete, put);
        let outcome = match timeout(
            GIVING_UP,
            Testing(&writer.client).change(id, name.clone(), upload.map_or(Change::Delete, Change::Put)),
        )
        .await
        {
            Ok(Ok(receipt)) => {
                report::count("writes acknowledged");
                *self.last_written.lock() = Some(name.clone());
                Outcome::Acknowledged { snapshot: receipt.snapshot, existed: receipt.existed }
            }
            Ok(Err(Error::UnknownOutcome(why))) => {
                report::count(if is_long { "long writes of unknown outcome" } else { "writes of unknown outcome" });
                Outcome::Unknown { message: why.to_string() }
            }
            Ok(Err(error)) => {
                report::count("writes refused");
                self.library.truth.lock().note_refused(id);
                failure(error)
            }
            Err(_) => Outcome::Stalled,
        };
        self.record(writer, name, action, called, outcome)
    }

    pub fn record(&self, person: &Person, name: Name, action: Action, called: Micros, outcome: Outcome) -> Outcome {
        let (client, name, returned) = (person.number, name.as_str().to_owned(), now());
        tracing::debug!(client, name, ?called, is_get = action == Action::Get, "{outcome:?}");
        let operation = Operation { client, name, action, at: called, called, returned, outcome: outcome.clone() };
        let key = self.people.lock().get(client as usize).copied();
        self.library.outages.lock().check(&operation, key);
        self.operations.lock().push(operation);
        outcome
    }

    /// Has the history's checkers judge all that was recorded.
    pub fn judge(&self) {
        for violation in lanternfold_history::check(&[self.history()], Default::default()).violations {
            report::violation(violation.to_string());
        }
        self.library.truth.lock().check_that_refused_writes_vanished();
    }

    /// Has them compare the library's log with that.
    pub fn judge_log(&self, log: &[LogLine]) {
        for violation in lanternfold_history::check_log(&self.history(), log) {
            report::violation(violation.to_string());
        }
    }

    pub fn number_of(&self, key: &PublicKey) -> Option<u32> {
        self.people.lock().iter().position(|other| other == key).map(|number| number as u32)
    }

    fn history(&self) -> History {
        let (library, scheme) = (&self.library, self.library.shape.scheme);
        let generated =
            |index| (self.name(index).as_str().into(), Digest::of(&library.generated.document(&scheme, index)));
        let header = Header {
            library: "simulated".into(),
            layout: outages::layout(&library.rosters.lock()[0]),
            start: 0,
            seed: 0,
            generated_snapshot: 1,
            first_snapshot: 1,
            own_library: true,
            setup: format!("{:?}", library.shape),
            parts: 1,
            shared: "nothing".into(),
        };
        History {
            header,
            generated: (0..library.generated.documents).map(generated).collect(),
            long: Default::default(),
            operations: self.operations.lock().clone(),
            faults: library.outages.lock().faults(),
            costs: Default::default(),
        }
    }
}

/// Nothing here is overloaded, and what lies excuse is settled before this, so no failure gets those excuses.
pub fn failure(error: Error) -> Outcome {
    if let Error::Refused(cause) = error {
        return Outcome::Refused { why: Refusal::Unavailable, message: cause.to_string() };
    }
    report::violation(format!("Alarm: at {}, {error}", report::seconds(now())));
    Outcome::Failed { message: error.to_string() }
}
