//! Which rosters may follow which. A node checks only the signature, the version and the ancestors, so the rules are kept here.

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_node::{BadInput, require};
use lanternfold_protocol::trust::{Node, Roster};

/// Makes `described` the roster of this version that follows the published ones, of which the last is in force.
pub fn follow(published: &[&Roster], mut described: Roster, version: u64) -> Result<Roster, BadInput> {
    let old = *published.last().expect("a first roster follows none");
    require!(described.scheme == old.scheme, "the scheme cannot change; export the library into a new one");
    // Readers allow for the time that expanding a long document takes only where the roster has them.
    require!(described.long_documents >= old.long_documents, "long documents cannot be turned off again");
    // New servers begin empty, so they count as failures until they have caught up.
    let (replaced, limit) = (departed(old, &described).count(), old.scheme.silent);
    require!(replaced <= limit, "{replaced} servers would be new; replace {limit} at a time");
    // Whoever has held a server's key may have kept it, and could offer sealing keys of their own with it.
    let mut servers = BTreeMap::new();
    for roster in published.iter().copied().chain([&described]) {
        for (share, Node { key, address }) in roster.servers.iter().enumerate() {
            let post = (share, &roster.shares[share].operator);
            let stays = *servers.entry(key).or_insert(post) == post;
            require!(stays, "the server at {address} has served elsewhere; make it new keys");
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

/// The servers of `before` that `after` lacks.
pub fn departed<'a>(before: &'a Roster, after: &'a Roster) -> impl Iterator<Item = &'a Node> {
    before.servers.iter().filter(|node| after.share_of(&node.key).is_none())
}

/// A line for each difference, for the tenant to check before publishing.
pub fn changes(old: &Roster, new: &Roster) -> Vec<String> {
    let (before, after) = (lines(old), lines(new));
    let removed = before.difference(&after).map(|line| format!("- {line}"));
    let all = removed.chain(after.difference(&before).map(|line| format!("+ {line}")));
    // The words may be a thief's, and a terminal would obey any control characters in them.
    all.map(|line| line.replace(char::is_control, " ")).collect()
}

fn lines(roster: &Roster) -> BTreeSet<String> {
    let node = |what: &str, Node { address, key }: &Node| format!("{what} at {address}, key {key:.12}");
    let mut lines = BTreeSet::from([format!("name {:?}", roster.name), format!("test = {}", roster.test)]);
    lines.insert(format!("long_documents = {}", roster.long_documents));
    lines.extend(roster.checks_commits().then(|| "two librarians sign each commit, so two must be up".into()));
    lines.insert(format!("settling_ms = {}", roster.settling_ms));
    lines.insert(format!("restore_days = {}", roster.keeping.days()));
    lines.insert(format!("restore_gigabytes = {}", roster.keeping.gigabytes()));
    for (index, share) in roster.shares.iter().enumerate() {
        lines.insert(format!("share {index} run by {}", share.operator));
        lines.extend((!share.contact.is_empty()).then(|| format!("contact for share {index}: {}", share.contact)));
    }
    let servers = roster.servers.iter().enumerate();
    lines.extend(servers.map(|(share, server)| node(&format!("server of share {share}"), server)));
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

    fn roster() -> Roster {
        let roles = std::iter::repeat_n(Role::Server, 40).chain([Role::Librarian]);
        let nodes: Vec<_> = roles.map(|role| (role, "host:1".into())).collect();
        lanternfold_testbed::enlist("Test", Default::default(), &nodes).0
    }

    fn refusal(published: &[&Roster], described: Roster) -> String {
        follow(published, described, 9).unwrap_err().0
    }

    #[test]
    fn a_thiefs_words_neither_reach_a_terminal_nor_make_a_valid_roster() {
        let (old, escape) = (roster(), "\u{1b}[2J");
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
        let key = SigningKey::generate().public();
        let old = Roster { revoked: [key].into(), ..roster() };
        assert!(follow(&[&old], Roster { revoked: [].into(), ..old.clone() }, 2).unwrap().revoked.contains(&key));
    }

    #[test]
    fn a_servers_key_never_moves_to_another_share() {
        let first = roster();
        let mut swapped = first.clone();
        swapped.servers.swap(0, 1);
        assert!(refusal(&[&first], swapped).contains("has served elsewhere"));
    }

    #[test]
    fn no_more_servers_are_replaced_at_once_than_may_fail() {
        let first = roster();
        let replacing = |count| {
            let mut new = first.clone();
            new.servers[..count].iter_mut().for_each(|node| node.key = SigningKey::generate().public());
            new
        };
        assert!(follow(&[&first], replacing(6), 2).is_ok());
        assert!(refusal(&[&first], replacing(7)).contains("replace 6 at a time"));
    }

    #[test]
    fn long_documents_can_be_turned_on_but_not_off() {
        let short = roster();
        let long = follow(&[&short], Roster { long_documents: true, ..short.clone() }, 2).unwrap();
        assert_eq!(changes(&short, &long), ["- long_documents = false", "+ long_documents = true"]);
        assert!(refusal(&[&short, &long], short.clone()).contains("cannot be turned off"));
    }

    #[test]
    fn a_share_that_passes_to_another_operator_gets_new_keys() {
        let first = roster();
        let mut new = first.clone();
        new.shares[3].operator = "heir".into();
        assert!(refusal(&[&first], new.clone()).contains("has served elsewhere"));
        new.servers[3].key = SigningKey::generate().public();
        assert!(follow(&[&first], new, 2).is_ok());
    }

    #[test]
    fn a_librarian_stays_listed() {
        let first = roster();
        let mut new = first.clone();
        new.librarians[0].key = SigningKey::generate().public();
        assert!(refusal(&[&first], new).contains("must stay listed"));
    }
}
