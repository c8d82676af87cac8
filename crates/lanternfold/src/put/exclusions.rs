//! The patterns of `sync --exclude`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use globset::GlobBuilder;
use lanternfold_client::Name;
use lanternfold_node::{bad_input, require};
use regex::{Captures, Regex};

use super::folder::{slashed, way_to};

/// One pattern, as it was typed and [in one case](folded). It matches letter by letter, in either case.
/// Brackets and braces also stand for themselves, as in a folder `Doe [sealed]`.
#[derive(Clone)]
pub struct Pattern(Vec<Regex>, Vec<Regex>);

impl Pattern {
    /// All that `typed` may mean in a sync of `folder`. To miss its meaning would publish what was to be kept back, so one that
    /// can match nothing is refused.
    pub fn all_of(typed: &str, folder: &Path, prefix: &str) -> Result<Vec<Self>> {
        let refusal = |why: &dyn std::fmt::Display| bad_input!("--exclude {typed:?}: {why}");
        let (mut patterns, mut mistake) = (Vec::new(), None);
        for text in &spellings(typed) {
            let (parts, mut globs) = (parts(text), Vec::new());
            let from_top = parts.join("/");
            if !from_top.trim().is_empty() && !parts.contains(&"..") {
                globs.push(if text.trim_end_matches('/').contains('/') { from_top } else { format!("**/{from_top}") });
            }
            let plain = PathBuf::from_iter(parts.iter().take_while(|part| !is_wild(part)));
            // What arrives in the folder must not take away a meaning that leads through it.
            if globs.is_empty() || plain.as_os_str().is_empty() || !folder.join(&plain).exists() {
                globs.extend(by_way_of(text, folder, prefix).map_err(|why| refusal(&why))?);
            } else if plainly_leads_to(folder, &Path::new(if text.starts_with('/') { "/" } else { "" }).join(plain)) {
                globs.extend(by_way_of(text, folder, "").unwrap_or_default());
            }
            for glob in globs {
                Self::new(&glob).map(|pattern| patterns.push(pattern)).unwrap_or_else(|why| mistake = Some(why));
            }
        }
        match mistake {
            _ if !patterns.is_empty() => Ok(patterns),
            Some(why) => Err(refusal(&why).into()),
            None => Err(refusal(&"it can match nothing in the folder; give a name, or a path below the folder").into()),
        }
    }

    /// What `typed` means if it begins with the prefix. [`Self::all_of`] has this only while the folder has nothing of that name.
    pub fn after_prefix(typed: &str, folder: &Path, prefix: &str) -> Vec<Self> {
        let globs = spellings(typed).into_iter().flat_map(|text| {
            let [with, without] = [prefix, ""].map(|prefix| by_way_of(&text, folder, prefix).unwrap_or_default());
            with.into_iter().filter(move |glob| !without.contains(glob))
        });
        globs.filter_map(|glob| Self::new(&glob).ok()).collect()
    }

    /// Whether [`Self::all_of`] has that meaning now.
    pub fn is_read_after_prefix(typed: &str, folder: &Path, prefix: &str) -> bool {
        let [with, without] = [prefix, ""].map(|prefix| Self::all_of(typed, folder, prefix).map_or(0, |all| all.len()));
        with > without
    }

    /// For paths as [`way_to`] gives them.
    fn new(rooted: &str) -> Result<Self> {
        let rooted = &*Name::composed(rooted);
        let as_itself =
            |found: &Captures| if found[0].len() == 1 { format!("[{}]", &found[0]) } else { found[0].into() };
        let mut readings = vec![rooted.to_owned()];
        for marks in [r"\\.|[\[\]]", r"\\.|[{}]", r"\\.|[\[\]{}]"] {
            readings.push(Regex::new(marks)?.replace_all(rooted, as_itself).into_owned());
        }
        readings.dedup();
        let literal = readings[1..].iter().filter_map(|reading| by_letters(reading).ok());
        let typed = [by_letters(rooted)?].into_iter().chain(literal).collect();
        // Folding may turn a range around, and a range needs none.
        Ok(Self(typed, readings.iter().filter_map(|reading| by_letters(&folded(reading)).ok()).collect()))
    }
}

