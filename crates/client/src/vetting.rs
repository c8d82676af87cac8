//! What a writer is told of a file, and what is sent with it. The command, the local API and the page share these rules.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{Heading, Listing, Name};

/// Readers of PDF look this far from either end of a file for its marks.
const MARK_WITHIN_BYTES: usize = 1024;

/// Why a file may not serve readers as its writer expects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Caution {
    #[error("it is empty; copy or download it again")]
    Empty,
    #[error("this PDF is cut off before its end; copy or download it again")]
    CutOff,
    #[error("this PDF is locked with a password, so readers cannot open it; save a copy without the password")]
    Locked,
    #[error("this PDF is damaged or too hard to read; print it to a new PDF")]
    Damaged,
    #[error("it is called a PDF but is not one; copy or download it again")]
    NoPdf,
    #[error(
        "this PDF is a scan, at least in part, and words in pictures cannot be searched unless the indexer has Tesseract; have its text recognised (OCR)"
    )]
    Scan,
    #[error(
        "some of it, such as an attachment or a picture of text, cannot be shown or searched; add that as a PDF of its own"
    )]
    PartUnread,
    #[error("only the first 2,000 pages of this PDF can be searched; split it into shorter ones")]
    TooManyPages,
    #[error(
        "this kind of file can be saved by readers, but not shown or searched; save it as a PDF and add that (or as UTF-8, if it is UTF-16 text with no byte order mark)"
    )]
    NoText,
    #[error(
        "some of its letters come out garbled, since its encoding is not known (Macintosh, MS-DOS or a mixture); save it as UTF-8"
    )]
    Encoding,
    #[error("this long PDF is stored without its text: it is a scan, locked, damaged or too hard to read")]
    TextUnread,
    #[error("this long file is stored without its text: that is too long for one slot")]
    TextTooLong,
    #[error("this long file is stored without its text: its name with .txt added is taken or too long")]
    TextHasNoName,
    #[error(
        "readers will be refused this file, since it is too long for one slot and the library allows no long retrievals; split it, or ask the tenant for `tenant allow-long-documents`"
    )]
    Withheld,
}

/// Decoding takes three times the memory of what is decoded.
const DECODED_BYTES: usize = 4 << 20;

/// What could be read of as many of a PDF's pages as are searched. Word's files, mail and the like are one page, which
/// counts as a scan if some of it was left unread.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct FirstPages {
    /// The `Title` of its metadata.
    pub title: Option<String>,
    /// The text of each.
    pub pages: Vec<String>,
    /// For each, whether it is a picture whose words have not been read.
    pub are_scans: Vec<bool>,
    /// Whether a PDF has something beside its pages that is not read, such as an attached file.
    #[serde(default)]
    pub is_partial: bool,
    /// Whether it has more pages than are searched.
    #[serde(default)]
    pub is_too_long: bool,
}

/// What a look at a file shows.
#[derive(Default)]
pub struct Vetted {
    /// What the librarian guesses its details from.
    pub heading: Option<Heading>,
    /// What its writer should be told.
    pub caution: Option<Caution>,
}

impl Caution {
    /// Whether the file is of no use to anybody as it is.
    pub fn is_defect(self) -> bool {
        matches!(self, Self::Empty | Self::CutOff | Self::Locked | Self::Damaged)
    }

    /// For a long PDF that was sent with its text. A text never takes the place of a document that somebody uploaded,
    /// and only a `listing` from after the write shows that.
    pub fn of_displaced_text(name: &Name, listing: &Listing) -> Option<Self> {
        let is_long = listing.get(name.as_str())?.parts > 1;
        (is_long && !listing.get(name.of_text()?.as_str())?.is_text).then_some(Self::TextHasNoName)
    }
}

