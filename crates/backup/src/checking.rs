//! Verifying every byte of every night against the tenant's signature, with no library and no key.

use std::collections::BTreeSet;

use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::stripes::Versions;
use crate::{Backup, Flaw, catalog, volumes};

/// Some of a backup's files are damaged or missing.
#[derive(Debug, thiserror::Error)]
#[error("some of the backup's files are damaged or missing")]
pub struct Damaged(pub BTreeSet<Flaw>);

impl Backup {
    /// Where the catalog of a night cannot be read, what else that night lacks does not show.
    pub async fn check(&self, progress: &ProgressBar) -> Result<(), Damaged> {
        let (needs, folder) = (self.needs(self.numbers()).await, &*self.folder);
        let left_over = Vec::from_iter(self.files().filter(|file| needs.leave_over(file)));
        let counts = [needs.stripes.len(), needs.names.len(), needs.volumes.len(), needs.long.len(), left_over.len()];
        progress.set_length(counts.iter().sum::<usize>() as u64);

        // A stripe's versions share files, which are thus read from the disk once.
        let stripes = needs.stripes.par_iter().map(|(&number, digests)| {
            let versions = Versions::of(folder, needs.scheme, number);
            Vec::from_iter(digests.iter().filter_map(|&digest| versions.read(digest).err()))
        });
        let names = needs.names.par_iter().map(|&digest| catalog::read_blob(folder, digest).err());
        let volumes = needs.volumes.par_iter().map(|(_, it)| volumes::read_volume(folder, &needs.scheme, it).err());
        let long = needs.long.par_iter().map(|&stub| volumes::check_long(folder, &needs.scheme, stub).err());
        let others = names.chain(volumes).chain(long).chain(left_over.par_iter().map(|it| folder.checked(it).err()));
        let flaws = stripes.chain(others.map(Vec::from_iter)).inspect(|_| progress.inc(1));

        let mut flaws: BTreeSet<Flaw> = flaws.flatten_iter().collect();
        flaws.extend(needs.flaws.iter().chain(self.listed.as_ref().err()).cloned());
        if self.numbers().is_empty() {
            flaws.insert(Flaw::Missing(crate::nights::file_of(*self.numbers().start())));
        }
        if flaws.is_empty() { Ok(()) } else { Err(Damaged(flaws)) }
    }
}
