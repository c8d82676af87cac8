//! Inner folders that are drives of their own. One that is not mounted looks as if all its files had been deleted.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use lanternfold_client::Name;
use lanternfold_client::vetting::is_litter;
use lanternfold_protocol::trust::Digest;

use super::FEW;
use crate::put::Upload;
use crate::put::folder::{own_name, slashed};
use crate::put::ledger::key_of;

/// Those that have any of these files.
pub fn mounted(root: &Path, uploads: &[Upload]) -> HashSet<Digest> {
    let mut folders = HashSet::new();
    for upload in uploads {
        _ = upload
            .path
            .ancestors()
            .skip(1)
            .take_while(|&it| it != root && it.starts_with(root))
            .all(|it| folders.insert(it));
    }
    let drives = folders.into_iter().filter(|folder| is_a_drive(folder));
    drives.filter_map(|folder| Some(key_of(&Name::composed(&own_name(root, folder)?)))).collect()
}

/// The folders above these `absent` names that may be drives which are away: any that was one at an earlier sync and is none
/// now, and any that is there but bare and had many files, as a place for mounting is. Each with its number of them.
pub fn away<'a>(
    root: &Path,
    earlier: &HashSet<Digest>,
    absent: impl Iterator<Item = &'a str>,
) -> BTreeMap<&'a str, usize> {
    let mut folders = BTreeMap::<&str, usize>::new();
    absent.flat_map(folders_above).for_each(|folder| *folders.entry(folder).or_default() += 1);
    folders.retain(|folder, &mut count| {
        let path = || on_disk(root, folder);
        (earlier.contains(&key_of(folder)) || count > FEW && is_bare(&path())) && !is_a_drive(&path())
    });
    folders
}

pub fn folders_above(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').filter(|&(at, _)| at > 0).map(|(at, _)| &name[..at])
}

/// A disk may spell an accent otherwise than a name does.
fn on_disk(root: &Path, folder: &str) -> PathBuf {
    folder.split('/').fold(root.into(), |above: PathBuf, part| {
        let is_it = |path: &PathBuf| own_name(&above, path).is_some_and(|own| Name::composed(&own) == part);
        let entries = (!part.is_ascii() || part.contains('%')).then(|| above.read_dir().ok()).flatten();
        entries.into_iter().flatten().flatten().map(|it| it.path()).find(is_it).unwrap_or_else(|| above.join(part))
    })
}

fn is_bare(folder: &Path) -> bool {
    folder.read_dir().is_ok_and(|entries| entries.flatten().all(|it| is_litter(&slashed(it.file_name().as_ref()))))
}

/// Whether it lies on another device than the folder that it is in, or that the link to it is in.
fn is_a_drive(folder: &Path) -> bool {
    let device = |path: &Path| -> Option<u64> {
        cfg_select! {
            unix => path.metadata().ok().map(|it| std::os::unix::fs::MetadataExt::dev(&it)),
            // A drive is mounted there by a kind of link.
            _ => path.is_dir().then(|| u64::from(path == folder && path.is_symlink())),
        }
    };
    device(folder).zip(folder.parent().and_then(device)).is_some_and(|(own, above)| own != above)
}
