//! The packed scan against a model: plain bytes and a plain product, under writes, deletions, old snapshots and changing widths.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_field::Kernel;
use lanternfold_server::scan::{RegionScan, Resident, Scan, Scannable, Scanner, View};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::task::JoinSet;

const LANES: usize = 2;
/// With several threads, that is two bands.
const WIDEST: usize = 1280;

struct Piece {
    resident: Resident,
    /// The model's copy.
    plain: Vec<u8>,
}

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.resident
    }
}

struct Shard {
    scan: Arc<RegionScan<Piece>>,
    view: View<Piece>,
    /// Oldest first.
    retained: VecDeque<Arc<View<Piece>>>,
    rng: StdRng,
}

impl Shard {
    fn new(seed: u64, threads: usize) -> Self {
        let scan = Arc::new(RegionScan::new(&Scanner::new(threads), LANES, WIDEST));
        Self { scan, view: View::default(), retained: VecDeque::new(), rng: StdRng::seed_from_u64(seed) }
    }

    fn write(&mut self, stripe: usize, width: usize) {
        let mut plain = vec![0; LANES * width];
        self.rng.fill_bytes(&mut plain);
        self.view.set(stripe, Some(Arc::new(Piece { resident: Resident::new(&plain), plain })));
    }

    fn grow(&mut self, stripes: usize, mut width: impl FnMut(&mut StdRng) -> usize) {
        let before = self.view.stripes();
        self.view.resize(before + stripes);
        for stripe in before..before + stripes {
            let width = width(&mut self.rng);
            self.write(stripe, width);
        }
    }

    fn commit(&mut self, retained: usize) {
        self.retained.push_back(Arc::new(self.view.clone()));
        self.retained.drain(..self.retained.len().saturating_sub(retained));
        self.scan.prepare(self.retained.back().unwrap().clone());
    }

    fn change_at_random(&mut self) {
        let stripes = self.view.stripes();
        let many = [1, 3, 20, stripes][self.rng.random_range(0..4)].min(stripes);
        let chosen = Vec::from_iter((0..many).map(|_| self.rng.random_range(0..stripes)));
        let more = self.rng.random_range(1..300);
        match self.rng.random_range(0..8) {
            0 | 1 if stripes < 900 => self.grow(more, any_width),
            2 => self.view.resize(stripes - more.min(stripes / 2)),
            3 => chosen.iter().for_each(|&stripe| self.view.set(stripe, None)),
            // The same piece may come to lie in two stripes, or move.
            4 => chosen.chunks_exact(2).for_each(|pair| self.view.set(pair[0], self.view.get(pair[1]).cloned())),
            5 if let Some(earlier) = self.retained.front() => self.view = View::clone(earlier),
            _ => {
                for stripe in chosen {
                    let width = any_width(&mut self.rng);
                    self.write(stripe, width);
                }
            }
        }
    }

    /// Asks over one of the retained views, and reads some of its pieces back.
    fn check(&mut self) -> impl Future<Output = ()> + use<> {
        let view = self.retained[self.rng.random_range(0..self.retained.len())].clone();
        let mut coefficients = vec![vec![0; view.stripes()]; LANES];
        coefficients.iter_mut().for_each(|lane| self.rng.fill_bytes(lane));
        let (scan, first) = (self.scan.clone(), self.rng.random_range(0..20));
        async move {
            let answer = scan.answer_into(view.clone(), coefficients.clone(), vec![0xa5; LANES * WIDEST]).await;
            let mut expected = vec![0; LANES * WIDEST];
            for (lane, sum) in expected.chunks_mut(WIDEST).enumerate() {
                let row = |stripe| view.get(stripe).and_then(|it| it.plain.chunks(it.plain.len() / LANES).nth(lane));
                let rows = Vec::from_iter((0..view.stripes()).map(|stripe| row(stripe).unwrap_or_default()));
                Kernel::chosen().multiply_add(&coefficients[lane], &rows, &mut [sum]);
            }
            assert!(answer == expected, "a wrong sum");
            assert!(view.pieces().skip(first).step_by(20).all(|it| it.resident.read() == it.plain), "a wrong piece");
        }
    }

