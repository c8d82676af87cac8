//! An admin's commands: `log` and `restore`. docs/undoing.md is their guide.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use lanternfold_client::{Cause, Client, Error, Gap, Links, Logged, Mistake, Name, Receipt, Since, Undo};
use lanternfold_protocol::catalog::{Action, LogEnd, LogEntry, NameTag, Person};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::unix_seconds;
use serde_json::json;

use crate::browse::unless_enough_was_seen;
use crate::exit::{self, Code, Failure};
use crate::session::{Session, online};
use crate::terminal::bar;

/// Few enough for a librarian to take from one person.
const RESTORED_AT_ONCE: usize = 96;
/// Rounds in a row in which every restore may be overtaken by other writes.
const FRUITLESS_ROUNDS: u32 = 3;
/// The last second that can be printed as a date.
const LAST_SECOND: u64 = 253_402_300_799;

#[derive(clap::Args)]
pub struct Log {
    /// Only the writes to this name, in any collection unless one is chosen, and to its document under other names
    name: Option<String>,
    /// Only this person's writes: their name as the log shows it, or the start of their key
    #[arg(long, value_name = "WHO")]
    writer: Option<String>,
    /// From an entry's number, a time in UTC such as 2027-01-05T09:00:00, or a time ago such as 2h
    #[arg(long, value_name = "WHEN", value_parser = parse_since)]
    since: Option<Since>,
    /// Fail unless the log continues the one that ended so, as an earlier run printed it
    #[arg(long, value_name = "ENTRIES:HASH", value_parser = parse_end)]
    continues: Option<LogEnd>,
    /// Print an object a line
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Restore {
    /// Undo the last deletion or replacement of this document
    #[arg(required_unless_present = "writer", conflicts_with = "writer")]
    name: Option<String>,
    /// Instead bring it back as it was just before this entry of the log
    #[arg(long, value_name = "ENTRY", conflicts_with = "writer")]
    before: Option<u64>,
    /// Undo all that this person did: their name as the log shows it, or the start of their key
    #[arg(long, value_name = "WHO", requires = "since")]
    writer: Option<String>,
    /// From an entry's number, a time in UTC such as 2027-01-05T09:00:00, or a time ago such as 2h
    #[arg(long, value_name = "WHEN", value_parser = parse_since, conflicts_with = "name")]
    since: Option<Since>,
    /// Only list what would be done
    #[arg(long, conflicts_with = "name")]
    dry_run: bool,
}

impl Log {
    pub fn run(self, session: &Session) -> Result<()> {
        let (name, client) = (self.name.as_deref().map(Name::new).transpose()?, session.reader(false)?);
        let mut links = Links::default();
        let note = |one: Logged| name.iter().for_each(|_| links.note(&one));
        let (log, archive, pages) = online(client.admin().pass_over_log(note))??;
        log.continues(self.continues.unwrap_or_default())
            .map_err(|why| Failure(Code::Verification, why.to_string()))?;

        let keyring = client.keyring();
        keyring.sealer(client.scope()).map_err(Error::from)?;
        let pass = |each: &mut dyn FnMut(Logged)| {
            lanternfold_client::Log::pass_over(&archive, &keyring, pages.items(&archive), each)
                .map_err(Error::Verification)
        };
        let is_asked = |own: &Name| {
            name.as_ref().is_none_or(|name| own.as_str() == name.as_str())
                && (session.collection.is_none() || own.collection() == client.scope())
        };
        let (moved, mut followed) = (links.names(is_asked), BTreeSet::new());
        if !moved.is_empty() {
            let mut lineage = links.lineage(moved.clone());
            pass(&mut |one| lineage.note(&one))?;
            followed.extend(moved.iter().flat_map(|name| lineage.entries_of(name)));
        }
        let is_chosen = |person: &Person| self.writer.as_deref().is_none_or(|who| is_called(person, who));
        let (mut out, mut written, mut since) = (BufWriter::new(std::io::stdout().lock()), Ok(()), self.since);
        let mut show = |one: Logged| {
            if is_chosen(&one.write.by) {
                since.take_if(|since| !since.is_after(&one));
                if since.is_none()
                    && written.is_ok()
                    // The line of the entry before says it all.
                    && one.write.action != Action::MovedAway
                    && (followed.contains(&one.number) || one.other_name.iter().chain([&one.write.name]).any(is_asked))
                {
                    written =
                        writeln!(out, "{}", if self.json { as_json(&one, &keyring) } else { as_line(&one, &keyring) });
                }
            }
        };
        pass(&mut show)?;
        unless_enough_was_seen(written.and_then(|()| out.flush()))?;

        let (LogEnd { entries, hash }, keeping) = (log.end(), client.members().roster.keeping);
        match log.gap {
            None => eprintln!("Verified the whole log. It ends at {entries}:{hash}"),
            Some(gap) => eprintln!("{} The rest is verified. It ends at {entries}:{hash}", in_words(gap)),
        }
        eprintln!(
            "Earlier versions are kept for {} days, and take {:.3} of {} GB.",
            keeping.days(),
            archive.weight() as f64 / 1e9,
            keeping.gigabytes()
        );
        Ok(())
    }
}

impl Restore {
    pub fn run(self, session: &Session) -> Result<()> {
        let client = session.reader(false)?;
        match (&self.name, self.writer.as_deref().zip(self.since)) {
            (Some(name), _) => online(restore_one(&client, session, Name::new(name)?, self.before))?,
            (_, Some((who, since))) => online(undo_writer(&client, session, who, since, self.dry_run))?,
            _ => unreachable!("the arguments were checked"),
        }
    }
}

/// Sends the restoring that fits the name which the version was displaced under.
async fn send(
    client: &Client,
    log: &lanternfold_client::Log,
    name: &Name,
    entry: Option<u64>,
) -> Result<Receipt, Error> {
    // This one leaves each name in the collection that it has. A move may have taken it out of the chosen one.
    let client = client.everybodys();
    match entry.and_then(|entry| log.entry(entry)).filter(|one| one.write.name != *name) {
        Some(one) => client.admin().restore_moved(name.clone(), one.number).await,
        None => client.admin().restore(name.clone(), entry).await,
    }
}

async fn restore_one(client: &Client, session: &Session, name: Name, before: Option<u64>) -> Result<()> {
    let name = client.scoped(name).await?;
    // With an entry given, only what may be a text needs the log, or a version of another name.
    let is_own = async || {
        let (tag, (_, archive)) = (NameTag::of(&client.keyring(), &name, false), client.admin().archive().await?);
        anyhow::Ok(!archive.versions().any(|kept| Some(kept.entry) == before && kept.tag != tag))
    };
    let needs_log = before.is_none() || name.of_pdf().is_some() || !is_own().await?;
    let about_it = client.admin().log_about(Some(name.clone()), |one| Some(one.number) == before);
    let log = if needs_log { Some(about_it.await?) } else { None };
    let undo = match (before, &log) {
        (None, Some(log)) => log.undo_last(&name),
        _ => Undo::Restore(before),
    };
    match undo {
        Undo::Restore(Some(entry)) => {
            if let Some(log) = log.as_ref().filter(|log| log.is_stray_text(entry)) {
                // What `give-up` has kept comes back as a document of its own, so it need only displace no other text.
                let is_alone = log.entries.iter().any(|one| one.number == entry && one.is_given_up);
                let why = "that is the text of a PDF that has been replaced or deleted since; restore that PDF first";
                let fits = is_alone && is_free(client, &name).await?;
                ensure!(fits, Failure(Code::BadInput, why.into()));
            }
            if let Some((log, one)) = log.as_ref().and_then(|log| Some((log, log.entry(entry)?)))
                && one.write.name != name
            {
                ensure!(log.lineage(&name).entries_of(&name).contains(&entry), Error::from(Mistake::NoSuchVersion));
                let (then, now) = (one.write.name.collection(), name.collection());
                let why = format!(
                    "that version was in another collection; add --before {entry} if this one's members may have it"
                );
                let crosses = then.is_titled() && now.is_titled() && then != now;
                ensure!(!crosses || before.is_some(), Failure(Code::BadInput, why));
                let publishes = then.is_titled() && !now.is_titled();
                let why =
                    "that version was in a collection; add --everybody if every reader of the library may have it";
                ensure!(!publishes || session.everybody, Failure(Code::BadInput, why.into()));
            }
            let outcome = match &log {
                Some(log) => send(&client.having_seen(log.snapshot()), log, &name, Some(entry)).await,
                None => client.admin().restore(name.clone(), Some(entry)).await,
            };
            // The usual advice, to try again, would undo that write.
            let why = "nothing was restored, since somebody has just written it; see `lanternfold log NAME`";
            ensure!(!matches!(outcome, Err(Error::Refused(Cause::Changed))), Failure(Code::Other, why.into()));
            outcome?;
            eprintln!("Restored it as it was before entry {entry} of the log.");
        }
        Undo::Done => {
            settle_all(client, &[]).await?;
            eprintln!("It is restored already. `lanternfold log NAME` lists other entries, for --before.");
        }
        Undo::Untold(entry) => {
            let why = format!(
                "nothing was restored: the log has lost some entries after entry {entry}, and the last change of that \
                 name may be among them. Choose an entry of `lanternfold log NAME`, and give it to --before"
            );
            return Err(Failure(Code::Other, why).into());
        }
        _ => {
            let last = log.iter().flat_map(|log| &log.entries).rfind(|one| one.write.name == name);
            if let Some(new) =
                last.filter(|one| one.write.action == Action::MovedAway).and_then(|it| it.other_name.as_ref())
            {
                let new = in_a_sentence(new, &client.keyring());
                let why = format!("it was moved to {new}, with its history; restore that name, or `mv` it back");
                return Err(Failure(Code::NotFound, why).into());
            }
            let why = "no earlier version is kept from the last change of that name; `lanternfold log NAME` says what \
                       became of it, and lists any older one for --before";
            return Err(Failure(Code::NotFound, why.into()).into());
        }
    }
    reseal(client, [name]).await
}

async fn is_free(client: &Client, name: &Name) -> Result<bool> {
    let mut catalog = client.admin().sifted_catalog().await?;
    catalog.sift_names([name.clone()])?;
    Ok(catalog.get(name).is_none())
}

async fn reseal(client: &Client, restored: impl IntoIterator<Item = Name>) -> Result<()> {
    let why = "a long document is restored, but removed members may have its key; run `lanternfold reseal` for its collection";
    client.admin().reseal_restored(restored).await.context(why)
}

/// Works in rounds, each from the log as it then is. A restore is refused if its name has been written since.
async fn undo_writer(client: &Client, session: &Session, who: &str, since: Since, is_dry_run: bool) -> Result<()> {
    let theirs = |person: &Person| is_called(person, who);
    let read_log = || {
        let mut since = Some(since);
        client.admin().log_about(None, move |one| {
            since.take_if(|since| theirs(&one.write.by) && !since.is_after(one));
            since.is_none() && theirs(&one.write.by)
        })
    };
    let mut log = read_log().await?;
    log.gap.into_iter().for_each(|gap| eprintln!("{} What they did is not undone.", in_words(gap)));
    let (is_in_scope, keyring) = (in_scope(client, session)?, client.keyring());
    let mut unwanted: Vec<_> = log.by(theirs, since).filter(|one| is_in_scope(one)).cloned().collect();
    let Some(last) = unwanted.last().map(|last| last.number) else {
        return Err(Failure(Code::NotFound, format!("the log has no write by {who:?} since then")).into());
    };
    // A document goes back by way of an earlier version.
    if client.members().roster.keeping.seconds == 0 && unwanted.extract_if(.., |it| it.other_name.is_some()).count() > 0
    {
        eprintln!("Their moves are NOT undone, as the library keeps no versions. `lanternfold log` lists those.");
    }
    let wanted = restores(&log, &unwanted);
    if is_dry_run {
        report_what_stays(&log, &unwanted, &keyring, true);
        wanted
            .iter()
            .for_each(|(entry, name)| println!("{}\t{}", entry.map_or("remove", |_| "restore"), shown(name, &keyring)));
        return Ok(());
    }

    let progress = bar("Restoring", "{human_pos} of {human_len}", wanted.len() as u64);
    let (mut restored, mut failed, mut fruitless) = (BTreeMap::new(), BTreeMap::new(), 0);
    // A name may have to be emptied before its own document can be moved back.
    let mut sent = BTreeSet::new();
    while fruitless < FRUITLESS_ROUNDS {
        let mut wanted = restores(&log, &unwanted);
        wanted.retain(|(entry, name)| {
            let lacks_its_pdf = entry.is_some() && name.of_pdf().is_some_and(|pdf| failed.contains_key(&pdf));
            !(sent.contains(&(*entry, name.clone())) || failed.contains_key(name) || lacks_its_pdf)
        });
        let Some(wave) = wanted.chunk_by(|one, other| wave(one) == wave(other)).next() else { break };
        // One wait for all to settle, in place of one for each.
        let writer = client.provisional().having_seen(log.snapshot());
        let restore = async |(entry, name): &(_, Name)| (*entry, name.clone(), send(&writer, &log, name, *entry).await);
        let mut outcomes = futures::stream::iter(wave).map(restore).buffer_unordered(RESTORED_AT_ONCE);
        let sent_before = sent.len();
        fruitless += 1;
        while let Some((entry, name, outcome)) = outcomes.next().await {
            match outcome {
                Err(error) if waits_for_the_next_round(&error, sent.len() > sent_before) => continue,
                Ok(receipt) => {
                    sent.insert((entry, name.clone()));
                    restored.insert(name, receipt.snapshot);
                }
                Err(error) => {
                    progress.suspend(|| eprintln!("lanternfold: {}: {error}", name.as_str()));
                    failed.insert(name, exit::code(&error.into()));
                }
            }
            progress.inc(1);
            fruitless = 0;
        }
        drop(outcomes);
        log = read_log().await?;
    }
    drop(progress);

    let (names, mut codes) = report_what_stays(&log, &unwanted, &keyring, false);
    for (_, name) in restores(&log, &unwanted).into_iter().filter(|(_, name)| !failed.contains_key(name)) {
        eprintln!("lanternfold: {}: it is not put back yet; run this again", name.as_str());
        codes.push(Code::Refused);
    }
    codes.extend(failed.into_values());
    settle_all(client, &Vec::from_iter(restored.values().copied())).await?;
    eprintln!("Put back {} of the {names} names that {who} wrote.", restored.len());
    // Also those that an interrupted run put back.
    reseal(client, BTreeSet::from_iter(unwanted.iter().map(|one| one.write.name.clone()))).await?;
    // Restores may be our own, since an admin can undo their own work.
    let is_busy = log
        .by(theirs, Since::Entry(last + 1))
        .any(|one| is_in_scope(one) && !matches!(one.write.action, Action::Restore(_)));
    let why = format!("{who} has written again meanwhile; revoke them, and run this again");
    ensure!(!is_busy, Failure(Code::Other, why));
    exit::summary(&codes, names)
}

/// A restore can lose every try for the admin's rate to the others of its round.
fn waits_for_the_next_round(error: &Error, were_others_restored: bool) -> bool {
    matches!(
        (error, were_others_restored),
        (Error::Refused(Cause::Changed), _) | (Error::Refused(Cause::Throttled), true)
    )
}

/// What undoing the `unwanted` entries still takes, in order.
fn restores(log: &lanternfold_client::Log, unwanted: &[Logged]) -> Vec<(Option<u64>, Name)> {
    let wanted =
        |(name, undo): (&Name, _)| if let Undo::Restore(entry) = undo { Some((entry, name.clone())) } else { None };
    let mut wanted: Vec<_> = log.undo_all(unwanted.iter()).into_iter().filter_map(wanted).collect();
    // Neighbours in the log lie in one volume.
    wanted.sort_by_key(|one| (wave(one), one.0));
    wanted
}

/// A PDF's text needs its name free and its PDF back. That PDF's own name may end as a text's does.
fn wave((entry, name): &(Option<u64>, Name)) -> Option<usize> {
    entry.map(|_| std::iter::successors(name.of_pdf(), Name::of_pdf).count())
}

/// Prints the names that cannot be put back. Returns how many the entries touch, and a code for each that is lost or in doubt.
fn report_what_stays(
    log: &lanternfold_client::Log,
    unwanted: &[Logged],
    keyring: &Keyring,
    is_dry_run: bool,
) -> (usize, Vec<Code>) {
    let (undone, mut codes) = (log.undo_all(unwanted.iter()), Vec::new());
    for (name, undo) in &undone {
        let shown = shown(name, keyring);
        match undo {
            Undo::Restore(_) | Undo::Done => {}
            Undo::Moved(_) if is_dry_run => println!("restore\t{shown}"),
            Undo::Moved(entry) => {
                println!("left\t{shown}\tentry {entry} moved it, and it still has another name");
                codes.push(Code::Other);
            }
            Undo::Overwritten(entry) => println!("left\t{shown}\tsomebody else wrote it after entry {entry}"),
            Undo::Untold(entry) => {
                println!(
                    "left\t{shown}\tsomebody else may have written it, since the log has lost some after entry {entry}"
                );
                codes.push(Code::Other);
            }
            Undo::NotKept => {
                println!("lost\t{shown}\tits earlier version is no longer kept");
                codes.push(Code::NotFound);
            }
        }
    }
    (undone.len(), codes)
}

/// Settles our own `snapshots`, and the one whose log we read. That may hold the work of a run that was killed before it settled.
async fn settle_all(client: &Client, snapshots: &[u64]) -> Result<()> {
    let newest = snapshots.iter().copied().chain(client.steps().snapshot()).max();
    Ok(client.settle(newest.expect("reading the log leaves an index")).await?)
}

fn in_words(Gap { lost, intact, resumed }: Gap) -> String {
    format!(
        "Warning: entries up to {resumed} cannot be verified, since {lost} after entry {intact} were given up as lost."
    )
}

/// Without `--collection`, the entries of all collections count. A move is in both of its own.
fn in_scope(client: &Client, session: &Session) -> Result<impl Fn(&Logged) -> bool + use<>, Error> {
    client.keyring().sealer(client.scope())?;
    let only = session.collection.as_ref().map(|_| client.scope());
    let has = |one: &Logged, only| one.other_name.iter().chain([&one.write.name]).any(|it| it.collection() == only);
    Ok(move |one: &Logged| only.is_none_or(|only| has(one, only)))
}

/// With its collection, unless that is everybody's.
pub fn shown(name: &Name, keyring: &Keyring) -> String {
    keyring.title(name.collection()).map_or(name.as_str().into(), |title| format!("{}\tin {title}", name.as_str()))
}

pub fn in_a_sentence(name: &Name, keyring: &Keyring) -> String {
    let place = keyring.title(name.collection()).map_or(String::new(), |title| format!(" in {title}"));
    format!("{:?}{place}", name.as_str())
}

fn is_called(person: &Person, who: &str) -> bool {
    person.holder == who || who.len() >= 8 && person.key.to_string().starts_with(who)
}

fn verb(write: &LogEntry) -> &'static str {
    match write.action {
        Action::Put(_) if write.existed => "replace",
        Action::Put(_) => "put",
        Action::Delete => "delete",
        Action::Describe => "describe",
        Action::Restore(Some(_)) => "restore",
        Action::Restore(None) => "remove",
        Action::Purge | Action::PurgeVersions => "purge",
        Action::MovedHere | Action::MovedAway => "move",
        Action::Reseal => "reseal",
    }
}

