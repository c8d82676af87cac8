//! Whatever the scanner does to share its passes, each answer is the plain sum over its own view.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_field::mul;
use lanternfold_protocol::catalog::Hands;
use lanternfold_server::scan::{PileScan, RUN, RegionScan, Resident, Scan, Scannable, Scanner, View};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

struct Piece(Resident);

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.0
    }
}

/// Successive snapshots of a shard, which share most of their pieces.
struct Shard {
    lanes: usize,
    answer_bytes: usize,
    views: Vec<Arc<View<Piece>>>,
    rng: StdRng,
}

struct Question {
    view: Arc<View<Piece>>,
    coefficients: Vec<Vec<u8>>,
    expected: Vec<u8>,
}

impl Shard {
    fn new(seed: u64, lanes: usize, answer_bytes: usize, most_stripes: usize) -> Self {
        let (mut rng, mut view, mut views) = (StdRng::seed_from_u64(seed), View::default(), Vec::new());
        for snapshot in 0..5 {
            let (old, stripes) = (view.stripes(), rng.random_range(most_stripes / 3..=most_stripes));
            view.resize(stripes);
            for stripe in (0..stripes).filter(|&stripe| stripe >= old || stripe % 37 == snapshot) {
                let width = [64, rng.random_range(1..=answer_bytes / 64) * 64, answer_bytes][rng.random_range(0..3)];
                let mut bytes = vec![0; lanes * width];
                rng.fill_bytes(&mut bytes);
                view.set(stripe, rng.random_bool(0.9).then(|| Arc::new(Piece(Resident::new(&bytes)))));
            }
            views.push(Arc::new(view.clone()));
        }
        views.push(Arc::default());
        Self { lanes, answer_bytes, views, rng }
    }

    fn scanner(&self, threads: usize) -> RegionScan<Piece> {
        RegionScan::new(&Scanner::new(threads), self.lanes, self.answer_bytes)
    }

    fn questions(&mut self, count: usize) -> Vec<Question> {
        let question = |_| {
            let view = self.views[self.rng.random_range(0..self.views.len())].clone();
            let coefficients: Vec<Vec<u8>> =
                (0..self.lanes).map(|_| (0..=view.stripes()).map(|_| self.rng.random()).collect()).collect();
            let mut expected = vec![0; self.lanes * self.answer_bytes];
            for (stripe, piece) in (0..view.stripes()).filter_map(|stripe| Some((stripe, view.get(stripe)?))) {
                let bytes = piece.0.read();
                let lanes = coefficients.iter().zip(bytes.chunks(bytes.len() / self.lanes));
                for ((lane, bytes), expected) in lanes.zip(expected.chunks_mut(self.answer_bytes)) {
                    expected.iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= mul(lane[stripe], byte));
                }
            }
            Question { view, coefficients, expected }
        };
        (0..count).map(question).collect()
    }
}

impl Question {
    async fn check(&self, scanner: &RegionScan<Piece>) {
        let used = vec![0xa5; self.expected.len()];
        let answer = scanner.answer_into(self.view.clone(), self.coefficients.clone(), used).await;
        assert!(answer == self.expected, "a wrong sum");
    }
}

#[tokio::test]
async fn queries_pinned_to_different_snapshots_share_a_pass_on_any_number_of_threads() {
    // Many short pieces cross blocks, and a few long ones cross bands.
    for (seed, (lanes, answer_bytes, stripes)) in
        (0..).zip([(3, 320, 900), (7, 64, 300), (3, 25_024, 30), (1, 12_032, 600), (6, 2112, 2500)])
    {
        let mut shard = Shard::new(seed, lanes, answer_bytes, stripes);
        let questions = shard.questions(40);
        for scanner in [0, 1, 2, 16].map(|threads| shard.scanner(threads)) {
            join_all(questions.iter().map(|question| question.check(&scanner))).await;
        }
    }
}

#[tokio::test]
async fn more_queries_than_fit_a_pass_are_all_answered() {
    let mut shard = Shard::new(7, 3, 128, 600);
    let scanner = shard.scanner(3);
    join_all(shard.questions(700).iter().map(|question| question.check(&scanner))).await;
}

