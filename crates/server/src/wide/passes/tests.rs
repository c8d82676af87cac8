use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lanternfold_field::mul;
use lanternfold_protocol::catalog::Class;
use lanternfold_scheme::Settings;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::circle::PIECES_IN_A_STEP;
use super::*;
use crate::scan::Scanner;

/// A disk that takes so long for each step, and may have lost a piece.
struct Disk {
    pieces: BTreeMap<Digest, Bytes>,
    step: Duration,
    lost: Option<Digest>,
    reads: AtomicUsize,
}

impl Rows for Disk {
    async fn pieces(&self, roots: &[Digest], _: &Chores) -> Result<Vec<Bytes>, Refusal> {
        sleep(self.step).await;
        self.reads.fetch_add(roots.len(), Relaxed);
        let piece = |root| (self.lost != Some(root)).then(|| self.pieces[&root].clone()).ok_or(Refusal::Rebuilding);
        roots.iter().copied().map(piece).collect()
    }
}

fn scheme() -> Scheme {
    Scheme::try_from(Settings { slot_bytes: 400, ..Settings::default() }).unwrap()
}

fn disk(rng: &mut StdRng, pieces: usize) -> Disk {
    let mut piece = |_| {
        let length = scheme().lanes * rng.random_range(1..=scheme().answer_bytes());
        (Digest(rng.random()), (0..length).map(|_| rng.random::<u8>()).collect())
    };
    Disk { pieces: (0..pieces).map(&mut piece).collect(), step: Duration::from_millis(1), lost: None, reads: 0.into() }
}

fn some_terms(rng: &mut StdRng, disk: &Disk, part: f64) -> Terms {
    let roots = Vec::from_iter(disk.pieces.keys().filter(|_| rng.random_bool(part)));
    roots.into_iter().map(|&root| (root, (0..scheme().lanes).map(|_| rng.random()).collect())).collect()
}

fn model(disk: &Disk, terms: &Terms) -> Vec<u8> {
    let (lanes, width) = (scheme().lanes, scheme().answer_bytes());
    let mut totals = vec![0; lanes * width];
    for (root, by_lane) in terms {
        let own_width = disk.pieces[root].len() / lanes;
        for (at, &byte) in disk.pieces[root].iter().enumerate() {
            totals[at / own_width * width + at % own_width] ^= mul(by_lane[at / own_width], byte);
        }
    }
    totals
}

/// The query with this number, for this range.
fn asked(account: &Arc<Account>, nth: usize, class: Class, number: u16) -> Asked<'_> {
    Asked { account, range: Range { class, rows: [0; 2], number }, digest: Digest::of(&nth.to_le_bytes()) }
}

/// One call, as a server serves it.
async fn call(passes: &Passes, with: (&Disk, &Work), asked: Asked<'_>, terms: &Terms) -> Result<Vec<u8>, Refusal> {
    match passes.go_on(with, asked).await {
        Some(totals) => totals,
        None => passes.totals(with, asked, terms.clone(), vec![7; 9]).await,
    }
}

