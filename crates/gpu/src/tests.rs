//! The scan against the plain product. They run on the software driver, or with `LANTERNFOLD_TEST_CARD=1` on a card.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_field::mul;
use lanternfold_server::scan::{Resident, Scan, Scannable, Scanner, View};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::geometry::{AHEAD, PAGE, TILE};
use crate::memory::{LARGEST_PASS, Memory};
use crate::shard::{Query, Shard};
use crate::vulkan::Device;
use crate::{CardError, CardScan, CardSettings, Driver};

/// A pause that outlasts any test.
const FOR_GOOD: Duration = Duration::from_secs(3600);

struct Piece(Resident);

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.0
    }
}

/// A shard that changes, as a server has it.
struct Library {
    settings: CardSettings,
    view: Arc<View<Piece>>,
    rng: StdRng,
}

struct Question {
    query: Query<Piece>,
    expected: Vec<u8>,
}

impl Library {
    fn new(lanes: usize, answer_bytes: usize, stripes: usize) -> Self {
        let driver = if std::env::var_os("LANTERNFOLD_TEST_CARD").is_some() { Driver::Card } else { Driver::Software };
        let settings = CardSettings { driver, lanes, answer_bytes, shard_bytes: 0 };
        let mut library = Self { settings, view: Arc::default(), rng: StdRng::seed_from_u64(stripes as u64) };
        library.commit(stripes, 0);
        library
    }

    /// Makes the next snapshot, with so many stripes, of which `replaced` are new besides those that are added.
    fn commit(&mut self, stripes: usize, replaced: usize) {
        let (mut view, widest) = (View::clone(&self.view), self.settings.answer_bytes);
        let changed: Vec<_> = (0..replaced).map(|_| self.rng.random_range(0..stripes)).collect();
        view.resize(stripes);
        for stripe in changed.into_iter().chain(self.view.stripes()..stripes) {
            let width = [64, self.rng.random_range(1..=widest / 64) * 64, widest][self.rng.random_range(0..3)];
            let mut bytes = vec![0; self.settings.lanes * width];
            self.rng.fill_bytes(&mut bytes);
            view.set(stripe, self.rng.random_bool(0.9).then(|| Arc::new(Piece(Resident::new(&bytes)))));
        }
        self.view = Arc::new(view);
    }

    fn question(&mut self) -> Question {
        let lane = |_| (0..=self.view.stripes()).map(|_| self.rng.random()).collect();
        let coefficients = (0..self.settings.lanes).map(lane).collect();
        self.question_with(coefficients)
    }

    fn questions(&mut self, count: usize) -> Vec<Question> {
        (0..count).map(|_| self.question()).collect()
    }

    fn question_with(&self, coefficients: Vec<Vec<u8>>) -> Question {
        let CardSettings { lanes, answer_bytes, .. } = self.settings;
        let mut expected = vec![0; lanes * answer_bytes];
        let pieces = (0..self.view.stripes()).filter_map(|stripe| Some((stripe, self.view.get(stripe)?.0.read())));
        for (stripe, bytes) in pieces {
            for (lane, row) in bytes.chunks(bytes.len() / lanes).enumerate() {
                let sums = expected[lane * answer_bytes..].iter_mut();
                sums.zip(row).for_each(|(sum, &byte)| *sum ^= mul(coefficients[lane][stripe], byte));
            }
        }
        Question { query: Query { view: self.view.clone(), coefficients }, expected }
    }

    /// A card that already holds the newest snapshot.
    fn shard(&self) -> Shard<Piece> {
        let mut shard = Shard::open(&self.settings).unwrap();
        shard.hold(&self.view).unwrap();
        shard
    }

    /// An empty card, none of whose buffers takes more than so many pages.
    fn shard_in_buffers_of(&self, pages: usize) -> Shard<Piece> {
        let mut device = Device::open(self.settings.driver).unwrap();
        device.largest_buffer = (pages * PAGE + AHEAD) * TILE;
        Shard::within(Memory::on(device, &self.settings).unwrap(), &self.settings)
    }

    fn scan(&self) -> CardScan<Piece> {
        CardScan::open(self.settings, &Scanner::new(1)).unwrap()
    }
}

impl Question {
    async fn check(&self, scan: &CardScan<Piece>) {
        let Query { view, coefficients } = &self.query;
        let answer = scan.answer_into(view.clone(), coefficients.clone(), vec![0xa5; self.expected.len()]).await;
        assert!(answer == self.expected, "a wrong answer");
    }
}

async fn check_all(scan: &CardScan<Piece>, questions: &[Question]) {
    join_all(questions.iter().map(|question| question.check(scan))).await;
}

/// Right answers prove nothing of the kernel if the processor gave them.
fn assert_the_card_did_it_all(scan: &CardScan<Piece>) {
    assert_eq!((scan.totals().card_faults, scan.processor_totals().bytes_read), (0, 0));
}