#[tokio::test]
async fn queries_that_come_and_go_in_the_middle_of_a_pass_disturb_no_others() {
    let mut shard = Shard::new(8, 3, 12_032, 700);
    let (scanner, questions) = (shard.scanner(4), shard.questions(24));
    let ask = async |(at, question): (usize, &Question)| {
        for round in 0..12 {
            let mut asking = std::pin::pin!(question.check(&scanner));
            if asking.as_mut().now_or_never().is_some() {
                continue;
            }
            tokio::time::sleep(Duration::from_micros((at * round) as u64 * 30)).await;
            if (at + round) % 3 == 0 {
                asking.await;
            }
        }
    };
    join_all(questions.iter().enumerate().map(ask)).await;
}

#[tokio::test]
async fn a_cancelled_query_lets_go_of_its_snapshot() {
    let mut shard = Shard::new(9, 3, 12_032, 700);
    let (scanner, questions) = (shard.scanner(2), shard.questions(10));
    questions.iter().for_each(|question| _ = question.check(&scanner).now_or_never());
    drop(questions);
    let released = async {
        while shard.views.iter().any(|view| Arc::strong_count(view) > 1) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), released).await.unwrap();
}

#[tokio::test]
async fn a_piece_whose_length_fits_no_lanes_does_not_stop_the_scan() {
    let mut view = View::default();
    view.resize(4);
    for (stripe, length) in [0, 2, 5, 1000].into_iter().enumerate() {
        view.set(stripe, Some(Arc::new(Piece(Resident::new(&vec![1; length])))));
    }
    let answer = RegionScan::new(&Scanner::new(0), 3, 64).answer(Arc::new(view), vec![vec![1; 5]; 3]).await;
    assert_eq!(answer.len(), 3 * 64);
}

#[tokio::test]
async fn nothing_of_a_used_buffer_is_left_where_no_piece_reaches() {
    let mut view = View::default();
    view.resize(1);
    view.set(0, Some(Arc::new(Piece(Resident::new(&[1; 3 * 64])))));
    let answer = RegionScan::new(&Scanner::new(0), 3, 20_000)
        .answer_into(Arc::new(view), vec![vec![1]; 3], vec![7; 60_000])
        .await;
    assert!(answer == [vec![1; 64], vec![0; 20_000 - 64]].concat().repeat(3));
}

#[test]
fn a_view_that_shrinks_and_grows_again_has_lost_the_stripes_between() {
    let mut view = View::default();
    view.resize(300);
    (0..300).for_each(|stripe| view.set(stripe, Some(Arc::new(stripe))));
    let old = view.clone();
    view.resize(10);
    view.resize(300);
    assert_eq!((view.pieces().count(), old.pieces().count()), (10, 300));
}

