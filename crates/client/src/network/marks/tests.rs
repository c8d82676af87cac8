use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lanternfold_protocol::trust::{Charter, Charters, Recovery, SigningKey};

use super::histories::{Histories, library, roster};
use super::*;
use crate::Mismatch;
use crate::store::Store;

struct Device {
    state: State,
    histories: Histories,
    roster: Roster,
}

impl Device {
    async fn having_read(name: &str) -> Self {
        let device = Self { state: State::in_memory(), histories: Histories::new(0), roster: roster() };
        assert_eq!(device.read(name).await, name);
        device
    }

    fn process(&self) -> Marks {
        Marks::new(self.state.clone(), Arc::default())
    }

    fn evidence(&self) -> Evidence<'_> {
        Evidence { roster: &self.roster, source: &self.histories }
    }

    /// In a new process.
    async fn read(&self, name: &str) -> &str {
        self.outcome(self.process().admit(self.histories.head(name), self.evidence()).await)
    }

    fn outcome(&self, admitted: Result<Head, Objection>) -> &str {
        match admitted {
            Ok(head) => self.histories.manifests.iter().find(|(_, it)| it.0.id() == head.id).unwrap().0,
            Err(Objection::Final(Error::Verification(Mismatch::Loss(_)))) => "loss",
            Err(Objection::Final(Error::Verification(_))) => "fork",
            Err(other) => panic!("{other:?}"),
        }
    }

    fn declare(&mut self, cause: EpochCause, kept: &str) {
        self.roster.version += 1;
        self.roster.epochs.push(Epoch { since: self.roster.version, kept: self.histories.head(kept).id, cause });
    }

    async fn marks(&self) -> Vec<u64> {
        self.state.marks().await.unwrap().iter().map(|mark| mark.head.number()).collect()
    }
}

#[tokio::test]
async fn of_two_processes_that_take_rival_heads_at_once_no_more_than_one_goes_on() {
    for [first, second] in [["5", "6b"], ["6b", "5"], ["5", "5b"]] {
        let device = Device::having_read("2").await;
        let outcomes = tokio::join!(biased; device.read(first), device.read(second));
        assert_eq!(outcomes, (first, "fork"));
        assert_eq!(device.read("6b").await, "fork");
    }
}

#[tokio::test]
async fn processes_that_take_heads_of_one_history_at_once_all_go_on_and_leave_one_mark() {
    let device = Device::having_read("1").await;
    assert_eq!(futures::future::join_all(["6", "3", "5"].map(|name| device.read(name))).await, ["6", "3", "5"]);
    assert_eq!((device.read("2").await, device.marks().await), ("6", vec![6]));
}

#[tokio::test]
async fn no_proof_is_asked_for_while_the_manifests_pass_by_and_news_moves_no_mark() {
    let device = Device::having_read("2").await;
    let marks = device.process();
    marks.check(device.histories.head("4"), device.evidence()).await.unwrap();
    for name in ["5", "6"] {
        marks.lineage.learn([&device.histories.manifests[name].0]);
        marks.check(device.histories.head(name), device.evidence()).await.unwrap();
    }
    assert_eq!(device.marks().await, [2]);
    assert_eq!(device.outcome(marks.admit(device.histories.head("6"), device.evidence()).await), "6");
    assert_eq!(device.histories.proofs_asked.load(Relaxed), 1);
}

#[tokio::test]
async fn a_fork_is_found_again_after_any_roster_without_an_epoch_and_ends_when_the_lost_disks_return() {
    let mut device = Device::having_read("4").await;
    assert_eq!(device.read("5b").await, "fork");
    device.roster.version += 7;
    assert_eq!([device.read("6b").await, device.read("6").await], ["fork", "6"]);
}

