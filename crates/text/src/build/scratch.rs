//! What does not fit in memory: sorted runs in files without names, which go when they are dropped or the process ends.

use std::borrow::Cow;
use std::convert::Infallible;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom};
use std::marker::PhantomData;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use grenad::{ChunkCreator, MergeFunction, Merger, Reader, ReaderCursor, Writer, WriterBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// With these, no table of contents that is read at once grows with its file.
const INDEX_LEVELS: u8 = 2;
/// More runs are merged into one, so that few files are open.
const MOST_RUNS: usize = 128;

/// Where a builder works.
#[derive(Clone)]
pub struct Scratch {
    /// Its files hold the documents' words, unsealed.
    pub folder: PathBuf,
    /// About how many bytes of each kind are gathered before they are written out.
    pub memory: usize,
}

/// Takes values in any order. No two may have one key.
pub struct Sorter<V> {
    sorter: grenad::Sorter<EndToEnd, Scratch>,
    scratch: Scratch,
    values: PhantomData<fn(V)>,
}

/// Values in the order of their keys.
#[derive(Clone)]
pub struct Table<V>(ReaderCursor<Shared>, PhantomData<fn() -> V>);

/// Byte strings that grow run by run.
pub struct Runs {
    scratch: Scratch,
    runs: Vec<ReaderCursor<Shared>>,
}

/// A file in which each clone has a position of its own.
#[derive(Clone)]
struct Shared {
    file: Arc<Mutex<File>>,
    position: u64,
}

struct EndToEnd;

impl Read for Shared {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let mut file = self.file.lock().expect("reading does not panic");
        file.seek(SeekFrom::Start(self.position))?;
        file.read(bytes).inspect(|&count| self.position += count as u64)
    }
}

impl Seek for Shared {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = match to {
            SeekFrom::Start(position) => position,
            SeekFrom::Current(step) => self.position.saturating_add_signed(step),
            SeekFrom::End(_) => self.file.lock().expect("reading does not panic").seek(to)?,
        };
        Ok(self.position)
    }
}

impl MergeFunction for EndToEnd {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        Ok(if let [only] = values { only.clone() } else { values.concat().into() })
    }
}

impl ChunkCreator for Scratch {
    type Chunk = File;
    type Error = io::Error;

    fn create(&self) -> io::Result<File> {
        self.file()
    }
}

impl Scratch {
    /// The usual [`Self::memory`], with which a build stays within about 1 GB.
    pub const MEMORY: usize = 128 << 20;

    pub(crate) fn file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.folder)
    }

    pub(crate) fn sorter<V>(&self) -> Sorter<V> {
        let mut builder = grenad::Sorter::builder(EndToEnd).chunk_creator(self.clone());
        builder.dump_threshold(self.memory).max_nb_chunks(MOST_RUNS).index_levels(INDEX_LEVELS);
        Sorter { sorter: builder.build(), scratch: self.clone(), values: PhantomData }
    }

    pub(crate) fn runs(&self) -> Runs {
        Runs { scratch: self.clone(), runs: Vec::new() }
    }

    fn written(
        &self,
        write: impl FnOnce(&mut Writer<BufWriter<File>>) -> io::Result<()>,
    ) -> io::Result<ReaderCursor<Shared>> {
        let mut writer = WriterBuilder::new().index_levels(INDEX_LEVELS).build(BufWriter::new(self.file()?));
        write(&mut writer)?;
        cursor(writer.into_inner()?.into_inner()?)
    }
}

fn cursor(file: File) -> io::Result<ReaderCursor<Shared>> {
    let file = Shared { file: Arc::new(file.into()), position: 0 };
    Reader::new(file).and_then(Reader::into_cursor).map_err(io::Error::other)
}

impl<V: Serialize> Sorter<V> {
    pub fn insert(&mut self, key: &[&[u8]], value: &V) -> io::Result<()> {
        let value = postcard::to_stdvec(value).expect("a vector grows");
        self.sorter.insert(key.concat(), value).map_err(io::Error::other)
    }

    pub fn finish(self) -> io::Result<Table<V>> {
        let write = |writer: &mut _| self.sorter.write_into_stream_writer(writer).map_err(io::Error::other);
        Ok(Table(self.scratch.written(write)?, PhantomData))
    }
}

impl<V: DeserializeOwned> Table<V> {
    pub fn write(&self, to: &mut File) -> io::Result<()> {
        let from = Shared { position: 0, ..self.0.get_ref().clone() };
        io::copy(&mut BufReader::with_capacity(1 << 18, from), to).map(drop)
    }

    /// The inverse of [`Self::write`].
    pub fn open(file: File) -> io::Result<Self> {
        Ok(Self(cursor(file)?, PhantomData))
    }

    /// A copy with what `revise` makes of each value, under the same keys.
    pub fn revised(&self, scratch: &Scratch, revise: impl Fn(V) -> Option<V>) -> io::Result<Self>
    where
        V: Serialize,
    {
        let mut old = self.0.clone();
        old.reset();
        let write = |writer: &mut Writer<_>| {
            while let Some((key, value)) = old.move_on_next().map_err(io::Error::other)? {
                if let Some(value) = revise(postcard::from_bytes(value).map_err(io::Error::other)?) {
                    writer.insert(key, postcard::to_stdvec(&value).expect("a vector grows"))?;
                }
            }
            Ok(())
        };
        Ok(Self(scratch.written(write)?, PhantomData))
    }

    /// Those whose keys begin so.
    pub fn under(&mut self, prefix: Vec<u8>) -> impl Iterator<Item = io::Result<V>> {
        let mut is_first = true;
        let next = move || {
            let entry = if std::mem::take(&mut is_first) {
                self.0.reset();
                self.0.move_on_key_greater_than_or_equal_to(&prefix)
            } else {
                self.0.move_on_next()
            };
            let entry = entry.map(|entry| entry.filter(|(key, _)| key.starts_with(&prefix))).transpose()?;
            Some(entry.map_err(io::Error::other).and_then(|it| postcard::from_bytes(it.1).map_err(io::Error::other)))
        };
        std::iter::from_fn(next).fuse()
    }
}

impl Runs {
    /// The keys ascend.
    pub fn push(&mut self, mut run: impl Iterator<Item = (u64, impl AsRef<[u8]>)>) -> io::Result<()> {
        if self.runs.len() == MOST_RUNS {
            let mut all = Self { runs: std::mem::take(&mut self.runs), ..self.scratch.runs() }.merged()?;
            self.runs.push(self.scratch.written(|writer| {
                all.try_for_each(|entry| entry.and_then(|(key, bytes)| writer.insert(key.to_be_bytes(), bytes)))
            })?);
        }
        let write = |writer: &mut Writer<_>| run.try_for_each(|(key, bytes)| writer.insert(key.to_be_bytes(), bytes));
        self.runs.push(self.scratch.written(write)?);
        Ok(())
    }

    /// Each key once, with what the runs have for it end to end, the earliest first.
    pub fn merged(self) -> io::Result<impl Iterator<Item = io::Result<(u64, Vec<u8>)>>> {
        let mut merger = Merger::builder(EndToEnd);
        merger.extend(self.runs);
        let mut merged = merger.build().into_stream_merger_iter().map_err(io::Error::other)?;
        let owned = |(key, bytes): (&[u8], &[u8])| (u64::from_be_bytes(key.as_chunks().0[0]), bytes.to_vec());
        Ok(std::iter::from_fn(move || merged.next().map(|it| it.map(owned)).map_err(io::Error::other).transpose()))
    }
}
