//! Which entries of the log are of one document, whatever names it has had. No I/O.
//!
//! A replacement is the same document, and so is what a restoring brings back. A put under an empty name is a new one.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::catalog::{Action, Name};

use super::Logged;

/// The names that moves have joined. It lets a second pass over a long log keep only the entries that matter.
#[derive(Default)]
pub struct Links(BTreeMap<Name, Vec<Name>>);

/// A document, by the order in which the log first tells of it.
type Document = usize;

/// The documents that some names have had.
#[derive(Default)]
pub struct Lineage {
    names: BTreeMap<Name, History>,
    /// For each document, the name that it had last, and whether it was purged there.
    ends: Vec<(Name, bool)>,
    /// For each entry, the document that its name had before it and the one afterwards.
    entries: BTreeMap<u64, [Option<Document>; 2]>,
}

#[derive(Default)]
struct History {
    standing: Option<Document>,
    /// The one that was moved away, if the name has had none since.
    departed: Option<Document>,
    all: BTreeSet<Document>,
    /// The entries whose versions are kept.
    kept: Vec<(u64, Document)>,
    /// Whether a purge is the last that happened to it.
    is_purged: bool,
}

/// What some documents have to do with one name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stay {
    /// That name.
    pub name: Name,
    /// Whether one of them has it now.
    pub is_standing: bool,
    /// The entries under it that keep versions of them.
    pub versions: Vec<u64>,
    /// Whether any other document has had it, which has not been purged.
    pub is_shared: bool,
    /// Whether a purge is the last that happened to it.
    pub is_purged: bool,
}

impl Links {
    /// Takes in the next entry.
    pub fn note(&mut self, one: &Logged) {
        if let Some(other) = &one.other_name {
            self.0.entry(one.write.name.clone()).or_default().push(other.clone());
        }
    }

    /// The names among these that are picked by `is_asked`.
    pub fn names(&self, is_asked: impl Fn(&Name) -> bool) -> Vec<Name> {
        self.0.keys().filter(|name| is_asked(name)).cloned().collect()
    }

    /// The names whose entries it takes to restore these: all that moves join them to, and the PDFs and texts of those.
    pub fn bearing_on(&self, names: Vec<Name>) -> BTreeSet<Name> {
        let joined = self.lineage(names).names.into_keys();
        joined.flat_map(|name| [name.of_pdf(), name.of_text(), Some(name)]).flatten().collect()
    }

    /// For these names, and all that any chain of moves joins them to. It must then be given every entry.
    pub fn lineage(&self, mut names: Vec<Name>) -> Lineage {
        let mut lineage = Lineage::default();
        while let Some(name) = names.pop() {
            if lineage.names.insert(name.clone(), History::default()).is_none() {
                names.extend(self.0.get(&name).into_iter().flatten().cloned());
            }
        }
        lineage
    }
}

impl Lineage {
    /// Takes in the next entry.
    pub fn note(&mut self, one: &Logged) {
        let (name, action) = (&one.write.name, one.write.action);
        if let Some(pdf) = name.of_pdf().filter(|pdf| one.is_text && self.names.contains_key(pdf)) {
            let document = self.standing(&pdf);
            self.history(&pdf).kept.push((one.number, document));
        }
        if !self.names.contains_key(name) {
            return;
        }
        let before = one.write.existed.then(|| self.standing(name));
        let after = match (action, &one.other_name) {
            (Action::MovedHere, Some(from)) => Some(self.standing(from)),
            (Action::Restore(Some(entry)), _) if let Some([Some(kept), _]) = self.entries.get(&entry) => Some(*kept),
            _ if action.empties() => None,
            (Action::PurgeVersions, _) => before,
            _ => Some(before.unwrap_or_else(|| self.begin(name))),
        };
        if let Some(document) = before.filter(|_| action != Action::MovedAway) {
            self.ends[document] = (name.clone(), action == Action::Purge);
        }
        after.into_iter().for_each(|document| self.ends[document] = (name.clone(), false));
        self.entries.insert(one.number, [before, after]);
        let history = self.history(name);
        if before.or(after).is_some() {
            history.departed = before.filter(|_| action == Action::MovedAway);
        }
        history.all.extend(after);
        history.kept.extend(before.filter(|_| one.is_kept).map(|document| (one.number, document)));
        (history.standing, history.is_purged) = (after, matches!(action, Action::Purge | Action::PurgeVersions));
    }

    /// The document that a name is known to have. The library may have begun with it.
    fn standing(&mut self, name: &Name) -> Document {
        let document = self.history(name).standing.unwrap_or_else(|| self.begin(name));
        let history = self.history(name);
        history.all.insert(document);
        *history.standing.insert(document)
    }

    fn begin(&mut self, name: &Name) -> Document {
        self.ends.push((name.clone(), false));
        self.ends.len() - 1
    }

    fn history(&mut self, name: &Name) -> &mut History {
        self.names.entry(name.clone()).or_default()
    }

    /// What people mean by a name: the document that it has, those that were deleted or overwritten there, and the one that was
    /// moved away if none has come since.
    fn meant_by(&self, name: &Name) -> BTreeSet<Document> {
        let Some(history) = self.names.get(name) else { return BTreeSet::new() };
        let standing = BTreeSet::from_iter(self.names.values().filter_map(|it| it.standing));
        let ended = history.all.iter().filter(|&&it| self.ends[it].0 == *name && !standing.contains(&it));
        ended.copied().chain(history.standing).chain(history.departed).collect()
    }

    /// The entries of the documents that are meant by this name.
    pub fn entries_of(&self, name: &Name) -> BTreeSet<u64> {
        let meant = self.meant_by(name);
        let is_meant = |documents: &[Option<Document>; 2]| documents.iter().flatten().any(|it| meant.contains(it));
        self.entries.iter().filter(|(_, documents)| is_meant(documents)).map(|(&number, _)| number).collect()
    }

    /// Every name that they have had, and this one. Those that they have now come first.
    pub fn stays(&self, name: &Name) -> Vec<Stay> {
        let meant = self.meant_by(name);
        let stay = |(name, history): (&Name, &History)| Stay {
            name: name.clone(),
            is_standing: history.standing.is_some_and(|it| meant.contains(&it)),
            versions: history.kept.iter().filter(|(_, it)| meant.contains(it)).map(|&(entry, _)| entry).collect(),
            is_shared: history.all.difference(&meant).any(|&other| !self.ends[other].1),
            is_purged: history.is_purged,
        };
        let had = self.names.iter().filter(|&(own, history)| own == name || !history.all.is_disjoint(&meant));
        let mut stays = Vec::from_iter(had.map(stay));
        stays.sort_by_key(|stay| (!stay.is_standing, stay.name != *name));
        stays
    }

    /// The last names of the other documents that once had this one, as far as anything is left of them.
    pub fn others_that_had(&self, name: &Name) -> BTreeSet<Name> {
        let kept = self.names.values().flat_map(|it| it.kept.iter().map(|&(_, document)| document).chain(it.standing));
        let (left, meant) = (BTreeSet::from_iter(kept), self.meant_by(name));
        let others = self.names.get(name).into_iter().flat_map(|history| history.all.difference(&meant));
        others.filter(|it| left.contains(it)).map(|&it| self.ends[it].0.clone()).collect()
    }

    /// Whether the log has any document under this name.
    pub fn knows(&self, name: &Name) -> bool {
        self.names.get(name).is_some_and(|history| !history.all.is_empty())
    }
}
