//! Finding out what the servers have lost for good, and going on without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use lanternfold_net::gather::{
    Doubt, Past, Salvaged, Sought, is_lost, is_row_spoiled, is_spoiled, is_volume_spoiled, scarce_roots,
};
use lanternfold_protocol::catalog::{
    Catalog, Change, Coded, GenerationId, Item, Lodger, Name, Opened, Receipt, Shelf, Stripe, WideRow,
};
use lanternfold_protocol::messages::Lacking;
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_protocol::{Members, Refusal};

use crate::{Admin, Error};

const CHECKED_AT_ONCE: usize = 8;

/// What the servers show to be lost of one snapshot.
#[derive(Default)]
pub struct Losses {
    /// The first root of each stripe and volume.
    pub roots: Vec<Digest>,
    /// The documents that lie in those stripes.
    pub documents: BTreeSet<Name>,
    /// Whether blocks of the index of the text lie there too.
    pub has_blocks: bool,
    /// Whether some of the volumes hold the log.
    pub has_log: bool,
    /// How many earlier versions the others hold.
    pub versions: usize,
    /// If there is more that cannot be read now, why it does not count as lost.
    pub doubt: Option<Refusal>,
}

/// A document as it lay in a stripe that has since been replaced.
pub struct Remnant {
    /// Its verified bytes.
    pub bytes: Vec<u8>,
    /// Whether the name has had these bytes ever since.
    pub is_current: bool,
}

/// What earlier stripes, rows and volumes have of things that cannot be read.
#[derive(Default)]
pub struct Remnants {
    /// Also of deleted documents, whose versions were in those volumes.
    pub documents: BTreeMap<Name, Remnant>,
    /// Some of the items of the volumes of versions.
    pub versions: Vec<Item>,
}