    /// Returns the bytes of the newest view, once packing has ended.
    async fn settle(&self) -> usize {
        while self.scan.packing().is_under_way {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        self.view.pieces().map(|piece| piece.plain.len()).sum()
    }

    /// The bytes that a query over the newest view reads.
    async fn cost(&self) -> usize {
        let before = self.scan.totals().bytes_read;
        self.scan.answer(self.retained.back().unwrap().clone(), Vec::new()).await;
        (self.scan.totals().bytes_read - before) as usize
    }
}

fn any_width(rng: &mut StdRng) -> usize {
    match rng.random_range(0..10) {
        0..4 => WIDEST,
        4..6 => rng.random_range(1100..=WIDEST),
        6..9 => rng.random_range(240..=256),
        _ => rng.random_range(1..=WIDEST),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn answers_and_pieces_stay_right_while_the_packs_follow_any_changes() {
    for seed in 0..12 {
        println!("seed {seed}");
        let (mut shard, mut asking, mut most_packed) = (Shard::new(seed, seed as usize % 4), JoinSet::new(), 0);
        shard.grow(500, any_width);
        for _ in 0..60 {
            shard.change_at_random();
            shard.commit(6);
            for _ in 0..shard.rng.random_range(0..8) {
                let asked = asking.spawn(shard.check());
                if shard.rng.random_bool(0.1) {
                    asked.abort();
                }
            }
            while asking.len() > 12 {
                assert!(!asking.join_next().await.unwrap().is_err_and(|error| error.is_panic()));
            }
            if shard.rng.random_bool(0.2) {
                let (bytes, packing) = (shard.settle().await, shard.scan.packing());
                assert!(packing.bytes * 100 <= bytes * 118, "{packing:?} for {bytes} bytes");
                most_packed = most_packed.max(packing.pieces);
            }
        }
        while let Some(outcome) = asking.join_next().await {
            assert!(!outcome.is_err_and(|error| error.is_panic()));
        }
        assert!(most_packed >= 96, "only {most_packed} pieces were ever packed");
    }
}

#[tokio::test]
async fn steady_writes_leave_a_shard_as_well_packed_as_it_began() {
    let mut shard = Shard::new(1, 2);
    shard.grow(10 * 96, |_| WIDEST);
    for _ in 0..200 {
        shard.commit(20);
        let stripe = shard.rng.random_range(0..shard.view.stripes());
        shard.write(stripe, WIDEST);
    }
    shard.commit(20);
    let bytes = shard.settle().await;
    assert_eq!((shard.scan.packing().pieces, shard.cost().await), (10 * 96, bytes));
}

#[tokio::test]
async fn mixed_widths_are_packed_too_and_deletions_give_the_room_back() {
    let mut shard = Shard::new(2, 2);
    shard.grow(6000, |rng| rng.random_range(WIDEST / 2..=WIDEST));
    for kept in [1, 2, 6, 6000] {
        (0..6000).filter(|stripe| stripe % kept != 0).for_each(|stripe| shard.view.set(stripe, None));
        shard.commit(1);
        let (bytes, pieces) = (shard.settle().await, shard.view.pieces().count());
        assert!(shard.cost().await * 100 <= bytes * 118);
        assert!(shard.scan.packing().pieces >= pieces * 7 / 10, "{:?} of {pieces}", shard.scan.packing());
    }
    assert_eq!(shard.scan.packing().bytes, 0);
}

#[tokio::test]
async fn a_query_for_an_old_snapshot_moves_nothing_and_pays_only_for_what_differs() {
    let mut shard = Shard::new(3, 2);
    shard.grow(4 * 96, |_| WIDEST);
    shard.commit(2);
    shard.settle().await;
    (0..50).for_each(|stripe| shard.write(stripe * 7, WIDEST));
    shard.commit(2);
    let (bytes, before) = (shard.settle().await, shard.scan.totals().bytes_read);
    shard.scan.answer(shard.retained[0].clone(), Vec::new()).await;
    assert_eq!((shard.scan.totals().bytes_read - before) as usize, bytes + 50 * LANES * WIDEST);
    assert_eq!(shard.cost().await, bytes);
}

#[tokio::test]
async fn packs_keep_no_piece_alive_and_a_piece_outlives_its_scan() {
    let mut shard = Shard::new(4, 1);
    shard.grow(96, |_| WIDEST);
    shard.commit(1);
    shard.settle().await;
    assert_eq!(shard.scan.packing().pieces, 96);
    let kept = shard.view.get(5).unwrap().clone();
    let Shard { scan, view, retained, .. } = shard;
    drop((view, retained));
    while Arc::strong_count(&kept) > 1 {
        tokio::task::yield_now().await;
    }
    drop(scan);
    assert!(kept.resident.read() == kept.plain);
}

/// A server takes such a handle under its inventory's lock, and reads it afterwards.
#[tokio::test]
async fn bytes_can_be_read_after_their_piece_has_gone_and_its_slot_was_given_away() {
    let mut shard = Shard::new(5, 0);
    shard.grow(96, |_| WIDEST);
    shard.commit(1);
    let handles = Vec::from_iter(shard.view.pieces().map(|piece| (piece.resident.clone(), piece.plain.clone())));
    shard.write(5, WIDEST);
    shard.commit(1);
    assert!(handles[5].0.read() == handles[5].1, "a slot that was written again");
    shard.view.resize(0);
    shard.commit(1);
    assert!(handles.iter().all(|(resident, plain)| resident.read() == plain), "a pack that was dropped");
}

/// As in a server that has been away, and has no whole view until it has fetched what was written meanwhile.
#[tokio::test]
async fn packs_give_up_dropped_pieces_without_a_new_view() {
    for threads in [0, 2] {
        let mut shard = Shard::new(6, threads);
        shard.grow(6 * 96, |_| WIDEST);
        shard.commit(1);
        shard.settle().await;
        (0..6 * 96).filter(|stripe| stripe % 3 != 0).for_each(|stripe| shard.view.set(stripe, None));
        shard.retained = [Arc::new(shard.view.clone())].into();
        // The packer's thread may not have ended yet.
        let freed = async {
            while shard.scan.packing().bytes > shard.settle().await {
                shard.scan.forget_dropped();
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), freed).await.expect("the packs shrink");
        shard.settle().await;
        assert_eq!(shard.scan.packing().pieces, 2 * 96);
        shard.check().await;
    }
}

/// As when a thief's commit puts a document's stripe among the blocks, at a server whose workers hold the documents.
#[test]
fn a_piece_that_was_left_on_disk_is_passed_over() {
    struct Perhaps(Option<Resident>);
    impl Scannable for Perhaps {
        fn lanes(&self) -> &Resident {
            self.0.as_ref().unwrap()
        }

        fn is_in_memory(&self) -> bool {
            self.0.is_some()
        }
    }
    let scan = RegionScan::new(&Scanner::new(0), LANES, WIDEST);
    let piece = |stripe| Arc::new(Perhaps((stripe != 7).then(|| Resident::new(&[1; LANES * WIDEST]))));
    scan.prepare(Arc::new((0..97).map(piece).collect()));
    assert_eq!(scan.packing().pieces, 96);
}
