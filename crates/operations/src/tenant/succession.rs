//! Which rosters may follow which. A node checks only the signature and the version, so the rules are kept here.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_node::{BadInput, require};
use lanternfold_protocol::trust::{Cell, Node, Roster};

/// Makes `described` the roster of this version that follows the published ones, of which the last is in force.
pub fn follow(published: &[&Roster], mut described: Roster, version: u64) -> Result<Roster, BadInput> {
    let old = *published.last().expect("a first roster follows none");
    require!(described.scheme == old.scheme, "the scheme cannot change; export the library into a new one");
    // Readers allow for the time that expanding a long document takes only where the roster has them.
    require!(described.long_documents >= old.long_documents, "long documents cannot be turned off again");
    for cell in &mut described.cells {
        let id = cell.id;
        let Some(before) = cell_of(old, id) else {
            let is_fresh = published.iter().all(|roster| cell_of(roster, id).is_none());
            require!(is_fresh, "cell {id} was retired, and an id is never used again; choose a new one");
            cell.since = version;
            continue;
        };
        require!(cell.slice == before.slice, "cell {id} cannot move to another slice");
        // New servers begin empty, so they count as failures until they have caught up.
        let (replaced, limit) = (departed(before, Some(cell)).count(), old.scheme.silent);
        require!(replaced <= limit, "{replaced} servers of cell {id} would be new; replace {limit} at a time");
        cell.since = before.since;
    }
    for slice in 0..old.scheme.slices {
        let is_kept = described.cells.iter().any(|cell| cell.slice == slice && cell_of(old, cell.id).is_some());
        require!(is_kept, "no cell would hold slice {slice}; add the new one first, and retire the old later");
    }
    for (at, share) in described.shares.iter_mut().enumerate() {
        let is_new = |cell: &Cell| cell_of(old, cell.id).is_some_and(|was| was.servers[at].key != cell.servers[at].key);
        share.keys_since = if described.cells.iter().any(is_new) { version } else { old.shares[at].keys_since };
    }
    // Whoever has held a server's key may have kept it, and could offer sealing keys of their own with it.
    let mut servers = BTreeMap::new();
    for roster in published.iter().copied().chain([&described]) {
        for cell in &roster.cells {
            for (share, Node { key, address }) in cell.servers.iter().enumerate() {
                let post = (cell.id, share, &roster.shares[share].operator);
                let stays = *servers.entry(key).or_insert(post) == post;
                require!(stays, "the server at {address} has served elsewhere; make it new keys");
            }
        }
    }
    for Node { key, address } in &old.librarians {
        require!(
            described.librarians.iter().any(|librarian| librarian.key == *key),
            "the librarian at {address} must stay listed, since the newest head may bear its signature; \
                 to remove it, run `lanternfold tenant revoke {key}`"
        );
    }
    // The card of a librarian that has left may still be in its folder.
    let has_left = |key: &_| old.revoked.contains(key) && old.nodes().all(|(_, node)| node.key != *key);
    described.librarians.retain(|librarian| !has_left(&librarian.key));
    described.keeps_checking = old.keeps_checking;
    described.web.fronts.retain(|key, _| !has_left(key));
    let (revoked, kept_credentials, epochs) = (old.revoked.clone(), old.kept_credentials.clone(), old.epochs.clone());
    Ok(Roster { version, revoked, kept_credentials, epochs, endorsement: old.endorsement, ..described })
}

pub fn cell_of(roster: &Roster, id: u32) -> Option<&Cell> {
    roster.cells.iter().find(|cell| cell.id == id)
}

/// The servers of `before` that its successor lacks.
pub fn departed<'a>(before: &'a Cell, after: Option<&'a Cell>) -> impl Iterator<Item = &'a Node> {
    before.servers.iter().filter(move |node| after.is_none_or(|cell| cell.servers.iter().all(|n| n.key != node.key)))
}

/// A line for each difference, for the tenant to check before publishing.
pub fn changes(old: &Roster, new: &Roster) -> Vec<String> {
    let (before, after) = (lines(old, new), lines(new, old));
    let removed = before.difference(&after).map(|line| format!("- {line}"));
    let all = removed.chain(after.difference(&before).map(|line| format!("+ {line}")));
    // The words may be a thief's, and a terminal would obey any control characters in them.
    all.map(|line| line.replace(char::is_control, " ")).collect()
}