impl Admin<'_> {
    /// Asks the servers what they lack of this catalog's snapshot, and then each of them for its piece of that. Those
    /// that were found [`spoiled`](Self::spoiled) count too.
    pub async fn losses(self, catalog: &Catalog, spoiled: &BTreeSet<Digest>) -> Result<Losses, Error> {
        self.0.require(Role::Admin, "looking for what is lost")?;
        let asked = Vec::from_iter(all_roots(catalog));
        let (count, versions) = (asked.len(), BTreeSet::from_iter(roots_on(catalog, Shelf::Versions)));
        let (mut roots, doubts) = self.0.ask(move |network| lost_among(network.members(), asked, count)).await?;
        roots.extend(spoiled);
        if doubts.keys().any(|root| !versions.contains(root)) {
            roots.retain(|root| !versions.contains(root));
        }
        Ok(Losses { doubt: doubts.into_values().next(), ..self.losses_of(catalog, &roots) })
    }

    /// The same after a commit has [given up](Self::give_up) some `earlier` ones. While many of those are left, it asks again
    /// only about the first, since the librarian will not get to the others.
    pub async fn next_losses(
        self,
        catalog: &Catalog,
        spoiled: &BTreeSet<Digest>,
        earlier: &Losses,
    ) -> Result<Losses, Error> {
        let mut roots = BTreeSet::from_iter(earlier.roots.iter().copied());
        // A stripe that was written anew may have the root that it had.
        let first = log_and_stripes(catalog).filter(|root| roots.contains(root)).take(2 * Change::GIVEN_UP_AT_ONCE + 1);
        let (first, count) = (Vec::from_iter(first), all_roots(catalog).count());
        let asked = first.clone();
        let (lost, doubts) = self.0.ask(move |network| lost_among(network.members(), asked, count)).await?;
        let (still, whole): (Vec<_>, Vec<_>) = first.iter().partition(|it| lost.contains(it) || spoiled.contains(it));
        if still.len() <= Change::GIVEN_UP_AT_ONCE || !doubts.is_empty() {
            return self.losses(catalog, spoiled).await;
        }
        whole.into_iter().for_each(|root| _ = roots.remove(root));
        Ok(self.losses_of(catalog, &roots))
    }

    /// A part of these losses that has all that the next commit can give up.
    pub fn first_losses(self, catalog: &Catalog, losses: &Losses) -> Losses {
        let all = BTreeSet::from_iter(losses.roots.iter().copied());
        let first = log_and_stripes(catalog).filter(|root| all.contains(root)).take(Change::GIVEN_UP_AT_ONCE + 1);
        let first = BTreeSet::from_iter(first);
        self.losses_of(catalog, if first.len() > Change::GIVEN_UP_AT_ONCE { &first } else { &all })
    }

    fn losses_of(self, catalog: &Catalog, roots: &BTreeSet<Digest>) -> Losses {
        let (mut losses, scheme) = (Losses::default(), self.0.members().roster.scheme);
        let rows = catalog.wide().iter().filter(|(_, row)| row.roots.iter().any(|root| roots.contains(root)));
        let (live, kept): (Vec<_>, Vec<_>) = rows.partition(|(_, row)| row.kept_by.is_none());
        let long = BTreeSet::from_iter(live.iter().flat_map(|(_, row)| &row.lodgers).map(|lodger| lodger.key));
        for (name, entry) in catalog.iter() {
            let stripe = catalog.stripes().get(scheme.stripe_and_seat(entry.slot).0).and_then(Option::as_ref);
            if stripe.is_some_and(|stripe| roots.contains(&stripe.root))
                || entry.is_long() && long.contains(&catalog.keyring().tag(&name).short())
            {
                match GenerationId::of_block(name.as_str()) {
                    Some(_) => losses.has_blocks = true,
                    None => losses.documents.extend([name]),
                }
            }
        }
        let volumes = |shelf| catalog.archive().shelf(shelf).iter().filter(|volume| roots.contains(&volume.coded.root));
        losses.has_log = volumes(Shelf::Log).next().is_some();
        losses.versions = volumes(Shelf::Versions).map(|volume| volume.versions.len()).sum::<usize>() + kept.len();
        Losses { roots: all_roots(catalog).filter(|root| roots.contains(root)).collect(), ..losses }
    }

    /// Reads every stripe and volume, and returns the roots of those that were coded wrongly, and how many could not be read.
    pub async fn spoiled(self, catalog: &Catalog) -> Result<(BTreeSet<Digest>, usize), Error> {
        self.0.require(Role::Admin, "looking for what is lost")?;
        let stripes = catalog.stripes().iter().flatten().cloned().collect();
        let volumes = catalog.archive().volumes().map(|volume| volume.coded.clone()).collect();
        let rows = catalog.wide().iter().map(|(_, row)| row.clone()).collect();
        self.0.ask(|network| spoiled_among(network.members(), stripes, volumes, rows)).await
    }

    /// What [giving up](Self::give_up) these losses would save. It fails if that hangs on nodes that did not say.
    pub async fn remnants(self, catalog: &Catalog, losses: &Losses) -> Result<Remnants, Error> {
        let sought = Sought { names: losses.documents.clone(), volumes: losses.roots.iter().copied().collect() };
        self.salvage(catalog, sought, Doubt::Fails).await
    }

    /// The newest that can be read now of these documents and volumes, even if a node that is silent may hold more.
    pub async fn remnants_at_hand(
        self,
        catalog: &Catalog,
        names: BTreeSet<Name>,
        volumes: BTreeSet<Digest>,
    ) -> Result<Remnants, Error> {
        self.salvage(catalog, Sought { names, volumes }, Doubt::IsPassedOver).await
    }

    /// Likewise the stored bytes of these long versions, from rows that they once shared.
    pub async fn long_remnants_at_hand(
        self,
        catalog: &Catalog,
        lodgers: Vec<Lodger>,
    ) -> Result<BTreeMap<Lodger, Vec<u8>>, Error> {
        let (keyring, snapshot) = (self.0.keyring(), catalog.id());
        let salvage = |members: Arc<Members>| async move {
            let past = Past::fetch(&members, keyring, snapshot, Sought::default(), Doubt::IsPassedOver).await?;
            past.long_documents(&members, &lodgers).await
        };
        Ok(self.0.ask(|network| salvage(network.members())).await??)
    }

    async fn salvage(self, catalog: &Catalog, mut sought: Sought, doubt: Doubt) -> Result<Remnants, Error> {
        let (keyring, limits, snapshot) = (self.0.keyring(), self.0.limits(), catalog.id());
        let versions = catalog.archive().shelf(Shelf::Versions).iter().map(|volume| volume.coded.root);
        sought.volumes = versions.filter(|root| sought.volumes.contains(root)).collect();
        let salvage = |members: Arc<Members>| async move {
            let past = Past::fetch(&members, keyring.clone(), snapshot, sought.clone(), doubt).await?;
            let mut remnants = Remnants::default();
            for root in sought.volumes {
                remnants.versions.extend(past.items(&members, root).await?);
            }
            let names = sought.names.into_iter().chain(past.deleted(remnants.versions.iter())).collect();
            for (name, Salvaged { version, is_current, stored }) in past.documents(&members, names, |_| false).await? {
                let Ok(opened) = Opened::new(&keyring, limits, &name, &version.seat) else { continue };
                let bytes = opened.unpack(stored.unwrap_or_default());
                remnants.documents.extend(bytes.map(|bytes| (name, Remnant { bytes, is_current })));
            }
            Ok::<_, Refusal>(remnants)
        };
        Ok(self.0.ask(|network| salvage(network.members())).await??)
    }

    /// Has a librarian go on without these [roots](Losses::roots), or without the first few if they are many. It saves what
    /// it can of them, and refuses unless the servers tell it too that they are lost. The receipt's `existed` says whether
    /// the library still had any of them.
    pub async fn give_up(self, mut roots: Vec<Digest>) -> Result<Receipt, Error> {
        roots.truncate(Lacking::MOST);
        self.0.change(Name::new("-").expect("that is a name"), Change::GiveUp(roots)).await
    }
}

