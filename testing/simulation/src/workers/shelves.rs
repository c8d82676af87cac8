//! Workers hold the shorter long documents.

use std::cell::Cell;

use bytes::Bytes;
use lanternfold_client::Class;
use lanternfold_net::transport::{Admitted, Gate};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Credential, Signed};
use lanternfold_worker::messages::{Coefficients, Order, Sum};

use super::stories::{held_bytes, needed_server, soon_settled, status};
use super::*;
use crate::attacks::holds_once;
use crate::load::Load;
use crate::wide_rows::{name, put};

const SECOND: Duration = Duration::from_secs(1);

/// A worker, or its server's way in, whose sums for ranges are wrong while its machine scans wrongly.
pub struct Fallible<T>(pub T, pub Arc<Machine>);

impl Gate for Fallible<Arc<Worker>> {
    type Caller = Fallible<<Worker as Gate>::Caller>;

    fn admit(
        self: &Arc<Self>,
        key: PublicKey,
        credential: Option<Signed<Credential>>,
    ) -> Result<Self::Caller, Refusal> {
        Ok(Fallible(self.0.admit(key, credential)?, self.1.clone()))
    }
}

impl<T: Admitted> Admitted for Fallible<T> {
    fn request_limit(&self) -> usize {
        self.0.request_limit()
    }

    async fn call(&self, order: Bytes) -> Result<Bytes, Refusal> {
        let is_range = matches!(decode(&order), Ok(Order::Sum(Sum { coefficients: Coefficients::Runs(_), .. })));
        let mut reply = Vec::from(self.0.call(order).await?);
        if is_range {
            report::count("ranges summed by workers");
            let state = self.1.state.lock();
            *reply.last_mut().unwrap() ^= u8::from(state.scans_wrongly || state.sums_ranges_wrongly);
        }
        Ok(reply.into())
    }
}

fn shape() -> Shape {
    Shape { long_documents: true, ..stories::shape() }
}

/// Documents of every size up to 16 slots, in shared rows and in rows of their own.
async fn put_many(load: &Load, count: usize) -> Vec<Vec<u8>> {
    let writer = load.person(Role::Writer).client;
    join_all((0..count).map(async |nth| put(&writer, &nth.to_string(), 2 + nth * nth % 15).await)).await
}

/// Returns the time that the slowest took.
async fn read_all(load: &Load, documents: &[Vec<u8>]) -> Duration {
    let (reader, mut slowest) = (load.person(Role::Reader).client, Duration::ZERO);
    for (nth, document) in documents.iter().enumerate() {
        let began = Instant::now();
        let read = reader.get_as(&name(&nth.to_string()), Class::Sixteen).await;
        assert!(read.unwrap().bytes.as_ref() == Some(document));
        slowest = slowest.max(began.elapsed());
    }
    slowest
}

#[test]
fn long_reads_do_not_wait_for_the_disk_and_no_fault_of_a_worker_fails_one() {
    for fault in FAULTS {
        holds_once(shape(), async |load| {
            let documents = put_many(load, 12).await;
            let (server, workers) = needed_server(load, 3, 2).await;
            sleep(3 * SECOND).await;
            server.drive.slow_down_reads(60_000);
            strike(&load.library, &workers[1], fault);
            assert!(read_all(load, &documents).await < 2 * SECOND, "with {fault:?}");
        });
    }
}

/// They take several updates. A worker that was left without a shelf meanwhile would unpack all of it, and be asked nothing.
#[test]
fn a_worker_goes_on_serving_while_many_long_documents_come() {
    holds_once(shape(), async |load| {
        let (documents, (server, workers)) = (put_many(load, 3).await, needed_server(load, 1, 1).await);
        sleep(3 * SECOND).await;
        workers[0].replug(|cable| cable.delay = 40);
        let (before, writer) = (held_bytes(&workers[0]), load.person(Role::Writer).client);
        let write = async {
            join_all((0..48).map(async |nth| put(&writer, &format!("more-{nth}"), 16).await)).await;
            sleep(5 * SECOND).await;
        };
        let watch = async {
            while status(&server).scan.unwrap().workers == [WorkerState::Serving] {
                sleep(SECOND / 200).await;
            }
        };
        tokio::select! { biased; () = write => {} () = watch => panic!("the worker has lost its shelf") }
        assert!(held_bytes(&workers[0]) > before);
        read_all(load, &documents).await;
    });
}

/// Whichever of the three it is, another is asked in its place.
#[test]
fn a_worker_that_is_wrong_only_about_ranges_spoils_none() {
    let mut caught = 0;
    for wrong in 0..3 {
        let wrong_sums = Cell::new(0);
        holds_once(shape(), async |load| {
            let documents = put_many(load, 3).await;
            let (server, workers) = needed_server(load, 3, 2).await;
            sleep(3 * SECOND).await;
            workers[wrong].state.lock().sums_ranges_wrongly = true;
            read_all(load, &documents).await;
            let states = status(&server).scan.unwrap().workers;
            assert!(states.iter().enumerate().all(|(at, &state)| at == wrong || state == WorkerState::Serving));
            wrong_sums.set(server.state.lock().pool.clone().unwrap().totals().wrong_sums);
        });
        caught += usize::from(wrong_sums.get() > 0);
    }
    assert!(caught >= 2, "any two of them are asked");
}

#[test]
fn what_a_worker_has_no_room_for_comes_from_the_disk() {
    holds_once(shape(), async |load| {
        let (documents, (server, workers)) = (put_many(load, 40).await, needed_server(load, 1, 1).await);
        sleep(15 * SECOND).await;
        let all = held_bytes(&workers[0]);
        workers[0].state.lock().memory_kib = Some(all as u64 >> 10);
        inject(&load.library, &workers[0], MachineFault::Kill);
        mend(&load.library, &workers[0]);
        sleep(3 * SECOND).await;
        soon_settled(&server).await;
        sleep(3 * SECOND).await;
        assert!((all / 2..=all * 3 / 4).contains(&held_bytes(&workers[0])), "{} of {all}", held_bytes(&workers[0]));
        read_all(load, &documents).await;
    });
}

#[test]
fn a_worker_lets_go_of_long_documents_that_are_deleted() {
    holds_once(shape(), async |load| {
        let (_, workers) = needed_server(load, 1, 1).await;
        let (before, writer) = (held_bytes(&workers[0]), load.person(Role::Writer).client);
        let documents = put_many(load, 12).await;
        sleep(15 * SECOND).await;
        let bytes = documents.iter().map(Vec::len).sum::<usize>() / load.library.shape.scheme.seats;
        assert!(held_bytes(&workers[0]) > before + bytes);
        for nth in 0..documents.len() {
            writer.delete(name(&nth.to_string())).await.unwrap();
        }
        sleep(15 * SECOND).await;
        assert!(held_bytes(&workers[0]) < before + bytes / 8);
    });
}