fn time(one: &Logged) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(one.unix_seconds.min(LAST_SECOND)))
}

fn as_line(one: &Logged, keyring: &Keyring) -> String {
    let LogEntry { by: Person { key, holder }, name, .. } = &one.write;
    // A provider chooses its subjects, and a terminal obeys control characters.
    let holder = holder.replace(char::is_control, " ");
    let kept = if one.is_kept { "\trestorable" } else { "" };
    let from = one.other_name.as_ref().map_or(String::new(), |old| format!("\tfrom {}", shown(old, keyring)));
    let name = shown(name, keyring);
    format!("{}\t{}\t{holder}\t{key:.12}\t{}\t{name}{from}{kept}", one.number, time(one), verb(&one.write))
}

fn as_json(one: &Logged, keyring: &Keyring) -> String {
    let LogEntry { by, name, action, .. } = &one.write;
    let mut line = json!({
        "entry": one.number,
        "time": time(one).to_string(),
        "snapshot": one.snapshot,
        "writer": by.holder,
        "key": by.key.to_string(),
        "action": verb(&one.write),
        "name": name.as_str(),
        "restorable": one.is_kept,
    });
    keyring.title(name.collection()).into_iter().for_each(|title| line["collection"] = json!(title));
    if let Some(old) = &one.other_name {
        line["from"] = json!(old.as_str());
        keyring.title(old.collection()).into_iter().for_each(|title| line["from_collection"] = json!(title));
    }
    match action {
        Action::Put(bytes) => line["bytes"] = json!(bytes),
        Action::Restore(Some(entry)) => line["before"] = json!(entry),
        _ => {}
    }
    line.to_string()
}

