//! Shows what the real gathering makes of modelled servers, in each scene that is named or else in all.
//!
//!     cargo run --release -p lanternfold-net --example gathering [SCENE...]

#[path = "../tests/fleet/mod.rs"]
mod fleet;
#[path = "../tests/scripted/mod.rs"]
mod scripted;

use fleet::{Figures, SMALL, Scene, stuttering, thin_links};

const SCENES: [(&str, Scene); 10] = [
    ("peak", Scene::PEAK),
    ("healthy", Scene { down: 0, ..Scene::PEAK }),
    ("alike", Scene { down: 0, shape: |_, _, _| {}, ..Scene::PEAK }),
    ("wide-relays", Scene { intake: 1e6, ..Scene::PEAK }),
    ("edge", Scene { rate: 750.0, ..Scene::PEAK }),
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
