"""Scenarios in which the tenant acts under load, in a library that was founded as the operators' guide says."""
import os
import random
import re
import subprocess
import threading
from collections import Counter
from time import sleep

from faults import SETTLE, loaded, shuffled
from library import DOCUMENTS, SETTLING_MS, Library
from links import long_line
from record import PROGRAM, SLOT, Command, Room, now


class Founded(Library):
    """Two relays, and two librarians who share a register."""

    def __init__(self, record, folder, **shape):
        super().__init__(record, folder, **shape)
        (self.folder / "documents").mkdir()
        for i in range(DOCUMENTS):
            (self.folder / "documents" / f"doc-{i:06}").write_bytes(os.urandom(SLOT // (1 + i % 9)))
        Command("founder", self.profile, self.folder).run("put", self.folder / "documents").check_returncode()

    def run(self, *words):
        ran = subprocess.run([PROGRAM, *map(str, words)], cwd=self.home, capture_output=True, text=True, timeout=60)
        if ran.returncode:
            raise RuntimeError(f"{words}: {ran.stderr}")
        return ran.stdout.strip()

    def set(self, **settings):
        file = self.home / "tenant/library.toml"
        for name, value in settings.items():
            file.write_text(re.sub(f"^{name} = .*", f"{name} = {value}", file.read_text(), flags=re.M))

    def make(self, home, *_):
        self.home, nodes = home, []
        home.mkdir()
        chain, secret = home / "chain.pem", home / "key.pem"
        words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=audit -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*words.split(), "-out", chain, "-keyout", secret], check=True, capture_output=True)
        os.environ["NODE_EXTRA_CA_CERTS"] = str(chain)
        os.environ["LANTERNFOLD_PASSPHRASE"] = "only for the audit"
        key = self.run("tenant", "init", "Audit")
        self.set(test="true", long_documents="true", settling_ms=SETTLING_MS, slot_bytes=SLOT)
        for role, count, cards in ("server", 40, "cell-0"), ("relay", 2, "relays"), ("librarian", 2, "librarians"):
            for index in range(count):
                own, port = home / f"{role}-{index}", 7000 + len(nodes)
                node = {"role": role, "index": index, "address": f"127.0.0.1:{port}", "data": own / "data", "own": own}
                words = ["--share", index]
                if role != "server":
                    node["front"] = f"127.0.0.1:{port + 100}"
                    words = [f"--{role}", "--web", f"https://{node['front']}", "--certificate", chain, "--certificate-key", secret]
                self.run("node", "init", own, "--library", key, "--operator", own.name, "--address", node["address"], *words)
                card = re.sub(r"^own_register.*\n", "", (own / "card.toml").read_text(), flags=re.M)  # they get one file below
                (home / f"tenant/cards/{cards}/{index}.toml").write_text(card)
                settings = re.sub(r"^(scan|message)_threads.*\n", "", (own / "node.toml").read_text(), flags=re.M)
                if role == "server":
                    settings = "scan_threads = 1\nmessage_threads = 1\n" + settings
                if role == "librarian":
                    settings = re.sub("^data = .*", 'data = "../register"', settings, flags=re.M)
                (own / "node.toml").write_text(settings)
                nodes.append(node | {"command": [PROGRAM, "serve", own]})
        self.run("tenant", "sign")
        for node in nodes:
            self.run("node", "join", node["own"], "tenant/roster", "--genesis", "tenant/genesis")
        self.run("tenant", "issue", "clerk", "--role", "writer", "--rate", 2000, "-o", self.profile)
        return nodes


def changing_settling(record, folder):
    """New rosters change how long writes settle, while 6 servers miss them."""
    record.add(settling_changes=True)
    with loaded(record, folder, kind=Founded) as (library, _):
        for turn, milliseconds in enumerate([5000, 0, 1000, 1, 3000, 50, 1000]):
            six = shuffled()[:6] * (turn % 2)
            library.cut(servers=six)
            library.set(settling_ms=milliseconds)
            library.run("tenant", "sign")
            library.run("tenant", "publish")
            sleep(8)
            library.heal(servers=six)
            sleep(2)


def revoked_librarian(record, folder):
    """The librarian that commits is revoked and goes on running, while 6 servers are cut off. Then they are needed."""
    with loaded(record, folder, kind=Founded) as (library, load):
        order = shuffled()
        library.cut(servers=order[:6])
        sleep(3)
        with library.fault("spoil", {"librarians": [0]}) as (node,):
            key = re.search('^key = "(.*)"', (node["own"] / "card.toml").read_text(), re.M)[1]
            library.run("tenant", "revoke", key)
        sleep(10)
        library.heal(servers=order[:6])
        sleep(SETTLE)
        library.kill(servers=order[6:12])
        sleep(8)
        with library.fault("spoil", {"librarians": [1]}):
            library.pause(librarians=[1])
        line = record.call(load.rooms[0], "put", load.hot[0], os.urandom(99))
        record.claim("a revoked librarian acknowledges nothing", line["outcome"] != "ok", line)
        library.resume(librarians=[1])
        library.heal("mend", librarians=[1])


def greedy_reader(record, folder):
    """One credential of the usual rate asks all that it can, from three devices, with 6 down. That excuses nothing. Then it is revoked."""
    with loaded(record, folder, kind=Founded) as (library, load):
        library.run("tenant", "issue", "glutton", "--rate", 10, "-o", folder / "glutton.toml")
        rooms = [Room(f"glutton-{i}", folder / "glutton.toml", folder, direct=i == 2) for i in range(3)]
        library.kill(servers=shuffled()[:6])
        heard, enough, known, began = [], threading.Event(), len(load.threads), now()
        for room in rooms * 48:  # so many, since each waits for a while before it is refused
            load.repeat(lambda room: heard.extend(one["outcome"] for one in room.several(["doc-000001"] * 16)), room, 0.1, until=enough)
        sleep(20)
        enough.set()
        for thread in load.threads[known:]:
            thread.join()
        heard, allowed = Counter(heard), round(3 * 10 * (now() - began + 5))  # at each of two relays, and at the servers
        record.claim("a credential gets no more than its rate at each node", heard["ok"] <= allowed < heard.total(), (heard, allowed))
        record.add(figures={"the greedy reader": heard, "its allowance": allowed})
        sleep(SETTLE)
        before = [room.call("get", "doc-000001", None)["outcome"] for room in rooms]
        library.run("tenant", "revoke", "glutton")
        after = [room.call("get", "doc-000001", None)["outcome"] for room in rooms]
        record.claim("revoking shuts out open readers at once", set(before) == {"ok"} and "ok" not in after, (before, after))


def distant_import(record, folder):
    """The servers are far from the librarian, so an import is offered faster than it is committed."""
    library = Founded(record, folder)
    library.kill(librarians=[0, 1])
    long_line(library.pick(servers=range(40)), group=library.nodes["librarians", 0]["group"])
    library.start(librarians=[0])
    sleep(SETTLE)
    importer, files = Command("importer", library.profile, folder), {f"import-{i}": os.urandom(SLOT) for i in range(1200)}
    line = record.folder(importer, files)
    record.claim("an import works when commits are slow", line["outcome"] == "ok", line.get("message"))
    for name in random.sample(list(files), 20):
        record.call(importer, "get", name)
