//! Sending many files at once, for `put` and `sync`.

use std::borrow::Borrow;
use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::StreamExt;
use lanternfold_client::vetting::Caution;
use lanternfold_client::{Cause, Client, Error, Listing, Name, Receipt};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_node::bad_input;
use lanternfold_protocol::timing::CLOSING_LIMIT;
use tokio::sync::watch;

use super::outage::{Prospects, Stored, settle_last};
use super::remarks::Remarks;
use super::window::Window;
use super::{PDFS_AT_ONCE, Sent, Upload, complain, is_left_out_as_purged};
use crate::exit::{self, Code};
use crate::open::pdf_command;
use crate::session::{Session, online, runtime};
use crate::terminal::{bar, showing, shown, with_catalog_bar};

pub(super) struct Outcome<'a> {
    pub stored: Vec<(&'a Upload<'a>, Sent)>,
    /// Of the files that failed, and of an export's texts that did.
    pub codes: Vec<Code>,
    /// The lengths of the files that a purge kept out.
    pub barred: HashSet<u64>,
    /// Those that were refused since their names may have been written after what they had [seen](Upload::seen).
    pub overtaken: HashSet<Name>,
}

/// Returns once all that was stored has settled, and the snapshot that the caller has `relied_on` for the rest: a run that was
/// cut short may have left that unsettled. Failures and `remarks` have been printed by then. `note` hears of each receipt at once.
pub(super) fn send_all<'a>(
    session: &Session,
    client: &Client,
    uploads: &'a mut [Upload],
    relied_on: Option<u64>,
    mut remarks: Remarks,
    mut note: impl FnMut(&Upload, &Sent) -> Result<()>,
) -> Result<Outcome<'a>> {
    // Documents of one size share stripes, so in this order each stripe is written about once.
    uploads.sort_by_key(|upload| upload.bytes);
    let limits = client.limits();
    let may_share =
        |upload: &&Upload| (limits.slot_bytes + 1..=limits.enclosed_bytes()).contains(&(upload.bytes as usize));
    // Fewer would get a row each anyway.
    let client = if uploads.iter().filter(may_share).count() > 2 { client.importing() } else { client.clone() };

    let window = window(session)?;
    let progress = bar("Uploading", "{bytes} of {total_bytes}", uploads.iter().map(|upload| upload.bytes).sum());
    let pdfs = Sandbox::new(pdf_command()?, lanternfold_node::cores().min(PDFS_AT_ONCE));
    let (mut stored, mut codes, done) = (Vec::new(), Vec::new(), Cell::new(0));
    let (prospects, (receipts, to_settle)) = (Prospects::default(), watch::channel(Stored::default()));
    let (mut texts, mut barred, mut overtaken) = (Vec::new(), HashSet::new(), HashSet::new());
    let send_all = async {
        let mut outcomes = futures::stream::iter(&*uploads)
            .map(async |upload| (upload, upload.send(&client, &pdfs, &window, &prospects).await))
            .buffer_unordered(window.writes);
        while let Some((upload, outcome)) = outcomes.next().await {
            done.set(done.get() + upload.bytes);
            match outcome {
                Ok(sent) => {
                    sent.cautions.iter().for_each(|&caution| remarks.note(&upload.path, caution));
                    match (&upload.text, &sent.exported_text) {
                        (Some((path, _)), Err(error)) => codes.push(progress.suspend(|| complain(path, error))),
                        _ if sent.has_text => texts.push(upload),
                        _ => {}
                    }
                    note(upload, &sent)?;
                    Stored::note(&receipts, sent.snapshot);
                    stored.push((upload, sent));
                }
                Err(error) if progress.suspend(|| is_left_out_as_purged(&shown(&upload.path), &error)) => {
                    barred.insert(upload.bytes);
                    // A backup that does not come back whole has failed, whatever the reason.
                    codes.extend(upload.row.is_some_and(|row| row.guessed.is_some()).then_some(Code::BadInput));
                }
                Err(error)
                    if upload.seen.is_some()
                        && matches!(error.downcast_ref(), Some(Error::Refused(Cause::Changed))) =>
                {
                    overtaken.insert(upload.name.clone());
                }
                Err(error) if exit::bars_all_writes(&error) => return Err(error),
                Err(error) => codes.push(progress.suspend(|| complain(&upload.path, &error))),
            }
        }
        // Any receipt is of a later one.
        if let Some(snapshot) = relied_on.filter(|_| stored.is_empty() && codes.iter().all(|&it| it == Code::BadInput))
        {
            Stored::note(&receipts, snapshot);
        }
        drop(receipts);
        Ok(())
    };
    let settle = async { Ok(settle_last(to_settle, async |snapshot| client.settle(snapshot).await).await?) };
    let show =
        || progress.set_position(progress.position().max(done.get() + client.upload_progress().unwrap_or_default().0));
    let runtime = runtime()?;
    let sent = runtime.block_on(showing(show, async { tokio::try_join!(biased; send_all, settle) }));
    drop(progress);
    let left_out = sent.map(|_| runtime.block_on(left_out(&client, &texts, &mut remarks)));
    remarks.print();
    runtime.shutdown_timeout(CLOSING_LIMIT);
    codes.extend(left_out?);
    stored.retain(|(upload, sent)| {
        let finished = sent.look.check_it_was_finished(&upload.path);
        finished.map_err(|error| codes.push(complain(&upload.path, &error))).is_ok()
    });
    Ok(Outcome { stored, codes, barred, overtaken })
}

