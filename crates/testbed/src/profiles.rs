//! The people of a test library.

use std::path::Path;

use anyhow::Result;
use lanternfold_export::Restored;
use lanternfold_node::bad_input;
use lanternfold_node::settings::write;
use lanternfold_protocol::keyring::{Claimant, Collections, Member, Right, Vault};
use lanternfold_protocol::trust::{Credential, Profile, Role, Roster, Signed, SigningKey};

use crate::generated::Generated;

/// Signs the roster with its keys. Writes into `dir` a profile for each role, and for a reader and a writer of each collection.
/// A `restored` backup's members join those.
pub fn hand_out(
    dir: &Path,
    tenant: &SigningKey,
    roster: &Roster,
    generated: Generated,
    collections: &[String],
    restored: Option<&Restored>,
) -> Result<Signed<Roster>> {
    let (mut roster, mut vault) = (roster.clone(), vault(roster, tenant)?);
    // People keep their keys, so that copies of their profiles stay members.
    let person = |name: String, role| {
        let earlier = Profile::load(dir.join(format!("{name}.toml"))).ok().filter(|it| it.library == tenant.public());
        let earlier = earlier.map(|it| it.secret_key).filter(|key| !roster.revoked.contains(&key.public()));
        (name, role, earlier.unwrap_or_else(SigningKey::generate))
    };
    let mut people = Vec::from([Role::Reader, Role::Writer, Role::Admin].map(|role| person(role.to_string(), role)));
    for name in collections {
        let id = vault.collections.find(name).or_else(|_| vault.collections.create(name))?;
        for (role, right) in [(Role::Reader, Right::Read), (Role::Writer, Right::Write)] {
            let member = person(format!("{role}-{}", name.replace('/', "%2F")), role);
            vault.collections.add(id, Member::Key(member.2.public()), right)?;
            people.push(member);
        }
    }
    restored.iter().try_for_each(|restored| restored.add_members(&mut vault.collections))?;
    vault.collections.unrecorded.extend(people.iter().map(|(_, _, key)| key.public()));
    vault.lock(&mut roster, tenant, &[])?;
    roster.validate()?;
    let (signed, vault) = (Signed::new(&roster, tenant), roster.keys.open(tenant)?);
    for (name, role, secret_key) in people {
        // One profile stands in for a whole tenant's people here, so it is hardly limited.
        let credential = Credential {
            charters: Default::default(),
            holder: format!("test {name}"),
            key: secret_key.public(),
            role,
            expires_unix_seconds: u64::MAX,
            retrievals_per_second: 100_000,
            standing: 0,
        };
        let profile = Profile {
            library: tenant.public(),
            secret_key,
            generated: Some(generated.to_string()),
            keys: vault.keyring_of(&Claimant { key: credential.key, role, groups: Vec::new() }),
            credential: Signed::new(&credential, tenant),
            roster: signed.clone(),
        };
        write(&dir.join(format!("{name}.toml")), profile.to_toml().as_bytes())?;
    }
    Ok(signed)
}

/// The keys that `roster` has, or those of a first roster.
pub fn vault(roster: &Roster, root: &SigningKey) -> Result<Vault> {
    Ok(if roster.keys.edition == 0 { Vault::founding(root) } else { roster.keys.open(root)? })
}

/// Checks that these can name collections.
pub fn check_names(collections: &[String]) -> Result<()> {
    let mut made = Collections::default();
    for name in collections {
        made.create(name).map_err(|error| bad_input!("{error}"))?;
    }
    Ok(())
}
