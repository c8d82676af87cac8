//! Making the names under a prefix match a folder.

mod corrections;
mod drives;
mod lister;
mod moves;
mod storing;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Component, Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use lanternfold_client::vetting::is_litter;
use lanternfold_client::{Client, Listed, Listing, Name};
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;
use serde_json::json;
use unicode_normalization::UnicodeNormalization;

pub(super) use self::corrections::FolderPut;
use self::corrections::LastSync;
use self::lister::Lister;
use self::storing::Storing;
use super::exclusions::{Pattern, is_excluded};
use super::file::Look;
use super::folder::{Walk, own_name};
use super::ledger::{Ledger, key_of};
use super::remarks::Remarks;
use super::sending::write_each;
use super::{Put, Upload, complain};
use crate::browse::print;
use crate::exit::{self, Code, Failure};
use crate::session::Session;
use crate::terminal::shown;

/// So many deletions under a prefix are no sign of a wrong folder, however few documents it has.
const FEW: usize = 10;
/// A librarian looks only so far back in the log to see whether a name has been written.
const WRITES_A_LISTING: usize = 10_000;

#[derive(clap::Args)]
pub struct Sync {
    folder: PathBuf,
    /// Put this before every name, and leave all other names alone. One that ends in a letter or digit gets a / added
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Also delete the documents whose files are gone, unless that is most of them, and move those whose files have moved
    #[arg(long)]
    delete: bool,
    /// As --delete, however many they are
    #[arg(long)]
    delete_most: bool,
    /// Also replace, delete and bring back what somebody has changed in the library since the last sync
    #[arg(long)]
    overwrite: bool,
    /// Neither upload nor delete what matches, such as '*.bak', drafts or '2019/**/*.eml'. It may be repeated
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<String>,
    /// Only say what would be done
    #[arg(long)]
    dry_run: bool,
    /// Print the counts `added`, `replaced`, `deleted` and `unchanged` as one JSON object, and no names
    #[arg(long)]
    json: bool,
}

/// What one reading of the folder says of the names under the prefix.
struct Present<'a> {
    put: &'a Put,
    files: HashSet<&'a str>,
    /// By their paths below the folder, spelled as names are.
    left_out: Vec<PathBuf>,
    ledger: &'a Ledger,
}

impl<'a> Present<'a> {
    fn new(put: &'a Put, uploads: &'a [Upload], remarks: &Remarks, ledger: &'a Ledger) -> Self {
        let left_out = remarks.left_out.iter().filter_map(|(path, _)| own_name(&put.paths[0], path));
        Self {
            put,
            ledger,
            files: uploads.iter().map(|upload| upload.name.as_str()).collect(),
            left_out: left_out.map(|own| Name::composed(&own).into_owned().into()).collect(),
        }
    }

    /// Whether this document has a file, or would not be uploaded if it had.
    fn keeps(&self, listed: &Listed) -> bool {
        let own = &listed.name[self.put.prefix.len()..];
        self.files.contains(listed.name)
            // Somebody has asked for it by name, unless it came with a folder before its kind was known.
            || is_litter(own) && !self.ledger.knows(listed)
            || is_excluded(&self.put.excluded, own.as_ref())
            || self.left_out.iter().any(|path| Path::new(own).starts_with(path))
    }
}

/// A reading of the folder takes time, and deleting does too. This tells at the last moment whether a file has come back.
struct Lookout<'a> {
    put: &'a Put,
    /// A path may lead to a file that has another name, as on a disk that ignores case. That one has not come back.
    namesakes: HashMap<&'a str, Look>,
}

impl<'a> Lookout<'a> {
    /// Before the last reading, which tells a document's own file from a namesake.
    fn new(put: &'a Put, gone: &[Listed<'a>]) -> Self {
        Self { put, namesakes: gone.iter().filter_map(|it| Some((it.name, Self::look(put, it.name)?))).collect() }
    }

    fn is_back(&self, name: &str) -> bool {
        Self::look(self.put, name).is_some_and(|now| !self.namesakes.get(name).is_some_and(|it| it.is_same_as(now)))
    }

    fn look(put: &Put, name: &str) -> Option<Look> {
        let own = &name[put.prefix.len()..];
        let is_below = Path::new(own).components().all(|part| matches!(part, Component::Normal(_)));
        let spellings = [own.to_owned(), own.nfd().collect()].into_iter().filter(|_| is_below);
        let file = spellings.filter_map(|own| put.paths[0].join(own).metadata().ok()).find(|it| it.is_file())?;
        Some(Look::of(&file))
    }
}

