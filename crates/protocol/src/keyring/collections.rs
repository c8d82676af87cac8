//! Which collections there are, and who may read and write each. Only the tenant and the librarians see this.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::CollectionId;
use crate::catalog::Name;
use crate::trust::encoding::trailing;
use crate::trust::{HolderTag, PublicKey, Role};

/// The collections that the tenant has made, with their members. None is ever removed, so no number is used twice.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Collections {
    /// Of the collections from 1 on.
    pub(super) titles: Vec<String>,
    members: BTreeMap<Member, BTreeMap<CollectionId, Right>>,
    /// The keys of a test library's own profiles, which get spares although no tenant's folder has a record of them.
    pub unrecorded: BTreeSet<PublicKey>,
    /// Whose the members' keys are, for a tenant's folder that has no record of them.
    #[serde(with = "trailing", skip_serializing_if = "trailing::is_absent")]
    holders: BTreeMap<PublicKey, HolderTag>,
}

/// Whom the tenant can add to a collection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Member {
    /// The key of a credential, or what [stands for](crate::trust::SignIn::person) one person who signs in.
    Key(PublicKey),
    /// Everyone whose sign-in token lists this among their groups.
    Group(String),
}

/// What a member may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Retrieve, list and search.
    Read,
    /// Also put and delete, if their role is a writer's.
    Write,
}

/// Somebody whom a librarian has let in.
#[derive(Clone)]
pub struct Claimant {
    /// As their credential has it.
    pub key: PublicKey,
    /// Likewise.
    pub role: Role,
    /// From their sign-in token, if they showed one.
    pub groups: Vec<String>,
}

/// Why the collections cannot be changed so.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CollectionError {
    /// The title breaks the rule.
    #[error(
        "a collection's name has 1 to {} bytes, with no comma or control character, and no space at either end",
        Collections::MOST_TITLE_BYTES
    )]
    Title,
    /// Another has this title, or one that differs only in case.
    #[error("there is a collection {0:?} already")]
    Exists(String),
    /// None has this title.
    #[error("there is no collection {0:?}; `lanternfold tenant collection list` shows them")]
    Unknown(String),
    /// There are as many as there may be.
    #[error("a library can have at most {} collections", CollectionId::MOST)]
    TooMany,
    /// The member is in as many as one may be.
    #[error("a member can be in at most {} collections", Collections::MOST_HELD)]
    InTooMany,
    /// Every device downloads the roster, and it must have room for revocations.
    #[error(
        "the collections and their members would take over 1 MiB of the roster; add people by their sign-in groups"
    )]
    TooLong,
}

impl Collections {
    /// The longest title.
    pub const MOST_TITLE_BYTES: usize = 64;
    /// How many one member can be in.
    pub const MOST_HELD: usize = 100;

    pub(super) fn numbered(count: usize) -> Self {
        Self { titles: (1..=count).map(|number| format!("collection {number}")).collect(), ..Self::default() }
    }

    pub(super) fn has_exactly(&self, count: usize) -> bool {
        self.titles.len() == count && self.rights().all(|(id, ..)| (1..=count).contains(&id.0.into()))
    }

    /// Makes one, with no members.
    pub fn create(&mut self, title: &str) -> Result<CollectionId, CollectionError> {
        let (title, is_odd) = (Name::composed(title), |c: char| c.is_control() || c == ',');
        if !(1..=Self::MOST_TITLE_BYTES).contains(&title.len()) || title.contains(is_odd) || title.trim() != title {
            return Err(CollectionError::Title);
        }
        if let Some(other) = self.titles.iter().find(|other| other.eq_ignore_ascii_case(&title)) {
            return Err(CollectionError::Exists(other.clone()));
        }
        if self.titles.len() == CollectionId::MOST {
            return Err(CollectionError::TooMany);
        }
        self.titles.push(title.into());
        Ok(CollectionId(self.titles.len() as u16))
    }

