//! A window on a stream, which grows only as far as one record needs.

use std::io::{self, Read};

use memchr::{memchr2, memchr2_iter, memrchr2};

use super::{Fault, RecordError};

/// No document may be longer either.
const MOST_RECORD_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 4 << 20;

pub struct Input<R> {
    reader: R,
    buffer: Vec<u8>,
    at: usize,
    is_all: bool,
    /// The last byte that was passed.
    last: u8,
    /// Of the next byte, counted from 1.
    pub line: u64,
    /// The bytes before it in that line.
    pub column: usize,
}

impl<R: Read> Input<R> {
    pub fn new(reader: R) -> io::Result<Self> {
        let mut input = Self { reader, buffer: Vec::new(), at: 0, is_all: false, last: 0, line: 1, column: 0 };
        input.read_more().map(|()| input)
    }

    /// What has been read and not yet passed.
    pub fn ahead(&self) -> &[u8] {
        &self.buffer[self.at..]
    }

    /// Sees to it that so many bytes lie ahead, or all that there are.
    pub fn look_ahead(&mut self, bytes: usize) -> io::Result<()> {
        if self.ahead().len() < bytes && !self.is_all { self.read_more() } else { Ok(()) }
    }

    /// Gives `parse` ever more of what lies ahead, and tells it whether that is all, until it has enough.
    pub fn parse<T>(
        &mut self,
        mut parse: impl FnMut(&[u8], bool) -> Result<T, Fault>,
    ) -> io::Result<Result<T, RecordError>> {
        loop {
            match parse(self.ahead(), self.is_all) {
                Ok(parsed) => return Ok(Ok(parsed)),
                Err(Fault::Wrong(why)) => return Ok(Err(why)),
                Err(Fault::Incomplete) if self.is_all => return Ok(Err(RecordError::CutOff)),
                Err(Fault::Incomplete) if self.ahead().len() >= MOST_RECORD_BYTES => {
                    return Ok(Err(RecordError::TooLong));
                }
                Err(Fault::Incomplete) => self.read_more()?,
            }
        }
    }

    pub fn pass(&mut self, count: usize) {
        let passed = &self.buffer[self.at..][..count];
        let before = |at: usize| at.checked_sub(1).map_or(self.last, |before| passed[before]);
        let breaks = memchr2_iter(b'\n', b'\r', passed).filter(|&at| (before(at), passed[at]) != (b'\r', b'\n'));
        self.line += breaks.count() as u64;
        self.column = memrchr2(b'\n', b'\r', passed).map_or(self.column + count, |at| count - at - 1);
        self.last = before(count);
        self.at += count;
    }

    /// Passes any of these bytes. Returns whether another follows.
    pub fn pass_any(&mut self, bytes: &[u8]) -> io::Result<bool> {
        self.pass_until(|ahead| ahead.iter().position(|byte| !bytes.contains(byte)))
    }

    /// Up to its line break.
    pub fn pass_line(&mut self) -> io::Result<()> {
        self.pass_until(|ahead| memchr2(b'\n', b'\r', ahead)).map(drop)
    }

    fn pass_until(&mut self, find: impl Fn(&[u8]) -> Option<usize>) -> io::Result<bool> {
        loop {
            let found = find(self.ahead());
            self.pass(found.unwrap_or(self.ahead().len()));
            if found.is_some() || self.is_all {
                return Ok(found.is_some());
            }
            self.read_more()?;
        }
    }

    /// Doubles what lies ahead, so that a long record is parsed only a few times.
    fn read_more(&mut self) -> io::Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.at));
        let wanted = self.buffer.len().max(READ_BYTES);
        self.buffer.reserve_exact(wanted);
        self.is_all = self.reader.by_ref().take(wanted as u64).read_to_end(&mut self.buffer)? < wanted;
        Ok(())
    }
}
