//! Processor time by role, from `/proc`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use serde::Deserialize;

/// Counts this process, and the nodes of a `nodes.json` that run on this machine.
pub struct Meter {
    node_list: Option<PathBuf>,
    ticks_at_last_reading: BTreeMap<u32, u64>,
    ms_by_role: BTreeMap<String, f64>,
}

#[derive(Deserialize)]
struct Listed {
    role: String,
    pid: u32,
    command: Vec<String>,
}

impl Meter {
    pub fn start(node_list: Option<PathBuf>) -> Self {
        let mut meter = Self { node_list, ticks_at_last_reading: BTreeMap::new(), ms_by_role: BTreeMap::new() };
        meter.read();
        meter.ms_by_role.clear();
        meter
    }

    /// Call before a node is killed, or its time is lost with it.
    pub fn read(&mut self) {
        let list = self.node_list.as_ref().and_then(|path| fs::read(path).ok()).unwrap_or_default();
        let nodes =
            serde_json::from_slice::<Vec<Listed>>(&list).unwrap_or_default().into_iter().filter(Listed::is_here);
        for (role, pid) in nodes.map(|node| (node.role, node.pid)).chain([("trial".into(), std::process::id())]) {
            if let Some(ticks) = ticks(pid) {
                let since = ticks.saturating_sub(self.ticks_at_last_reading.insert(pid, ticks).unwrap_or(0));
                let ms = since as f64 * 1000.0 / rustix::param::clock_ticks_per_second() as f64;
                *self.ms_by_role.entry(role).or_default() += ms;
            }
        }
    }

    pub fn finish(mut self) -> BTreeMap<String, f64> {
        self.read();
        self.ms_by_role
    }
}

impl Listed {
    /// The id may be of another machine, or someone else's by now.
    fn is_here(&self) -> bool {
        fs::read(format!("/proc/{}/cmdline", self.pid)).is_ok_and(|line| self.has_command_line(&line))
    }

    /// The line is cut short if the node dies between two reads of it. A thread of the kernel has none.
    fn has_command_line(&self, line: &[u8]) -> bool {
        !line.is_empty() && (self.command.join("\0") + "\0").as_bytes().starts_with(line)
    }
}

/// In user mode and in the kernel.
fn ticks(pid: u32) -> Option<u64> {
    stat(pid)?.get(11..13)?.iter().map(|field| field.parse::<u64>().ok()).sum()
}

/// Whether the process is stopped by a signal, or gone.
pub fn is_still(pid: u32) -> bool {
    stat(pid).is_none_or(|fields| matches!(fields[0].as_str(), "T" | "Z"))
}

/// The fields after the program's name, starting with its state.
fn stat(pid: u32) -> Option<Vec<String>> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(text.rsplit_once(") ")?.1.split(' ').map(str::to_owned).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_is_known_by_a_command_line_that_is_cut_short() {
        let node = super::Listed { role: "server".into(), pid: 1, command: vec!["serve".into(), "node-1".into()] };
        let lines = ["serve\0node-1\0", "serve\0no", "", "serve\0node-10\0", "serve\0node-1\0more\0"];
        assert_eq!(lines.map(|line| node.has_command_line(line.as_bytes())), [true, true, false, false, false]);
    }
}
