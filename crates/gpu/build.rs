//! Compiles `kernels/` to SPIR-V.

#[cfg(feature = "vulkan")]
#[path = "src/geometry.rs"]
#[allow(dead_code)]
mod geometry;
#[cfg(feature = "vulkan")]
mod kernels;

fn main() {
    // Cargo runs this again whenever its own sources change, and the kernels are among those.
    println!("cargo::rerun-if-changed=build.rs");
    #[cfg(feature = "vulkan")]
    kernels::compile_all(std::env::var("OUT_DIR").expect("cargo sets it").as_ref());
}