/// Makes a provisional `write` for each item, many at once, and returns when those that succeeded have settled. `note` hears
/// of each outcome as it comes, and can end them all.
pub fn write_each<T: Copy, R: Borrow<Receipt>>(
    session: &Session,
    client: &Client,
    items: impl Iterator<Item = T>,
    write: impl AsyncFn(T) -> Result<R, Error>,
    mut note: impl FnMut(T, Result<R>) -> Result<()>,
) -> Result<()> {
    let (prospects, at_once) = (Prospects::default(), window(session)?.writes);
    let (receipts, to_settle) = watch::channel(Stored::default());
    let write = async |item| (item, prospects.in_turn(async || prospects.check().map(|()| write(item))?.await).await);
    let write_all = async {
        let mut outcomes = futures::stream::iter(items).map(write).buffer_unordered(at_once);
        while let Some((item, outcome)) = outcomes.next().await {
            outcome.iter().for_each(|receipt| Stored::note(&receipts, receipt.borrow().snapshot));
            note(item, outcome.map_err(Into::into))?;
        }
        drop(receipts);
        anyhow::Ok(())
    };
    let settle = async { Ok(settle_last(to_settle, async |snapshot| client.settle(snapshot).await).await?) };
    online(async { tokio::try_join!(biased; write_all, settle).map(drop) })?
}

pub fn window(session: &Session) -> Result<Window> {
    let profile = session.profile()?;
    Ok(Window::new(profile.credential.open(&profile.library)?.retrievals_per_second))
}

pub fn listing(client: &Client) -> Result<Arc<Listing>> {
    online(with_catalog_bar(client, client.refresh_listing()))??;
    client.listing_of(client.scope())?.context("the list of names was dropped")
}

/// Tells of the uploads whose texts were sent and not stored, which no receipt says. For an export's that is a failure.
async fn left_out(client: &Client, with_texts: &[&Upload<'_>], remarks: &mut Remarks) -> Vec<Code> {
    if with_texts.is_empty() {
        return Vec::new();
    }
    let is_export = with_texts.iter().any(|upload| upload.text.is_some());
    let refreshed = match is_export {
        true => Some(client.refresh_listing().await),
        false => client.refresh_listing_unless_large().await.transpose(),
    };
    // A mere caution is not worth a large library's listing.
    let Some(refreshed) = refreshed else { return Vec::new() };
    let listing =
        refreshed.map_err(anyhow::Error::from).and_then(|_| client.listing().context("the list of names was dropped"));
    let listing = listing.context("cannot tell whether its text was stored");
    let taken =
        bad_input!("a document that somebody uploaded has its name; remove that, and repeat this command").into();
    let mut codes = Vec::new();
    for upload in with_texts {
        match (listing.as_ref().map(|listing| Caution::of_displaced_text(&upload.name, listing)), &upload.text) {
            (Ok(None), _) => {}
            (Ok(Some(caution)), None) => remarks.note(&upload.path, caution),
            (Ok(Some(_)), Some((path, _))) => codes.push(complain(path, &taken)),
            (Err(error), Some((path, _))) => codes.push(complain(path, error)),
            (Err(error), None) => _ = complain(&upload.path, error),
        }
    }
    codes
}
