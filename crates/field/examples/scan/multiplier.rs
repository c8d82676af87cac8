//! The instructions that a product in 24 planes cannot do without, on registers alone.

use lanternfold_field::Kernel;

/// Does what `products` multiply-adds of single bytes take, with a kernel that this processor has. Does nothing for a
/// kernel without planes.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub fn run(kernel: Kernel, products: usize) {
    // In 24 planes, one instruction serves 8 outputs and `bytes` bytes of rows. A turn of the loop has 12 of them.
    macro_rules! repeat {
        ($bytes:expr, $($line:literal),*) => {
            // SAFETY: the processor has the kernel's instructions, and they touch only registers that a call may.
            unsafe {
                std::arch::asm!(
                    "2:", ".irp n, 0, 1, 2, 3, 4, 5", $($line,)* ".endr", "dec rcx", "jnz 2b", "vzeroupper",
                    inout("rcx") (products / (8 * $bytes) * 24 / 12).max(1) => _,
                    clobber_abi("C"), options(nomem, nostack),
                )
            }
        };
    }
    match kernel {
        Kernel::Gfni => repeat!(
            8 * 64,
            "vgf2p8affineqb zmm8, zmm10, zmm11, 0",
            "vgf2p8affineqb zmm9, zmm10, zmm12, 0",
            "vpternlogq zmm\\n, zmm8, zmm9, 0x96"
        ),
        Kernel::Avx512 => repeat!(
            4 * 64,
            "vpshufb zmm8, zmm10, zmm11",
            "vpshufb zmm9, zmm10, zmm12",
            "vpternlogq zmm\\n, zmm8, zmm9, 0x96"
        ),
        Kernel::Avx2 => repeat!(
            4 * 32,
            "vpshufb ymm8, ymm10, ymm11",
            "vpshufb ymm9, ymm10, ymm12",
            "vpxor ymm8, ymm8, ymm9",
            "vpxor ymm\\n, ymm\\n, ymm8"
        ),
        Kernel::Portable | Kernel::Simd128 => {}
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn run(_: Kernel, _: usize) {}