fn parse_since(text: &str) -> Result<Since, &'static str> {
    let at = |text: &str| {
        // The parser passes over another zone, if that comes after a fraction or a Z.
        let bare = text.strip_suffix('Z').or(text.strip_suffix("+00:00")).unwrap_or(text);
        let bare = Some(bare).filter(|bare| !bare.contains(['+', 'Z']))?;
        humantime::parse_rfc3339_weak(bare).ok()?.duration_since(UNIX_EPOCH).ok()
    };
    let ago = || Some(unix_seconds().saturating_sub(humantime::parse_duration(text).ok()?.as_secs()));
    let seconds = || at(text).or_else(|| at(&format!("{text}T00:00:00"))).map(|at| at.as_secs()).or_else(ago);
    let since = text.parse().ok().map(Since::Entry).or_else(|| seconds().map(Since::UnixSeconds));
    since.ok_or("give an entry's number, a time in UTC such as 2027-01-05T09:00:00, or a time ago such as 2h")
}

fn parse_end(text: &str) -> Result<LogEnd, &'static str> {
    let parse =
        |(entries, hash): (&str, &str)| Some(LogEnd { entries: entries.parse().ok()?, hash: hash.parse().ok()? });
    text.split_once(':').and_then(parse).ok_or("give it as `lanternfold log` printed it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_in_another_zone_is_not_taken_for_utc() {
        for end in ["", "Z", "+00:00", ".000", ".5Z", ".123456+00:00"] {
            assert_eq!(parse_since(&format!("1970-01-02T00:00:07{end}")), Ok(Since::UnixSeconds(86_407)), "{end}");
        }
        assert_eq!(parse_since("1970-01-02 00:00:07"), Ok(Since::UnixSeconds(86_407)));
        assert_eq!(parse_since("1970-01-02"), Ok(Since::UnixSeconds(86_400)));
        for end in [".000+02:00", ".000+00:30", "Z+0200", "Z-0200", "+02:00", ".000-02:00", ".000+0200"] {
            assert!(parse_since(&format!("1970-01-02T00:00:07{end}")).is_err(), "{end}");
        }
    }

    #[test]
    fn a_text_is_restored_after_its_pdf_whatever_that_is_called() {
        for pdf in ["scan.pdf", "scan.txt", "scan.txt.txt"] {
            let wave_of = |name: &str| wave(&(Some(1), Name::new(name).unwrap()));
            assert!(wave_of(pdf) < wave_of(&format!("{pdf}.txt")), "{pdf}");
        }
    }

    /// Bug 691.
    #[test]
    fn a_restore_that_is_over_the_rate_is_repeated_only_while_others_succeed() {
        let throttled = Error::Refused(Cause::Throttled);
        assert!(waits_for_the_next_round(&throttled, true) && !waits_for_the_next_round(&throttled, false));
    }
}