#[tokio::test(start_paused = true)]
async fn each_query_gets_its_own_totals_whoever_joins_leaves_or_lacks_a_piece() {
    let (work, mut outcomes) = (Work::new(&Scanner::new(0)), [0; 3]);
    for seed in 0..20 {
        let (mut rng, passes) = (StdRng::seed_from_u64(seed), Passes::new(scheme()));
        let mut disk = disk(&mut rng, 100);
        disk.lost = disk.pieces.keys().nth(50).copied().filter(|_| seed % 4 == 0);
        let (accounts, shared) = ([(); 3].map(|()| Account::own()), (&disk, &work));
        let asks = (0..150).map(|nth| {
            let part = [0.0, 0.3, 0.9, 1.0][rng.random_range(0..4)];
            let (terms, number) = (some_terms(&mut rng, &disk, part), rng.random_range(0..=seed as u16 % 3));
            let asked = asked(&accounts[nth % 3], nth, [Class::Sixteen, Class::SixtyFour][nth % 5 / 4], number);
            let [comes, stays] = [20, 40].map(|most| Duration::from_millis(rng.random_range(0..most)));
            let answer = passes.totals(shared, asked, terms.clone(), vec![7; nth]);
            async move { (terms, sleep(comes).await, timeout(stays, answer).await) }
        });
        for (terms, (), outcome) in join_all(Vec::from_iter(asks)).await {
            match &outcome {
                Ok(Ok(totals)) => assert!(*totals == model(&disk, &terms), "seed {seed}"),
                Ok(Err(_)) => assert!(terms.contains_key(&disk.lost.unwrap()), "seed {seed}"),
                Err(_) => {}
            }
            outcomes[outcome.map_or(2, |outcome| usize::from(outcome.is_err()))] += 1;
        }
        assert!(passes.circles.lock().values().all(|circle| circle.strong_count() == 0));
    }
    assert!(outcomes.iter().all(|&count| count > 20), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn forty_queries_that_come_during_one_pass_take_two() {
    let (mut rng, work, passes) = (StdRng::seed_from_u64(1), Work::new(&Scanner::new(0)), Passes::new(scheme()));
    let (disk, account) = (disk(&mut rng, 40 * PIECES_IN_A_STEP), Account::own());
    let terms = some_terms(&mut rng, &disk, 1.0);
    let ask = async |nth| {
        sleep(Duration::from_millis(nth)).await;
        passes.totals((&disk, &work), asked(&account, 0, Class::Sixteen, 0), terms.clone(), Vec::new()).await
    };
    assert!(join_all((0..40).map(ask)).await == vec![Ok(model(&disk, &terms)); 40]);
    assert!(disk.reads.load(Relaxed) <= 2 * disk.pieces.len());
}

/// A turn takes 10 s. Calls are cut off at any moment, and some callers stay away until their query has been dropped.
#[tokio::test(start_paused = true)]
async fn a_query_that_comes_again_goes_on_to_the_right_totals_and_all_its_memory_comes_back() {
    let (work, account, mut outcomes) = (Work::new(&Scanner::new(0)), Account::own(), [0; 2]);
    for seed in 0..20 {
        let (mut rng, passes) = (StdRng::seed_from_u64(seed), Passes::new(scheme()));
        let disk = disk(&mut rng, 20 * PIECES_IN_A_STEP);
        let lost = disk.pieces.keys().nth(50).copied().filter(|_| seed % 4 == 0);
        let disk = Disk { step: Duration::from_millis(500), lost, ..disk };
        let reader = async |(nth, terms, mut rng): (usize, Terms, StdRng)| {
            let asked = asked(&account, nth, Class::LONG[2 + nth % 3], rng.random_range(0..64));
            for _ in 0..100 {
                let away = if rng.random_bool(0.05) { 30_000 } else { 2000 };
                let [pause, stays] = [away, 6000].map(|most| Duration::from_millis(rng.random_range(0..most)));
                sleep(pause).await;
                passes.expire(0);
                match timeout(stays, call(&passes, (&disk, &work), asked, &terms)).await {
                    Err(_) | Ok(Err(Refusal::TimedOut)) => {}
                    Ok(outcome) => return (terms, outcome),
                }
            }
            panic!("it never ends, with seed {seed}")
        };
        let readers = (0..100)
            .map(|nth| (nth, some_terms(&mut rng, &disk, [0.0, 0.3, 1.0][nth % 7 % 3]), StdRng::from_rng(&mut rng)));
        for (terms, outcome) in join_all(Vec::from_iter(readers.map(reader))).await {
            let is_lost = lost.is_some_and(|lost| terms.contains_key(&lost));
            assert!(
                outcome == if is_lost { Err(Refusal::Rebuilding) } else { Ok(model(&disk, &terms)) },
                "seed {seed}"
            );
            outcomes[usize::from(is_lost)] += 1;
        }
        sleep(2 * READ_PATIENCE).await;
        passes.expire(0);
        assert_eq!(passes.long_kibibytes.available_permits(), LONG_QUERIES_KIB);
    }
    assert!(outcomes.iter().all(|&count| count > 20), "{outcomes:?}");
}

/// Each of a stripe's ranges has some pieces to itself, and most in common with the others. A pass takes five calls.
#[tokio::test(start_paused = true)]
async fn the_ranges_of_a_stripe_read_each_piece_once_and_a_second_reader_adds_less_than_a_pass() {
    for (readers, most_passes) in [(1, 1.1), (2, 1.6)] {
        let (mut rng, work, passes) = (StdRng::seed_from_u64(1), Work::new(&Scanner::new(0)), Passes::new(scheme()));
        let disk = Disk { step: Duration::from_millis(100), ..disk(&mut rng, 200 * PIECES_IN_A_STEP) };
        let (all, account, seats) = (some_terms(&mut rng, &disk, 1.0), Account::own(), scheme().seats);
        let range = async |nth: usize| {
            let mut terms = all.clone();
            terms.retain(|root, _| root.0[9] < 128 || usize::from(root.0[9]) % seats == nth % seats);
            sleep(Duration::from_secs(10) * (nth / seats) as u32).await;
            let (asked, began) = (asked(&account, nth, Class::SixtyFour, (nth % seats) as u16), Instant::now());
            while call(&passes, (&disk, &work), asked, &terms).await == Err(Refusal::TimedOut) {}
            assert!(call(&passes, (&disk, &work), asked, &terms).await == Ok(model(&disk, &terms)));
            assert!(began.elapsed() < Duration::from_secs(22), "{:?}", began.elapsed());
        };
        join_all((0..readers * seats).map(range)).await;
        assert!(disk.reads.load(Relaxed) as f64 <= most_passes * disk.pieces.len() as f64, "{:?}", disk.reads);
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_their_memory_long_queries_are_turned_away_and_short_ones_are_not() {
    let (mut rng, work, passes) = (StdRng::seed_from_u64(1), Work::new(&Scanner::new(0)), Passes::new(scheme()));
    let (disk, account) = (disk(&mut rng, 100), Account::own());
    let terms = some_terms(&mut rng, &disk, 1.0);
    // Each takes 1 KiB for its totals, and 4 for its terms.
    passes.long_kibibytes.forget_permits(LONG_QUERIES_KIB - 12);
    let classes = [Class::SixtyFour, Class::SixtyFour, Class::SixtyFour, Class::Sixteen].into_iter().enumerate();
    let calls = classes.map(|(nth, class)| call(&passes, (&disk, &work), asked(&account, nth, class, 0), &terms));
    let right = || Ok(model(&disk, &terms));
    assert!(join_all(calls).await == [right(), right(), Err(Refusal::Busy), right()]);
    assert_eq!(passes.long_kibibytes.available_permits(), 12, "what was quick is not kept");
}
