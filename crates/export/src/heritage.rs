//! What the first roster of a library must have, so that founding it with an export erases no version and lets nobody back in.

use std::path::Path;

use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::trust::Roster;

use crate::lists::Lists;
use crate::{Export, Heritage};

const DAY_SECONDS: u64 = 86_400;

impl Heritage {
    /// That of the library which has this roster.
    pub fn of(roster: &Roster) -> Self {
        let issuer = roster.web.sign_in.as_ref().map(|sign_in| sign_in.issuer.clone());
        Self { keeping: roster.keeping, revoked: roster.revoked.clone(), issuer }
    }
}

impl Export {
    /// `wanted`, raised to what the library of the export in `dir` kept. If that is not recorded and `wanted` would erase a
    /// version at once, the oldest gets the usual time anew.
    pub fn keeping_in(dir: &Path, wanted: Keeping) -> Keeping {
        let Ok(cover) = Lists::of(dir).cover() else { return wanted };
        let Some(Heritage { keeping, .. }) = cover.heritage else {
            let ages = Self::versions_in(dir).into_iter().map(|it| cover.age_ms.saturating_sub(it.since_ms) / 1000);
            let oldest = ages.max().filter(|&age| age >= wanted.seconds);
            let seconds = oldest.map(|age| age.next_multiple_of(DAY_SECONDS) + Keeping::default().seconds);
            return Keeping { seconds: seconds.unwrap_or(wanted.seconds), ..wanted };
        };
        Keeping { seconds: wanted.seconds.max(keeping.seconds), bytes: wanted.bytes.max(keeping.bytes) }
    }

    /// Revokes in `roster` whomever the exported library had revoked. It says on standard error if it cannot tell who that is.
    pub fn revoke_in(&self, roster: &mut Roster) {
        let (heritage, issuer) = (self.cover.heritage.as_ref(), roster.web.sign_in.as_ref().map(|it| &it.issuer));
        let advice = "Before the library opens, repeat `lanternfold tenant revoke --subject` for each of them.";
        match (heritage, issuer) {
            (None, Some(_)) => eprintln!("warning: this older export does not say whose sign-in was revoked. {advice}"),
            (Some(Heritage { revoked, issuer: Some(old), .. }), Some(new)) if old != new && !revoked.is_empty() => {
                eprintln!("warning: the export's revoked subjects are those of another provider, {old:?}. {advice}")
            }
            _ => {}
        }
        roster.revoked.extend(heritage.into_iter().flat_map(|heritage| &heritage.revoked));
        roster.annex.dismissed.extend(self.cover.restored.iter().flat_map(|it| it.dismissed.iter().copied()));
    }
}
