"""A library in which every node is a process of its own, and the faults of single nodes."""
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
from pathlib import Path

from common import INF, MEMBERS, PATIENCE, PROGRAM, ask, note, now, run, sleep


class Node:
    def __init__(self, listed, number):
        self.role, self.index, self.command, self.data = listed["role"], listed["index"], listed["command"], Path(listed["data"])
        self.ports = ",".join(address.rsplit(":")[-1] for address in (listed["address"], listed.get("front")) if address)
        self.group, self.monitor, self.process, self.span, self.rules = 41000 + number, 9000 + number, None, None, []
        self.log, self.image, self.workers, self.disk = open(listed["log"], "a"), None, [], self.data
        self.environment, self.sync_ms = {}, Path(f"{listed['log']}.sync-ms")
        if self.role != "worker":
            self.settings = Path(listed["settings"])
            self.settings.write_text(f'monitor = "127.0.0.1:{self.monitor}"\n' + self.settings.read_text())

    def start(self):
        self.process = subprocess.Popen(self.command, stdout=self.log, stderr=self.log, group=self.group, env=os.environ | self.environment)

    def is_ready(self):
        with contextlib.suppress(OSError, http.client.HTTPException):
            if self.role == "worker":  # it has no monitor, and is ready once it listens
                socket.create_connection(("127.0.0.1", self.ports), timeout=1).close()
                return True
            return ask(f"127.0.0.1:{self.monitor}", "GET", "/ready", timeout=1)[0] == 200


