//! Making collections, and choosing their members. Each change is a roster of its own, as a revocation is.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::keyring::{CollectionError, Collections, Member, Right, Vault};
use lanternfold_protocol::trust::{HolderTag, PublicKey, Role};
use serde::Serialize;

use super::{Record, Tenant};

/// Members, as the tenant names them.
#[derive(Default)]
pub struct People {
    /// Each stands for all that has been issued to this holder, or is the key of one credential.
    pub holders: Vec<String>,
    /// Values of the sign-in's `roles_claim`.
    pub groups: Vec<String>,
    /// People who sign in, by the subject of their tokens.
    pub subjects: Vec<String>,
}

/// A collection, as it is listed.
#[derive(Serialize)]
pub struct Collection {
    /// What people call it.
    pub name: String,
    /// Credentials and subjects, and then groups.
    pub members: Vec<Membership>,
}

/// One member of a collection.
#[derive(Serialize)]
pub struct Membership {
    /// `holder`, `group`, or `key` for a subject or a credential that is not on record or no longer counts.
    pub kind: &'static str,
    /// What removes it.
    pub name: String,
    /// What it may do.
    pub right: Right,
}

/// What one of the tenant's words for [`People`] stands for.
struct Named<'a> {
    who: &'a str,
    tag: Option<HolderTag>,
    /// Each with whose it is.
    members: Vec<(Member, Option<HolderTag>)>,
}

impl Tenant {
    /// The collections of the roster in force, oldest first.
    pub fn collections(&self) -> Result<Vec<Collection>> {
        let (collections, issued) = (self.vault_in_force()?.collections, self.live_credentials(&self.in_force()?.1)?);
        let holders = BTreeMap::from_iter(issued.into_iter().map(|it| (it.key, it.holder)));
        let mut listed =
            Vec::from_iter(collections.iter().map(|(_, name)| Collection { name: name.into(), members: Vec::new() }));
        for (collection, member, right) in collections.rights() {
            let (kind, name) = match member {
                Member::Group(group) => ("group", group.clone()),
                Member::Key(key) => holders.get(key).map_or(("key", key.to_string()), |it| ("holder", it.clone())),
            };
            listed[usize::from(collection.0) - 1].members.push(Membership { kind, name, right });
        }
        Ok(listed)
    }

    /// A line for each right. The words may be a thief's, so they are quoted.
    pub(super) fn lines_of(&self, collections: &Collections) -> Result<BTreeSet<String>> {
        let holders = BTreeMap::from_iter(self.credentials()?.into_iter().map(|it| (it.key, it.holder)));
        let titles = BTreeMap::from_iter(collections.iter());
        let line = |(id, member, right): (_, &Member, Right)| {
            let who = match member {
                Member::Key(key) if let Some(holder) = holders.get(key) => format!("{holder:?}, key {key:.12},"),
                Member::Key(key) => format!("the key {key}"),
                Member::Group(group) => format!("the group {group:?}"),
            };
            format!("the right of {who} to {} {:?}", format!("{right:?}").to_lowercase(), titles[&id])
        };
        Ok(collections.rights().map(line).collect())
    }

    /// Signs a roster with these further collections.
    pub fn create_collections(&self, names: &[String]) -> Result<()> {
        // A roster that is yet to be taken over from may have used the next number.
        let why = "nothing was changed: first finish replacing the root key, with `lanternfold tenant publish`";
        require!(!self.in_force()?.1.has_a_new_root(), "{why}");
        self.change_keys(|vault| names.iter().try_for_each(|name| input(vault.collections.create(name)).map(drop)))
    }

    /// Signs a roster in which these people have this right in each of the collections.
    pub fn add_members(&self, collections: &[String], people: &People, right: Right) -> Result<()> {
        let members = self.members(people, Some(right))?;
        self.change_keys(|vault| {
            for name in collections {
                let id = input(vault.collections.find(name))?;
                for (member, holder) in members.iter().flat_map(|named| &named.members) {
                    input(vault.collections.add(id, member.clone(), right))?;
                    if let (Member::Key(key), Some(holder)) = (member, holder) {
                        vault.collections.note_holder(*key, *holder);
                    }
                }
            }
            Ok(())
        })
    }

