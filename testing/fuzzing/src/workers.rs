//! The link between a server and its workers. Neither end may crash the other, and no worker can have a read go wrong.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use lanternfold_net::transport::{Admitted, Gate};
use lanternfold_protocol::trust::Node;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::{Health, Link, Network, Refusal};
use lanternfold_server::scan::{RegionScan, Scanner};
use lanternfold_worker::Worker;
use lanternfold_worker::messages::Order;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::edited;
use crate::intruders::{read, write};
use crate::library::{FOUNDING, Library};

/// Sees each order, and returns the reply that the server gets.
type Meddler = Arc<dyn Fn(&[u8], Bytes) -> Bytes + Send + Sync>;

/// A real worker, and the way to it.
#[derive(Clone)]
struct Line(Arc<Worker>, Meddler);

/// A worker's orders, from its first until it has summed for the first time.
static SESSION: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let orders = Arc::<Mutex<Vec<Vec<u8>>>>::default();
    let tape = orders.clone();
    serve_with_a_worker(Arc::new(move |order, reply| {
        tape.lock().push(order.into());
        reply
    }));
    let orders = orders.lock();
    let first_sum = orders.iter().position(|order| matches!(decode(order), Ok(Order::Sum(_))));
    orders[..=first_sum.expect("the worker is asked")].into()
});

/// How many of the session's orders come first, and then another.
pub fn orders() -> Vec<Vec<u8>> {
    let is_idle =
        |order: &[u8]| matches!(decode(order), Ok(Order::Update(it)) if it.holdings.iter().all(|it| it.is_empty()));
    let busy = (0..=u8::MAX).zip(&*SESSION).filter(|(_, order)| !is_idle(order));
    busy.map(|(earlier, order)| [&[earlier], &order[..]].concat()).collect()
}

/// A worker gets one order of any bytes, in the middle of a true session.
pub fn order(input: &[u8]) {
    let [earlier, order @ ..] = input else { return };
    let (before, after) = SESSION.split_at(usize::from(*earlier) % SESSION.len());
    lanternfold_protocol::simulate_on_this_thread();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without threads starts").block_on(async {
        let line = Line::new(Arc::new(|_, reply| reply));
        for order in before.iter().map(Vec::as_slice).chain([order]).chain(after.iter().map(Vec::as_slice)) {
            _ = line.call(Bytes::copy_from_slice(order)).await;
        }
    });
}

/// To which kind of order the worker lies, and the edits that make a lie of the truth.
pub fn lies() -> Vec<Vec<u8>> {
    Vec::from([0, 1].map(|kind| vec![kind, 0x41, 1, 0, 0]))
}

/// A worker changes its replies.
pub fn worker(input: &[u8]) {
    let [kind, script @ ..] = input else { return };
    let (kind, script) = (kind % 2, script.to_vec());
    serve_with_a_worker(Arc::new(
        move |order, reply| if order[0] == kind { edited(&reply, &script).into() } else { reply },
    ));
}

fn serve_with_a_worker(meddler: Meddler) {
    Library::with_a_worker(
        Some(Arc::new(Line::new(meddler))),
        |_| {},
        async |library| {
            sleep(Duration::from_secs(3)).await;
            read(library).await.expect("the library serves");
            write(library).await.expect("and takes writes");
        },
    );
}

impl Line {
    fn new(meddler: Meddler) -> Self {
        let open_scan = Box::new(|lanes, width, _| Arc::new(RegionScan::new(&Scanner::new(0), lanes, width)) as _);
        Self(Worker::new(FOUNDING.keys[0].public(), None, Scanner::new(0), open_scan), meddler)
    }
}

impl Network for Line {
    fn link(&self, _: &Node) -> Arc<dyn Link> {
        Arc::new(self.clone())
    }
}

#[async_trait::async_trait]
impl Link for Line {
    async fn call(&self, order: Bytes) -> Result<Bytes, Refusal> {
        let reply = self.0.admit(FOUNDING.keys[0].public(), None)?.call(order.clone()).await?;
        Ok((self.1)(&order, reply))
    }

    fn health(&self) -> Health {
        Health::default()
    }
}