#[derive(Default)]
struct Changes {
    added: Vec<Name>,
    replaced: Vec<Name>,
    deleted: Vec<Name>,
    unchanged: usize,
    /// The files that are not stored, since somebody has written their names in the library.
    conflicts: Vec<Name>,
    /// Likewise, since somebody has deleted or moved their documents.
    withdrawn: Vec<Name>,
    /// How many of those that were added and deleted were moved.
    moved: usize,
    failures: Vec<Code>,
    /// The lengths of the files that a purge kept out.
    barred: HashSet<u64>,
}

impl Changes {
    fn note_move(&mut self, old: &Listed, new: &Name) {
        self.deleted.push(old.to_name());
        self.added.push(new.clone());
        self.moved += 1;
    }
}

impl Sync {
    pub fn run(self, session: &Session) -> Result<()> {
        require!(self.folder.is_dir(), "{} is not a folder", self.folder.display());
        let client = session.writer()?.provisional();
        let refusal = Failure(Code::NotAuthorised, "writing takes a writer's profile".into());
        anyhow::ensure!(client.can_write() || self.dry_run, refusal);
        let mut prefix = Name::composed(&self.prefix).into_owned();
        prefix.extend(prefix.ends_with(char::is_alphanumeric).then_some('/'));
        let mut excluded = Vec::new();
        for typed in &self.exclude {
            excluded.extend(Pattern::all_of(typed, &self.folder, &prefix)?);
        }
        let put = Put { paths: vec![self.folder.clone()], prefix, excluded, ..Put::default() };

        // Before the folder is read, so that what others write meanwhile does not seem to have left it.
        let (lister, before) = Lister::new(&client, &put.prefix)?;
        let mut remarks = Remarks::default();
        let (mut uploads, failures) = put.list(session, None, &mut remarks);
        let (read_at, is_deleting) = (Instant::now(), self.delete || self.delete_most);
        let mut ledger = Ledger::open(session, &client, &before, lister.only)?;
        let present = Present::new(&put, &uploads, &remarks, &ledger);
        let (kept, mut absent): (Vec<_>, Vec<_>) =
            before.starting_with(&put.prefix).filter(|it| !it.is_text).partition(|it| present.keeps(it));
        let mut gone = if is_deleting { absent.clone() } else { Vec::new() };
        let touched = uploads.iter().map(|it| it.name.as_str()).chain(gone.iter().map(|it| it.name));
        self.check_patterns(session, &put, &before, touched)?;

        let (total, is_empty) = (uploads.len() + failures.len() + gone.len(), uploads.is_empty());
        let mut drives = drives::mounted(&self.folder, &uploads);
        let unchanged = ledger.sift(&client, &mut uploads, &before)?;
        let moves = moves::find(&client, &ledger, &before, &absent, is_deleting, &mut uploads)?;
        self.check_share(&put.prefix, &gone, &moves, kept.len(), is_empty, |count| {
            lister.has_at_least(count, &before)
        })?;
        let mut last = LastSync::open(session, &client, &put, &before, lister.only.is_some(), self.dry_run)?;
        for listed in unchanged.iter().filter_map(|name| before.get(name.as_str())) {
            last.note_bytes(listed.name, listed.serial)?;
        }
        let vanished = absent.iter().filter(|it| !moves.contains_key(it.name)).map(|it| &it.name[put.prefix.len()..]);
        let away = drives::away(&self.folder, &last.drives, vanished);
        let inner =
            HashSet::<&str>::from_iter(kept.iter().flat_map(|it| drives::folders_above(&it.name[put.prefix.len()..])));
        let unseen = inner.into_iter().filter(|folder| is_excluded(&put.excluded, folder.as_ref()));
        drives.extend(away.keys().copied().chain(unseen).map(key_of).filter(|folder| last.drives.contains(folder)));
        last.set_drives(drives);
        if failures.is_empty() && away.is_empty() && put.excluded.is_empty() && !is_empty {
            let listed = before.starting_with(&put.prefix).map(|it| it.name);
            last.keep_only(listed.chain(uploads.iter().map(|it| it.name.as_str())));
        }
        last.save()?;

        // What seems gone may be in a folder that could not be read, and a file that is back has only been copied.
        let rename = |old: &Listed<'_>| {
            let new = moves.get(old.name).filter(|new| failures.is_empty() && before.get(new.as_str()).is_none())?;
            let is_free = self.overwrite || !last.was_deleted(new.as_str());
            (is_free && Lookout::look(&put, old.name).is_none()).then(|| new.clone())
        };
        let mut renames = Vec::from_iter(gone.iter().filter_map(|old| Some((*old, rename(old)?))));
        // Documents of one size share stripes.
        renames.sort_by_key(|(old, _)| old.bytes);

