//! All that some nights are made of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanternfold_protocol::catalog::{Coded, Stub};
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;

use crate::catalog::{self, CATALOG, Catalogs};
use crate::folder::name_of;
use crate::nights::{self, NIGHTS};
use crate::stripes::{self, STRIPES};
use crate::volumes::{self, LONG, VOLUMES};
use crate::{Backup, Flaw};

#[derive(Default)]
pub struct Needs {
    pub scheme: Scheme,
    /// The blobs that have the names.
    pub names: BTreeSet<Digest>,
    /// The versions of each stripe.
    pub stripes: BTreeMap<u32, BTreeSet<Digest>>,
    /// By their roots.
    pub volumes: BTreeMap<Digest, Coded>,
    pub long: BTreeSet<Stub>,
    /// Every file but those of the stripes.
    files: BTreeSet<String>,
    /// Why the needs of some nights are not known.
    pub flaws: BTreeSet<Flaw>,
}

impl Backup {
    pub(crate) async fn needs(&self, numbers: RangeInclusive<u64>) -> Needs {
        let mut needs = Needs::default();
        for number in numbers {
            needs.files.insert(nights::file_of(number));
            if let Err(flaw) = self.add_needs(number, &mut needs).await {
                needs.flaws.insert(flaw);
            }
        }
        needs.files.extend(needs.names.iter().map(|&digest| catalog::file_of(digest)));
        needs.files.extend(needs.volumes.values().map(volumes::file_of_volume));
        needs.files.extend(needs.long.iter().map(|&stub| volumes::file_of_long(stub)));
        needs
    }

    async fn add_needs(&self, number: u64, needs: &mut Needs) -> Result<(), Flaw> {
        let (night, catalogs) = (self.night(number)?, Catalogs::new(&self.folder, None));
        let Ok(outline) = catalogs.outline_of(night.head.id).await else {
            let flaw = catalogs.failure.into_inner().and_then(|failure| failure.downcast().ok());
            return Err(flaw.unwrap_or(Flaw::Damaged(nights::file_of(number))));
        };
        needs.scheme = night.roster.scheme;
        needs.files.extend(outline.files.iter().map(|&digest| catalog::file_of(digest)));
        needs.names.extend(outline.names.iter().map(|blob| blob.digest));
        for (number, stripe) in outline.stripes(&night.roster.scheme) {
            needs.stripes.entry(number).or_default().insert(stripe.digest);
        }
        needs.volumes.extend(outline.summary.archive().volumes().map(|it| (it.coded.root, it.coded.clone())));
        needs.long.extend(outline.summary.wide().iter().flat_map(|(_, row)| &row.lodgers).map(|lodger| lodger.stub));
        Ok(())
    }

    /// The paths of all that lies in its folders.
    pub(crate) fn files(&self) -> impl Iterator<Item = String> {
        let below = [STRIPES, VOLUMES, LONG].into_iter().flat_map(|folder| self.folder.list_below(folder));
        [NIGHTS, CATALOG].into_iter().flat_map(|folder| self.folder.list(folder)).chain(below)
    }
}

impl Needs {
    /// Whether this is a file that a backup makes, and none of the nights needs.
    pub fn leave_over(&self, file: &str) -> bool {
        match (number_of_stripe(file), stripes::parse(file), name_of(file)) {
            (Some(number), Some((_, digest)), _) => !self.has_stripe(number, digest),
            (.., name) => !self.files.contains(file) && (name.parse::<Digest>().is_ok() || name.parse::<u64>().is_ok()),
        }
    }

    pub fn has_stripe(&self, number: u32, digest: Digest) -> bool {
        self.stripes.get(&number).is_some_and(|versions| versions.contains(&digest))
    }
}

/// For a stripe's folder, or a file in it.
pub fn number_of_stripe(path: &str) -> Option<u32> {
    path.strip_prefix(STRIPES)?.split('/').nth(1)?.parse().ok()
}
