//! Names the build, for `--version`, `status` and the metrics.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

const DIGITS: usize = 12;

fn main() {
    let root = fs::canonicalize(Path::new(&env::var("CARGO_MANIFEST_DIR").unwrap()).join("../..")).unwrap();
    let sources = sources(&root);
    sources.iter().for_each(|path| watch(path));
    println!("cargo::rerun-if-env-changed=LANTERNFOLD_COMMIT");
    let given = env::var("LANTERNFOLD_COMMIT").ok().map(|commit| commit.chars().take(DIGITS).collect());
    let commit = given.or_else(|| from_git(&root, &sources)).or_else(|| from_archive(&root));
    let commit = commit.unwrap_or_else(|| {
        let mut hasher = DefaultHasher::new();
        sources.iter().for_each(|path| hash(path, &mut hasher));
        format!("no commit; sources {:08x}", hasher.finish() as u32)
    });
    println!("cargo::rustc-env=LANTERNFOLD_BUILD={} ({commit})", env::var("CARGO_PKG_VERSION").unwrap());
}

/// What the program is made of.
fn sources(root: &Path) -> Vec<PathBuf> {
    let crates = entries(&root.join("crates")).into_iter().map(|folder| folder.join("src"));
    crates.chain([root.join("Cargo.lock")]).collect()
}

fn from_git(root: &Path, sources: &[PathBuf]) -> Option<String> {
    let git = |arguments: &[&str]| {
        let output = Command::new("git").arg("--no-optional-locks").args(arguments).current_dir(root).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    // A tree that was unpacked inside some other repository is not at that one's commit.
    git(&["rev-parse", "--show-cdup"]).filter(String::is_empty)?;
    for file in ["HEAD", "logs/HEAD"] {
        watch(&root.join(git(&["rev-parse", "--git-path", file])?));
    }
    let status = ["status", "--porcelain", "--"].into_iter().chain(sources.iter().filter_map(|path| path.to_str()));
    let is_modified = !git(&status.collect::<Vec<_>>())?.is_empty();
    Some(format!("{:.DIGITS$}{}", git(&["rev-parse", "HEAD"])?, if is_modified { ", modified" } else { "" }))
}

/// `git archive`, and so any forge's download, writes the commit into this file: see `.gitattributes`.
fn from_archive(root: &Path) -> Option<String> {
    watch(&root.join(".commit"));
    let commit = fs::read_to_string(root.join(".commit")).ok()?;
    commit.get(..DIGITS).filter(|digits| digits.chars().all(|digit| digit.is_ascii_hexdigit())).map(String::from)
}

fn hash(path: &Path, hasher: &mut DefaultHasher) {
    fs::read(path).ok().hash(hasher);
    entries(path).iter().for_each(|path| hash(path, hasher));
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

/// Cargo would run this script at every build for a path that does not exist.
fn watch(path: &Path) {
    if path.exists() {
        println!("cargo::rerun-if-changed={}", path.display());
    }
}