        let mut changes = Changes { unchanged: unchanged.len(), failures, ..Changes::default() };
        let may_overwrite = self.overwrite;
        let mut storing = Storing {
            client: &client,
            lister,
            ledger: &mut ledger,
            last: &mut last,
            changes: &mut changes,
            may_overwrite,
        };
        let after = if self.dry_run {
            remarks.print();
            storing.pretend(uploads, &before);
            before.clone()
        } else {
            let (left, now) = storing.rename(session, &renames, &mut uploads, before.clone())?;
            gone.retain(|old| !left.contains(old.name));
            absent.retain(|old| !left.contains(old.name));
            storing.run(session, uploads, now, remarks)?
        };
        changes.withdrawn.iter().try_for_each(|name| last.note_bytes(name.as_str(), 0))?;
        // Any that is new here may be where one of those was moved to.
        for listed in gone.iter().filter(|_| !changes.withdrawn.is_empty()) {
            if !last.was_found(listed.name) {
                last.note_bytes(listed.name, 0)?;
            }
        }
        if changes.failures.is_empty() {
            last.end_the_first();
        }
        let stored = HashSet::<&Name>::from_iter(changes.added.iter().chain(&changes.replaced));
        for listed in absent.iter().filter(|it| moves.get(it.name).is_some_and(|new| stored.contains(new))) {
            last.note_gone(listed)?;
        }
        last.save()?;
        if !self.dry_run {
            ledger.save(&after)?;
        }
        let is_stranded = |listed: &mut Listed| {
            changes.barred.contains(&u64::from(listed.bytes))
                || moves.get(listed.name).is_some_and(|new| !stored.contains(new))
        };
        for moved in gone.extract_if(.., is_stranded) {
            eprintln!("lanternfold: {:?} is not deleted, as it may have moved to a file that was left out", moved.name);
        }
        let doubts = self.spare(&put.prefix, &mut gone, &changes, &last, &away);

