use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use lanternfold_backup::{Backup, Damaged, Flaw, Night};
use lanternfold_node::require;
use lanternfold_operations::restore::Opened;
use lanternfold_protocol::trust::Role;

use crate::exit::{Code, Failure};
use crate::export::{Export, Purged};
use crate::session::{Session, online};
use crate::terminal::bar;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("deed"))]
pub struct BackupArgs {
    /// The backup's folder. Each run adds the present state to it, as a night
    dir: PathBuf,
    /// Afterwards keep only so many of the newest nights, and erase all that only the others had
    #[arg(long, group = "deed", value_name = "NIGHTS", value_parser = clap::value_parser!(u64).range(1..))]
    keep: Option<u64>,
    /// Read and verify all of it, with no library and no key. Exits with 5 if anything is damaged or missing, and names it
    #[arg(long, group = "deed")]
    check: bool,
    /// Show its nights
    #[arg(long, group = "deed")]
    list: bool,
    /// Open it into this new folder, as an export for `tenant sign --from` or `up --from`
    #[arg(long, group = "deed", value_name = "EXPORT")]
    restore_to: Option<PathBuf>,
    /// The files of enough recovery keys [default: the keys in an admin's profile, which bring back no members]
    #[arg(long, num_args = 1.., value_name = "FILE")]
    recovery: Vec<PathBuf>,
    /// The night to restore. What has been purged since is left out [default: the last]
    #[arg(long, value_name = "NUMBER")]
    night: Option<u64>,
}

impl BackupArgs {
    pub fn run(self, session: &Session) -> Result<()> {
        let is_plain = self.recovery.is_empty() && self.night.is_none();
        require!(is_plain || self.restore_to.is_some(), "--recovery and --night go with --restore-to");
        let outcome = match &self.restore_to {
            Some(output) => self.restore(session, output.clone()),
            None if self.check => self.check(),
            None if self.list => list(&Backup::open(&self.dir)?),
            None => self.add(session),
        };
        for flaw in outcome.as_ref().err().and_then(|error| error.downcast_ref::<Damaged>()).iter().flat_map(|it| &it.0)
        {
            match flaw {
                Flaw::Missing(file) => eprintln!("missing\t{}", self.dir.join(file).display()),
                Flaw::Damaged(file) => eprintln!("damaged\t{}", self.dir.join(file).display()),
            }
        }
        outcome
    }

    fn add(&self, session: &Session) -> Result<()> {
        lanternfold_node::keep_no_freed_buffers();
        let profile = session.profile()?;
        let role = profile.credential.open(&profile.library)?.role;
        let why = format!("this is a {role}'s profile; a backup takes one with the role backup, or an admin's");
        ensure!(matches!(role, Role::Backup | Role::Admin), Failure(Code::NotAuthorised, why));
        let (client, mut backup) = (session.reader(true)?, Backup::open_or_begin(&self.dir, profile.library)?);
        let night = match (online(backup.add(&client, &bar("Backing up", "{percent}%", 0)))?, self.keep) {
            // Nothing else would ever make room.
            (Err(error), Some(count)) if is_a_full_disk(&error) && !backup.numbers().is_empty() => {
                let gone = online(backup.keep(count))?.context("the disk is full, and no night was added")?;
                return Err(error.context(format!("the disk was full, so no night was added, and {gone} were let go")));
            }
            (night, _) => night?,
        };
        let (fetched, added) = (client.steps().traffic().received_bytes(), backup.written_bytes());
        println!("Added {}. It fetched {fetched} bytes, and wrote {added}.", in_words(&night));
        if let Some(count) = self.keep {
            println!("Let {} nights go.", online(backup.keep(count))??);
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let backup = Backup::open(&self.dir)?;
        online(backup.check(&bar("Checking", "{percent}%", 0)))??;
        let (count, last) = (backup.numbers().count(), backup.night(*backup.numbers().end())?);
        println!("Verified {count} nights of the library {}. The last is {}.", last.library, in_words(&last));
        Ok(())
    }

    fn restore(&self, session: &Session, output: PathBuf) -> Result<()> {
        let backup = Backup::open(&self.dir)?;
        let opened = match &self.recovery[..] {
            [] => Opened::by_profile(&backup, &session.profile()?)?,
            files => Opened::by_recovery_keys(&backup, files)?,
        };
        let number = self.night.unwrap_or(opened.last.number);
        require!(backup.numbers().contains(&number), "it has no night {number}; --list shows those that it has");
        let night = backup.night(number)?;
        println!("Restoring {}.", in_words(&night));
        eprintln!("{} gets every document in the clear. Remove it once you are done with it.", output.display());
        let restore = || {
            let then = opened.client(&night)?;
            let later = opened.nights_after(&night).iter().map(|it| opened.client(it)).collect::<Result<Vec<_>>>()?;
            let purged = (!later.is_empty()).then(|| online(Purged::between(&then, &later))?);
            Export::to(output).restoring(opened.restored.clone(), purged.transpose()?).copy(then)
        };
        restore().map_err(|error| match crate::exit::code(&error) {
            // No server was asked, so to try again is no advice.
            Code::Refused => error.context(Damaged(Default::default())).context("`backup --check` names the files"),
            _ => error,
        })?;
        if self.recovery.is_empty() && opened.last.roster.keys.collection_count() > 0 {
            eprintln!("warning: it has no members of collections, since only the recovery keys open their list");
        }
        Ok(())
    }
}

pub fn has_the_role(session: &Session) -> bool {
    session.profile().is_ok_and(|profile| profile.credential.unchecked().is_ok_and(|it| it.role == Role::Backup))
}

pub fn nothing_else() -> anyhow::Error {
    Failure(Code::NotAuthorised, "this profile has no key, and can only add to a backup".into()).into()
}

fn is_a_full_disk(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn list(backup: &Backup) -> Result<()> {
    let mut flaws = Damaged(Default::default());
    for number in backup.numbers() {
        match backup.night(number) {
            Ok(night) => println!("{}", in_words(&night)),
            Err(flaw) => _ = flaws.0.insert(flaw),
        }
    }
    if flaws.0.is_empty() { Ok(()) } else { Err(flaws.into()) }
}

fn in_words(night: &Night) -> String {
    // No later time can be shown.
    let time = UNIX_EPOCH + Duration::from_secs(night.unix_seconds.min(253_402_300_799));
    format!(
        "night {}, of {}, with snapshot {}",
        night.number,
        humantime::format_rfc3339_seconds(time),
        night.head.number()
    )
}
