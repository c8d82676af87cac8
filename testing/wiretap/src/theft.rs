//! What a thief gets from a server's machine. Opening keys are in its memory alone, so that is where a coalition, too,
//! has to find its own.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use lanternfold_protocol::trust::{OpeningKey, SealingKey};

/// All the memory that a child of this process can write to, freed or not, with its stacks.
pub fn memory_of(process: u32) -> io::Result<Vec<Vec<u8>>> {
    let (maps, memory) =
        (std::fs::read_to_string(format!("/proc/{process}/maps"))?, File::open(format!("/proc/{process}/mem"))?);
    let read = |line: &str| {
        let (range, _) = line.split_once(" rw")?;
        let (start, end) = range.split_once('-')?;
        let (start, end) = (u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?);
        let mut bytes = vec![0; (end - start) as usize];
        // A heap may have shrunk meanwhile. What is left of it has been read by then.
        _ = memory.read_exact_at(&mut bytes, start);
        Some(bytes)
    };
    Ok(maps.lines().filter_map(read).collect())
}

/// Each file in a folder, and whatever it has in hexadecimal between quotes, as keys are written.
pub fn files_in(folder: &Path) -> io::Result<Vec<Vec<u8>>> {
    let files: Vec<_> = std::fs::read_dir(folder)?.filter_map(|file| std::fs::read(file.ok()?.path()).ok()).collect();
    let quoted = files.iter().flat_map(|file| file.split(|&byte| byte == b'"'));
    let decoded = quoted.filter_map(|text| hex::decode(text).ok()).collect();
    Ok([files, decoded].concat())
}

/// The secret halves of any of the `wanted` keys that lie in `loot`, at a multiple of `alignment`. It assumes nothing of
/// how they are kept: it tries every 32 bytes that look random.
pub fn keys_in<'a>(
    loot: &'a [u8],
    alignment: usize,
    wanted: &'a [SealingKey],
) -> impl Iterator<Item = OpeningKey> + 'a {
    let windows = (0..loot.len()).step_by(alignment).filter_map(|at| loot[at..].first_chunk::<32>());
    windows
        .filter(|window| looks_random(window))
        .map(OpeningKey::from_seed)
        .filter(|key| wanted.contains(&key.public()))
}

/// Text and pointers fail this, and fewer than one key in a million.
fn looks_random(window: &[u8; 32]) -> bool {
    let mut seen = [false; 256];
    let is_new = |byte: &&u8| !std::mem::replace(&mut seen[usize::from(**byte)], true);
    window.iter().filter(|byte| !byte.is_ascii()).count() >= 3 && window.iter().filter(is_new).count() >= 22
}
