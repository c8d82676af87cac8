//! An admin's way to go on when more disks were lost than the code allows for. It is never automatic: a disk may come back.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use anyhow::{Result, bail};
use lanternfold_client::{Catalog, Client, Losses, Name, Remnant};
use lanternfold_protocol::catalog::{Keeping, NameTag};
use lanternfold_protocol::trust::Digest;

use crate::exit::Outage;
use crate::session::{Session, online};
use crate::terminal::with_catalog_bar;
use crate::undo::shown;

#[derive(clap::Args)]
pub struct GiveUp {
    // It lets the other documents be read again; there is no gain to measure. Off because it cannot be undone. Turn
    // it on once the lost disks will not return. See journal/bugs/bug-03-a-lost-stripe-stopped-everything.md.
    /// Do it. The servers then remove what is left of the lost stripes, so a disk that turns up later no longer helps
    #[arg(long)]
    yes: bool,
    // It finds damage that no server can see in its own piece; its time was not measured. Off because it reads every
    // stripe. Turn it on after a librarian was stolen. See journal/bugs/bug-29-a-thief-outlasted-the-revocation.md.
    /// Also read the whole library, to find stripes and volumes that a stolen or faulty librarian coded wrongly
    #[arg(long)]
    read_all: bool,
}

impl GiveUp {
    pub fn run(self, session: &Session) -> Result<()> {
        let client = session.reader(true)?;
        online(async {
            let catalog = with_catalog_bar(&client, client.admin().catalog(None)).await?;
            let (spoiled, unread) =
                if self.read_all { client.admin().spoiled(&catalog).await? } else { Default::default() };
            if unread > 0 {
                eprintln!("{unread} stripes or volumes could not be read, and so were not checked for their coding.");
            }
            let losses = client.admin().losses(&catalog, &spoiled).await?;
            if losses.roots.is_empty() {
                require_no_doubt(&losses)?;
                eprintln!("The servers report nothing that cannot be rebuilt, so there is nothing to give up.");
                return Ok(());
            }
            if self.yes {
                return go_on_without(&client, catalog, losses, &spoiled).await;
            }
            list(&client, &fates(&client, &catalog, &losses).await?)?;
            describe(&losses);
            require_no_doubt(&losses)?;
            let advice =
                "nothing was changed. If no disk with these pieces can be brought back, repeat this with --yes";
            bail!(Outage(advice.into()))
        })?
    }
}

async fn go_on_without(
    client: &Client,
    mut catalog: Catalog,
    mut losses: Losses,
    spoiled: &BTreeSet<Digest>,
) -> Result<()> {
    describe(&losses);
    while !losses.roots.is_empty() {
        let first = client.admin().first_losses(&catalog, &losses);
        let mut fates = fates(client, &catalog, &first).await?;
        let (entries, unreadable) = (catalog.archive().log.entries, std::mem::take(&mut losses.documents));
        client.admin().give_up(losses.roots.clone()).await?;
        catalog = client.admin().catalog(Some(catalog)).await?;
        losses = client.admin().next_losses(&catalog, spoiled, &losses).await?;
        // After each commit, so that a later failure hides none. The librarian may have had more than the servers.
        let kept = catalog.archive().versions().filter(|kept| kept.entry > entries);
        let kept = BTreeSet::from_iter(kept.map(|kept| kept.tag));
        fates.retain(|name, fate| {
            let is_kept = |is_text| kept.contains(&NameTag::of(catalog.keyring(), name, is_text));
            let may_come_later = *fate == "older" && !unreadable.contains(name);
            *fate = match catalog.get(name) {
                Some(_) => "saved",
                None if is_kept(false) || is_kept(true) => "older",
                None => "lost",
            };
            !losses.documents.contains(name) && (*fate == "older" || !may_come_later)
        });
        list(client, &fates)?;
    }
    require_no_doubt(&losses)?;
    eprintln!("The library goes on from snapshot {}. Put the lost documents back from an export.", catalog.snapshot());
    Ok(())
}

/// `saved` if an earlier stripe has the document as it is, `older` if it has an earlier version, and otherwise `lost`.
async fn fates(client: &Client, catalog: &Catalog, losses: &Losses) -> Result<BTreeMap<Name, &'static str>> {
    let remnants = client.admin().remnants(catalog, losses).await?.documents;
    let keeping = client.members().roster.keeping;
    let mut fates: BTreeMap<_, _> = losses
        .documents
        .iter()
        .chain(remnants.keys())
        .map(|name| (name.clone(), fate(remnants.get(name), keeping)))
        .collect();
    // A text goes with its PDF, though it can be read.
    let texts = fates.iter().filter(|(_, fate)| **fate != "saved").filter_map(|(name, _)| name.of_text());
    for text in Vec::from_iter(texts.filter(|text| catalog.get(text).is_some_and(|entry| entry.is_text))) {
        if fates.get(&text).is_none_or(|fate| *fate == "saved") {
            fates.insert(text, if keeping.seconds > 0 { "older" } else { "lost" });
        }
    }
    Ok(fates)
}

/// An earlier version has nowhere to go in a library that keeps none.
fn fate(remnant: Option<&Remnant>, keeping: Keeping) -> &'static str {
    match remnant {
        Some(remnant) if remnant.is_current => "saved",
        Some(_) if keeping.seconds > 0 => "older",
        _ => "lost",
    }
}

fn list(client: &Client, fates: &BTreeMap<Name, &str>) -> Result<()> {
    let lines: String =
        fates.iter().map(|(name, fate)| format!("{fate}\t{}\n", shown(name, &client.keyring()))).collect();
    // Not as an error of I/O: a closed pipe would end the command half done, and pass for success.
    std::io::stdout().write_all(lines.as_bytes()).or_else(|error| bail!("cannot print the names: {error}"))
}

fn describe(losses: &Losses) {
    eprintln!("The stripes of {} documents cannot be rebuilt.", losses.documents.len());
    if losses.has_blocks {
        eprintln!("Nor can part of the index of the text, which `lanternfold index` makes anew.");
    }
    if losses.has_log {
        eprintln!("Nor can part of the log.");
    }
    if losses.versions > 0 {
        eprintln!("Nor can up to {} earlier versions.", losses.versions);
    }
}

fn require_no_doubt(losses: &Losses) -> Result<()> {
    let Some(doubt) = &losses.doubt else { return Ok(()) };
    bail!(Outage(format!("some pieces are out of reach, and do not count as lost: {doubt}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_earlier_version_is_promised_where_none_is_kept() {
        let earlier = Remnant { bytes: Vec::new(), is_current: false };
        assert_eq!(fate(Some(&earlier), Keeping::default()), "older");
        assert_eq!(fate(Some(&earlier), Keeping { seconds: 0, ..Keeping::default() }), "lost");
    }
}
