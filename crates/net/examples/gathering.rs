//! Shows what the real gathering makes of modelled servers, in each scene that is named or else in all.
//!
//!     cargo run --release -p lanternfold-net --example gathering [SCENE...]

#[path = "../tests/fleet/mod.rs"]
mod fleet;
#[path = "../tests/scripted/mod.rs"]
mod scripted;

use fleet::{Figures, SMALL, Scene, half_a_link, stuttering, thin_links, with_workers};
use lanternfold_protocol::queries::Span;

const FULL: Scene = Scene {
    relays: 72,
    shape: half_a_link,
    passes: [60.0, 70.0, 82.0, 96.0, 112.0, 128.0, 144.0, 160.0, 176.0],
    ..Scene::PEAK
};
/// What fills is the servers' links to their workers, and they count that as their own time.
const WORKERS: Scene = Scene {
    rate: 1000.0,
    seconds: 10.0,
    passes: [40.0, 48.0, 56.0, 64.0, 72.0, 80.0, 88.0, 96.0, 104.0],
    shape: with_workers,
    ..FULL
};
/// The sets of 60 searches a second.
const SETS: Scene =
    Scene { rate: 360.0, passes: [170.0, 200.0, 230.0, 260.0, 290.0, 320.0, 350.0, 380.0, 410.0], ..FULL };

const SCENES: [(&str, Scene); 16] = [
    ("peak", Scene::PEAK),
    ("healthy", Scene { down: 0, ..Scene::PEAK }),
    ("alike", Scene { down: 0, shape: |_, _, _| {}, ..Scene::PEAK }),
    ("wide-relays", Scene { intake: 1e6, ..Scene::PEAK }),
    ("edge", Scene { rate: 750.0, ..Scene::PEAK }),
    ("full-untold", FULL),
    ("full", Scene { others_mb: Some(97.0), ..FULL }),
    ("sets-as-plain", SETS),
    ("sets", Scene { span: Span::Hands(0), others_mb: Some(118.0), ..SETS }),
    ("workers-untold", WORKERS),
    ("workers", Scene { others_mb: Some(0.0), ..WORKERS }),
    ("small", Scene { passes: SMALL, ..Scene::PEAK }),
    ("calm", Scene::CALM),
    ("thin", Scene { shape: thin_links, ..Scene::CALM }),
    ("stutter", Scene { down: 0, shape: stuttering, ..Scene::CALM }),
    ("stutter-down", Scene { shape: stuttering, ..Scene::CALM }),
];

fn main() {
    let wanted = Vec::from_iter(std::env::args().skip(1));
    println!("scene,seed,p50_ms,p99_ms,megabytes,scans,lag_ms");
    for (name, scene) in SCENES.into_iter().filter(|(name, _)| wanted.is_empty() || wanted.iter().any(|it| it == name))
    {
        for (seed, run) in [1, 2, 3].map(|seed| (seed, std::thread::spawn(move || scene.run(seed)))) {
            let Figures { median_ms, p99_ms, megabytes, scans, lag_ms } = run.join().expect("no run panics");
            println!("{name},{seed},{median_ms:.0},{p99_ms:.0},{megabytes:.1},{scans:.1},{lag_ms}");
        }
    }
}
