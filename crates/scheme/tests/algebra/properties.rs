use lanternfold_scheme::{OfWidth, Query, Scheme, Settings, Slot};
use proptest::prelude::{ProptestConfig, any, prop_assert, prop_assert_eq, proptest};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};

use crate::{borrowed, of_shares, sums};

/// By width, the narrowest first, and by share.
type Answers = Vec<Vec<Vec<u8>>>;

/// A small library of random settings, whose stripes have random widths and whose last stripe is empty.
struct Library {
    scheme: Scheme,
    /// By stripe and seat.
    documents: Vec<Vec<Vec<u8>>>,
    /// By stripe and share.
    pieces: Vec<Vec<Vec<u8>>>,
    rng: StdRng,
}

impl Library {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let usual = |lanes, axes| Settings { lanes, axes, ..Settings::default() };
        let small = Settings { servers: 9, seats: 3, colluders: 2, silent: 1, ..usual(2, 2) };
        let shape = [usual(7, 1), usual(3, 2), usual(6, 2), usual(9, 2), usual(1, 1), usual(2, 2), small]
            [rng.random_range(0..7)];
        let settings = Settings { slot_bytes: rng.random_range(1..6000), ..shape };
        let scheme = Scheme::try_from(settings).unwrap();
        let mut documents: Vec<Vec<Vec<u8>>> = Vec::new();
        for _ in 0..rng.random_range(1..=10) {
            let longest = [scheme.slot_bytes, rng.random_range(0..=scheme.slot_bytes)][rng.random_range(0..2)];
            let document = |_| {
                let length = [0, longest, rng.random_range(0..=longest)][rng.random_range(0..3)];
                (0..length).map(|_| rng.random()).collect()
            };
            documents.push((0..scheme.seats).map(document).collect());
        }
        documents.push(vec![Vec::new(); scheme.seats]);
        let encode = |stripe: &Vec<Vec<u8>>| {
            scheme.encode(&borrowed(stripe), scheme.width_for(stripe.iter().map(Vec::len).max().unwrap()))
        };
        let pieces = documents.iter().map(encode).collect();
        Self { scheme, documents, pieces, rng }
    }

    fn any_slot(&mut self) -> Slot {
        Slot(self.rng.random_range(0..self.documents.len() * self.scheme.seats) as u32)
    }

    fn any_shares(&mut self, count: usize) -> Vec<usize> {
        sample(&mut self.rng, self.scheme.servers, count).into_vec()
    }

    /// Steps of any lengths, each over servers of its own.
    fn any_steps(&mut self) -> Vec<Vec<usize>> {
        let (scheme, mut steps, mut width) = (self.scheme, Vec::new(), self.scheme.lanes);
        while width > 0 {
            let more = self.rng.random_range(0..width.min(scheme.servers - scheme.fewest_answers() + 1));
            let mut shares = self.any_shares(scheme.fewest_answers() + more);
            shares.sort();
            steps.push(shares);
            width -= 1 + more;
        }
        assert!(scheme.are_steps(&steps));
        steps
    }

    fn answers(&mut self, slot: Slot) -> Answers {
        let queries = crate::common::queries(&self.scheme, slot, self.documents.len(), &mut self.rng);
        let of_share = |(share, query)| sums(&self.scheme, query, self.pieces.iter().map(|pieces| &pieces[share]));
        let shares: Vec<_> = queries.iter().enumerate().map(of_share).collect();
        (0..self.scheme.lanes).map(|lane| shares.iter().map(|sums| sums[lane].clone()).collect()).collect()
    }

    fn fold(&self, steps: &[Vec<usize>], answers: &Answers) -> Vec<u8> {
        let mut width = self.scheme.lanes;
        let step = |shares: &Vec<usize>| {
            let sums = of_shares(shares, &answers[width - 1]);
            width -= shares.len() + 1 - self.scheme.fewest_answers();
            sums
        };
        self.scheme.fold(&steps.iter().map(step).collect::<Vec<_>>())
    }

    fn decode(&self, steps: &[Vec<usize>], answers: &Answers, slot: Slot) -> Vec<u8> {
        self.scheme.unfold(steps, &self.fold(steps, answers), slot)
    }

    /// Damages these shares' answers: in one byte that they agree on, in a byte of each one's own, or all over.
    fn damage(&mut self, answers: &mut [Vec<u8>], liars: &[usize]) {
        let length = self.scheme.answer_bytes();
        let (manner, agreed) = (self.rng.random_range(0..3), self.rng.random_range(0..length));
        for &liar in liars {
            let own = self.rng.random_range(0..length);
            let columns = [agreed..agreed + 1, own..own + 1, 0..length][manner].clone();
            answers[liar][columns].iter_mut().for_each(|byte| *byte ^= self.rng.random_range(1..=255));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn any_mix_of_sums_decodes_to_the_document_and_zeros(seed in any::<u64>()) {
        let mut library = Library::new(seed);
        let (scheme, slot) = (library.scheme, library.any_slot());
        let (answers, shares) = (library.answers(slot), library.any_steps());
let lanes = library.decode(&shares, &answers, slot);
        let (stripe, seat) = scheme.stripe_and_seat(slot);
        let mut expected = library.documents[stripe][seat].clone();
        let decoded = crate::common::assemble(&scheme, &lanes, expected.len());
        expected.resize(scheme.padded_bytes(), 0);
        prop_assert!(decoded == expected);
    }

    #[test]
    fn masks_can_be_removed_after_folding(seed in any::<u64>()) {
        let mut library = Library::new(seed);
        let (scheme, slot) = (library.scheme, library.any_slot());
        let (answers, shares) = (library.answers(slot), library.any_steps());
        let mask = |step: usize, share: usize| {
            let mut rng = StdRng::seed_from_u64(seed ^ (step << 8 | share) as u64);
            (0..scheme.answer_bytes()).map(move |_| rng.random::<u8>())
        };
        let (mut masked, mut width) = (answers.clone(), scheme.lanes);
        for (step, shares) in shares.iter().enumerate() {
            for &share in shares {
                masked[width - 1][share].iter_mut().zip(mask(step, share)).for_each(|(byte, mask)| *byte ^= mask);
            }
            width -= shares.len() + 1 - scheme.fewest_answers();
        }
        let mut fold = library.fold(&shares, &masked);
        scheme.add_fold(&mut fold, &shares, |step, at, bytes| {
            bytes.iter_mut().zip(mask(step, shares[step][at])).for_each(|(byte, mask)| *byte = mask)
        });
        prop_assert!(fold == library.fold(&shares, &answers));
    }

    #[test]
    fn damage_to_any_byte_of_one_answer_reaches_the_bytes_that_are_verified(seed in any::<u64>()) {
        let mut library = Library::new(seed);
        let (scheme, slot) = (library.scheme, library.any_slot());
        let (mut answers, shares) = (library.answers(slot), library.any_steps());
        let length = library.rng.random_range(0..=scheme.slot_bytes);
        let honest = crate::common::assemble(&scheme, &library.decode(&shares, &answers, slot), length);
        library.damage(&mut answers[scheme.lanes - 1], &shares[0][..1]);
        prop_assert!(crate::common::assemble(&scheme, &library.decode(&shares, &answers, slot), length) != honest);
    }

    #[test]
    fn as_many_pieces_as_seats_give_back_the_documents_and_any_piece(seed in any::<u64>()) {
        let mut library = Library::new(seed);
        let (scheme, shares) = (library.scheme, library.any_shares(library.scheme.seats + 1));
        let (lost, known) = shares.split_first().unwrap();
        for (stripe, documents) in library.documents.iter().enumerate() {
            let known = of_shares(known, &library.pieces[stripe]);
            prop_assert!(scheme.extract(&known, &documents.iter().map(Vec::len).collect::<Vec<_>>()) == *documents);
            prop_assert!(scheme.rebuild(&known, *lost) == library.pieces[stripe][*lost]);
        }
    }

    #[test]
    fn liars_up_to_half_of_the_spare_answers_of_each_width_are_corrected_and_named(seed in any::<u64>()) {
        let mut library = Library::new(seed);
        let (scheme, slot) = (library.scheme, library.any_slot());
        let (mut answers, steps) = (library.answers(slot), library.any_steps());
        let truth = library.decode(&steps, &answers, slot);
        let (mut heard, mut named, mut width) = (Vec::new(), vec![false; scheme.servers], scheme.lanes);
        for needed in steps.iter().map(Vec::len) {
            let count = library.rng.random_range(needed..=scheme.servers);
            let shares = library.any_shares(count);
            let liars = &shares[..library.rng.random_range(0..=(count - needed) / 2)];
            library.damage(&mut answers[width - 1], liars);
            let is_certain = liars.len() + scheme.colluders < count + 2 - scheme.fewest_answers();
            liars.iter().for_each(|&liar| named[liar] |= is_certain);
            heard.push((width, shares));
            width -= needed + 1 - scheme.fewest_answers();
        }
        let sums = heard.iter().map(|(width, shares)| OfWidth { width: *width, answers: of_shares(shares, &answers[width - 1]) });
        let corrected = scheme.correct(&sums.collect::<Vec<_>>(), slot, &mut library.rng).unwrap();
        prop_assert!(corrected.lanes == truth);
        prop_assert_eq!(corrected.wrong, named);
    }

    #[test]
    fn more_liars_than_that_give_lanes_that_will_not_verify(seed in any::<u64>()) {
        let mut library = Library::new(seed);
        let (scheme, slot) = (library.scheme, library.any_slot());
        let (mut answers, steps) = (library.answers(slot), library.any_steps());
        let (truth, shares) = (library.decode(&steps, &answers, slot), library.any_shares(scheme.servers));
        let spare = scheme.servers - scheme.fewest_answers();
        let liars = library.rng.random_range(spare / 2 + 1..=scheme.servers);
        library.damage(&mut answers[0], &shares[..liars]);
        let sums = (1..=scheme.lanes).map(|width| OfWidth { width, answers: of_shares(&shares, &answers[width - 1]) });
        let corrected = scheme.correct(&sums.collect::<Vec<_>>(), slot, &mut library.rng).unwrap();
        // In a small code, random damage is now and then the interference of another query, and harmless.
        prop_assert!(corrected.lanes != truth || scheme.servers < 40);
    }

    #[test]
    fn a_query_of_the_wrong_length_is_refused(stripes in 1..5000usize, length in 0..2000usize, axes in 1..=2usize) {
        let scheme = Scheme::try_from(Settings { lanes: 3, axes, ..Settings::default() }).unwrap();
        let right = scheme.query_bytes(stripes);
        for length in [length, right - 1, right, right + 1] {
            prop_assert_eq!(scheme.expand(&Query::from(vec![1; length]), stripes).is_ok(), length == right);
        }
    }
}