class Library:
    SILENT = ("kill", "pause", "cut", "unreachable", "mute", "reset")  # such a node surely answers nobody
    UNSURE = ("cannot call", "stranded", "full disk", "slow", "lossy", "away")  # such a node may still do some of its work

    def __init__(self, work, given):
        self.work, self.home, self.etcd = work, work / "library", None
        words = ["up", "--dir", self.home, "--port", 7000, "--no-indexer", "--long-documents", "--collections", f"{MEMBERS},B"]
        self.writer, self.workers = self.home / f"writer-{MEMBERS}.toml", []
        for option in "relays", "librarians", "slot_bytes", "settling_ms":
            words += ["--" + option.replace("_", "-"), getattr(given, option)]
        if given.large_from is not None:
            words += ["--large-from", given.large_from]
        if given.etcd:
            self.etcd = subprocess.Popen(["etcd", "--data-dir", work / "etcd"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            words += ["--etcd", "http://localhost:2379"]
            sleep(3)
        with subprocess.Popen([PROGRAM, *map(str, words)], stdout=subprocess.PIPE, text=True) as up:
            assert up.stdout.readline().startswith("ready"), "`up` did not become ready"
            up.terminate()
        self.nodes = [Node(listed, number) for number, listed in enumerate(json.loads((self.home / "nodes.json").read_text()))]
        self.servers, self.relays, self.librarians = ([n for n in self.nodes if n.role == role] for role in ("server", "relay", "librarian"))
        for relay in self.relays * given.hands:
            relay.settings.write_text("trace = true\n" + relay.settings.read_text())
        run("cc", "-shared", "-fPIC", "-o", work / "slow_sync.so", Path(__file__).with_name("slow_sync.c"), check=True)
        for node in self.servers:
            node.environment = {"LD_PRELOAD": str(work / "slow_sync.so"), "SYNC_MS_FILE": str(node.sync_ms)}
            node.disk = work / f"disk-{node.index}"  # where the recorder sees it even while it is away from its server
            node.disk.mkdir()
            run("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", node.disk, check=True)
            shutil.copytree(node.data, node.disk, dirs_exist_ok=True)
            run("find", node.data, "-mindepth", 1, "-delete", check=True)
            run("mount", "--bind", node.disk, node.data, check=True)
        run("nft", "-f", "-", check=True, input="add table ip t\nadd chain ip t out { type filter hook output priority 0; }\n"
            "add chain ip t in { type filter hook input priority 0; }\n")
        for node in self.nodes:
            node.start()
        assert self.await_ready(self.nodes), "the nodes did not become ready"
        self.tenant = work / "tenant"  # `up` keeps the root key, but makes no tenant's folder
        (self.tenant / "published").mkdir(parents=True)
        shutil.copy(self.home / "tenant.toml", self.tenant)
        for file in "roster", "published/roster-1":
            shutil.copy(self.home / "nodes/relay-00/roster", self.tenant / file)
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        """Ends the trouble of a restarted node when it says that it is ready."""
        while True:
            for node in self.nodes + self.workers:
                span, process = node.span, node.process
                if span and span.get("restarted") and node.is_ready() and node.span is span:
                    span["may"][1], node.span = now(), None
                if process and process.poll() is not None and node.process is process:
                    note(broken="alive", at=now(), node=f"{node.role} {node.index}", code=process.returncode)
                    node.start()
            sleep(0.03)

    def await_ready(self, nodes, seconds=45) -> bool:
        deadline = now() + seconds
        while (nodes := [node for node in nodes if node.span or not node.is_ready()]) and now() < deadline:
            sleep(0.05)
        if nodes:
            status = run(PROGRAM, "status", "--direct", "--profile", self.home / "reader.toml", "--state", self.work / "status", timeout=PATIENCE)
            note(broken="heals", at=now(), nodes=[f"{node.role} {node.index}" for node in nodes], status=status.stdout[-6000:])
        return not nodes

    def add_workers(self, servers, count):
        """As their operators would. One of each server's is spare."""
        for server in servers:
            home, entries = Path(server.command[-1]).parent, []
            key = re.search("[0-9a-f]{64}", run(PROGRAM, "worker", "list", home).stdout)[0]
            for index in range(len(self.workers), len(self.workers) + count):
                folder, address = self.work / f"worker-{index}", f"127.0.0.1:{7100 + index}"
                entries.append(run(PROGRAM, "worker", "init", folder, "--server", key, "--address", address, "--listen", address, check=True).stdout.split()[-1])
                worker = Node({"role": "worker", "index": index, "command": [PROGRAM, "serve", folder], "data": folder, "address": address,
                               "log": f"{folder}.log"}, 100 + index)
                worker.start()
                self.workers.append(worker)
                server.workers.append(worker)
            self.await_ready(server.workers)
            self.operate("add", home, *entries)

    def remove_workers(self, server):
        """Once the command has returned, their machines may be stopped."""
        self.operate("remove", Path(server.command[-1]).parent, *(f"127.0.0.1:{worker.ports}" for worker in server.workers))
        self.fail([(worker, "sigterm") for worker in server.workers])
        server.workers = []

    def operate(self, *words):
        ran = run(PROGRAM, "worker", *words, timeout=300)
        note(counted_as=f"worker {words[0]}", at=now())
        if ran.returncode:
            note(broken="workers", at=now(), code=ran.returncode, message=ran.stderr[-300:])

    def firewall(self):
        rules = ["out tcp sport 9000-9999 accept"] + [rule for node in self.nodes + self.workers for rule in node.rules]
        run("nft", "-f", "-", check=True, input="flush table ip t\n" + "".join(f"add rule ip t {rule}\n" for rule in rules))

    def fail(self, troubles) -> list[Node]:
        """Takes (node, kind) pairs, and returns what `mend` takes."""
        began, dying, spans = now(), [], []
        for node, kind in troubles:
            if node.span:  # it was still starting
                node.span["restarted"], node.span["may"][1] = False, began
            node.span = note(trouble=1, role=node.role, index=node.index, kind=kind, may=[began, INF])
            spans.append(node.span)
            to, of = f"in tcp dport {{ {node.ports} }}", f"in tcp sport {{ {node.ports} }}"
            calls = f"out meta skgid {node.group} tcp sport != {{ {node.ports} }}"
            others = ",".join(str(n.group) for n in self.servers + self.librarians if n is not node)
            node.rules = {
                "cut": [f"{to} drop", f"{of} drop", f"{calls} drop"], "unreachable": [f"{to} drop"], "mute": [f"{of} drop"],
                "reset": [f"{to} reject with tcp reset", f"{calls} drop"], "cannot call": [f"{calls} drop"],
                "lossy": [f"{to} numgen random mod 100 < 30 drop", f"{of} numgen random mod 100 < 30 drop"],
                "stranded": [f"{calls} drop", f"out meta skgid {{ {others} }} tcp dport {{ {node.ports} }} drop"],
            }.get(kind, [])
            if kind in ("kill", "wipe", "old disk", "sigterm"):
                process, node.process = node.process, None
                process.send_signal(signal.SIGTERM if kind == "sigterm" else signal.SIGKILL)
                dying.append((node, kind, process))
            elif kind == "pause":
                node.process.send_signal(signal.SIGSTOP)
            elif kind == "away":  # only the bare mount point is left
                run("umount", "--lazy", node.data, check=True)
            elif kind == "slow":
                threading.Thread(target=self.stutter, args=[node.process, node.span], daemon=True).start()
            elif kind == "full disk":
                used = shutil.disk_usage(node.data).used
                run("mount", "-o", f"remount,size={used + (4 << 20)}", node.data)
                threading.Thread(target=self.keep_full, args=[node, node.span], daemon=True).start()
        if any(node.rules for node, _ in troubles):
            self.firewall()
        for node, kind, process in dying:
            if process.wait() != 0 and kind == "sigterm" or kind == "sigterm" and now() - began > 4:
                note(broken="sigterm", at=began, node=f"{node.role} {node.index}", code=process.returncode, took=now() - began)
            if kind in ("wipe", "old disk"):
                run("find", node.data, "-mindepth", 1, "-delete", check=True)
            if kind == "old disk":
                shutil.copytree(node.image, node.data, dirs_exist_ok=True)
        for span in spans:
            span["sure"] = None if span["kind"] in self.UNSURE else [now() + 0.02, INF]
        return [node for node, _ in troubles]

    def stutter(self, process, span):
        """It shows a sign of life often enough never to count as silent."""
        while span["may"][1] == INF:
            process.send_signal(signal.SIGSTOP)
            for _ in range(random.choice([5, 20, 60])):
                sleep(0.01 * (span["may"][1] == INF))
            process.send_signal(signal.SIGCONT)
            sleep(0.005)

    def keep_full(self, node, span):
        with open(node.data / "ballast", "ab", buffering=0) as ballast:
            while span["may"][1] == INF and not span.get("mending"):
                try:
                    ballast.write(bytes(4096))
                except OSError:
                    sleep(0.02)

    def mend(self, nodes) -> None:
        began, had_rules = now(), any(node.rules for node in nodes)
        for node in nodes:
            node.rules = []
        if had_rules:
            self.firewall()
        for node in nodes:
            span = node.span
            if span["sure"]:
                span["sure"][1] = began
            if not node.process:
                node.start()
                span["restarted"] = True
                continue
            if span["kind"] == "full disk":
                span["mending"] = True
                run("mount", "-o", "remount,size=8g", node.data, check=True)
                (node.data / "ballast").unlink(missing_ok=True)
            if span["kind"] == "away":
                run("mount", "--bind", node.disk, node.data, check=True)
            node.process.send_signal(signal.SIGCONT)
            span["may"][1], node.span = now(), None

    def copy_disks(self, nodes):
        """Each image is of one instant."""
        for node in nodes:
            self.fail([(node, "pause")])
            sleep(0.02)
            shutil.rmtree(image := self.work / f"image-{node.role}-{node.index}", ignore_errors=True)
            node.image = shutil.copytree(node.data, image)
            self.mend([node])