/// In the order in which they must be given up.
fn all_roots(catalog: &Catalog) -> impl Iterator<Item = Digest> {
    let wide = catalog.wide().iter().flat_map(|(_, row)| row.roots.iter().copied());
    log_and_stripes(catalog).chain(wide).chain(roots_on(catalog, Shelf::Versions))
}

fn log_and_stripes(catalog: &Catalog) -> impl Iterator<Item = Digest> {
    roots_on(catalog, Shelf::Log).chain(catalog.stripes().iter().flatten().map(|stripe| stripe.root))
}

fn roots_on(catalog: &Catalog, shelf: Shelf) -> impl Iterator<Item = Digest> {
    catalog.archive().shelf(shelf).iter().map(|volume| volume.coded.root)
}

/// Those of `all` that are lost, and why others may be. The library has `count` roots.
async fn lost_among(
    members: Arc<Members>,
    mut all: Vec<Digest>,
    count: usize,
) -> (BTreeSet<Digest>, BTreeMap<Digest, Refusal>) {
    let scarce = scarce_roots(&members, count).await;
    all.retain(|root| scarce.contains(root));
    let check = |root: Digest| {
        let members = members.clone();
        async move { (root, is_lost(&members, root).await) }
    };
    let mut verdicts = futures::stream::iter(all).map(check).buffered(CHECKED_AT_ONCE);
    let (mut lost, mut doubts) = (BTreeSet::new(), BTreeMap::new());
    while let Some((root, verdict)) = verdicts.next().await {
        match verdict {
            Ok(is_lost) => lost.extend(is_lost.then_some(root)),
            Err(doubt) => _ = doubts.insert(root, doubt),
        }
    }
    (lost, doubts)
}

async fn spoiled_among(
    members: Arc<Members>,
    stripes: Vec<Stripe>,
    volumes: Vec<Coded>,
    rows: Vec<Arc<WideRow>>,
) -> (BTreeSet<Digest>, usize) {
    let check = |stripe: Stripe| {
        let members = members.clone();
        async move { is_spoiled(&members, &stripe).await.map(|is_so| is_so.then_some(stripe.root)) }
    };
    let check_volume = |coded: Coded| {
        let members = members.clone();
        async move { is_volume_spoiled(&members, &coded).await.map(|is_so| is_so.then_some(coded.root)) }
    };
    let of_stripes = futures::stream::iter(stripes).map(check).buffered(CHECKED_AT_ONCE);
    let of_volumes = futures::stream::iter(volumes).map(check_volume).buffered(CHECKED_AT_ONCE);
    let mut verdicts: Vec<_> = of_stripes.chain(of_volumes).collect().await;
    for row in rows {
        verdicts.push(is_row_spoiled(&members, &row).await.map(|is_so| row.roots.first().copied().filter(|_| is_so)));
    }
    (verdicts.iter().flatten().flatten().copied().collect(), verdicts.iter().filter(|it| it.is_err()).count())
}
