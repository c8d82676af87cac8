//! What `--version` says of trees that were fetched in different ways.

use std::process::Command;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn the_build_is_named_after_its_commit_with_git_or_without() {
    let script = r#"
        rustc --edition 2024 $ROOT/crates/node/build.rs -o namer
        name() { CARGO_PKG_VERSION=1.2.3 CARGO_MANIFEST_DIR=$1/crates/a $HOME/namer | sed -n 's/.*_BUILD=//p'; }
        mkdir -p tree/crates/a/src; cd tree; echo one >crates/a/src/lib.rs
        cp $ROOT/.gitattributes .; echo '$Format:%H$' >.commit
        git init -q; git add .; git -c user.name=A -c user.email=a@example.org commit -qm One
        git rev-parse --short=12 HEAD
        name .
        mkdir archive copy; git archive HEAD | tar -xC archive; name archive
        cp -r crates .commit copy; name copy
        LANTERNFOLD_COMMIT=$(git rev-parse HEAD) name copy
        echo two | tee crates/a/src/lib.rs >copy/crates/a/src/lib.rs; name .; name copy"#;
    let (home, mut bash) = (tempfile::tempdir().unwrap(), Command::new("bash"));
    bash.args(["-euc", &script.replace("$HOME", home.path().to_str().unwrap())]).current_dir(home.path());
    let output = bash.env("ROOT", ROOT).env_remove("LANTERNFOLD_COMMIT").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let printed = String::from_utf8(output.stdout).unwrap();
    let [commit, clone, archive, copy, given, modified, other_copy] = printed.lines().collect::<Vec<_>>()[..] else {
        panic!("{printed}");
    };
    assert_eq!([clone, archive, given], [&format!("1.2.3 ({commit})"); 3]);
    assert_eq!(modified, format!("1.2.3 ({commit}, modified)"));
    assert!(copy.starts_with("1.2.3 (no commit; sources ") && copy != other_copy, "{copy}");
}

#[test]
fn the_version_names_the_build_and_what_it_speaks() {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternfold")).arg("--version").output().unwrap();
    let expected =
        format!("lanternfold {}\nwire version 11, server's folder 5, library format 4\n", lanternfold_node::BUILD);
    assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
}