#[tokio::test]
async fn a_hands_answer_is_the_sum_over_its_own_stripes_while_piles_are_packed_and_change() {
    for (threads, stripes) in [(0, 100), (0, 30_000), (3, 30_000)] {
        let (mut rng, scanner) = (StdRng::seed_from_u64(threads as u64), Scanner::new(threads));
        let (scan, common_scan) = (PileScan::of_hands(&scanner, 2, 256), RegionScan::new(&scanner, 2, 256));
        let (mut newest, mut views) = ([View::default(), View::default()], Vec::new());
        for sizes in [[stripes, 0], [stripes + 13, 300], [stripes * 2 / 3, 200]] {
            for (view, size) in newest.iter_mut().zip(sizes) {
                view.resize(size);
                for place in 0..size {
                    if view.get(place).is_none() || rng.random_bool(0.03) {
                        let mut bytes = [0; 2 * 256];
                        rng.fill_bytes(&mut bytes);
                        view.set(place, rng.random_bool(0.98).then(|| Arc::new(Piece(Resident::new(&bytes)))));
                    }
                }
            }
            let [dealt, common] = views.push_mut(newest.clone().map(Arc::new));
            scan.prepare(dealt);
            common_scan.prepare(common.clone());

            let questions = Vec::from_iter((0..Hands::COUNT).map(|hand| {
                let [view, common] = views[rng.random_range(0..views.len())].clone();
                let hands = Hands { dealt: view.stripes(), common: common.stripes() };
                let own = (0..hands.dealt).filter(|&place| Hands::of_place(place).contains(&hand));
                let own = (0..).zip(own.map(|place| view.get(place)));
                let terms = own.chain((hands.dealt_to_each()..).zip((0..hands.common).map(|place| common.get(place))));
                let lanes = Vec::from_iter((0..2).map(|_| Vec::from_iter((0..=hands.stripes()).map(|_| rng.random()))));
                let mut expected = vec![0; 2 * 256];
                for (nth, piece) in terms.filter_map(|(nth, piece)| Some((nth, piece?))) {
                    let terms =
                        piece.0.read().into_iter().enumerate().map(|(at, byte)| mul(lanes[at / 256][nth], byte));
                    expected.iter_mut().zip(terms).for_each(|(sum, term)| *sum ^= term);
                }
                (hand, common, Question { view, coefficients: lanes, expected })
            }));
            let check = async |(hand, common, it): &(usize, Arc<View<Piece>>, Question)| {
                let answer = scan.answer_hand(&it.view, *hand, (&common_scan, common.clone()), it.coefficients.clone());
                assert!(answer.await == it.expected, "a wrong sum");
            };
            join_all(questions.iter().map(check)).await;
        }
        while scan.packing().is_under_way {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(scan.packing().pieces > 90 * Hands::PILES, stripes > 100);

        // Nothing stays of an index that was dropped, even while the server has no whole view to prepare.
        let piece = Arc::downgrade(newest[0].pieces().next().unwrap());
        drop((newest, views));
        scan.forget_dropped();
        while scan.packing().is_under_way {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!((piece.strong_count(), scan.packing().pieces), (0, 0));
    }
}

#[tokio::test]
async fn an_answer_over_some_runs_is_their_sum_while_they_are_packed_and_change() {
    for threads in [0, 3] {
        let mut rng = StdRng::seed_from_u64(threads as u64);
        let (scan, mut view, mut views) = (PileScan::of_runs(&Scanner::new(threads), 2, 256), View::default(), vec![]);
        for size in [50, 3 * RUN + 13, 4 * RUN, RUN + 1] {
            view.resize(size);
            for place in 0..size {
                if view.get(place).is_none() || rng.random_bool(0.03) {
                    let mut bytes = [0; 2 * 256];
                    rng.fill_bytes(&mut bytes);
                    view.set(place, rng.random_bool(0.98).then(|| Arc::new(Piece(Resident::new(&bytes)))));
                }
            }
            views.push(Arc::new(view.clone()));
            scan.prepare(views.last().unwrap());

            let questions = Vec::from_iter((0..8).map(|_| {
                let (view, mut expected) = (views[rng.random_range(0..views.len())].clone(), vec![0; 2 * 256]);
                let mut by_run = Vec::new();
                for run in 0..5 {
                    let (length, is_covered) = (rng.random_range(0..=RUN), rng.random_bool(0.6));
                    let lanes = Vec::from_iter((0..2).map(|_| Vec::from_iter((0..length).map(|_| rng.random()))));
                    let own =
                        (0..length).filter(|_| is_covered).filter_map(|nth| Some((nth, view.get(run * RUN + nth)?)));
                    for (nth, piece) in own {
                        let terms =
                            piece.0.read().into_iter().enumerate().map(|(at, it)| mul(lanes[at / 256][nth], it));
                        expected.iter_mut().zip(terms).for_each(|(sum, term)| *sum ^= term);
                    }
                    by_run.extend(is_covered.then_some((run, lanes)));
                }
                (view, by_run, expected)
            }));
            let scan = &scan;
            let check = |(view, by_run, expected)| async move {
                assert!(scan.answer_into(&view, by_run, vec![7; 100]).await == expected, "a wrong sum");
            };
            join_all(questions.into_iter().map(check)).await;
        }
        while scan.packing().is_under_way {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert!((RUN * 9 / 10..=RUN).contains(&scan.packing().pieces), "the runs that went leave nothing packed");
    }
}
