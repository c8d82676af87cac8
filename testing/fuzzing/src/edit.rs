//! Changes that know the shape of our encoding, in which every length, count, index and kind is a varint.

use lanternfold_protocol::trust::encoding::encode;

/// An edit is its manner, a position of two bytes, and a value.
pub const EDIT_BYTES: usize = 4;

const EDGES: [u64; 12] = [0, 1, 2, 39, 40, 255, 256, 1 << 20, u32::MAX as u64, 1 << 32, u64::MAX - 1, u64::MAX];

/// Two scripts for one place in a message: one makes a number there large, and one makes a list there longer.
pub fn edits_at(position: u8) -> [[u8; EDIT_BYTES]; 2] {
    [[0x80, position, 0, 0x7f], [0x84, position, 0, 0]]
}

/// `bytes` after each of the edits in `script`.
pub fn edited(bytes: &[u8], script: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for &[manner, low, high, value] in script.as_chunks::<EDIT_BYTES>().0.iter().take(16) {
        // Most of a message's structure is near one of its ends.
        let at = match usize::from(u16::from_le_bytes([low, high])) {
            at if manner & 0x80 != 0 => at,
            at if manner & 0x40 != 0 => at % 48,
            at => bytes.len().saturating_sub(at % 48),
        } % (bytes.len() + 1);
        let up_to = |length: usize| at..bytes.len().min(at + length);
        let varint = up_to(1 + bytes[at..].iter().take(9).take_while(|&&byte| byte >= 0x80).count());
        let first = bytes.get(at).copied().unwrap_or_default();
        let (range, replacement) = match manner % 8 {
            0 => (up_to(1), vec![value]),
            1 => (up_to(1), vec![first ^ 1 << (value % 8)]),
            2 => (up_to(1), vec![first.wrapping_add(value % 5).wrapping_sub(2)]),
            3 => (varint, encode(&EDGES[usize::from(value) % EDGES.len()])),
            // Adds an empty item, if a list begins here.
            4 => (up_to(1), [vec![first.wrapping_add(1)], vec![0; 1 + usize::from(value % 6)]].concat()),
            5 => (up_to(value.into()), Vec::new()),
            6 => (up_to(0), bytes[up_to(value.into())].to_vec()),
            // Empties a list, if one begins here and is that long.
            _ => (up_to(1 + usize::from(first) * usize::from(value % 40)), vec![0]),
        };
        bytes.splice(range, replacement);
    }
    bytes
}
