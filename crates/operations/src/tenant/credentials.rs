//! Letting people in, and putting them out. Issuing needs no node's help; revoking takes a new roster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use lanternfold_node::settings::{read_toml_or_default, write_toml};
use lanternfold_node::{BadInput, bad_input, require};
use lanternfold_protocol::keyring::{Claimant, Keyring, Wrapped};
use lanternfold_protocol::trust::encoding::{armored, encode};
use lanternfold_protocol::trust::{
    Credential, Digest, HolderTag, Profile, PublicKey, Role, Roster, Signed, SigningKey, unix_seconds,
};
use serde::{Deserialize, Serialize};

use super::Tenant;

const ISSUED: &str = "issued.toml";

/// What a new credential is to allow.
pub struct Terms {
    /// Whom it is for, in the tenant's own words.
    pub holder: String,
    /// Reader, writer or administrator.
    pub role: Role,
    /// How long it lasts.
    pub lifetime: Duration,
    /// Its rate limit.
    pub retrievals_per_second: u32,
}

/// A profile but for its secret key, so it can travel in the open.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    library: PublicKey,
    #[serde(with = "armored")]
    credential: Signed<Credential>,
    #[serde(with = "armored")]
    roster: Signed<Roster>,
    #[serde(with = "armored")]
    keys: Wrapped<Keyring>,
}

#[derive(Default, Serialize, Deserialize)]
struct Issued {
    /// A roster has only a hash of each with the issuer, which means nothing once the provider has another address.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revoked_subjects: BTreeSet<String>,
    credential: Vec<Record>,
}

/// A credential that this folder issued.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Whom it is for.
    pub holder: String,
    /// The holder's public key.
    pub key: PublicKey,
    /// What its holder may do.
    pub role: Role,
    expires_unix_seconds: u64,
    retrievals_per_second: u32,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(super) standing: u32,
    /// By this a later root key keeps it in force.
    pub(super) digest: Digest,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

impl Tenant {
    /// Vouches for the holder of `key`. It is on record before it exists, so it can always be revoked by name.
    pub fn issue(
        &self,
        key: PublicKey,
        Terms { holder, role, lifetime, retrievals_per_second }: Terms,
    ) -> Result<Grant> {
        let (signed, roster) = self.in_force()?;
        require!(role.is_person(), "a {role} is listed in the roster, and needs no credential");
        let (mut next, mut vault) = (roster.clone(), self.vault_in_force()?);
        self.carry_on(&mut next, &mut vault)?;
        let was_dismissed =
            self.credentials()?.iter().any(|it| it.key == key && next.dismisses(&it.holder, it.standing));
        require!(
            !next.revoked.contains(&key) && !was_dismissed,
            "this key was revoked; its holder must make a new one"
        );
        require!(roster.nodes().all(|(_, node)| node.key != key), "this key is a node's");
        let standing = next.annex.dismissed.get(&HolderTag::of(&holder)).copied().unwrap_or(0);
        let ring = vault.keyring_of(&Claimant { key, role, groups: Vec::new() });
        let expires_unix_seconds = unix_seconds().saturating_add(lifetime.as_secs()).min(i64::MAX as u64);
        let credential = Credential {
            charters: roster.charters,
            holder: holder.clone(),
            key,
            role,
            expires_unix_seconds,
            retrievals_per_second,
            standing,
        };
        let mut issued: Issued = read_toml_or_default(&self.dir.join(ISSUED))?;
        let digest = credential.digest();
        issued.credential.push(Record {
            holder,
            key,
            role,
            expires_unix_seconds,
            retrievals_per_second,
            standing,
            digest,
        });
        write_toml(&self.dir.join(ISSUED), &issued)?;
        Ok(Grant {
            library: self.library(),
            credential: Signed::new(&credential, self.key()),
            roster: signed,
            keys: Wrapped::new(&ring, &key),
        })
    }

    /// Vouches here for all whom the library of an `earlier` folder still let in, with the same keys and terms. Members thus
    /// keep the collections that a restored backup gave those keys. Returns each with its grant.
    pub fn reissue(&self, earlier: &Self) -> Result<Vec<(Record, Grant)>> {
        let (roster, mut records) = (self.in_force()?.1, earlier.live_credentials(&earlier.last_published()?.1)?);
        records.retain(|it| !roster.revoked.contains(&it.key) && !roster.dismisses(&it.holder, it.standing));
        let grant = |record: Record| {
            let Record { role, retrievals_per_second, .. } = record;
            let lifetime = Duration::from_secs(record.expires_unix_seconds.saturating_sub(unix_seconds()));
            let terms = Terms { holder: record.holder.clone(), role, lifetime, retrievals_per_second };
            self.issue(record.key, terms).map(|grant| (record, grant))
        };
        // Of several for one key, the last was meant to stand.
        BTreeMap::from_iter(records.into_iter().map(|it| (it.key, it))).into_values().map(grant).collect()
    }

