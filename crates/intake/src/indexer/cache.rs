//! What was extracted from each document, in a file named for the hash of its bytes. It spares parsing every PDF again
//! after a restart, and holding gigabytes in memory. Any of it can be made anew from the library, so none is synced.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use lanternfold_protocol::trust::Digest;
use lanternfold_text::{FORMAT, Text};

pub struct Cache {
    folder: PathBuf,
    _turn: File,
}

impl Cache {
    /// Fails if another indexer uses the folder.
    pub fn open(folder: &Path) -> io::Result<Self> {
        lanternfold_disk::create_private_folder(folder)?;
        Ok(Self { folder: folder.into(), _turn: lanternfold_disk::claim(folder)? })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// `None` if it is missing, damaged, or from another version.
    pub fn get(&self, content: Digest) -> Option<Text> {
        let file = fs::read(self.folder.join(content.to_string())).ok()?;
        let (body, checksum) = file.split_last_chunk()?;
        let body = body.strip_prefix(&[FORMAT]).filter(|_| crc32fast::hash(body).to_le_bytes() == *checksum)?;
        postcard::from_bytes(body).ok()
    }

    pub fn put(&self, content: Digest, text: &Text) -> io::Result<()> {
        let mut file = postcard::to_extend(text, vec![FORMAT]).expect("a vector grows");
        file.extend(crc32fast::hash(&file).to_le_bytes());
        fs::write(self.folder.join(content.to_string()), file)
    }

    /// Removes all others, so that a removed document's words do not stay here either.
    pub fn keep_only(&self, contents: impl Iterator<Item = Digest>) -> io::Result<()> {
        let kept: HashSet<String> = contents.map(|content| content.to_string()).collect();
        for file in fs::read_dir(&self.folder)? {
            let file = file?;
            if !kept.contains(&*file.file_name().to_string_lossy()) {
                fs::remove_file(file.path())?;
            }
        }
        Ok(())
    }
}
