//! Which of a folder's files `put`, `sync` and `import` take. A link is judged both by its name and by where it leads, and
//! only then followed.

use std::path::{MAIN_SEPARATOR, Path, PathBuf};

use encoding_rs::WINDOWS_1252;
use lanternfold_client::vetting::is_litter;
use lanternfold_export::Guard;
use lanternfold_node::bad_input;
use walkdir::{DirEntry, IntoIter, WalkDir};

use super::exclusions::{Pattern, is_excluded};

/// What lies at a path and below it.
pub struct Walk {
    root: PathBuf,
    real_root: PathBuf,
    excluded: Vec<Pattern>,
    guard: Guard,
    is_sorted: bool,
    /// That of the root, and that of each link which is being followed, with the real folder that the link lies in.
    walks: Vec<(IntoIter, Option<PathBuf>)>,
}

/// What a walk has come upon.
pub enum Met {
    File,
    /// A system's or a program's own, and what it would be otherwise.
    Litter(Box<Met>),
    /// Why it is left out with all below it, though nobody has excluded it by that name.
    LeftOut(&'static str),
    Unreadable(anyhow::Error),
}

impl Walk {
    /// For an upload into this collection, or to everybody.
    pub fn sorted(root: &Path, collection: Option<&str>, excluded: &[Pattern]) -> Self {
        Self::new(root, collection, excluded, true)
    }

    /// In the order of the disk, since sorting a folder holds all its entries.
    pub fn unsorted(root: &Path, collection: Option<&str>) -> Self {
        Self::new(root, collection, &[], false)
    }

    fn new(root: &Path, collection: Option<&str>, excluded: &[Pattern], is_sorted: bool) -> Self {
        let (real_root, guard) = (root.canonicalize().unwrap_or_default(), Guard::new(root, collection));
        let mut walk =
            Self { root: root.into(), real_root, excluded: excluded.into(), guard, is_sorted, walks: Vec::new() };
        walk.enter(WalkDir::new(root), None);
        walk
    }

    fn enter(&mut self, folder: WalkDir, from: Option<PathBuf>) {
        self.walks.push((if self.is_sorted { folder.sort_by_file_name() } else { folder }.into_iter(), from));
    }

    fn pass_over(&mut self, entry: &DirEntry) {
        if let Some((walk, _)) = self.walks.last_mut().filter(|_| entry.file_type().is_dir() || entry.depth() == 0) {
            walk.skip_current_dir();
        }
    }

    fn judge(&mut self, entry: &DirEntry) -> std::io::Result<Option<Met>> {
        let (path, kind) = (entry.path(), entry.file_type());
        if is_excluded(&self.excluded, path.strip_prefix(&self.root).unwrap_or(path)) {
            self.pass_over(entry);
            return Ok(None);
        }
        if let Some(why) = self.guard.objection(path) {
            self.pass_over(entry);
            // What was asked for by name must be stored, or fail.
            let is_named = path == self.root;
            return Ok(Some(if is_named { Met::Unreadable(bad_input!("{why}").into()) } else { Met::LeftOut(why) }));
        }
        // The root may be a pipe.
        if entry.depth() == 0 {
            return Ok((!path.metadata()?.is_dir()).then_some(Met::File));
        }
        if !kind.is_symlink() {
            let may_be_excluded = self.walks.len() > 1 && !self.excluded.is_empty();
            if may_be_excluded && is_excluded(&self.excluded, &way_to(&self.real_root, &path.canonicalize()?)) {
                self.pass_over(entry);
                return Ok(Some(Met::LeftOut("a link leads to it, and it is excluded where it lies")));
            }
            return Ok(kind.is_file().then_some(Met::File));
        }
        let real = path.canonicalize()?;
        let from_root = way_to(&self.real_root, &real);
        if is_excluded(&self.excluded, &from_root) || self.leads_through_an_excluded_link(path)? {
            return Ok(Some(Met::LeftOut("it is a link to what is excluded")));
        }
        if !real.is_dir() {
            return Ok(real.is_file().then_some(Met::File));
        }
        // Not so for a link to a file, which is how git-annex keeps people's files.
        if is_litter(&slashed(&from_root)) {
            return Ok(Some(Met::LeftOut("it is a link to a system's or a program's own folder")));
        }
        let from = path.with_file_name(".").canonicalize()?;
        if self.walks.iter().flat_map(|(_, from)| from).chain([&from]).any(|from| from.starts_with(&real)) {
            return Err(std::io::Error::other("it is a link to a folder that it lies in, which makes a loop"));
        }
        self.enter(WalkDir::new(path).min_depth(1), Some(from));
        Ok(None)
    }

