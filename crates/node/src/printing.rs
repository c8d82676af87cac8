//! The standard macros for printing, as a command needs them. A crate takes these in their place with
//! `#[macro_use(eprint, eprintln, print, println)] extern crate lanternfold_node`, so that no call can be overlooked.
//!
//! The standard ones end the process, half way through its work, if the log's disk is full or a pipe is no longer read. And they
//! pass on the control characters in other people's words, which a terminal obeys.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::OnceLock;

static LOST: OnceLock<io::Error> = OnceLock::new();

/// Writes to standard error, if that can be done.
pub fn remark(words: Arguments) {
    _ = io::stderr().write_all(plain(words).as_bytes());
}

/// Writes to standard output. See [`lost_output`].
pub fn output(words: Arguments) {
    // Whoever has closed a pipe has seen enough.
    if let Err(error) = io::stdout().write_all(plain(words).as_bytes())
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        _ = LOST.set(error);
    }
}

/// Why some output could not be written, if any could not. The command must then not end in success.
pub fn lost_output() -> Option<&'static io::Error> {
    LOST.get()
}

fn plain(words: Arguments) -> String {
    let mut plain = String::new();
    for c in words.to_string().chars() {
        if c.is_control() && !"\n\t".contains(c) { plain.extend(c.escape_debug()) } else { plain.push(c) }
    }
    plain
}

/// See [`printing`](crate::printing).
#[macro_export]
macro_rules! eprint {
    ($($words:tt)+) => { $crate::printing::remark(format_args!($($words)+)) };
}

/// See [`printing`](crate::printing).
#[macro_export]
macro_rules! eprintln {
    () => { $crate::eprint!("\n") };
    ($($words:tt)+) => { $crate::eprint!("{}\n", format_args!($($words)+)) };
}

/// See [`printing`](crate::printing).
#[macro_export]
macro_rules! print {
    ($($words:tt)+) => { $crate::printing::output(format_args!($($words)+)) };
}

/// See [`printing`](crate::printing).
#[macro_export]
macro_rules! println {
    () => { $crate::print!("\n") };
    ($($words:tt)+) => { $crate::print!("{}\n", format_args!($($words)+)) };
}
