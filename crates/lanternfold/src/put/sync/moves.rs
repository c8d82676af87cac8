//! Which files have only changed their names, so that their documents are moved, or else their details go with them.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use anyhow::Result;
use lanternfold_client::{Client, EarlierDetails, Error, Listed, Listing, Name, Wanted};
use lanternfold_protocol::catalog::Class;
use lanternfold_protocol::trust::Digest;

use super::corrections::typed_details;
use crate::put::Upload;
use crate::put::ledger::Ledger;
use crate::session::online;

/// Gives each upload that brings a name new bytes the details of a document with those bytes, whose own file is `absent` or
/// has changed. Returns the new name of each such document.
pub fn find<'a>(
    client: &Client,
    ledger: &Ledger,
    listing: &'a Listing,
    absent: &[Listed<'a>],
    is_deleting: bool,
    uploads: &mut [Upload],
) -> Result<HashMap<&'a str, Name>> {
    let differs = |upload: &Upload, listed: &Listed| {
        !upload.is_same && (ledger.knows(listed) || u64::from(listed.bytes) != upload.bytes)
    };
    let replaced = uploads.iter().filter_map(|it| listing.get(it.name.as_str()).filter(|listed| differs(it, listed)));
    let absent_names = HashSet::<&str>::from_iter(absent.iter().map(|it| it.name));
    let mut sources = HashMap::<u64, Vec<Listed>>::new();
    for listed in absent.iter().copied().chain(replaced) {
        if is_deleting && absent_names.contains(listed.name)
            || ledger.hash_of(&listed).is_some()
            || typed_details(&listed).is_some()
        {
            sources.entry(listed.bytes.into()).or_default().push(listed);
        }
    }
    // Only a file of such a length is read for this.
    let mut arrivals = HashMap::<u64, HashMap<Digest, Vec<&mut Upload>>>::new();
    for upload in uploads.iter_mut().filter(|it| sources.contains_key(&it.bytes)) {
        if listing.get(upload.name.as_str()).is_none_or(|listed| differs(upload, &listed))
            && let Ok(bytes) = std::fs::read(&upload.path)
        {
            arrivals.entry(upload.bytes).or_default().entry(Digest::of(&bytes)).or_default().push(upload);
        }
    }

    let mut moves = HashMap::new();
    for (length, arrivals) in arrivals {
        let mut by_hash = HashMap::<Digest, Vec<Listed>>::new();
        for &source in &sources[&length] {
            // Without deletions, the documents that have no file may be a whole library of other people's.
            let has_a_namesake =
                || arrivals.values().flatten().any(|it| last_part(it.name.as_str()) == last_part(source.name));
            let hash = match ledger.hash_of(&source) {
                None if is_deleting || has_a_namesake() => online(retrieved_hash(client, &source, &arrivals))??,
                known => known,
            };
            hash.into_iter().for_each(|hash| by_hash.entry(hash).or_default().push(source));
        }
        for (hash, uploads) in arrivals {
            let Some(copies) = by_hash.get_mut(&hash) else { continue };
            for (upload, source) in pair(uploads, copies) {
                (upload.moved, upload.earlier) = (Some((hash, source.details.owned())), EarlierDetails::LeaveOrClear);
                moves.insert(source.name, upload.name.clone());
            }
        }
    }
    Ok(moves)
}

/// Beyond so many pairs of one file's copies, they are paired in the order of their names.
const MOST_WEIGHED: usize = 1 << 20;

/// Several matters may each have a copy of one file, with details of its own. Those whose names are most alike belong together.
fn pair<'u, 'r, 'a>(
    mut uploads: Vec<&'u mut Upload<'r>>,
    sources: &mut [Listed<'a>],
) -> Vec<(&'u mut Upload<'r>, Listed<'a>)> {
    uploads.sort_by(|one, other| one.name.cmp(&other.name));
    sources.sort_by_key(|source| source.name);
    if uploads.len() * sources.len() > MOST_WEIGHED {
        return uploads.into_iter().zip(sources.iter().copied()).collect();
    }
    let mut pairs = Vec::from_iter((0..uploads.len()).flat_map(|new| (0..sources.len()).map(move |old| (new, old))));
    pairs.sort_by_cached_key(|&(new, old)| Reverse(likeness(uploads[new].name.as_str(), sources[old].name)));
    let (mut uploads, mut is_taken) = (Vec::from_iter(uploads.into_iter().map(Some)), vec![false; sources.len()]);
    let take = |(new, old): (usize, usize)| {
        let upload = uploads[new].take_if(|_| !is_taken[old])?;
        is_taken[old] = true;
        Some((upload, sources[old]))
    };
    pairs.into_iter().filter_map(take).collect()
}

/// How many words and numbers of the one name the other has too.
fn likeness(new: &str, old: &str) -> usize {
    fn words(name: &str) -> impl Iterator<Item = &str> {
        name.split(|sign: char| !sign.is_alphanumeric()).filter(|word| !word.is_empty())
    }
    words(old).filter(|word| words(new).any(|other| other == *word)).count()
}

fn last_part(name: &str) -> &str {
    name.rsplit('/').next().unwrap_or(name)
}

/// For a document that another device stored. A plain retrieval brings only the stub of a long one, which a file can be
/// held against.
async fn retrieved_hash(
    client: &Client,
    source: &Listed<'_>,
    arrivals: &HashMap<Digest, Vec<&mut Upload<'_>>>,
) -> Result<Option<Digest>, Error> {
    let delivery = client.steps().fetch(Wanted::new(&source.to_name(), Class::Plain)).await?;
    match delivery.open() {
        Err(Error::Long { .. }) => {
            let is_it = |upload: &Upload| std::fs::read(&upload.path).is_ok_and(|bytes| delivery.is_stub_of(&bytes));
            Ok(arrivals.iter().find(|(_, copies)| is_it(copies[0])).map(|(&hash, _)| hash))
        }
        opened => Ok(opened?.bytes.map(|bytes| Digest::of(&bytes))),
    }
}
