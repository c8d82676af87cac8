use std::io::{self, Write};
#[cfg(any(target_os = "linux", test))]
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::HumanBytes;
use lanternfold_client::{Cause, Class, Client, Delivery, Error, FixedDelay, Name, Retrieved, Wanted};
use lanternfold_disk::save_document;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::Refusal;

use crate::exit::{self, Failure};
use crate::session::{Session, online};
use crate::terminal::{with_bar, with_catalog_bar};

/// Allowed for writing and syncing one file.
const SAVING: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Get {
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Write to this file, or with several names into this folder [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    // `Options::direct` says what this gains, why it is off and when to use it. See journal/decisions/no-final-word.md.
    /// Ask the servers themselves instead of a relay
    #[arg(long)]
    direct: bool,
    // Fetches what does not fit a slot. Off because peers see the number, and 16 slots bring 4.2 MB whatever the
    // document. Turn it on when the text of a long document is not enough. See journal/decisions/wide-rows.md.
    /// Fetch 16 slots, whatever the document, so that a long one comes whole; or with =SLOTS 4, 64, 256 or 1024.
    /// Servers see the number. A plain `get` of a long document says how many documents share each
    #[arg(long, value_name = "SLOTS", num_args = 0..=1, require_equals = true, default_missing_value = "16", value_parser = long_class)]
    long: Option<Class>,
    /// Print a line of JSON about each retrieval
    #[arg(long, requires = "output")]
    json: bool,
}

fn long_class(slots: &str) -> Result<Class, &'static str> {
    slots.parse().ok().and_then(Class::long).ok_or(Class::CHOICES)
}

struct Fetched {
    outcome: Result<Delivery, Error>,
    sent_bytes: u64,
    received_bytes: u64,
}

/// Whether the next name is worth its wait. This follows from refusals alone, which come before any decoding, so where
/// a list is given up says nothing of its names.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Prospects {
    Good,
    /// Overload and rate limits often pass in a moment.
    TurnedAwayOnce,
    Hopeless,
}

impl Prospects {
    fn after(self, failure: Option<&Error>) -> Self {
        match failure {
            Some(Error::Refused(Cause::Overload | Cause::Throttled)) if self == Self::Good => Self::TurnedAwayOnce,
            Some(Error::Refused(_)) => Self::Hopeless,
            _ => Self::Good,
        }
    }
}

impl Get {
    pub fn run(self, session: &Session) -> Result<()> {
        let names = self.names.iter().map(|name| Name::new(name)).collect::<Result<Vec<_>, _>>()?;
        let paths = self.names.iter().map(|name| self.path_for(name)).collect::<Result<Vec<_>>>()?;
        let client = session.reader(self.direct)?;
        // Nothing is decoded or written until the connections are closed: how long that takes would tell a document's
        // size, or whether liars had spoiled it.
        let class = self.long.unwrap_or_default();
        let fetching = with_catalog_bar(&client, fetch_all(&client, &names, class));
        let fetched =
            online(with_bar("Fetching", "{bytes} of {total_bytes}", || client.download_progress(), fetching))?;
        online(client.steps().tidy())?;
        client.steps().disconnect();

        let deliveries: Vec<_> = fetched.iter().filter_map(|fetched| fetched.outcome.as_ref().ok()).collect();
        let delay = FixedDelay::for_own_work(&deliveries, SAVING);
        exit::after(delay.with_documents(deliveries.len(), class, client.limits()), &client);
        let mut outcomes: Vec<_> = names
            .iter()
            .zip(paths)
            .zip(fetched)
            .map(|((name, path), fetched)| self.deliver(&client, name, path, fetched))
            .collect();
        if outcomes.len() == 1 {
            return outcomes.remove(0);
        }
        let failures = self.names.iter().zip(outcomes).filter_map(|(name, outcome)| Some((name, outcome.err()?)));
        let codes: Vec<_> = failures
            .inspect(|(name, error)| eprintln!("lanternfold: {name}: {error:#}"))
            .map(|(_, error)| exit::code(&error))
            .collect();
        exit::summary(&codes, names.len())
    }

    fn path_for(&self, name: &str) -> Result<Option<PathBuf>> {
        match &self.output {
            output if self.names.len() == 1 => Ok(output.clone()),
            Some(folder) => below(folder, name).map(Some),
            None => Err(bad_input!("several documents need a folder to go into; name one with -o").into()),
        }
    }

