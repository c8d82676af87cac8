//! A network of the trial's own, in which addresses can be cut off.
//!
//! It is a network namespace, so the machine's firewall is never touched and the rules vanish with the last process
//! inside, however that ends. Packets are dropped as they arrive: a drop on the way out would tell the sender.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};

const HOW_TO_ALLOW: &str = "`cut` needs `ip`, `nft` and a network namespace; run as root (in a container, with \
                            CAP_SYS_ADMIN and CAP_NET_ADMIN), or allow unprivileged user namespaces";
const NAMESPACE: &str = "/proc/thread-self/ns/net";

/// The namespace that the thread which entered it, and whatever that starts from then on, is inside.
pub struct Network(PathBuf);

impl Network {
    /// Call before any other thread exists: without root that is the only time the kernel allows it.
    pub fn enter() -> Result<Self> {
        Self::try_enter().context(HOW_TO_ALLOW)
    }

    fn try_enter() -> Result<Self> {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            let (user, group) = (geteuid().as_raw(), getegid().as_raw());
            unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
            // Only the namespace's root passes its capabilities on to the programs that it runs.
            fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
            fs::write("/proc/self/setgroups", "deny")?;
            fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
        }
        let network = Self(fs::read_link(NAMESPACE)?);
        network.run("ip", &["link", "set", "lo", "up"])?;
        // Find out now, not in the middle of a run, whether this kernel can do it.
        network.cut_off(&[Ipv4Addr::BROADCAST])?;
        network.cut_off(&[])?;
        Ok(network)
    }

    /// From now on exactly these addresses can neither hear nor be heard. The change is atomic.
    pub fn cut_off(&self, addresses: &[Ipv4Addr]) -> Result<()> {
        let mut script =
            "add table ip cut; add chain ip cut cut { type filter hook input priority 0; }; flush chain ip cut cut"
                .to_owned();
        for address in addresses {
            script += &format!("; add rule ip cut cut ip saddr {address} drop");
            script += &format!("; add rule ip cut cut ip daddr {address} drop");
        }
        self.run("nft", &[&script])
    }

    fn run(&self, program: &str, arguments: &[&str]) -> Result<()> {
        ensure!(
            fs::read_link(NAMESPACE)? == self.0,
            "from this thread, `{program}` would change the machine's network"
        );
        let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default());
        let output = Command::new(program).args(arguments).env("PATH", path).output();
        let output = output.with_context(|| format!("cannot run `{program}`"))?;
        ensure!(output.status.success(), "`{program}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }
}
