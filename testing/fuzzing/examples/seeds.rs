//! Writes each target's seeds into a folder of its name, below the folder given, and prints the names.

use std::path::PathBuf;

fn main() -> std::io::Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).expect("name a folder"));
    for target in lanternfold_fuzzing::TARGETS {
        std::fs::create_dir_all(corpus.join(target.name))?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            std::fs::write(corpus.join(target.name).join(format!("seed-{number}")), seed)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
