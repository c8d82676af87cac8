//! The size of each section of a checkpoint of invented cases, and the time that building and reading it takes.
//!
//!     cargo run --release -p lanternfold-trial --example catalog -- [DOCUMENTS] [dockets]
//!
//! With `dockets` the files are named by docket number, as a court names them, so the names say nothing of the titles.

use std::collections::BTreeMap;
use std::time::Instant;

use lanternfold_protocol::catalog::{
    Catalog, Entry, Index, Listing, Name, NewRun, Part, SealedListing, Section, Sizing, Stripe,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;
use lanternfold_testbed::generated::Generated;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (started, outcome) = (Instant::now(), work());
    println!("{what}: {:.1?}", started.elapsed());
    outcome
}

fn main() -> anyhow::Result<()> {
    let documents: usize = std::env::args().nth(1).map_or(Ok(400_000), |count| count.parse())?;
    let (scheme, generated): (Scheme, Generated) = (Scheme::default(), format!("{documents}:mixed:0:cases").parse()?);
    let by_docket = std::env::args().any(|argument| argument == "dockets");
    let document = |index: usize| {
        let (slot, details) = (scheme.slot(index / scheme.seats, index % scheme.seats), generated.details(index));
        let docket = details.view().docket().filter(|_| by_docket);
        let name = docket.map_or(Ok(generated.name(index)), |docket| Name::new(&format!("{docket}.pdf")))?;
        Ok((
            name,
            (
                Entry { slot, stored: 0, length: generated.length(&scheme, index) as u32, slots: 1, is_text: false },
                details,
            ),
        ))
    };
    let rows: BTreeMap<_, _> = timed("inventing", || (0..documents).map(document).collect::<anyhow::Result<_>>())?;
    for (name, (_, details)) in rows.iter().step_by(documents / 5 + 1) {
        println!("  {} {:?}", name.as_str(), details.view().fields());
    }
    println!("mean name: {} bytes", rows.keys().map(|name| name.as_str().len()).sum::<usize>() / rows.len());
    let hash = |number: usize| Digest::of(&number.to_le_bytes());
    let stripe = |at| Stripe { width: 256 * (at as u32 % 16), digest: hash(at), root: hash(!at) };
    let keyring = std::sync::Arc::new(Keyring::from_seed([0; 32], &[]));
    let catalog = Catalog::founding(keyring.clone(), rows, (0..documents.div_ceil(scheme.seats)).map(stripe).collect())
        .with_directory(Sizing::usual(scheme));

    println!("in memory: {} bytes", catalog.listed_bytes());
    let checkpoint = timed("building the checkpoint", || catalog.to_checkpoint());
    let (_, blobs) = timed("compressing it", || checkpoint.to_blobs());
    let mut blobs = blobs.iter();
    for section in Section::ALL {
        let plain = checkpoint.section(section).len();
        let own = blobs.by_ref().take(plain.div_ceil(lanternfold_protocol::catalog::Blob::MAX_BYTES));
        println!("{section:?}: {plain} bytes, sent as {}", own.map(|blob| blob.compressed.len()).sum::<usize>());
    }
    let sealed: SealedListing = checkpoint.open()?;
    timed("opening the listing", || Listing::open(&sealed, &keyring, Default::default()))?;
    timed("passing over it", || sealed.pages(&keyring, Default::default()).count());
    timed("merging it", || NewRun::merge(Default::default(), &sealed, &keyring))?;
    let index: Index = timed("reading the index", || checkpoint.open())?;
    let keys = [generated.name(0), Name::new("missing")?].map(|name| keyring.tag(&name));
    let find = |turn: usize| _ = std::hint::black_box(index.find(&scheme, &keys[turn % 2], index.id()));
    timed("finding 1,000 names", || (0..1000).for_each(find));
    Ok(())
}