/// As it is, and as a line of a file from Windows means it. Beside a wildcard, a space or a backslash is meant.
fn spellings(typed: &str) -> Vec<String> {
    let line = typed.trim_end_matches(['\r', '\n']);
    let line = Some(line.trim_end()).filter(|it| it.ends_with(char::is_alphanumeric)).unwrap_or(line);
    let parts_folders = |(at, _): (usize, &str)| {
        let (before, after) = (&line[..at], &line[at + 1..]);
        after.starts_with(char::is_alphanumeric) || before.ends_with(char::is_alphanumeric) && after.starts_with('*')
    };
    let mut all = vec![typed.to_owned(), line.into()];
    all.extend(line.match_indices('\\').all(parts_folders).then(|| line.replace('\\', "/")));
    all.dedup();
    all
}

fn parts(text: &str) -> Vec<&str> {
    text.split('/').filter(|part| !["", "."].contains(part)).collect()
}

fn is_wild(part: &str) -> bool {
    part.contains(['*', '?'])
}

/// Whether a pattern's start without wildcards has the folder's name, or from here is the folder or one above it.
fn plainly_leads_to(folder: &Path, start: &Path) -> bool {
    let in_one_case = |part: &std::ffi::OsStr| folded(&Name::composed(&part.to_string_lossy()));
    let paths = [folder.canonicalize(), std::path::absolute(folder)];
    paths.iter().flatten().any(|folder| {
        start.iter().any(|part| Some(in_one_case(part)) == folder.file_name().map(in_one_case))
            || start.canonicalize().is_ok_and(|real| folder.starts_with(real))
    })
}

/// The pattern from the folder's top, if `text` begins with a way to the folder, the end of its path, or the prefix. One from the
/// disk's root may also lead into the folder by a link, or to what a link in the folder leads to.
fn by_way_of(text: &str, folder: &Path, prefix: &str) -> Result<Vec<String>> {
    let home = text.strip_prefix("~/").zip(std::env::home_dir());
    let text = home.map_or(text.into(), |(rest, home)| slashed(&home.join(rest)));
    let (text, real_folder) = (text.trim_end_matches('/'), folder.canonicalize()?);
    let is_absolute = Path::new(text).is_absolute();
    let paths = [&real_folder, &PathBuf::from_iter(std::path::absolute(folder)?.components())].map(|it| slashed(it));
    let mut globs = Vec::new();
    for end in text.match_indices('/').map(|(at, _)| at).chain([text.len()]).filter(|&end| end > 0) {
        let (start, mut rest) = (&text[..end], parts(&text[end..]));
        let (own, real) = (parts(start), Path::new(start).canonicalize().ok());
        let matches = |glob: &str, path: &str| {
            !own.iter().all(|part| is_wild(part)) && by_letters(glob).is_ok_and(|it| it.is_match(&Name::composed(path)))
        };
        let glob = if is_absolute { start.into() } else { format!("**/{}", own.join("/")) };
        // Or `archive/**` would be any folder that lies somewhere below an archive.
        let is_anchored = match start.strip_suffix("/**") {
            Some(above) => is_absolute || Path::new(above).canonicalize().is_ok_and(|it| real_folder.starts_with(it)),
            None => !(start.starts_with("**") && own.last().is_some_and(|last| is_wild(last))),
        };
        let is_the_folder =
            real.as_ref() == Some(&real_folder) || is_anchored && paths.iter().any(|path| matches(&glob, path));
        let is_the_prefix =
            !own.contains(&"**") && prefix.strip_suffix('/').is_some_and(|prefix| matches(&own.join("/"), prefix));
        let is_all = rest.iter().all(|part| part.trim_matches('*').is_empty());
        let way = match real {
            _ if rest.contains(&"..") => continue,
            // `build/*` is in many lists, and is not meant for a folder that happens to be called so.
            _ if (is_the_folder || is_the_prefix) && is_all => {
                require!(!(is_the_folder && is_absolute), "that is the whole folder");
                continue;
            }
            _ if is_the_folder || is_the_prefix => {
                // Those may be folders below it too.
                if own.last() == Some(&"**") {
                    rest.insert(0, "**");
                }
                String::new()
            }
            Some(real) if (is_absolute || own.contains(&"..")) && !real_folder.starts_with(&real) => {
                globset::escape(&slashed(&way_to(&real_folder, &real)))
            }
            _ => continue,
        };
        globs.push(Vec::from_iter([&*way].into_iter().filter(|way| !way.is_empty()).chain(rest)).join("/"));
    }
    Ok(globs)
}