/// One pass, with exactly these queries in it.
fn check_pass(shard: &mut Shard<Piece>, batch: &[Question]) {
    shard.start(&batch.iter().map(|question| &question.query).collect::<Vec<_>>()).unwrap();
    shard.finish().unwrap();
    for (number, question) in batch.iter().enumerate() {
        let mut answer = Vec::new();
        shard.read(number, &shard.expected(&question.query), &mut answer).unwrap();
        assert!(answer == question.expected, "query {number} of {}", batch.len());
    }
}

async fn eventually(mut is_so: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.unwrap();
}

#[tokio::test]
async fn every_product_of_two_bytes_is_right() {
    let (mut library, mut view) = (Library::new(1, 256, 0), View::default());
    view.resize(1);
    view.set(0, Some(Arc::new(Piece(Resident::new(&Vec::from_iter(0..=255))))));
    library.view = Arc::new(view);
    let questions: Vec<_> = (0..=255).map(|coefficient| library.question_with(vec![vec![coefficient]])).collect();
    let scan = library.scan();
    check_all(&scan, &questions).await;
    assert_the_card_did_it_all(&scan);
}

#[test]
fn a_pass_of_any_size_serves_several_snapshots_of_any_shape() {
    // Many narrow pieces cross pages, and a few wide ones cross bands.
    for (lanes, answer_bytes, stripes) in [(3, 320, 900), (7, 64, 300), (6, 43_776, 12), (1, 2112, 1500), (2, 1024, 9)]
    {
        let (mut library, mut questions) = (Library::new(lanes, answer_bytes, stripes), Vec::new());
        for number in 0..LARGEST_PASS {
            questions.push(library.question());
            if number % 2 == 0 {
                library.commit(stripes + 1 - number % 3, 3);
            }
        }
        let mut shard = library.shard();
        for size in [LARGEST_PASS, 1, 2, 3, 4, 5, 6, 7, 9, 31] {
            check_pass(&mut shard, &questions[LARGEST_PASS - size..]);
        }
    }
}

#[tokio::test]
async fn an_empty_shard_answers_with_zeros() {
    let mut library = Library::new(3, 1088, 0);
    let scan = library.scan();
    library.question().check(&scan).await;
    assert_the_card_did_it_all(&scan);
}

#[tokio::test]
async fn stripes_are_added_and_replaced_while_old_snapshots_are_asked() {
    let mut library = Library::new(2, 2112, 100);
    let (scan, oldest) = (library.scan(), library.question());
    for round in 0..12 {
        let earlier = library.questions(3);
        library.commit(100 + 60 * round, 40);
        let (later, view) = (library.questions(3), library.view.clone());
        let commit = async { scan.prepare(view) };
        tokio::join!(check_all(&scan, &earlier), commit, oldest.check(&scan), check_all(&scan, &later));
    }
    assert_the_card_did_it_all(&scan);
}

#[test]
fn the_places_of_dropped_pieces_are_used_again() {
    let mut library = Library::new(1, 2112, 3 * PAGE);
    let mut shard = library.shard();
    let mut replace_half = |shard: &mut Shard<Piece>| {
        library.commit(3 * PAGE, 2 * PAGE);
        check_pass(shard, &[library.question()]);
        shard.memory.bytes()
    };
    let held: Vec<_> = (0..12).map(|_| replace_half(&mut shard)).collect();
    assert!(held[11] < held[0] * 3 / 2, "{held:?}");
}

#[test]
fn a_shard_of_mixed_widths_takes_at_most_a_quarter_more_than_its_bytes() {
    let mut library = Library::new(2, 10 * TILE, 10_000);
    let mut view = View::clone(&library.view);
    // A real library's widths are steps of about a tile or more.
    for stripe in 0..view.stripes() {
        view.set(stripe, Some(Arc::new(Piece(Resident::new(&vec![1; 2 * TILE * (1 + stripe % 10)])))));
    }
    library.view = Arc::new(view);
    let shard = library.shard();
    assert!(shard.memory.bytes() < shard.bytes() * 5 / 4, "{} for {}", shard.memory.bytes(), shard.bytes());
}

#[tokio::test]
async fn cancelled_queries_disturb_no_others_and_let_go_of_their_snapshot() {
    let mut library = Library::new(3, 2112, 300);
    let (scan, cancelled, snapshot) = (library.scan(), library.questions(40), Arc::downgrade(&library.view));
    library.commit(300, 5);
    let kept = library.questions(40);
    let ask = async |(cancelled, kept): (&Question, &Question)| {
        _ = cancelled.check(&scan).now_or_never();
        kept.check(&scan).await;
    };
    join_all(cancelled.iter().zip(&kept).map(ask)).await;
    drop(cancelled);
    eventually(async || snapshot.strong_count() == 0).await;
    assert_the_card_did_it_all(&scan);
}

