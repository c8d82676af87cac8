//! A relay that asks every server for every sum, looks for masks that cancel, and folds whichever mix it likes.

use futures::future::join_all;
use itertools::Itertools;
use lanternfold_net::gather::Gathered;
use lanternfold_protocol::messages::{Ask, Fold, Folded};
use lanternfold_protocol::queries::Aimed;
use lanternfold_protocol::{Members, Refusal};
use lanternfold_scheme::{Scheme, Widths};
use rand::seq::IndexedRandom;

/// All the sums that the servers will give for a retrieval.
pub async fn take_every_sum(members: &Members, Aimed { head, sealed, aim, span, axes }: Aimed) -> Gathered {
    let widths: Widths = (1..=members.roster.scheme.lanes).collect();
    let asks = members
        .servers
        .iter()
        .zip(sealed)
        .map(|(server, sealed)| server.call(Ask { span, axes, ..Ask::new(head, sealed, aim.clone(), 0, widths) }));
    let mut gathered = Gathered::default();
    for (share, answer) in join_all(asks).await.into_iter().enumerate() {
        let sums = widths.iter().zip(answer.map(|answer| answer.sums.0).unwrap_or_default());
        sums.for_each(|(width, sum)| gathered.insert(width, share, sum));
    }
    gathered
}

/// A true fold in steps of any lengths, each over servers of its own.
pub fn fold_any_mix(scheme: &Scheme, gathered: &Gathered) -> Result<Fold, Refusal> {
    let (mut steps, mut width) = (Vec::new(), scheme.lanes);
    while width > 0 {
        let sums = gathered.of_width(width);
        let beyond_fewest = sums.len().checked_sub(scheme.fewest_answers()).ok_or(Refusal::Busy)?;
        let more = rand::random_range(0..=beyond_fewest.min(width - 1));
        let chosen = sums.sample(&mut rand::rng(), scheme.fewest_answers() + more);
        steps.push(chosen.cloned().sorted_by_key(|&(share, _)| share).collect_vec());
        width -= 1 + more;
    }
    let masked = steps.iter().map(|step| step.iter().map(|(share, sum)| (*share, &sum.masked[..])).collect());
    let masked = scheme.fold(&masked.collect_vec()).into();
    let steps = steps.iter().map(|step| Folded(step.iter().map(|(share, sum)| (*share, sum.nonce)).collect()));
    Ok(Fold { steps: steps.collect(), masked })
}

/// If two widths wore one mask, their difference would be one lane's plain sum. Its fold would then be zero wherever
/// the wanted document is.
pub fn zeros_where_masks_would_cancel(scheme: &Scheme, gathered: &Gathered) -> usize {
    let lane = |width: usize| {
        let sums = gathered.of_width(width).into_iter().zip(gathered.of_width(width - 1));
        let difference = sums.take(scheme.fewest_answers()).map(|((share, wide), (_, narrow))| {
            (share, wide.masked.iter().zip(narrow.masked).map(|(one, other)| one ^ other).collect_vec())
        });
        difference.collect_vec()
    };
    // One step for each lane. The first lane has no narrower sum, so the second stands in for it.
    let lanes = (1..=scheme.lanes).map(|width| lane(width.max(2))).collect_vec();
    if lanes.iter().any(|lane| lane.len() < scheme.fewest_answers()) {
        return 0;
    }
    let steps = lanes.iter().map(|lane| lane.iter().map(|(share, sum)| (*share, &sum[..])).collect());
    scheme.fold(&steps.collect_vec()).into_iter().filter(|&byte| byte == 0).count()
}