/// Looks at a file that is to get this name. `pdf` is `None` unless it could be read as one.
pub fn vet(name: &str, file: &[u8], pdf: Option<FirstPages>) -> Vetted {
    let has = |part: &[u8], mark: &[u8]| part.windows(mark.len()).any(|window| window == mark);
    let heading = |pdf_title, text: &str| {
        Some(Heading { pdf_title, text: text[..text.floor_char_boundary(Heading::MAX_TEXT_BYTES)].into() })
    };
    let end = file.iter().rposition(|&byte| byte != 0 && !byte.is_ascii_whitespace()).map_or(0, |last| last + 1);
    let is_cut_off = || !has(&file[end.saturating_sub(MARK_WITHIN_BYTES)..end], b"%%EOF");
    let no_pdf = name.to_lowercase().ends_with(".pdf").then_some(Caution::NoPdf);
    let (heading, caution) = match pdf {
        _ if end == 0 => (None, Some(Caution::Empty)),
        Some(read) if !may_be_pdf(file) => {
            let caution = no_pdf.or(read.is_scan().then_some(Caution::PartUnread));
            (read.pages.first().and_then(|text| heading(None, text)), caution)
        }
        Some(pdf) => {
            let cautions = [
                (is_cut_off(), Caution::CutOff),
                (pdf.is_too_long, Caution::TooManyPages),
                (pdf.is_scan(), Caution::Scan),
                (
                    pdf.is_partial || pdf.pages.iter().any(|page| lanternfold_text::is_garbled(page)),
                    Caution::PartUnread,
                ),
            ];
            let caution = cautions.into_iter().find_map(|(applies, caution)| applies.then_some(caution));
            let first = pdf.pages[..pdf.pages.len().min(Heading::PAGES)].join("\x0c");
            (heading(Some(pdf.title.unwrap_or_default()), &first), caution)
        }
        None if is_pdf(file) && is_cut_off() => (None, Some(Caution::CutOff)),
        None if is_pdf(file) => (None, Some(if has(file, b"/Encrypt") { Caution::Locked } else { Caution::Damaged })),
        None => {
            // Cut between characters, of UTF-8 and of UTF-16.
            let cut = (DECODED_BYTES..file.len()).step_by(2).find(|&at| file[at] & 0xc0 != 0x80).unwrap_or(file.len());
            let (heading, caution) = match lanternfold_text::decode(&file[..cut]) {
                None => (None, Some(Caution::NoText)),
                Some(decoded) if decoded.garbled_word().is_some() => (None, Some(Caution::Encoding)),
                Some(decoded) => (heading(None, &decoded.text), None),
            };
            (heading, no_pdf.or(caution))
        }
    };
    Vetted { heading, caution }
}

impl FirstPages {
    fn is_scan(&self) -> bool {
        self.are_scans.contains(&true) || !self.pages.iter().any(|page| page.contains(char::is_alphabetic))
    }
}

/// Whether a reader of PDF would try it.
pub fn may_be_pdf(file: &[u8]) -> bool {
    file[..file.len().min(MARK_WITHIN_BYTES)].windows(5).any(is_pdf)
}

pub(crate) fn is_pdf(file: &[u8]) -> bool {
    file.starts_with(b"%PDF-")
}