/// A cell that the `other` roster lacks takes one line, not one for each server.
fn lines(roster: &Roster, other: &Roster) -> BTreeSet<String> {
    let node = |what: &str, Node { address, key }: &Node| format!("{what} at {address}, key {key:.12}");
    let mut lines = BTreeSet::from([format!("name {:?}", roster.name), format!("test = {}", roster.test)]);
    lines.insert(format!("long_documents = {}", roster.long_documents));
    lines.extend(roster.checks_commits().then(|| "two librarians sign each commit, so two must be up".into()));
    lines.insert(format!("settling_ms = {}", roster.settling_ms));
    lines.insert(format!("restore_days = {}", roster.keeping.days()));
    lines.insert(format!("restore_gigabytes = {}", roster.keeping.gigabytes()));
    for (index, share) in roster.shares.iter().enumerate() {
        lines.insert(format!("share {index} run by {}", share.operator));
    }
    for Cell { id, slice, servers, .. } in &roster.cells {
        lines.insert(format!("cell {id}, holding slice {slice}"));
        let servers = servers.iter().enumerate().filter(|_| cell_of(other, *id).is_some());
        lines.extend(servers.map(|(share, server)| node(&format!("server of share {share} in cell {id}"), server)));
    }
    lines.extend(roster.revoked.iter().map(|key| format!("revoked key {key:.12}")));
    lines.extend(roster.relays.iter().map(|relay| node("relay", relay)));
    lines.extend(roster.librarians.iter().map(|librarian| node("librarian", librarian)));
    lines.extend(roster.web.fronts.iter().map(|(key, front)| format!("front at {front}, for key {key:.12}")));
    lines.extend(roster.web.sign_in.iter().map(|sign_in| format!("{sign_in:?}")));
    lines
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::trust::{Role, SigningKey};

    use super::*;

    /// A roster of three cells, and a way to get it with only some of them.
    fn with_cells() -> impl Fn(&[u32]) -> Roster {
        let roles = std::iter::repeat_n(Role::Server, 120).chain([Role::Librarian]);
        let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
        let all = lanternfold_testbed::enlist("Test", Default::default(), &nodes).0;
        move |ids| Roster { cells: all.cells.iter().filter(|c| ids.contains(&c.id)).cloned().collect(), ..all.clone() }
    }

    fn refusal(published: &[&Roster], described: Roster) -> String {
        follow(published, described, 9).unwrap_err().0
    }

    #[test]
    fn a_new_cell_counts_from_the_roster_that_is_published_with_it() {
        let roster = with_cells();
        let second = follow(&[&roster(&[0])], roster(&[0, 1]), 4).unwrap();
        let third = follow(&[&roster(&[0]), &second], roster(&[0, 1, 2]), 5).unwrap();
        assert_eq!(third.cells.iter().map(|cell| cell.since).collect::<Vec<_>>(), [1, 4, 5]);
        assert_eq!(changes(&second, &third), ["+ cell 2, holding slice 0"]);
    }

    #[test]
    fn a_thiefs_words_neither_reach_a_terminal_nor_make_a_valid_roster() {
        let (old, escape) = (with_cells()(&[0]), "\u{1b}[2J");
        let forgeries: [fn(&mut Roster) -> &mut String; 3] =
            [|it| &mut it.shares[0].operator, |it| &mut it.librarians[0].address, |it| &mut it.name];
        for words in forgeries {
            let mut new = old.clone();
            words(&mut new).push_str(escape);
            assert!(changes(&old, &new).iter().all(|line| !line.contains(char::is_control)));
            assert!(old.validate().is_ok() && new.validate().is_err());
        }
    }

    #[test]
    fn a_revocation_outlasts_later_rosters() {
        let (roster, key) = (with_cells(), SigningKey::generate().public());
        let old = Roster { revoked: [key].into(), ..roster(&[0]) };
        assert!(follow(&[&old], roster(&[0, 1]), 2).unwrap().revoked.contains(&key));
    }

    #[test]
    fn the_only_cell_that_holds_the_documents_cannot_be_swapped_for_an_empty_one() {
        let roster = with_cells();
        assert!(refusal(&[&roster(&[0])], roster(&[1])).contains("no cell would hold slice 0"));
    }

    #[test]
    fn a_retired_cell_comes_back_under_neither_its_id_nor_its_keys() {
        let roster = with_cells();
        let (published, mut renamed) = ([&roster(&[0, 1]), &roster(&[0])], roster(&[0, 1]));
        assert!(refusal(&published, roster(&[0, 1])).contains("never used again"));
        renamed.cells[1].id = 7;
        assert!(refusal(&published, renamed).contains("has served elsewhere"));
    }

    #[test]
    fn no_more_servers_are_replaced_at_once_than_may_fail() {
        let roster = with_cells();
        let replacing = |count| {
            let mut new = roster(&[0]);
            new.cells[0].servers[..count].iter_mut().for_each(|node| node.key = SigningKey::generate().public());
            new
        };
        assert!(follow(&[&roster(&[0])], replacing(6), 2).is_ok());
        assert!(refusal(&[&roster(&[0])], replacing(7)).contains("replace 6 at a time"));
    }

    #[test]
    fn long_documents_can_be_turned_on_but_not_off() {
        let short = with_cells()(&[0]);
        let long = follow(&[&short], Roster { long_documents: true, ..short.clone() }, 2).unwrap();
        assert_eq!(changes(&short, &long), ["- long_documents = false", "+ long_documents = true"]);
        assert!(refusal(&[&short, &long], short.clone()).contains("cannot be turned off"));
    }

    #[test]
    fn a_share_that_passes_to_another_operator_gets_new_keys() {
        let roster = with_cells();
        let (first, mut new) = (roster(&[0]), roster(&[0]));
        new.shares[3].operator = "heir".into();
        assert!(refusal(&[&first], new.clone()).contains("has served elsewhere"));
        new.cells[0].servers[3].key = SigningKey::generate().public();
        let second = follow(&[&first], new.clone(), 2).unwrap();

        // Nor may the old sealing keys come back later.
        let third = follow(&[&first, &second], new, 3).unwrap();
        assert_eq!([2, 3, 4].map(|share| third.shares[share].keys_since), [0, 2, 0]);
    }

    #[test]
    fn a_librarian_stays_listed() {
        let roster = with_cells();
        let mut new = roster(&[0]);
        new.librarians[0].key = SigningKey::generate().public();
        assert!(refusal(&[&roster(&[0])], new).contains("must stay listed"));
    }
}
