//! Reading an export's lists, each once it is seen to have its hash.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use lanternfold_protocol::trust::Digest;
use serde::de::DeserializeOwned;
use sha2::{Digest as _, Sha256};

use crate::{COVER, Cover, Document, INDEX};

pub(crate) struct Lists {
    dir: PathBuf,
    /// What the index's hash file says of the other lists. An older export's says nothing.
    vouched: BTreeSet<String>,
}

/// As `sha256sum` writes it.
pub(crate) fn hash_line(hash: Digest, list: &Path) -> String {
    format!("{hash}  {}\n", list.iter().map(|part| part.display()).join("/"))
}

impl Lists {
    pub fn of(dir: &Path) -> Self {
        // Reading the index fails without that file.
        let hashes = fs::read_to_string(dir.join(INDEX).with_added_extension("sha256")).unwrap_or_default();
        let others = hashes.lines().skip(1).filter(|line| !line.is_empty());
        Self { dir: dir.into(), vouched: others.map(|line| format!("{line}\n")).collect() }
    }

    pub fn cover(&self) -> Result<Cover> {
        self.read(COVER)?.pop().context("its cover is empty")
    }

    /// Everybody's, and then each collection's.
    pub fn documents(self) -> Result<impl Iterator<Item = Result<Document>>> {
        let everybodys = self.lines(INDEX.into())?;
        let cover = self.dir.join(COVER).exists().then(|| self.cover()).transpose()?;
        let others = Vec::from_iter(cover.iter().flat_map(Cover::folders)).into_iter().map(move |(id, folder)| {
            anyhow::Ok(self.lines::<Document>(folder.join(INDEX))?.map(move |line| line?.listed_in(id, &folder)))
        });
        Ok(everybodys.chain(others.flatten_ok().map(|line| line?)))
    }

    pub fn read<T: DeserializeOwned>(&self, list: &str) -> Result<Vec<T>> {
        self.lines(list.into())?.collect()
    }

    fn lines<T: DeserializeOwned>(&self, list: PathBuf) -> Result<impl Iterator<Item = Result<T>> + use<T>> {
        let (path, shown) = (self.dir.join(&list), list.display().to_string());
        let (unreadable, mut hash) = (|| format!("cannot read {shown}"), Sha256::new());
        let mut file = BufReader::new(File::open(&path).with_context(unreadable)?);
        let due = fs::read_to_string(path.with_added_extension("sha256"))
            .with_context(|| format!("cannot read {shown}.sha256"))?;
        while let bytes @ [_, ..] = file.fill_buf().with_context(unreadable)? {
            hash.update(bytes);
            file.consume(file.buffer().len());
        }
        let hash = Digest(hash.finalize().into());
        ensure!(due.starts_with(&hash.to_string()), "{shown} does not match {shown}.sha256, so the index is damaged");
        ensure!(
            shown == INDEX || self.vouched.is_empty() || self.vouched.contains(&hash_line(hash, &list)),
            "{shown} does not match {INDEX}.sha256, so it was changed, or is another export's"
        );
        file.rewind().with_context(unreadable)?;
        Ok(file.lines().map(move |line| serde_json::from_str(&line?).with_context(|| format!("cannot use {shown}"))))
    }
}
