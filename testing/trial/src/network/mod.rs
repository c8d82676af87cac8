//! A network of the trial's own, in which addresses can be cut off.
//!
//! It is a network namespace, so the machine's firewall is never touched and the rules vanish with the last process
//! inside, however that ends. Packets are dropped as they arrive: a drop on the way out would tell the sender.

mod netlink;

use std::fs;
use std::net::Ipv4Addr;

use anyhow::Context;
use netlink::{Message, Socket, bytes, nested, number, text};
use nix::sched::{CloneFlags, unshare};
use rustix::net::netlink::NETFILTER;
use rustix::process::{getegid, geteuid};

const HOW_TO_ALLOW: &str = "`cut` needs a network namespace with nf_tables; run as root (in a container, with \
                            CAP_SYS_ADMIN and CAP_NET_ADMIN), or allow unprivileged user namespaces";

/// Proof that this thread, and whatever it starts from now on, is inside the namespace.
pub struct Network(Socket);

impl Network {
    /// Call before any other thread exists: without root that is the only time the kernel allows it.
    pub fn enter() -> anyhow::Result<Self> {
        Self::try_enter().context(HOW_TO_ALLOW)
    }

    fn try_enter() -> anyhow::Result<Self> {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            let (user, group) = (geteuid().as_raw(), getegid().as_raw());
            unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
            fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
            fs::write("/proc/self/setgroups", "deny")?;
            fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
        }
        Socket::open(None)?.send(&[loopback_up()])?;
        let network = Self(Socket::open(Some(NETFILTER))?);
        // Find out now, not in the middle of a run, whether this kernel can do it.
        network.cut_off(&[Ipv4Addr::BROADCAST])?;
        network.cut_off(&[])?;
        Ok(network)
    }

    /// From now on exactly these addresses can neither hear nor be heard. The change is atomic.
    pub fn cut_off(&self, addresses: &[Ipv4Addr]) -> std::io::Result<()> {
        let hook = nested(CHAIN_HOOK, &[number(HOOK_NUMBER, HOOK_INPUT), number(HOOK_PRIORITY, 0)]);
        let mut batch = vec![
            Message::plain(BATCH_BEGIN, BATCH_HEADER.to_vec()),
            change(NEW_TABLE, &[]),
            change(NEW_CHAIN, &[text(CHAIN_NAME, NAME), hook]),
            change(DELETE_RULES, &[text(RULE_CHAIN, NAME)]),
        ];
        for address in addresses {
            batch.extend([SOURCE_OFFSET, DESTINATION_OFFSET].map(|offset| drop_rule(offset, *address)));
        }
        batch.push(Message::plain(BATCH_END, BATCH_HEADER.to_vec()));
        self.0.send(&batch)
    }
}

/// RTM_SETLINK with a `struct ifinfomsg` that sets IFF_UP on interface 1.
fn loopback_up() -> Message {
    Message::plain(19, [0u32, 1, 1, 1].map(u32::to_ne_bytes).concat())
}

// From linux/netfilter/nfnetlink.h and nf_tables.h.
const BATCH_BEGIN: u16 = 16;
const BATCH_END: u16 = 17;
const BATCH_HEADER: [u8; 4] = [0, 0, 0, NF_TABLES];
const NF_TABLES: u8 = 10;
const IPV4_HEADER: [u8; 4] = [2, 0, 0, 0];
const NEW_TABLE: u8 = 0;
const NEW_CHAIN: u8 = 3;
const NEW_RULE: u8 = 6;
const DELETE_RULES: u8 = 8;
const TABLE: u16 = 1;
const CHAIN_NAME: u16 = 3;
const CHAIN_HOOK: u16 = 4;
const HOOK_NUMBER: u16 = 1;
const HOOK_PRIORITY: u16 = 2;
const HOOK_INPUT: u32 = 1;
const RULE_CHAIN: u16 = 2;
const RULE_EXPRESSIONS: u16 = 4;
const SOURCE_OFFSET: u32 = 12;
const DESTINATION_OFFSET: u32 = 16;
const NAME: &str = "cut";

fn change(kind: u8, attributes: &[Vec<u8>]) -> Message {
    let body = [&IPV4_HEADER[..], &text(TABLE, NAME), &attributes.concat()].concat();
    Message::creating(u16::from_be_bytes([NF_TABLES, kind]), body)
}

/// `ip saddr ADDRESS drop`, or `daddr`, as `nft --debug=netlink` would show it.
fn drop_rule(offset: u32, address: Ipv4Addr) -> Message {
    let expression = |name, fields: &[Vec<u8>]| nested(1, &[text(1, name), nested(2, fields)]);
    let steps = [
        // Load 4 bytes at `offset` of the network header into register 1.
        expression("payload", &[number(1, 1), number(2, 1), number(3, offset), number(4, 4)]),
        // Go on only if register 1 equals the address.
        expression("cmp", &[number(1, 1), number(2, 0), nested(3, &[bytes(1, &address.octets())])]),
        // Set the verdict register to "drop".
        expression("immediate", &[number(1, 0), nested(2, &[nested(2, &[number(1, 0)])])]),
    ];
    change(NEW_RULE, &[text(RULE_CHAIN, NAME), nested(RULE_EXPRESSIONS, &steps)])
}
