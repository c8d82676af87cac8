//! Whose a folder is. A server removes the files that its library does not need, so one wrong path must not give it
//! another library's. The mark is the name of an empty file, which a flipped bit or a torn write leaves as it is.

use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use lanternfold_disk::Disk;
use lanternfold_protocol::trust::PublicKey;

use crate::store::{File, Store};

/// What a folder holds, and which server last used it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The tenant's public key.
    pub library: PublicKey,
    /// The server's key.
    pub server: PublicKey,
}

impl Mark {
    /// Puts this mark on the folder. One that holds anything else is refused untouched.
    ///
    /// Another share's folder is taken: its pieces have the names of ours, and each stays until ours is rebuilt.
    pub async fn put_on(self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let names = disk.list().await?;
        let marks: Vec<_> = names.iter().filter_map(|name| Self::parse(name)).collect();
        if marks == [self] {
            return Ok(());
        }
        let refuse = |why: String| {
            let advice = "nothing was changed. Set `data` in node.toml to this server's own folder, or to an empty one";
            Err(io::Error::new(io::ErrorKind::InvalidData, format!("{why}; {advice}")))
        };
        if let Some(Self { library, .. }) = marks.iter().find(|mark| mark.library != self.library) {
            return refuse(format!("it holds a shard of another library, {library}"));
        }
        let head = Store::open(disk.clone()).await?.1.map(|stored| stored.head);
        let is_used = names.iter().any(|name| File::parse(name).is_some());
        if marks.is_empty() && is_used && !head.is_some_and(|head| head.is_of(&self.library)) {
            return refuse("it holds a shard, and nothing in it shows that to be of this library".into());
        }
        disk.write(vec![(self.to_string(), Bytes::new())]).await?;
        disk.remove(marks.iter().filter(|&&mark| mark != self).map(Self::to_string).collect()).await
    }

    /// The mark that a file of this name is, if any.
    pub fn parse(name: &str) -> Option<Self> {
        let ["library", library, "server", server] = name.split('-').collect::<Vec<_>>()[..] else {
            return None;
        };
        Some(Self { library: library.parse().ok()?, server: server.parse().ok()? })
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "library-{}-server-{}", self.library, self.server)
    }
}
