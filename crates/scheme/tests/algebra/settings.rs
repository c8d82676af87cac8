use lanternfold_scheme::{Scheme, Settings};
use proptest::prelude::*;

fn with(lanes: usize, axes: usize) -> Settings {
    Settings { lanes, axes, ..Settings::default() }
}

#[test]
fn more_servers_decode_in_fewer_sums() {
    for (lanes, sums) in [(3, [96, 65, 34, 34, 34]), (6, [192, 99, 68, 37, 37]), (9, [288, 164, 102, 71, 40])] {
        let scheme = Scheme::try_from(with(lanes, 2)).unwrap();
        let count = |servers| scheme.steps_for(servers).unwrap().iter().map(|step| step.servers).sum::<usize>();
        assert_eq!([32, 33, 34, 37, 40].map(count), sums);
        assert_eq!(scheme.steps_for(31), None);
    }
}

#[test]
fn every_layout_writes_to_34_of_40_and_decodes_from_fewer() {
    for (settings, fewest) in [(with(7, 1), 28), (with(3, 2), 32), (with(6, 2), 32)] {
        let scheme = Scheme::try_from(settings).unwrap();
        assert_eq!((scheme.fewest_answers(), scheme.write_quorum(), scheme.pin_quorum()), (fewest, 34, 21));
    }
    assert_eq!(Scheme::try_from(Settings::default()).unwrap(), Scheme::default());
}

#[test]
fn a_factored_query_for_400_000_documents_takes_780_bytes_a_share() {
    assert_eq!(Scheme::try_from(with(3, 2)).unwrap().query_bytes(400_000 / 24 + 1), 780);
}

#[test]
fn settings_that_would_break_a_promise_are_refused_with_the_reason() {
    let good = with(3, 2);
    for (bad, reason) in [
        (Settings { colluders: 6, ..good }, "answers are needed"),
        (Settings { seats: 27, ..good }, "answers are needed"),
        (Settings { silent: 9, ..good }, "answers are needed"),
        (Settings { silent: 9, ..with(1, 1) }, "rebuild"),
        (Settings { silent: usize::MAX, ..good }, "must answer"),
        (Settings { colluders: 0, ..good }, "1 to 255"),
        (Settings { servers: 240, ..good }, "256"),
        (Settings { seats: 2, ..good }, "point of its own"),
        (with(1, 3), "one or two axes"),
        (Settings { slot_bytes: 0, ..good }, "slot"),
        (Settings { slot_bytes: (1 << 20) + 1, ..good }, "slot"),
    ] {
        let error = Scheme::try_from(bad).unwrap_err().to_string();
        assert!(error.contains(reason), "{bad:?}: {error}");
    }
}

#[test]
fn settings_are_checked_when_they_are_read_too() {
    assert!(serde_json::from_str::<Scheme>(r#"{"lanes": 30}"#).is_err());
    assert!(serde_json::from_str::<Scheme>(r#"{"lames": 3}"#).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn whatever_is_accepted_has_quorums_that_meet_and_stripes_that_fit(
        (servers, seats, colluders, silent) in (0..80usize, 0..30usize, 0..8usize, 0..12usize),
        (lanes, axes,  slot_bytes) in (0..10usize, 0..4usize,  0..1_100_000usize),
        length in any::<prop::sample::Index>(),
    ) {
        let settings = Settings { servers, seats, colluders, silent, lanes, axes,  slot_bytes };
        let Ok(scheme) = Scheme::try_from(settings) else { return Ok(()) };
        prop_assert!(scheme.fewest_answers() + silent <= servers);
        prop_assert!(scheme.pin_quorum() + scheme.write_quorum() > servers + colluders, "a pin hears an honest holder");
        prop_assert!(scheme.write_quorum() >= seats + silent, "a write can be rebuilt when the outage moves");
        let length = length.index(slot_bytes + 1);
        let width = scheme.width_for(length);
        prop_assert!(0 < width && width <= scheme.answer_bytes() && width * lanes  >= length);
    }
}