        let mut codes = std::mem::take(&mut changes.failures);
        // An editor that saves a file, or somebody who moves a folder, may have had it away for a moment.
        let lookout = Lookout::new(&put, &gone);
        if codes.is_empty() && !gone.is_empty() {
            std::thread::sleep(CHORE_PAUSE.saturating_sub(read_at.elapsed()));
            let mut remarks = Remarks::default();
            let (files, failed) = put.list(session, None, &mut remarks);
            codes = failed;
            let present = Present::new(&put, &files, &remarks, &ledger);
            gone.retain(|listed| !present.keeps(listed));
        }
        // What seems gone may be in a folder that could not be read, or may have moved to a name that was not stored.
        if !codes.is_empty() && !gone.is_empty() {
            eprintln!("lanternfold: nothing is deleted while any file fails; mend those, or --exclude them");
        } else if self.dry_run {
            changes.deleted.extend(gone.iter().map(Listed::to_name));
        } else {
            for some in gone.chunks(WRITES_A_LISTING) {
                let now = lister.after(&after)?;
                for listed in delete(session, &client, &now, some, &lookout, &mut codes)? {
                    last.note_removed(&listed)?;
                    changes.deleted.push(listed.to_name());
                }
            }
        }
        // A pipe that is no longer read counts as success, and must not hide a failure.
        let reported = self.report(changes);
        codes.extend(doubts);
        exit::summary(&codes, total).and(reported)
    }

    /// A pattern that begins with the prefix means a folder of that name once there is one. What it kept back until then must
    /// not be published or deleted unasked, so the device notes that it kept something. `touched` are the names that no pattern protects.
    fn check_patterns<'a>(
        &self,
        session: &Session,
        put: &Put,
        listing: &Listing,
        touched: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<()> {
        let prefix = put.prefix.as_str();
        for typed in &self.exclude {
            let patterns = Pattern::after_prefix(typed, &self.folder, prefix);
            if patterns.is_empty() {
                continue;
            }
            let folder = shown(&self.folder.canonicalize()?);
            let note = session.state()?.join(format!("kept-back-{}", Digest::of(&encode(&(&folder, prefix, typed)))));
            if note.exists() {
                let matches =
                    |name: &&str| name.strip_prefix(prefix).is_some_and(|own| is_excluded(&patterns, own.as_ref()));
                if let Some(name) = touched.clone().find(matches) {
                    let why = bad_input!(
                        "nothing was changed: --exclude {typed:?} began with the prefix, and so matched {name:?}, but now there is a folder of that name. To go on as before, put / in place of the prefix. To mean that folder, put {folder}/ before the pattern"
                    );
                    return Err(why.into());
                }
            } else if !self.dry_run && Pattern::is_read_after_prefix(typed, &self.folder, prefix) {
                // What is both in the folder and in the library may have been uploaded under the other reading.
                let is_kept_back = |own: &str| {
                    is_excluded(&patterns, own.as_ref())
                        && listing.get(&Name::composed(&format!("{prefix}{own}"))).is_none()
                };
                let is_spared = |name: &str| {
                    is_excluded(&patterns, name[prefix.len()..].as_ref()) && Lookout::look(put, name).is_none()
                };
                let files = Walk::unsorted(&self.folder, session.collection.as_deref());
                if listing.starting_with(prefix).any(|listed| !listed.is_text && is_spared(listed.name))
                    || files.filter_map(|(path, _)| own_name(&self.folder, &path)).any(|own| is_kept_back(&own))
                {
                    lanternfold_node::settings::write(&note, &[])?;
                }
            }
        }
        Ok(())
    }

    /// Takes out of `gone` what lies on a drive that is `away`, and what somebody has corrected. Names those and the other conflicts,
    /// and returns a code for each.
    fn spare(
        &self,
        prefix: &str,
        gone: &mut Vec<Listed>,
        changes: &Changes,
        last: &LastSync,
        away: &BTreeMap<&str, usize>,
    ) -> Vec<Code> {
        let mut codes = Vec::new();
        if self.delete && !self.delete_most {
            for (folder, count) in away {
                let path = shown(&self.folder.join(folder));
                eprintln!(
                    "lanternfold: {path} may be a drive that is not mounted, so its documents ({count}) are not deleted. If you mean it, add --delete-most"
                );
            }
            let is_away =
                |it: &mut Listed| drives::folders_above(&it.name[prefix.len()..]).any(|it| away.contains_key(it));
            codes.extend(gone.extract_if(.., is_away).map(|_| Code::BadInput));
        }
        let corrected = gone.extract_if(.., |listed| !self.overwrite && last.is_corrected(listed));
        let corrected = corrected.map(|listed| (listed.name, "changed", "is gone"));
        let differing = changes.conflicts.iter().map(|it| (it.as_str(), "changed", "differs"));
        let withdrawn = changes.withdrawn.iter().map(|it| (it.as_str(), "deleted or moved", "is still there"));
        let mut conflicts = Vec::from_iter(differing.chain(withdrawn).chain(corrected));
        conflicts.sort_unstable();
        for (name, deed, file) in &conflicts {
            eprintln!(
                "lanternfold: conflict: {name:?} was {deed} in the library, and its file {file}; both are left as they are"
            );
            codes.push(Code::Blocked);
        }
        if !conflicts.is_empty() {
            eprintln!(
                "To keep the library's version, `get` it into the folder, or delete or move the file. To let the folder win, `put` that file or `rm` the document that has none, or for all of them add --overwrite."
            );
        }
        codes
    }

    /// Fails if so much of the library is `gone` from the folder that this may be the wrong one.
    fn check_share(
        &self,
        prefix: &str,
        gone: &[Listed],
        moves: &HashMap<&str, Name>,
        kept: usize,
        is_empty: bool,
        has_at_least: impl FnOnce(usize) -> Result<bool>,
    ) -> Result<()> {
        // A file that has moved shows that this is the right one.
        let lost = gone.iter().filter(|it| !moves.contains_key(it.name)).count();
        let (all, kept) = (kept + gone.len(), kept + gone.len() - lost);
        let is_most = lost > kept.max(FEW) || is_empty && lost > 0 || !self.delete_most && !has_at_least(2 * lost)?;
        // `Acme Inc.` may have been meant as a folder, and also begins `Acme Inc. v. Doe/`.
        let is_open_ended = !prefix.is_empty() && !prefix.ends_with(['/', '-', '_', ':']);
        let doubt = if let Some(first) = gone.first().filter(|_| is_open_ended) {
            Some(format!(
                "this would delete {:?}, which may only happen to begin with {prefix:?}. End a folder's prefix in /, or if you mean it, add --delete-most",
                first.name
            ))
        } else {
            is_most.then(|| format!(
                "this would delete {lost} of {all} documents, so {} may be the wrong folder, or not mounted. If you mean it, add --delete-most",
                self.folder.display()
            ))
        };
        if let Some(why) = doubt.filter(|_| !self.delete_most) {
            require!(self.dry_run, "nothing was changed: {why}");
            eprintln!("lanternfold: {why}");
        }
        Ok(())
    }

    fn report(&self, Changes { added, replaced, deleted, unchanged, moved, .. }: Changes) -> Result<()> {
        let mut lists = [("added", added), ("replaced", replaced), ("deleted", deleted)];
        let [added, replaced, deleted] = lists.each_ref().map(|(_, names)| names.len());
        if self.json {
            return print(
                [json!({ "added": added, "replaced": replaced, "deleted": deleted, "unchanged": unchanged })].iter(),
            );
        }
        lists.iter_mut().for_each(|(_, names)| names.sort_unstable());
        print(
            lists.iter().flat_map(|(verb, names)| names.iter().map(move |name| format!("{verb}\t{}", name.as_str()))),
        )?;
        let tried = if self.dry_run { "Nothing was done. It would be: " } else { "" };
        eprintln!("{tried}{added} added, {replaced} replaced, {deleted} deleted, {unchanged} unchanged.");
        if moved > 0 {
            eprintln!("{moved} of those were moved, with their details and their history.");
        }
        Ok(())
    }
}