    /// For a link that leads somewhere. An excluded folder may itself be a link, whose name is in no real path.
    fn leads_through_an_excluded_link(&self, link: &Path) -> std::io::Result<bool> {
        let target = PathBuf::from_iter(link.with_file_name(link.read_link()?).components());
        for next in target.ancestors().take_while(|&it| Some(it) != link.parent()).filter(|it| it.is_symlink()) {
            if self.real_root.starts_with(next.canonicalize()?) {
                break;
            }
            let place = next.with_file_name(".").canonicalize()?.join(next.file_name().unwrap_or_default());
            let below = target.strip_prefix(next).unwrap_or(Path::new(""));
            if is_excluded(&self.excluded, &way_to(&self.real_root, &place.join(below)))
                || self.leads_through_an_excluded_link(&place)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A real path as it is judged. For one outside the root, the folders that hold the root too do not count.
pub fn way_to(real_root: &Path, real: &Path) -> PathBuf {
    let mut below = real_root.ancestors().enumerate().filter_map(|(up, it)| Some((up, real.strip_prefix(it).ok()?)));
    match below.next() {
        Some((0, inside)) => inside.into(),
        // No pattern from the top matches this.
        outside => Path::new("/").join(outside.map_or(real, |(_, below)| below)),
    }
}

impl Iterator for Walk {
    type Item = (PathBuf, Met);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let Some(found) = self.walks.last_mut()?.0.next() else {
                self.walks.pop();
                continue;
            };
            let unreadable = |why: &dyn std::fmt::Display| Some(Met::Unreadable(bad_input!("{why}").into()));
            let (met, path) = match found {
                Ok(entry) => (self.judge(&entry).unwrap_or_else(|why| unreadable(&why)), entry.into_path()),
                Err(error) => (
                    error.io_error().map_or_else(|| unreadable(&error), |why| unreadable(why)),
                    error.path().unwrap_or(&self.root).into(),
                ),
            };
            let Some(met) = met else { continue };
            let is_litter = is_litter(&slashed(path.strip_prefix(&self.root).unwrap_or(&path)));
            return Some((path, if is_litter { Met::Litter(met.into()) } else { met }));
        }
    }
}

/// The name that a file gets from its path below `root`. No name can hold a control character, so a tab becomes `%09`.
pub fn own_name(root: &Path, path: &Path) -> Option<String> {
    let own = if path == root { Path::new(path.file_name()?) } else { path.strip_prefix(root).ok()? };
    let escaped = |sign: char| if sign.is_control() { format!("%{:02X}", u32::from(sign)) } else { sign.into() };
    let own = slashed(own);
    Some(if own.contains(char::is_control) { own.chars().map(escaped).collect() } else { own })
}

/// A path as text. Bytes that are not UTF-8 are read as Windows-1252, which gives each a character of its own.
pub fn slashed(path: &Path) -> String {
    let chunks = path.as_os_str().as_encoded_bytes().utf8_chunks();
    let texts = chunks.flat_map(|it| [it.valid().into(), WINDOWS_1252.decode_without_bom_handling(it.invalid()).0]);
    String::from_iter(texts).replace(MAIN_SEPARATOR, "/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_an_export_that_is_asked_for_by_name_is_a_failure() {
        let top = tempfile::tempdir().unwrap();
        let part = top.path().join("history");
        std::fs::create_dir(&part).unwrap();
        [".lanternfold-export", "log"].iter().for_each(|file| std::fs::write(part.join(file), "history").unwrap());
        let met = |root: &Path| Vec::from_iter(Walk::sorted(root, None, &[]).map(|(_, met)| met));
        assert!(matches!(met(top.path())[..], [Met::LeftOut(_)]));
        assert!(matches!(met(&part)[..], [Met::Unreadable(_)]));
        assert!(matches!(met(&part.join("log"))[..], [Met::Unreadable(_)]));
    }

    #[test]
    fn no_link_is_followed_through_an_excluded_one() {
        let top = tempfile::tempdir().unwrap();
        let root = top.path().join("office");
        for folder in ["office", "vault/okafor"] {
            std::fs::create_dir_all(top.path().join(folder)).unwrap();
        }
        std::fs::write(top.path().join("vault/okafor/a"), "").unwrap();
        for (link, target) in [("sealed", "../vault"), ("b", "sealed/okafor/"), ("c", "b"), ("d", "./c/a")] {
            std::os::unix::fs::symlink(target, root.join(link)).unwrap();
        }
        let files = |pattern: &str| {
            Walk::sorted(&root, None, &Pattern::all_of(pattern, &root, "").unwrap())
                .filter(|(_, met)| matches!(met, Met::File))
                .count()
        };
        assert_eq!(["sealed", "/sealed/okafor", "other"].map(files), [0, 0, 4]);
        assert_eq!(files(top.path().join("vault/okafor").to_str().unwrap()), 0);
    }

    #[test]
    fn links_are_followed_but_not_to_what_is_left_out_nor_round_and_round() {
        let top = tempfile::tempdir().unwrap();
        let root = top.path().join("drafts/office");
        for file in ["a", "drafts/b", ".git/c", "../outside/top/d", "../outside/e.bak"] {
            std::fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
            std::fs::write(root.join(file), "").unwrap();
        }
        for (link, target) in [
            ("b", "drafts/b"),
            ("current", "drafts"),
            ("e", "../outside/e.bak"),
            ("gone", "nowhere"),
            ("gone.bak", "nowhere"),
            ("history", ".git"),
            ("more", "../outside"),
            ("../outside/back", "../office"),
        ] {
            std::os::unix::fs::symlink(target, root.join(link)).unwrap();
        }
        let patterns = ["drafts", "*.bak", "/outside"].map(|it| Pattern::all_of(it, &root, "").unwrap()).concat();
        let met = Walk::sorted(&root, None, &patterns).map(|(path, met)| {
            let kind = match met {
                Met::File => "",
                Met::Litter(_) => "litter ",
                Met::LeftOut(_) => "excluded ",
                Met::Unreadable(_) => "bad ",
            };
            format!("{kind}{}", own_name(&root, &path).unwrap())
        });
        let expected = "litter .git/c, a, excluded b, excluded current, excluded e, bad gone, excluded history, bad more/back, more/top/d";
        assert_eq!(Vec::from_iter(met).join(", "), expected);
    }
}
