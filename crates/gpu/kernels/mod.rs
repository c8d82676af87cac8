//! The code that runs on the card, and its compilation.
//!
//! A function marked `#[cube]` gets a module of the same name, whose `expand` records what the function does. That is
//! given one argument for each buffer, in the order in which the program binds them.

mod planes;
mod scan;

use std::path::Path;

use cubecl_core::prelude::*;
use cubecl_core::{Compiler, WgpuCompilationOptions};
use cubecl_spirv::{GLCompute, SpirvCompiler};

use crate::geometry::{LARGEST_PACK, TEAM, TEAMS_IN_A_BLOCK};

/// Writes each kernel, and the table of selectors, into `folder`.
pub fn compile_all(folder: &Path) {
    let write = |name: &str, words: Vec<u32>| {
        let bytes: Vec<u8> = words.into_iter().flat_map(u32::to_le_bytes).collect();
        std::fs::write(folder.join(name), bytes).expect("the build's folder is writable");
    };
    write("selectors", planes::selectors());
    write("store.spv", compile(TEAM, store));
    write("add_up.spv", compile(2 * TEAM, add_up));
    for pack in 1..=LARGEST_PACK {
        write(&format!("scan-{pack}.spv"), compile(TEAMS_IN_A_BLOCK * TEAM, |builder| scan(builder, pack)));
    }
}

fn store(builder: &mut KernelBuilder) {
    let (plain, places, tiles) = (input(builder), input(builder), output(builder));
    scan::store::expand(&mut builder.scope, plain, places, tiles);
}

fn scan(builder: &mut KernelBuilder, pack: usize) {
    let (sizes, selectors, pages, labels) = (input(builder), input(builder), input(builder), input(builder));
    let (stripes, coefficients, tiles, parts) = (input(builder), input(builder), input(builder), output(builder));
    scan::scan::expand(&mut builder.scope, sizes, selectors, pages, labels, stripes, coefficients, tiles, parts, pack);
}

fn add_up(builder: &mut KernelBuilder) {
    let (sizes, bands, parts, sums) = (input(builder), input(builder), input(builder), output(builder));
    scan::add_up::expand(&mut builder.scope, sizes, bands, parts, sums);
}

fn input<T: CubePrimitive>(builder: &mut KernelBuilder) -> NativeExpand<Array<T>> {
    builder.input_array(T::as_type(&builder.scope)).into()
}

fn output<T: CubePrimitive>(builder: &mut KernelBuilder) -> NativeExpand<Array<T>> {
    builder.output_array(T::as_type(&builder.scope)).into()
}

/// For Vulkan 1.2 with no extensions, and without checks of bounds.
fn compile(threads_in_a_block: usize, kernel: impl FnOnce(&mut KernelBuilder)) -> Vec<u32> {
    let settings = KernelSettings::default().cube_dim(CubeDim::new_1d(threads_in_a_block as u32)).kernel_name("main");
    let mut builder = KernelBuilder::new();
    settings.address_type.register(&mut builder.scope);
    kernel(&mut builder);

    let mut options = WgpuCompilationOptions { supports_vulkan: true, ..Default::default() };
    options.vulkan.max_spirv_version = (1, 5);
    let addresses = settings.address_type.unsigned_type();
    let compiled = SpirvCompiler::<GLCompute>::default().compile(
        builder.build(settings),
        &options,
        ExecutionMode::Unchecked,
        addresses,
    );
    compiled.expect("the kernel compiles").assembled_module
}