/// A card on which one bit of the first piece has flipped, and a question that multiplies it by one.
fn flipped_bit() -> (Library, Shard<Piece>, Question) {
    let (mut library, mut view) = (Library::new(2, 2 * TILE, 0), View::default());
    view.resize(50);
    (0..50).for_each(|stripe| view.set(stripe, Some(Arc::new(Piece(Resident::new(&[stripe as u8 + 1; 4 * TILE]))))));
    library.view = Arc::new(view);
    let mut shard = library.shard();
    let flip = |lane, tile: &mut [u8]| {
        tile.fill(1);
        tile[777] ^= u8::from(lane == 1) << 5;
    };
    shard.memory.store(&[0], flip).unwrap();
    let question = library.question_with(vec![vec![1; 50]; 2]);
    (library, shard, question)
}

#[tokio::test]
async fn one_flipped_bit_on_the_card_is_caught_in_the_first_answer_that_it_spoils() {
    let (library, shard, question) = flipped_bit();
    let scan = CardScan::start(shard, library.settings, &Scanner::new(1), FOR_GOOD);
    for _ in 0..3 {
        question.check(&scan).await;
    }
    assert_eq!(scan.totals().card_faults, 1);
}

#[tokio::test]
async fn after_a_fault_the_card_is_filled_afresh_and_used_again() {
    let (library, shard, question) = flipped_bit();
    let scan = CardScan::start(shard, library.settings, &Scanner::new(1), Duration::from_millis(20));
    question.check(&scan).await;
    eventually(async || {
        let before = scan.processor_totals().bytes_read;
        question.check(&scan).await;
        scan.processor_totals().bytes_read == before
    })
    .await;
    assert_eq!(scan.totals().card_faults, 1);
}

#[tokio::test]
async fn a_card_that_is_lost_at_any_step_costs_no_answer() {
    for lists in 0..5 {
        let mut library = Library::new(2, 1088, 60);
        let mut shard = library.shard();
        shard.memory.lose_card_after(lists);
        library.commit(61, 1);
        let scan = CardScan::start(shard, library.settings, &Scanner::new(1), FOR_GOOD);
        check_all(&scan, &library.questions(5 * LARGEST_PASS)).await;
        assert_eq!(scan.totals().card_faults, 1);
    }
}

#[tokio::test]
async fn a_card_that_fills_up_costs_no_answer() {
    let mut library = Library::new(2, 1088, 60);
    let mut shard = library.shard();
    shard.memory.allow_no_more();
    let scan = CardScan::start(shard, library.settings, &Scanner::new(1), FOR_GOOD);
    library.question().check(&scan).await;
    assert_the_card_did_it_all(&scan);
    library.commit(4 * PAGE, 0);
    check_all(&scan, &library.questions(5)).await;
    assert_eq!(scan.totals().card_faults, 1);
}

#[test]
fn a_lane_that_no_buffer_could_hold_is_dealt_out_to_several() {
    let mut library = Library::new(2, 6 * TILE + 320, 2 * PAGE);
    library.settings.shard_bytes = 2 * 7 * TILE * 2 * PAGE;
    for (pages, strips) in [(12, 3), (6, 4), (3, 7)] {
        let mut shard = library.shard_in_buffers_of(pages);
        assert_eq!(shard.memory.strips_in_a_lane(), strips);
        let earlier = library.question();
        library.commit(2 * PAGE, 20);
        check_pass(&mut shard, &[earlier, library.question()]);
    }
}

#[tokio::test]
async fn a_shard_that_outgrows_its_buffers_goes_back_to_the_card() {
    let mut library = Library::new(2, 4 * TILE, 4 * PAGE);
    assert!(matches!(library.shard_in_buffers_of(5).hold(&library.view), Err(CardError::Outgrown)));
    let scan =
        CardScan::start(library.shard_in_buffers_of(5), library.settings, &Scanner::new(1), Duration::from_millis(20));
    let question = library.question();
    eventually(async || {
        question.check(&scan).await;
        scan.totals().card_bytes > 0
    })
    .await;
    assert_eq!(scan.totals().card_faults, 1);
}

#[test]
fn a_card_that_is_too_small_is_refused_at_the_start() {
    let settings = CardSettings { shard_bytes: 1 << 40, ..Library::new(6, 43_776, 0).settings };
    assert!(matches!(CardScan::<Piece>::open(settings, &Scanner::new(1)), Err(CardError::TooSmall { .. })));
}

#[test]
fn a_piece_that_moves_is_held_once_and_one_that_has_two_places_counts_in_both() {
    let mut library = Library::new(2, TILE, 40);
    let (mut shard, before, first) = (library.shard(), library.question(), library.view.clone());
    let (bytes, pieces) = (shard.bytes(), Vec::from_iter(first.pieces().cloned()));
    library.view = Arc::new(pieces.iter().rev().cloned().collect());
    check_pass(&mut shard, &[before, library.question()]);
    assert_eq!(shard.bytes(), bytes);
    library.view = Arc::new(pieces.iter().chain(&pieces).cloned().collect());
    check_pass(&mut shard, &[library.question()]);
}