    fn deliver(
        &self,
        client: &Client,
        name: &Name,
        path: Option<PathBuf>,
        Fetched { outcome, sent_bytes, received_bytes }: Fetched,
    ) -> Result<()> {
        let delivery = outcome?;
        let opened = delivery.open();
        if let Err(Error::Long { .. }) = opened {
            eprint!("{}", choices(client, delivery.slots().unwrap_or(0)));
        }
        drop(delivery);
        let Retrieved { snapshot, bytes, liars, .. } = opened?;
        if !liars.is_empty() {
            eprintln!(
                "lanternfold: corrected wrong answers from the servers at {}; tell the library's tenant",
                liars.join(", ")
            );
        }
        let bytes = bytes.ok_or_else(Failure::not_found)?;
        match path {
            None => std::io::stdout().write_all(&bytes).and_then(|()| std::io::stdout().flush())?,
            Some(path) => save(&path, &bytes, self.names.len() > 1)?,
        }
        if self.json {
            let line = serde_json::json!({
                "name": name.as_str(), "bytes": bytes.len(), "snapshot": snapshot,
                "sent_bytes": sent_bytes, "received_bytes": received_bytes,
            });
            writeln!(std::io::stdout(), "{line}")?;
        }
        Ok(())
    }
}

/// What a person must know to choose a class for a document of so many slots.
fn choices(client: &Client, slots: usize) -> String {
    let Some(classes) = client.classes() else {
        return "This library does not hand out the originals of long documents. Its tenant can allow that, with \
`lanternfold tenant allow-long-documents` or `up --long-documents`.\n"
            .into();
    };
    let line = |&(class, documents): &(Class, usize)| {
        let bytes = HumanBytes((class.slots() * client.limits().slot_bytes) as u64);
        format!(
            "  --long={:<4}  fetches {:>10}, and is the least for {documents} of the documents\n",
            class.slots(),
            bytes.to_string()
        )
    };
    let lines = String::from_iter(classes.iter().filter(|(class, _)| class.slots() >= slots).map(line));
    format!(
        "Each of these brings it. The servers see which you choose, and may guess that it is the least that would do:\n{lines}"
    )
}

async fn fetch_all(client: &Client, names: &[Name], class: Class) -> Vec<Fetched> {
    let (mut fetched, traffic) = (Vec::new(), client.steps().traffic());
    let mut prospects = Prospects::Good;
    // All are hashed before the first message.
    let wanted: Vec<_> = names.iter().map(|name| Wanted::new(name, class)).collect();
    for wanted in wanted {
        let (sent, received) = (traffic.sent_bytes(), traffic.received_bytes());
        let outcome = match prospects {
            Prospects::Hopeless => {
                Err(Error::from(Refusal::Unavailable("not asked for, as the one before was refused".into())))
            }
            _ => client.steps().fetch(wanted).await,
        };
        prospects = prospects.after(outcome.as_ref().err());
        fetched.push(Fetched {
            outcome,
            sent_bytes: traffic.sent_bytes() - sent,
            received_bytes: traffic.received_bytes() - received,
        });
    }
    fetched
}

/// The path that a name stands for inside `folder`. A name that could lead anywhere else is refused.
pub fn below(folder: &Path, name: &str) -> Result<PathBuf> {
    let is_plain = |part: &str| matches!(Path::new(part).components().next(), Some(Component::Normal(_)));
    let has_other_marks = cfg!(windows) && name.contains(['\\', ':']);
    require!(
        name.split('/').all(is_plain) && !has_other_marks,
        "{name:?} is not a path inside a folder; get it alone, with -o FILE"
    );
    Ok(folder.join(name))
}

