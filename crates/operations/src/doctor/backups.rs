//! Whether the last backup is too old. Its maker tells every node, and each remembers when.

use lanternfold_client::LibraryStatus;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::vitals::Vitals;

use crate::doctor::{Finding, Subject, roughly};

/// One night may fail.
const MOST_DAYS: u64 = 2;

pub fn finding(status: &LibraryStatus) -> Option<Finding> {
    let age = age(&of_servers(status)).filter(|&age| age > MOST_DAYS * 86_400)?;
    let advice = "Find out why the nightly `lanternfold backup` no longer succeeds. Its credential may have expired.";
    Some(Finding::warning(Subject::Backup, format!("The last backup is {} old.", roughly(age)), advice))
}

/// It is no finding, since every library begins so, and a tenant may rely on exports.
pub fn was_never_backed_up(status: &LibraryStatus) -> bool {
    status.serves_retrievals && age(&of_servers(status)).is_none()
}

fn of_servers(status: &LibraryStatus) -> Vec<Option<Vitals>> {
    status.nodes.iter().filter(|node| node.role == Role::Server).map(|server| server.vitals).collect()
}

/// By the middle one of the servers that have heard of any, each by its own clock. New ones have not, and a few may lie.
fn age(servers: &[Option<Vitals>]) -> Option<u64> {
    let age = |vitals: &Vitals| Some(vitals.clock_unix_seconds.saturating_sub(vitals.backed_up_unix_seconds?));
    let mut ages = Vec::from_iter(servers.iter().flatten().filter_map(age));
    ages.sort_unstable();
    (4 * ages.len() > servers.len()).then(|| ages[ages.len() / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_servers_can_neither_hide_an_old_backup_nor_make_one_up() {
        let age_by = |groups: &[(usize, Option<u64>)]| {
            let vitals = |time| Vitals { clock_unix_seconds: 1000, backed_up_unix_seconds: time, ..Vitals::default() };
            age(&Vec::from_iter(groups.iter().flat_map(|&(count, time)| vec![Some(vitals(time)); count])))
        };
        assert_eq!(age_by(&[(4, Some(1000)), (11, Some(100)), (25, None)]), Some(900));
        assert_eq!(age_by(&[(10, Some(0)), (30, Some(990))]), Some(10));
        assert_eq!(age_by(&[(4, Some(0)), (36, None)]), None);
    }
}