/// Whether a path with `/` between its parts leads to something that a system or a program keeps beside people's files.
pub fn is_litter(path: &str) -> bool {
    const NAMES: &str = ".ds_store|__macosx|.appledouble|.localized|.spotlight-v100|.fseventsd|.temporaryitems|\
        icon\r|thumbs.db|ehthumbs.db|desktop.ini|$recycle.bin|system volume information|.directory|@eadir|.dropbox|\
        .git|.gitkeep|.gitignore|.svn|.hg";
    /// Where disks, file servers and programs that sync keep deleted files, earlier versions and work of their own.
    const STORES: &str = "#recycle|recycle bin|recycler|.deleted|trashbox|network trash folder|$trash|files_trashbin|\
        files_versions|#snapshot|~snapshot|.snap|@sharesnap|_gsdata_|.tresorit|.seafile-data|@synodrive|\
        .zfs|.ckpt|@sharebin|@tmp|.streams|.wdmc|.appledb|.appledesktop|\
        .documentrevisions-v100|.apdisk|.volumeicon.icns|thevolumesettingsfolder|lost+found|found.000|dfsrprivate|\
        .dropbox.cache|.dropbox.attr|.stversions|.stfolder|.stignore|.sync|.syncarchive|.synologyworkingdirectory|.qsync|\
        .tmp.drivedownload|.tmp.driveupload|.debris|.owncloudsync.log|.nextcloudsync.log|.rsync-partial|.~tmp~|sync.ffs_db|\
        sync.ffs_lock|.sync.ffs_db";
    /// Beginnings and ends: macOS's forks, and the locks and working copies of Word, LibreOffice and editors. Then
    /// what file servers and programs that sync call a file that is deleted, or has not yet arrived.
    const SHAPES: [(&str, &str); 22] = [
        ("._", ""),
        ("~$", ""),
        ("~", ".tmp"),
        (".~lock.", "#"),
        (".", ".swp"),
        (".#", ""),
        (".@", ""),
        ("", ":zone.identifier"),
        (".goutputstream-", ""),
        (".unison.", ".tmp"),
        ("", ".crdownload"),
        (".nfs0", ""),
        (".fuse_hidden", ""),
        (".smbdelete", ""),
        (".afpdeleted", ""),
        ("@gmt-", ""),
        (".syncthing.", ".tmp"),
        ("~syncthing~", ".tmp"),
        (".sync_", ".db"),
        (".sync_", ".db-wal"),
        (".sync_", ".db-shm"),
        (".", ".icloud"),
    ];
    static KNOWN: LazyLock<BTreeSet<&str>> = LazyLock::new(|| NAMES.split('|').chain(STORES.split('|')).collect());
    // What `get` leaves if it is ended while it saves, on a system that has no nameless files.
    let is_a_draft = |id: &str| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    // Each maker has a spelling of its own, such as `.Trash-1000`, `.dtrash` and `@Recently-Snapshot`.
    let is_a_store = |part: &str| {
        (part.starts_with('.') || part.starts_with('@') && !part.contains(' '))
            && ["trash", "recycle", "snapshot"].iter().any(|word| part.contains(word))
    };
    path.to_lowercase().split('/').any(|part| {
        part.strip_prefix(".draft-").is_some_and(is_a_draft)
            || KNOWN.contains(part)
            || is_a_store(part)
            || SHAPES.iter().any(|(start, end)| part.starts_with(start) && part.ends_with(end))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_will_not_serve_readers_gets_a_caution_and_a_sound_one_gets_none() {
        let read = |page: &str, is_scan| {
            Some(FirstPages {
                title: None,
                pages: vec!["Order".into(), page.into()],
                are_scans: vec![false, is_scan],
                ..Default::default()
            })
        };
        let whole = b"%PDF-1.7 body %%EOF\r\n\0\0";
        for (name, file, pdf, caution) in [
            ("a.pdf", &whole[..], read("Affirmed.", false), None),
            ("a.txt", b"Pe\xf1a speaks of %PDF-", None, None),
            ("a.txt", b"Jos\x8e Mu\x96oz", None, Some(Caution::Encoding)),
            ("a.txt", b"P\0e\0\xf1\0a\0", None, Some(Caution::NoText)),
            ("a.pdf", b"", None, Some(Caution::Empty)),
            ("a.pdf", &[0; 4096], None, Some(Caution::Empty)),
            ("a.pdf", b"%PDF-1.7 bo", read("Affirmed.", false), Some(Caution::CutOff)),
            ("a.pdf", b"%PDF-1.7 bo", None, Some(Caution::CutOff)),
            ("a.pdf", b"%PDF-1.7 /Encrypt 9 0 R %%EOF", None, Some(Caution::Locked)),
            ("a.pdf", whole, None, Some(Caution::Damaged)),
            ("a.PDF", b"<html>Please sign in", None, Some(Caution::NoPdf)),
            ("a.pdf", whole, read("Filed 3/4/2019", true), Some(Caution::Scan)),
            (
                "a.pdf",
                whole,
                read("", false).map(|it| FirstPages { is_partial: true, ..it }),
                Some(Caution::PartUnread),
            ),
            (
                "a.pdf",
                whole,
                read("", false).map(|it| FirstPages { is_too_long: true, ..it }),
                Some(Caution::TooManyPages),
            ),
            ("a.docx", b"PK\x03\x04", read("Affirmed.", false), None),
            ("a.eml", b"From: a", read("Attachment: lease.jpg", true), Some(Caution::PartUnread)),
            ("a.pdf", b"<html>Please sign in", read("Please sign in", false), Some(Caution::NoPdf)),
            ("a.docx", b"PK\x03\x04\x14\0\x06\0", None, Some(Caution::NoText)),
        ] {
            assert_eq!(vet(name, file, pdf).caution, caution, "{}", file.escape_ascii());
        }
    }

    #[test]
    fn what_systems_leave_in_a_folder_is_litter_and_peoples_files_are_not() {
        let litter = "a/.DS_Store|THUMBS.DB|a/~$ply.docx|~WRL0001.tmp|.~lock.a.odt#|__MACOSX/a/b.pdf|a/._b.pdf|.git/HEAD|\
            #recycle/a/b.pdf|a/@Recycle/b|.snapshot/hourly.0/a|.stversions/a~1.txt|.dropbox.cache/a|lost+found|.Trash/a|\
            .Trash-1000/files/a|.trashed-17-a b.pdf|.dtrash/a|.SyncTrash/a|Recycle Bin/a|@Recently-Snapshot/a|_gsdata_/_saved_/a|.@__thumb/a";
        assert!(litter.split('|').all(is_litter));
        assert!(
            !"a/.notes|~draft.pdf|$500 fine.pdf|a._b.pdf|thumbs.db.pdf|b.tmp|recycle/a|Trash/a|snapshot.png|@Trash hauling/a"
                .split('|')
                .any(is_litter)
        );
    }
}
