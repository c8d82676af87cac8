//! What can be wrong with one node. The limits are those of the sample alerts.

use lanternfold_client::NodeStatus;
use lanternfold_protocol::catalog::Archive;
use lanternfold_protocol::scanning::WorkerState;
use lanternfold_protocol::vitals::DiskSpace;

use crate::doctor::{Seen, Subject, roughly};

/// Half of what a front allows between its clock and the provider's.
const CLOCK_SECONDS: u64 = 30;
/// A front whose clock is this far out takes most sign-ins for expired, or for dated in the future.
const FRONT_CLOCK_SECONDS: u64 = 600;
/// Certificates are usually renewed with a month to go, so by now renewal has been failing for a while.
const CERTIFICATE_SECONDS: u64 = 14 * 86_400;
/// A disk is nearly full with less than a tenth free, unless that is still this much.
const AMPLE_MIB: u64 = 10 << 10;
/// A server erases a key within two hours of making it.
const KEY_SECONDS: u64 = 7300;
/// An indexer that follows the library takes a minute or two, and far longer only for a large import.
const UNINDEXED_SECONDS: u64 = 3600;
/// With 6 servers down, the others need about a fifth more.
const HEADROOM_PERCENT: u8 = 20;

/// One node, and what it is measured against.
pub struct Case<'a> {
    pub node: &'a NodeStatus,
    pub seen: Option<&'a Seen>,
    pub now: u64,
    pub usual_build: Option<&'a str>,
    pub roster: u64,
}

pub struct Rule {
    pub subject: Subject,
    pub trouble: &'static str,
    pub advice: &'static str,
    /// The node's particulars, if it has this trouble.
    pub check: fn(&Case) -> Option<String>,
}

pub const RULES: &[Rule] = &[
    Rule {
        subject: Subject::Reach,
        trouble: "No reply.",
        advice: "Its operator starts it (`systemctl status lanternfold@NAME`), and checks that its port is open. If the \
                 machine is lost, see \"Replace a machine\" in the tenant's guide.",
        check: |case| (case.node.state == "down").then(String::new),
    },
    Rule {
        subject: Subject::Reach,
        trouble: "It runs, but does not answer at its address in the roster.",
        advice: "Check `listen` in node.toml, the firewall and the DNS name. If the address has changed, tell the tenant.",
        check: |case| {
            let callers = &case.seen?.unreached_by;
            (!callers.is_empty()).then(|| format!("tried from {}", callers.join(", ")))
        },
    },
    Rule {
        subject: Subject::Reach,
        trouble: "A front does not answer from here.",
        advice: "Run this on the page's host, since a firewall may admit only that. SSL_CERT_FILE names a private \
                 authority. If it fails there too, check the front's DNS name, port and certificate.",
        check: |case| case.seen?.front_failure.clone().filter(|_| case.node.state != "down"),
    },
    Rule {
        subject: Subject::State,
        trouble: "Not ready yet.",
        advice: "Wait, and restart nothing meanwhile. If the figures do not move, check its disk and its network.",
        check: |Case { node, .. }| match node.state {
            "starting" => Some(node.trouble.clone().unwrap_or("starting".into())),
            "catching-up" => {
                let figures = format!("{} snapshots behind, {} pieces to rebuild", node.behind, node.missing_pieces);
                Some(node.trouble.as_ref().map_or(figures.clone(), |trouble| format!("{figures}; {trouble}")))
            }
            _ => None,
        },
    },
    Rule {
        subject: Subject::State,
        trouble: "It needs its operator.",
        advice: "Do as it says. Its log tells more. Of a server that answers wrongly, check the memory or the graphics \
                 card; if only one relay says so, the fault may be that relay's.",
        check: |Case { node, .. }| match node.state {
            "blocked" | "lying" => Some(node.trouble.clone().unwrap_or(node.state.into())),
            // A librarian's word on the archive is a finding about the whole library.
            "ready" => node.trouble.clone().filter(|_| node.archive_percent < Archive::NEARLY_FULL_PERCENT),
            _ => None,
        },
    },
    Rule {
        subject: Subject::Workers,
        trouble: "Some of a server's workers are out.",
        advice: "`lanternfold worker list` shows its operator which. Start one that is down, check the memory of one that \
                 is wrong, and for one that is full add memory or slices.",
        check: |case| {
            let scan = case.node.scan.as_ref()?;
            let working = scan.count(WorkerState::Serving) + scan.count(WorkerState::Loading);
            (working < scan.workers.len()).then(|| format!("{}; {} to spare", scan.counts(), scan.spare_workers.max(0)))
        },
    },
    Rule {
        subject: Subject::Headroom,
        trouble: "A server's scan is near its capacity.",
        advice: "If that lasts, its operator adds workers (`lanternfold worker add`). The capacity guide says how many.",
        check: |case| {
            let left = case.node.scan.as_ref()?.headroom_percent?;
            (left < HEADROOM_PERCENT).then(|| format!("{left}% headroom"))
        },
    },
    Rule {
        subject: Subject::Clock,
        trouble: "A clock differs from most servers'.",
        advice: "Set it, and keep it set (`timedatectl set-ntp true`). Nodes judge credentials and sign-ins by it.",
        check: |case| clock_error(case.node.vitals?.clock_unix_seconds, case.now),
    },
    Rule {
        subject: Subject::Disk,
        trouble: "A disk is nearly full.",
        advice: "Free some of it, or move `data` to a larger one. `node discard --copy` deletes a copy that an upgrade \
                 left. A server with a full disk takes no writes.",
        check: |case| {
            let DiskSpace { free_mib, size_mib } = case.node.vitals?.disk?;
            (free_mib < AMPLE_MIB.min(size_mib / 10)).then(|| format!("{free_mib} of {size_mib} MiB free"))
        },
    },
    Rule {
        subject: Subject::Certificate,
        trouble: "A front's certificate has ended, or soon will.",
        advice: "Renew it, and find out why that did not happen by itself. The node takes up the new files within seconds.",
        check: |case| match case.certificate_end()? {
            end if end <= case.now => Some(format!("expired {} ago", roughly(case.now - end))),
            end => (end - case.now < CERTIFICATE_SECONDS).then(|| format!("expires in {}", roughly(end - case.now))),
        },
    },
    Rule {
        subject: Subject::Provider,
        trouble: "A front cannot get the sign-in provider's keys.",
        advice: "Its log says why. Check the provider, and the node's firewall, HTTPS_PROXY and `provider_ca`. It goes on \
                 with the keys that it last fetched, if it has any.",
        check: |case| case.node.vitals?.lacks_provider.then(String::new),
    },
    Rule {
        subject: Subject::Version,
        trouble: "Another build than most servers run.",
        advice: "That is as it should be during an upgrade. Finish it before anyone installs the release after.",
        check: |case| {
            let (build, usual) = (case.node.build.as_deref()?, case.usual_build?);
            (build != usual).then(|| format!("{build}, where most have {usual}"))
        },
    },
    Rule {
        subject: Subject::Version,
        trouble: "An old roster, which may let in people who were revoked.",
        advice: "The tenant runs `lanternfold tenant publish` again.",
        check: |case| {
            let held = case.node.roster?;
            (held < case.roster).then(|| format!("roster {held}, and the newest is {}", case.roster))
        },
    },
    Rule {
        subject: Subject::CongestionControl,
        trouble: "Linux refuses the congestion control that the node asks for, so distant readers wait longer.",
        advice: "Run `modprobe tcp_bbr`, add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control, and restart the \
                 node. Or set congestion_control = \"system\" in node.toml.",
        check: |case| case.node.vitals?.lacks_congestion_control.then(String::new),
    },
    Rule {
        subject: Subject::HugePages,
        trouble: "Linux gives a server no huge pages, so its scan is up to a quarter slower.",
        advice: "Write `madvise` to /sys/kernel/mm/transparent_hugepage/enabled, make that last, and restart the server.",
        check: |case| case.node.vitals?.lacks_huge_pages.then(String::new),
    },
    Rule {
        subject: Subject::SealingKey,
        trouble: "A server holds a sealing key that it should have erased, so a theft would open older recordings.",
        advice: "Restart it, which erases every key, and report this as a fault of the program.",
        check: |case| {
            let age = case.node.oldest_key_seconds;
            (age > KEY_SECONDS).then(|| format!("{} old", roughly(age)))
        },
    },
    Rule {
        subject: Subject::TextIndex,
        trouble: "The index of the text is behind the documents, so searches miss new ones and keep removed words.",
        advice: "See that `lanternfold index --follow` runs, and read its log. If the writes changed nothing, it has nothing \
                 to do, and `lanternfold index --rebuild` ends this warning.",
        check: |Case { node, .. }| {
            let lag = node.vitals?.clock_unix_seconds.saturating_sub(node.unindexed_since_unix_seconds?);
            (lag > UNINDEXED_SECONDS).then(|| format!("a write has waited {}", roughly(lag)))
        },
    },
];