    /// Signs a roster in which they are in none of the collections. It begins a generation of the keys.
    pub fn remove_members(&self, collections: &[String], people: &People) -> Result<()> {
        let (members, in_force) = (self.members(people, None)?, self.vault_in_force()?.collections);
        self.change_keys(|vault| {
            for name in collections {
                let id = input(vault.collections.find(name))?;
                for Named { who, tag, members } in &members {
                    // Another copy of the folder may have issued a key and added it.
                    let noted = tag.iter().flat_map(|&tag| in_force.keys_of(tag)).map(Member::Key);
                    let members = Vec::from_iter(members.iter().map(|(member, _)| member.clone()).chain(noted));
                    members.iter().for_each(|member| _ = vault.collections.remove(id, member));
                    require!(
                        members.iter().any(|member| in_force.right(id, member).is_some()),
                        "nothing was changed: {who:?} is not a member of {name:?}. If a removal was interrupted, finish \
                         it with `lanternfold tenant publish`"
                    );
                }
            }
            Ok(())
        })
    }

    /// Signs a roster that only begins a generation of the keys.
    pub fn turn_keys(&self) -> Result<()> {
        self.change_keys(|vault| {
            vault.turn();
            Ok(())
        })
    }

    fn change_keys(&self, change: impl FnOnce(&mut Vault) -> Result<()>) -> Result<()> {
        let (roster, mut vault) = self.next()?;
        change(&mut vault)?;
        self.draft_next(roster, vault).map(drop)
    }

    /// Whether a roster here has a member of this name, whichever copy of the folder added her. One that is a key is no name.
    pub(super) fn is_a_members_name(&self, who: &str) -> Result<bool> {
        let is_name = who.parse::<PublicKey>().is_err();
        let has_it = |vault: Vault| vault.collections.keys_of(HolderTag::of(who)).next().is_some();
        Ok(is_name && self.published()?.iter().rev().filter_map(|(_, roster)| self.vault_of(roster)).any(has_it))
    }

    /// What each name stands for. Those who are to be `given` a right must be able to use it.
    fn members<'a>(&self, people: &'a People, given: Option<Right>) -> Result<Vec<Named<'a>>> {
        let (roster, mut members) = (self.in_force()?.1, Vec::new());
        let issued = if given.is_some() { self.live_credentials(&roster) } else { self.credentials() }?;
        for who in &people.holders {
            let key = who.parse().ok();
            let named = Vec::from_iter(issued.iter().filter(|it| it.holder == *who || Some(it.key) == key));
            let has_use = |it: &&Record| given != Some(Right::Write) || it.role == Role::Writer;
            let is_unrecorded =
                named.is_empty() && (key.is_some() || given.is_none() && self.is_a_members_name(who)?);
            require!(is_unrecorded || !named.is_empty(), "{who:?} has no credential; first `lanternfold tenant issue`");
            require!(is_unrecorded || named.iter().any(has_use), "{who:?} has no writer's credential");
            let recorded = named.iter().map(|it| (Member::Key(it.key), Some(HolderTag::of(&it.holder))));
            let keys = recorded.chain(key.map(|key| (Member::Key(key), None))).collect();
            members.push(Named { who, tag: Some(HolderTag::of(who)), members: keys });
        }
        let sign_in = || roster.web.sign_in.as_ref().ok_or_else(|| bad_input!("this library has no sign-in provider"));
        for group in &people.groups {
            given.map(|_| sign_in()).transpose()?;
            members.push(Named { who: group, tag: None, members: vec![(Member::Group(group.clone()), None)] });
        }
        for subject in &people.subjects {
            let tag = Some(HolderTag::of_subject(subject));
            members.push(Named { who: subject, tag, members: vec![(Member::Key(sign_in()?.person(subject)), tag)] });
        }
        Ok(members)
    }
}

fn input<T>(outcome: Result<T, CollectionError>) -> Result<T> {
    Ok(outcome.map_err(|error| bad_input!("nothing was changed: {error}"))?)
}