/// Whether a path below the folder, or a folder that it is in, matches.
pub fn is_excluded(patterns: &[Pattern], path: &Path) -> bool {
    if patterns.is_empty() {
        return false;
    }
    let path = Name::composed(&slashed(path)).into_owned();
    let matches = |pattern: &Regex, path: &str| {
        let mut ends = path.match_indices('/').map(|(at, _)| at).chain([path.len()]);
        ends.any(|end| end > 0 && pattern.is_match(&path[..end]))
    };
    let in_one_case = folded(&path);
    patterns.iter().any(|Pattern(typed, folded)| {
        typed.iter().any(|typed| matches(typed, &path)) || folded.iter().any(|folded| matches(folded, &in_one_case))
    })
}

/// `globset` makes an expression over bytes, in which `?` is half of an `ñ`, and `Ñ` another letter. This is the same over letters.
fn by_letters(glob: &str) -> Result<Regex> {
    let glob = GlobBuilder::new(glob).literal_separator(true).build()?;
    let escapes = Regex::new(r"\\\\|((?:\\x[89a-f][0-9a-f])+)")?;
    let expression = escapes.replace_all(glob.regex().trim_start_matches("(?-u)"), |found: &Captures| {
        let Some(bytes) = found.get(1) else { return found[0].to_owned() };
        let bytes = bytes.as_str().split(r"\x").filter_map(|digits| u8::from_str_radix(digits, 16).ok());
        String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned()
    });
    Ok(Regex::new(&format!("(?is){expression}"))?)
}