#[tokio::test]
async fn a_declared_loss_is_reported_until_it_is_accepted_and_only_to_devices_that_saw_what_was_lost() {
    // The tenant may declare it before the library goes on, or when that has passed the mark's number.
    for (kept, offered) in [("3", "3"), ("3", "5b"), ("3", "6b"), ("6b", "6b")] {
        let (mut device, mut other) = (Device::having_read("5").await, Device::having_read("2").await);
        device.declare(EpochCause::Loss, kept);
        other.declare(EpochCause::Loss, kept);
        assert_eq!([device.read(offered).await, device.read(offered).await], ["loss"; 2]);
        assert_eq!(other.read(offered).await, offered);

        let (marks, head) = (device.process(), device.histories.head(offered));
        let Err(Objection::Final(Error::Verification(Mismatch::Loss(loss)))) =
            marks.admit(head, device.evidence()).await
        else {
            panic!("no loss");
        };
        assert_eq!(loss.seen, device.histories.head("5").id);
        marks.accept(&loss);
        assert_eq!(device.outcome(marks.admit(head, device.evidence()).await), offered);
        assert_eq!([device.read(offered).await, device.read("6b").await], [offered, "6b"]);
    }
}

#[tokio::test]
async fn nobody_is_told_of_a_snapshot_that_raced_past_what_the_tenant_kept() {
    let mut device = Device::having_read("5").await;
    device.declare(EpochCause::Loss, "3");
    assert_eq!(device.read("6").await, "6");
}

#[tokio::test]
async fn an_epoch_excuses_no_mark_that_came_after_it_whatever_roster_a_thief_has_signed_into_one_from_before() {
    let mut device = Device::having_read("2").await;
    let signed_under = |name, roster| {
        Head::sign_for(&library(), Histories::new(0).head(name).id, roster, &SigningKey::from_seed([0; 32]))
    };
    device.process().admit(signed_under("4", u64::MAX), device.evidence()).await.unwrap();
    device.declare(EpochCause::Loss, "3");
    assert_eq!(device.read("5b").await, "loss");

    device.state = State::in_memory();
    device.process().admit(signed_under("4", 2), device.evidence()).await.unwrap();
    assert_eq!(device.read("5b").await, "fork");
}

#[tokio::test]
async fn revoking_a_librarian_does_not_turn_a_fork_into_a_loss() {
    let mut device = Device::having_read("5").await;
    device.roster = roster().endorsing(device.histories.head("4b"), 3);
    assert_eq!([device.read("5b").await, device.read("6b").await], ["fork"; 2]);
}

#[tokio::test]
async fn a_new_root_key_gives_up_only_what_was_seen_under_a_roster_that_it_disowns() {
    for (seen_under, outcome) in [(1, "fork"), (2, "loss")] {
        let mut device = Device::having_read("2").await;
        device.roster.version = seen_under;
        device.read("5").await;

        let charter = Charter { root: library(), after: 1, recovery: Recovery { keys: vec![library()], threshold: 1 } };
        let add = |to: Charters| to.then(&library(), charter.clone(), &[SigningKey::from_seed([0; 32])]).unwrap();
        let charters = add(add(Charters::default()));
        device.roster = Roster { charters, ..roster() }.endorsing(device.histories.head("4b"), Charters::VERSIONS + 2);
        assert_eq!(device.read("6b").await, outcome);
    }
}

#[tokio::test]
async fn after_a_migration_only_a_device_that_saw_a_later_or_another_head_is_told() {
    for (seen, outcome) in [("3", "2"), ("5", "2"), ("5b", "loss"), ("6", "loss")] {
        let mut device = Device::having_read(seen).await;
        device.declare(EpochCause::Migration, "5");
        assert_eq!(device.read("2").await, outcome, "{seen}");
    }
}

#[derive(Debug)]
struct Full;

#[async_trait::async_trait]
impl Store for Full {
    async fn get(&self, _: &str) -> io::Result<Option<Bytes>> {
        Ok(None)
    }

    async fn get_all(&self, _: &str) -> io::Result<Vec<Bytes>> {
        Ok(Vec::new())
    }

    async fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    async fn put_durably(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    async fn remove_all(&self, _: &str) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn no_head_is_taken_that_cannot_be_stored_durably() {
    let device = Device { state: State::new(Arc::new(Full)), histories: Histories::new(0), roster: roster() };
    let (marks, head) = (device.process(), device.histories.head("2"));
    assert!(matches!(marks.admit(head, device.evidence()).await, Err(Objection::Final(Error::State(..)))));
    assert!(matches!(marks.add(head, device.evidence()).await, Err(Error::State(..))));
    assert_eq!(marks.last(), None);
}
