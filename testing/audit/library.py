"""A library of real processes in this network namespace, and the faults that can be done to it."""
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from record import PROGRAM, SLOT, Command, now

DOCUMENTS = 300
SETTLING_MS = int(os.environ.get("AUDIT_SETTLING_MS", 1000))
# Each node gets a group of its own, by which the firewall knows the connections that it opens. That takes real root.
GROUPS = "4294967295" in Path("/proc/self/gid_map").read_text()


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Library:
    def __init__(self, record, folder, options=()):
        self.record, self.folder, self.cuts = record, Path(folder), []
        home = self.folder / "library"
        self.profile = home / "writer.toml"
        self.nodes = {(n["role"] + "s", n["index"]): n for n in self.make(home, options)}
        self.take_over()

    def make(self, home, options):
        words = [PROGRAM, "up", "--dir", home, "--documents", str(DOCUMENTS), "--port", "7000"]
        words += ["--slot-bytes", str(SLOT)]
        words += ["--settling-ms", str(SETTLING_MS), "--no-indexer", *options]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as up:
            ready = up.stdout.readline()
            up.terminate()
        self.record.claim("`up` prints `ready`, and stops at SIGTERM", ready.startswith("ready") and up.returncode == 0, ready)
        return json.loads((home / "nodes.json").read_text())

    def take_over(self):
        self.everyone = {role: [i for r, i in self.nodes if r == role] for role in ("servers", "relays", "librarians")}
        for group, node in enumerate(self.nodes.values(), 20000):
            node.update(group=group, port=int(node["address"].rsplit(":")[-1]), data=Path(node["data"]))
            ports = [address.rsplit(":")[-1] for address in (node["address"], node.get("front")) if address]
            node["ports"] = "{ " + ",".join(ports) + " }"  # with its front's
        self.watcher = Command("watcher", self.profile, self.folder, forgetful=True)
        nft("add table ip audit\nadd chain ip audit out { type filter hook output priority 0; }\n"
            "add chain ip audit in { type filter hook input priority 0; }")
        counts = {role: len(self.everyone[role]) for role in ("relays", "librarians")}
        shape = {"shares": 40, "settling_ms": SETTLING_MS}
        self.record.add(**shape, **counts, at=now(), load_average=os.getloadavg()[0])
        self.start(**self.everyone)

    def pick(self, **who):
        return [self.nodes[role, i] for role, indexes in who.items() for i in indexes]

    @contextlib.contextmanager
    def fault(self, kind, who):
        at = now()
        yield self.pick(**who)
        if not who or any(who.values()):
            self.record.add(fault=kind, at=at, done=now(), **{role: list(indexes) for role, indexes in who.items()})

    def status(self):
        with contextlib.suppress(ValueError):
            return json.loads(self.watcher.run("status", "--json", "--direct").stdout)["nodes"]
        return []

    def await_ready(self, **who):
        wanted, deadline = {(role, i) for role, indexes in who.items() for i in indexes}, now() + 60
        while wanted and now() < deadline:
            wanted -= {(n["role"] + "s", n["index"]) for n in self.status() if n["state"] == "ready"}
            time.sleep(0.3 if wanted else 0)
        self.record.claim("a started node is ready within a minute", not wanted, sorted(wanted))

    def start(self, wait=True, **who):
        with self.fault("start", who) as nodes:
            for node in nodes:
                with open(self.folder / f"{node['role']}-{node['index']}.log", "a") as log:
                    group = node["group"] if GROUPS else None
                    node["process"] = subprocess.Popen(node["command"], stdout=log, stderr=log, group=group,
                                                       env=os.environ | node.get("environment", {}))
            if wait:
                self.await_ready(**who)

    def kill(self, how=signal.SIGKILL, **who):
        with self.fault("kill", who) as nodes:
            nodes = [node for node in nodes if node["process"]]
            died = [(node["address"], node["process"].poll()) for node in nodes if node["process"].poll() is not None]
            if died:
                self.record.claim("no node dies by itself", False, died)
            for node in nodes:
                node["process"].send_signal(how)
            for node in nodes:
                node["process"].wait()
                node["process"] = None

    def pause(self, **who):
        with self.fault("pause", who) as nodes:
            for node in nodes:
                node["process"].send_signal(signal.SIGSTOP)
            for node in nodes:
                os.waitid(os.P_PID, node["process"].pid, os.WSTOPPED)

    def resume(self, **who):
        with self.fault("resume", who) as nodes:
            for node in nodes:
                node["process"].send_signal(signal.SIGCONT)

    def firewall(self):
        nft("flush table ip audit\n" + "".join(f"add rule ip audit {rule} drop\n" for _, rule in self.cuts))

    def cut(self, **who):
        with self.fault("cut", who) as nodes:
            for node in nodes:
                rules = [f"in tcp dport {node['ports']}", f"in tcp sport {node['ports']}"]
                self.cuts += [(node["port"], rule) for rule in rules + [f"out meta skgid {node['group']}"] * GROUPS]
            self.firewall()

    def strand(self, **who):
        """Readers and relays still reach these servers, but librarians and other servers do not, so they go stale."""
        with self.fault("spoil", who) as nodes:
            others = self.pick(servers=self.everyone["servers"], librarians=self.everyone["librarians"])
            groups = ",".join(str(node["group"]) for node in others)
            for node in nodes if GROUPS else []:
                self.cuts.append((node["port"], f"out meta skgid {{ {groups} }} tcp dport {node['port']}"))
                self.cuts.append((node["port"], f"out meta skgid {node['group']} tcp dport 7000-7999"))
            self.firewall()

    def sever(self, servers, **who):
        """These nodes lose their way to some servers, while readers still reach everyone."""
        ports = ",".join(str(node["port"]) for node in self.pick(servers=servers))
        with self.fault("spoil", who) as nodes:
            for node in nodes if GROUPS else []:
                self.cuts.append((node["port"], f"out meta skgid {node['group']} tcp dport {{ {ports} }}"))
            self.firewall()

    @contextlib.contextmanager
    def dropping(self, rules):
        """Drops packets for a while. No node counts as down for it, so it excuses nothing."""
        self.cuts += [(None, rule) for rule in rules]
        self.firewall()
        yield
        self.cuts = [cut for cut in self.cuts if cut[0]]
        self.firewall()

    def apart(self, sides):
        """Servers on different sides cannot reach each other, but everyone else reaches them all."""
        def listed(key, servers):
            return "{ " + ",".join(str(node[key]) for node in self.pick(servers=servers)) + " }"

        everyone = set(self.everyone["servers"])
        rules = [f"out meta skgid {listed('group', side)} tcp dport {listed('port', everyone - set(side))}" for side in sides]
        return self.dropping(rules * GROUPS)

    def heal(self, kind="heal", **who):
        with self.fault(kind, who) as nodes:
            self.cuts = [cut for cut in self.cuts if cut[0] not in {node["port"] for node in nodes}]
            self.firewall()

    def back_up(self, **who):
        """Copies the disks as they are at one instant."""
        self.pause(**who)
        for node in self.pick(**who):
            shutil.rmtree(f"{node['data']}.old", ignore_errors=True)
            shutil.copytree(node["data"], f"{node['data']}.old")
        self.resume(**who)

    def wipe(self, **who):
        self.kill(**who)
        for node in self.pick(**who):
            shutil.rmtree(node["data"])
            node["data"].mkdir()

    @contextlib.contextmanager
    def emptied(self, **who):
        """These nodes, which are down, have empty disks for a while. Then they are killed, and have their own again."""
        disks = [node["data"] for node in self.pick(**who)]
        for disk in disks:
            disk.rename(f"{disk}.aside")
            disk.mkdir()
        yield
        self.kill(**who)
        for disk in disks:
            shutil.rmtree(disk)
            os.rename(f"{disk}.aside", disk)

    def roll_back(self, **who):
        self.wipe(**who)
        for node in self.pick(**who):
            shutil.copytree(f"{node['data']}.old", node["data"], dirs_exist_ok=True)

    def flip(self, pattern, **who):
        """Flips a bit in every file that matches. Returns what the files held."""
        before = {}
        for file in (file for node in self.pick(**who) for file in node["data"].glob(pattern)):
            with contextlib.suppress(FileNotFoundError), open(file, "r+b") as opened:
                if data := opened.read():
                    before[file], place = data, random.randrange(len(data))
                    opened.seek(place)
                    opened.write(bytes([data[place] ^ 1 << random.randrange(8)]))
        return before