/// For the letters whose other case is not one letter, or depends on the language: `ß` and `SS`, or `İ` and `i`.
fn folded(text: &str) -> String {
    text.to_uppercase().to_lowercase().replace("i\u{307}", "i")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_letters_of_any_alphabet_in_either_case_however_they_are_spelled() {
        let folder = tempfile::tempdir().unwrap();
        let matches =
            |pattern, path: &str| is_excluded(&Pattern::all_of(pattern, folder.path(), "").unwrap(), path.as_ref());
        for (pattern, path, other) in [
            ("muñoz", "a/MUN\u{303}OZ/b.txt", "a/munoz/b.txt"),
            ("E\u{301}bauches/", "ébauches/plea.txt", "ébauches.txt"),
            ("Pe?a", "PEÑA", "Pe/a"),
            ("Garc[ií]a", "GARCÍA/notes", "Garcéa/notes"),
            ("[!é]t?", "Atë", "Été"),
            ("[а-я]ело", "ДЕЛО", "zело"),
            ("*.{bäk,tmp}", "c/d.BÄK", "c/d.bak"),
            ("./2019/**/草?.eml", "2019/a/b/草案.eml", "old/2019/草案.eml"),
            ("Doe [sealed]", "a/DOE [Sealed]/b.txt", "Doe [open]"),
            ("{old}/[2019] *.pdf", "{old}/[2019] Roe.pdf", "{old}/[2019] Roe.txt"),
            (r"*\[sealed\]*", "Doe [sealed].txt", "Exhibit [A].txt"),
            ("* [sealed].{txt,pdf}", "Doe [sealed].pdf", "Doe [sealed].eml"),
            ("straße", "STRASSE", "strase"),
            ("yıldız-inci", "YILDIZ-İNCİ", "yıldız"),
            (r"a\\xe9", r"a\xe9", "aé"),
        ] {
            assert!(matches(pattern, path) && !matches(pattern, other), "{pattern}");
        }
    }

    #[test]
    fn a_pattern_means_its_folder_however_the_way_there_is_written_or_else_is_refused() {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("office [1]");
        std::fs::create_dir_all(folder.join("2019/sealed")).unwrap();
        std::os::unix::fs::symlink("office [1]/2019", top.path().join("short")).unwrap();
        let patterns = |typed: &str| Pattern::all_of(&typed.replace('@', &slashed(top.path())), &folder, "briefs/");
        for typed in [
            "@/office [1]/2019/sealed",
            "@/office [1]/*/seal?d/",
            "@/off*/2019/sealed",
            "@/short/sealed",
            "@/short/../2019/sealed",
            "briefs/2019/sealed",
            "/Briefs/2019/sealed",
            "@/**/sealed",
            "2019//sealed",
            "2019/./sealed/.",
            "2019\\sealed",
            "sealed\r",
            "/2019/sealed",
        ] {
            let matches = |path: &str| is_excluded(&patterns(typed).unwrap(), path.as_ref());
            assert!(matches("2019/sealed/a") && !matches("2019/open/a"), "{typed}");
        }
        for typed in ["", " ", ".", "/", "./", "nowhere/../sealed", "@/office [1]", "[a"] {
            assert!(patterns(typed).is_err(), "{typed}");
        }
        assert!(!is_excluded(&patterns("/tmp").unwrap(), "2019".as_ref()));
    }

    fn excludes_beside(entry: &str, typed: &str) -> bool {
        let top = tempfile::tempdir().unwrap();
        let (folder, above) = (top.path().join("matters"), slashed(top.path()));
        std::fs::create_dir_all(folder.join(entry.replace('@', above.trim_start_matches('/')))).unwrap();
        is_excluded(&Pattern::all_of(&typed.replace('@', &above), &folder, "briefs/").unwrap(), "a/sealed".as_ref())
    }

    #[test]
    fn a_way_through_the_folder_counts_whatever_the_folder_holds() {
        assert!(excludes_beside("matters", "matters/*/sealed") && excludes_beside("@", "@/**/sealed"));
    }

    #[test]
    #[should_panic = "it is published"]
    fn known_bug_1926_a_pattern_that_begins_with_a_folder_above_counts_beside_a_folder_of_that_name() {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("srv/matters");
        let excludes_beside = |entry| {
            std::fs::create_dir_all(folder.join(entry)).unwrap();
            is_excluded(&Pattern::all_of("srv/*/sealed", &folder, "").unwrap(), "sealed".as_ref())
        };
        assert!(excludes_beside("other"));
        assert!(excludes_beside("srv"), "it is published");
    }

    #[test]
    fn a_pattern_may_begin_with_the_folders_own_name_and_no_such_meaning_takes_all_of_it() {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("srv/matters");
        std::fs::create_dir_all(folder.join("archive")).unwrap();
        let matches =
            |typed, path: &str| is_excluded(&Pattern::all_of(typed, &folder, "archive/").unwrap(), path.as_ref());
        for typed in ["matters/sealed", "Matters/sealed", "**/matters/sealed", "srv/*/sealed"] {
            assert!(matches(typed, "sealed/a") && !matches(typed, "open/a"), "{typed}");
        }
        for typed in [r"*\?*", r"*\**", "* ", " *", "matters/*", "**/matters/**", "archive/**", "archive/o*", "*/open"]
        {
            assert!(!matches(typed, "open/a"), "{typed}");
        }
        for typed in ["**/srv/**/*.txt", "srv/**/*.txt", "**/srv/*/*.txt", "**/archive/*.txt"] {
            assert!(!matches(typed, "a.txt"), "{typed}");
        }
    }

    #[test]
    #[should_panic = "every text is left out"]
    fn known_bug_1878_a_pattern_for_an_inner_folder_spares_the_rest_below_its_namesake() {
        // As `sync src/put --exclude 'src/**/*.txt'`, where only a folder `src` within that one is meant.
        let patterns = Pattern::all_of("src/**/*.txt", "src/put".as_ref(), "").unwrap();
        assert!(is_excluded(&patterns, "src/old.txt".as_ref()));
        assert!(!is_excluded(&patterns, "top.txt".as_ref()), "every text is left out");
    }
}