/// Writes a file that appears whole or not at all. If a document's name made the path, a link there is replaced, since
/// nobody has named the file that it leads to.
pub fn save(path: &Path, bytes: &[u8], is_from_name: bool) -> Result<()> {
    let write = || {
        if let Some(folder) = path.parent().filter(|_| is_from_name) {
            std::fs::create_dir_all(folder)?;
        }
        if is_from_name && path.is_symlink() { save_document(path, bytes) } else { write_through(path, bytes) }
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// As a shell does, this leaves a link in place.
fn write_through(path: &Path, bytes: &[u8]) -> io::Result<()> {
    match std::fs::metadata(path) {
        // Such as /dev/null or a pipe, which must not be replaced.
        Ok(existing) if !existing.is_file() => std::fs::write(path, bytes),
        // Among these are a ring of links, and one that the system does not let us follow.
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => match path.read_link() {
            #[cfg(target_os = "linux")]
            Ok(_) if is_in_proc(path) => {
                Err(io::Error::other("it stands for an open file; name that, or leave out -o"))
            }
            Ok(target) => write_through(&path.with_file_name(target), bytes),
            Err(_) => save_document(path, bytes),
        },
    }
}

/// Such a link, as /dev/stdout leads to, stands for a descriptor, whose holder would go on writing to the old file.
#[cfg(target_os = "linux")]
fn is_in_proc(link: &Path) -> bool {
    let device = |path: &Path| path.symlink_metadata().ok().map(|found| found.dev());
    device(link) == device(Path::new("/proc/self"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saving_goes_through_links_and_keeps_a_private_file_private() {
        let folder = tempfile::tempdir().unwrap();
        let [file, link, outer, ring] = ["file", "link", "outer", "ring"].map(|name| folder.path().join(name));
        for (target, link) in [(Path::new("file"), &link), (&link, &outer), (&ring, &ring)] {
            std::os::unix::fs::symlink(target, link).unwrap();
        }
        save(&outer, b"first", false).unwrap();
        assert!(outer.is_symlink() && link.is_symlink(), "a link was replaced");
        assert_eq!(std::fs::read(&file).unwrap(), b"first");

        std::fs::set_permissions(&file, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
        for (path, bytes) in [(&file, b"one"), (&outer, b"two")] {
            save(path, bytes, false).unwrap();
            assert_eq!(std::fs::read(&file).unwrap(), bytes);
            assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o600);
        }
        assert!(save(&ring, b"", false).is_err() && outer.is_symlink());
    }

    #[test]
    fn a_link_that_only_a_documents_name_leads_to_is_not_followed() {
        let folder = tempfile::tempdir().unwrap();
        let [notes, absent, link] = ["notes", "absent", "latest"].map(|name| folder.path().join(name));
        std::fs::write(&notes, "notes").unwrap();
        for target in [&notes, &absent] {
            std::os::unix::fs::symlink(target, &link).unwrap();
            save(&link, b"ruling", true).unwrap();
            assert!(std::fs::read(&notes).unwrap() == b"notes" && !absent.exists(), "another file was written");
            assert_eq!(std::fs::read(&link).unwrap(), b"ruling");
            std::fs::remove_file(&link).unwrap();
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_is_not_replaced_by_way_of_its_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let [log, link] = ["log", "stdout"].map(|name| folder.path().join(name));
        std::fs::write(&log, "earlier").unwrap();
        let open = std::fs::File::options().append(true).open(&log).unwrap();
        let descriptor = PathBuf::from(format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&open)));
        std::os::unix::fs::symlink(&descriptor, &link).unwrap();
        for path in [&descriptor, &link] {
            assert!(save(path, b"ruling", false).is_err(), "the open file was replaced");
            assert_eq!(std::fs::read(&log).unwrap(), b"earlier");
        }
    }

    #[test]
    fn only_an_outage_or_being_turned_away_twice_running_ends_a_list() {
        let ends = |failures: &[Option<Error>]| {
            let last = failures.iter().fold(Prospects::Good, |prospects, failure| prospects.after(failure.as_ref()));
            last == Prospects::Hopeless
        };
        let refused = |cause| Some(Error::Refused(cause));
        assert!(ends(&[None, refused(Cause::Deadline)]));
        assert!(ends(&[Some(Error::from(Refusal::Unavailable("7 servers are down".into())))]));
        assert!(ends(&[refused(Cause::Overload), refused(Cause::Throttled)]));
        assert!(!ends(&[refused(Cause::Overload), None, refused(Cause::Throttled)]));
        let spoiled = || Some(Error::Verification(lanternfold_client::Mismatch::Answers));
        assert!(!ends(&[spoiled(), spoiled()]));
    }
}