/// Deletes those that nobody has written since they were listed and whose files are still gone, and returns them.
fn delete<'a>(
    session: &Session,
    client: &Client,
    now: &Listing,
    gone: &[Listed<'a>],
    lookout: &Lookout,
    codes: &mut Vec<Code>,
) -> Result<Vec<Listed<'a>>> {
    let (client, mut deleted) = (client.having_seen(now.snapshot()), Vec::new());
    let untouched = gone.iter().filter(|&old| now.get(old.name).as_ref() == Some(old) && !lookout.is_back(old.name));
    let delete = async |listed: &Listed| client.delete(listed.to_name()).await;
    write_each(session, &client, untouched, delete, |listed, outcome| {
        match outcome {
            Ok(_) => deleted.push(*listed),
            Err(error) => codes.push(complain(listed.name.as_ref(), &error)),
        }
        Ok(())
    })?;
    Ok(deleted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_back_in_either_spelling_but_no_namesake_is_nor_anything_outside() {
        let top = tempfile::tempdir().unwrap();
        let put = Put { paths: vec![top.path().join("in")], prefix: "p/".into(), ..Put::default() };
        std::fs::create_dir_all(top.path().join("in/folder")).unwrap();
        for file in ["in/a", "in/folder/b", "in/Pen\u{303}a", "outside"] {
            std::fs::write(top.path().join(file), "").unwrap();
        }
        let namesake = ("p/folder//b", Lookout::look(&put, "p/folder//b").unwrap());
        let lookout = Lookout { put: &put, namesakes: [namesake].into() };
        assert!(lookout.is_back("p/a") && lookout.is_back("p/Peña"));
        for name in ["p/b", "p/folder", "p/folder//b", "p/../outside"] {
            assert!(!lookout.is_back(name), "{name}");
        }
    }
}
