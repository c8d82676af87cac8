//! Links the module to a memory that it is given, and that cannot grow.

/// web/room/src/viewer/module.ts makes one of just this size. A colour page that was scanned at 600 dpi takes 106 MiB.
const MEMORY_BYTES: usize = 256 << 20;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_FAMILY").is_ok_and(|family| family == "wasm") {
        let sizes = ["initial", "max"].map(|size| format!("--{size}-memory={MEMORY_BYTES}"));
        for argument in sizes.iter().map(String::as_str).chain(["--import-memory", "--strip-all"]) {
            println!("cargo::rustc-link-arg-cdylib={argument}");
        }
    }
}