    /// Each with its title, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (CollectionId, &str)> {
        (1..=CollectionId::MOST as u16).map(CollectionId).zip(self.titles.iter().map(String::as_str))
    }

    /// The one with this title.
    pub fn find(&self, title: &str) -> Result<CollectionId, CollectionError> {
        let title = Name::composed(title);
        let found = self.iter().find(|(_, other)| *other == title);
        found.map(|(id, _)| id).ok_or_else(|| CollectionError::Unknown(title.into()))
    }

    /// Gives a member this right, in the place of any other.
    pub fn add(&mut self, collection: CollectionId, member: Member, right: Right) -> Result<(), CollectionError> {
        let rights = self.members.entry(member).or_default();
        if rights.len() == Self::MOST_HELD && !rights.contains_key(&collection) {
            return Err(CollectionError::InTooMany);
        }
        rights.insert(collection, right);
        Ok(())
    }

    /// Notes whose a member's key is.
    pub fn note_holder(&mut self, key: PublicKey, holder: HolderTag) {
        self.holders.insert(key, holder);
    }

    /// The keys that were noted as this holder's.
    pub fn keys_of(&self, holder: HolderTag) -> impl Iterator<Item = PublicKey> {
        self.holders.iter().filter(move |(_, it)| **it == holder).map(|(&key, _)| key)
    }

    /// Each key that was noted, and whose it is.
    pub fn holders(&self) -> impl Iterator<Item = (PublicKey, HolderTag)> {
        self.holders.iter().map(|(&key, &holder)| (key, holder))
    }

    pub(super) fn forget_former_holders(&mut self) {
        self.holders.retain(|&key, _| self.members.contains_key(&Member::Key(key)));
    }

    /// Takes away what was taken away between `before` and `after`. Collections go by their titles, since those two may be
    /// of a roster that never came into force.
    pub fn repeat_removals(&mut self, before: &Self, after: &Self) {
        for (theirs, member, had) in before.rights() {
            let left = after.right(theirs, member);
            if left < Some(had)
                && let Ok(ours) = self.find(&before.titles[usize::from(theirs.0) - 1])
                && left < self.right(ours, member)
            {
                self.remove(ours, member);
                _ = left.map(|right| self.add(ours, member.clone(), right));
            }
        }
    }

    /// Returns whether it was a member.
    pub fn remove(&mut self, collection: CollectionId, member: &Member) -> bool {
        let Some(rights) = self.members.get_mut(member) else { return false };
        let was_member = rights.remove(&collection).is_some();
        if rights.is_empty() {
            self.members.remove(member);
        }
        was_member
    }

    /// Removes a member from all.
    pub fn expel(&mut self, member: &Member) {
        self.members.remove(member);
    }

    /// What a member may do in a collection.
    pub fn right(&self, collection: CollectionId, member: &Member) -> Option<Right> {
        self.members.get(member)?.get(&collection).copied()
    }

    /// Leaves nobody more than `other` gives them.
    pub(super) fn restrict_to(&mut self, other: &Self) {
        for (member, rights) in &mut self.members {
            *rights = rights.iter().filter_map(|(&id, &own)| Some((id, own.min(other.right(id, member)?)))).collect();
        }
        self.members.retain(|_, rights| !rights.is_empty());
    }

    pub(super) fn of(&self, member: &Member) -> Vec<CollectionId> {
        self.members.get(member).into_iter().flat_map(|rights| rights.keys().copied()).collect()
    }

    /// Every right that has been given.
    pub fn rights(&self) -> impl Iterator<Item = (CollectionId, &Member, Right)> {
        self.members.iter().flat_map(|(member, rights)| rights.iter().map(move |(&id, &right)| (id, member, right)))
    }

    /// The collections whose keys this person gets. Admins and the indexer work on the whole library.
    pub fn held_by(&self, person: &Claimant) -> Vec<CollectionId> {
        let titled: Vec<_> = match person.role {
            Role::Admin | Role::Indexer => self.iter().map(|(id, _)| id).collect(),
            Role::Backup => return Vec::new(),
            _ => self.rights_of(person).map(|(id, _)| id).collect(),
        };
        let staff = (person.role == Role::Admin).then_some(CollectionId::STAFF);
        [CollectionId::EVERYBODY].into_iter().chain(titled).chain(staff).collect()
    }

    /// Whether this person may make in a collection the changes that their role allows.
    pub fn may_write(&self, person: &Claimant, collection: CollectionId) -> bool {
        collection == CollectionId::EVERYBODY
            || person.role == Role::Admin && usize::from(collection.0) <= self.titles.len()
            || self.rights_of(person).any(|right| right == (collection, Right::Write))
    }

    /// Whether somebody who was a member `earlier` is one no more.
    pub(super) fn have_lost_a_member(&self, earlier: &Self) -> bool {
        earlier.rights().any(|(id, member, _)| self.right(id, member).is_none())
    }

    fn rights_of(&self, person: &Claimant) -> impl Iterator<Item = (CollectionId, Right)> {
        let names = person.groups.iter().cloned().map(Member::Group).chain([Member::Key(person.key)]);
        names.filter_map(|member| self.members.get(&member)).flatten().map(|(&id, &right)| (id, right))
    }
}