impl Case<'_> {
    /// Why pages cannot use this node's front. That it does not answer us is no such reason: it need only answer their host.
    pub fn why_shut_to_pages(&self) -> Option<String> {
        match self.node.state {
            "ready" => self.fault_of_its_front(),
            state => Some(self.node.trouble.clone().unwrap_or(state.into())),
        }
    }

    /// Whether pages can use it as far as it reaches.
    pub fn is_a_route_for_pages(&self) -> bool {
        let runs = self.node.state == "ready" || self.node.is_cut_off();
        self.node.front.is_some() && runs && self.fault_of_its_front().is_none()
    }

    fn fault_of_its_front(&self) -> Option<String> {
        let clock = self.node.vitals.map_or(self.now, |vitals| vitals.clock_unix_seconds);
        if let Some(trouble) = self.node.vitals.and_then(|vitals| vitals.front_trouble()) {
            Some(trouble.into())
        } else if self.certificate_end().is_some_and(|end| end <= self.now) {
            Some("its certificate has expired".into())
        } else if clock.abs_diff(self.now) > FRONT_CLOCK_SECONDS {
            clock_error(clock, self.now).map(|error| format!("its clock is {error}"))
        } else {
            None
        }
    }

    /// The earlier of what it says and what it shows.
    fn certificate_end(&self) -> Option<u64> {
        let said = self.node.vitals.and_then(|vitals| vitals.certificate_ends_unix_seconds);
        said.into_iter().chain(self.seen.and_then(|seen| seen.certificate_ends_unix_seconds)).min()
    }
}

/// How far `clock` is out, if that matters.
pub fn clock_error(clock: u64, now: u64) -> Option<String> {
    let (error, side) = (clock.abs_diff(now), if clock > now { "ahead" } else { "behind" });
    (error > CLOCK_SECONDS).then(|| format!("{} {side}", roughly(error)))
}