    /// Signs a roster that shuts out every key issued to `who`, by any copy of this folder, or the one key that `who` is. Only revocations
    /// are new in it, so that a change which is half prepared neither goes out with it nor holds it up.
    pub fn revoke(&self, who: &str) -> Result<()> {
        // First, since it tells a folder of another format from a damaged one.
        let (roster, record) = (self.in_force()?.1, self.dir.join(ISSUED));
        let Issued { credential: issued, .. } = read_toml_or_default(&record)?;
        let named = issued.iter().filter(|credential| credential.holder == who).map(|credential| credential.key);
        let keys: Vec<PublicKey> = named.chain(who.parse().ok()).collect();
        let is_holder = issued.iter().any(|credential| credential.holder == who) || self.is_a_members_name(who)?;
        require!(
            is_holder || !keys.is_empty(),
            "this folder has issued nothing to {who:?}; see {}. If the name is right and another copy did, `tenant issue` to \
             it once, and revoke it then",
            record.display()
        );
        // A person is shut out even if some operator's card has their key.
        require!(
            keys.iter().all(|key| roster.share_of(key).is_none() || issued.iter().any(|it| it.key == *key)),
            "this is a server's key; see \"Replace a machine\" in the operators' guide"
        );
        self.shut_out(keys, is_holder.then_some(who))
    }

    /// As [`Self::revoke`], for the person whose tokens from the sign-in provider have this subject.
    pub fn revoke_subject(&self, subject: &str) -> Result<()> {
        let sign_in = self.in_force()?.1.web.sign_in;
        let sign_in = sign_in.ok_or_else(|| bad_input!("this library has no sign-in provider"))?;
        let mut issued: Issued = read_toml_or_default(&self.dir.join(ISSUED))?;
        issued.revoked_subjects.insert(subject.into());
        write_toml(&self.dir.join(ISSUED), &issued)?;
        self.shut_out(vec![sign_in.person(subject)], None)
    }

    /// What stands for those who were revoked by their subjects, under the provider that `roster` names.
    pub(super) fn revoked_subjects(&self, roster: &Roster) -> Result<Vec<PublicKey>> {
        let Some(sign_in) = &roster.web.sign_in else { return Ok(Vec::new()) };
        let issued: Issued = read_toml_or_default(&self.dir.join(ISSUED))?;
        Ok(issued.revoked_subjects.iter().map(|subject| sign_in.person(subject)).collect())
    }

    fn shut_out(&self, keys: Vec<PublicKey>, holder: Option<&str>) -> Result<()> {
        let (mut roster, mut vault) = self.next()?;
        // A revocation cannot be undone, and either of these would cut the library off from its own documents.
        require!(
            !keys.contains(&self.library()) && !keys.contains(&self.key().public()),
            "this is the library's own key or its root key; see `lanternfold tenant replace-root`"
        );
        self.note(|notes| notes.inherited.retain(|key| !keys.contains(key)))?;
        roster.revoked.extend(keys);
        if let Some(holder) = holder {
            let [a, b, c, d, ..] = self.surroundings.chance();
            roster.annex.dismissed.insert(HolderTag::of(holder), u32::from_le_bytes([a, b, c, d]).max(1));
            vault.turn();
        }
        self.draft_next(roster, vault).map(drop)
    }

    /// A card proves nothing about its key, so an operator could give a person's.
    pub(super) fn refuse_peoples_keys(&self, roster: &Roster) -> Result<()> {
        for Record { holder, key, .. } in read_toml_or_default::<Issued>(&self.dir.join(ISSUED))?.credential {
            let node = roster.nodes().find(|(_, node)| node.key == key);
            require!(node.is_none(), "a card has the key {key}, which was issued to {holder:?}; ask for a new card");
        }
        Ok(())
    }

    /// Those that are neither revoked nor expired, oldest first.
    pub(super) fn live_credentials(&self, roster: &Roster) -> Result<Vec<Record>> {
        let is_live = |it: &Record| {
            let is_out = roster.revoked.contains(&it.key) || roster.dismisses(&it.holder, it.standing);
            it.expires_unix_seconds > unix_seconds() && !is_out
        };
        Ok(self.credentials()?.into_iter().filter(is_live).collect())
    }

    /// The keys of those that are to get the library's.
    pub(super) fn live_keys(&self, roster: &Roster) -> Result<Vec<PublicKey>> {
        Ok(self.live_credentials(roster)?.iter().filter(|it| it.role != Role::Backup).map(|it| it.key).collect())
    }

    /// All that this folder has issued, oldest first.
    pub(super) fn credentials(&self) -> Result<Vec<Record>> {
        Ok(read_toml_or_default::<Issued>(&self.dir.join(ISSUED))?.credential)
    }
}

impl Grant {
    /// Makes a profile of it, with the secret key that it was issued for.
    pub fn into_profile(self, secret_key: SigningKey) -> Result<Profile, BadInput> {
        let Self { library, credential, roster, keys } = self;
        let useless = |why: &str| bad_input!("the grant is of no use: {why}");
        let profile = Profile { library, secret_key, generated: None, credential, roster, keys: Keyring::default() };
        let profile = Profile::parse(profile.to_toml().as_bytes()).map_err(|why| useless(&why))?;
        if profile.credential.open(&library).is_ok_and(|credential| credential.role == Role::Backup) {
            return Ok(profile);
        }
        let check = |ring| profile.roster.open(&library).ok()?.keys.check(&encode(&ring));
        let keys = keys.open(&profile.secret_key).and_then(check);
        Ok(Profile { keys: keys.ok_or_else(|| useless("its keys are not the tenant's"))?, ..profile })
    }
}
