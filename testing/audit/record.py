#!/usr/bin/env python3
"""Loads a running library through its command and its reading room, and records what every client sent and got."""
import argparse
import base64
import contextlib
import functools
import hashlib
import http.client
import itertools
import json
import os
import queue
import random
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode, urlsplit

PROGRAM = os.environ.get("LANTERNFOLD") or str(Path(__file__).resolve().parents[2] / "target/release/lanternfold")
PATIENCE = 45  # longer than any wait that the checker allows
SLOT = int(os.environ.get("AUDIT_SLOT_BYTES", 262144))
TYPESCRIPT = Path(__file__).resolve().parents[2] / "web/reader/dist/node.js"
CHROMIUM = os.environ.get("CHROMIUM") or shutil.which("chromium")
EXITS = {0: "ok", 3: "not_found", 4: "refused", 5: "verification", 7: "unknown_outcome", 8: "long"}
EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never steps."""
    return EPOCH + time.monotonic()


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Record:
    """A file of JSON lines that many threads add to."""

    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def add(self, **line):
        with self.lock:
            print(json.dumps(line), file=self.file, flush=True)
        return line

    def claim(self, what, held, detail=""):
        self.add(claim=what, held=bool(held), detail=str(detail)[:400], at=now())

    def watch_processors(self, **marks):
        """Notes each second how busy the machine was, to tell a starved library from a faulty one."""
        def ticks():
            with open("/proc/stat") as stat:
                return [int(count) for count in stat.readline().split()[1:9]]

        def watch():
            before = ticks()
            while not time.sleep(1):
                after = ticks()
                spent, before = [new - old for new, old in zip(after, before)], after
                self.add(busy_percent=round(100 - 100 * (spent[3] + spent[4]) / max(sum(spent), 1)), at=now(), **marks)

        threading.Thread(target=watch, daemon=True).start()

    def call(self, client, op, name, body=None, slots=1, **marks):
        """A put's title is the hash of its bytes. Its `slots` are those that it needs, and a get's those that it fetches."""
        line = {"op": op, "client": client.name, "name": name, "slots": slots, **marks}
        if op == "put":
            line.update(sha256=digest(body), bytes=len(body))
        line["start"] = now()
        line.update(client.call(op, name, body, slots))
        return self.add(**line, end=now())

    def several(self, client, names):
        """One request for several names is a line for each."""
        start, results = now(), client.several(names)
        line = {"op": "get", "client": client.name, "start": start, "end": now(), "among": len(names)}
        return [self.add(**line, name=name, **result) for name, result in zip(names, results)]

    def folder(self, client, files):
        """A folder is acknowledged as a whole. If it fails, any of its files may have been stored."""
        start, result = now(), client.put_folder(files)
        snapshots = result.pop("snapshots", [None] * len(files))
        if result["outcome"] == "refused":
            result.update(outcome="unknown_outcome", refused=True)
        line = {"op": "put", "client": client.name, "in_folder": True, "start": start, "end": now(), **result}
        for (name, body), snapshot in zip(files.items(), snapshots):
            self.add(**line, name=name, sha256=digest(body), **{"snapshot": snapshot} if snapshot else {})
        return line


class Command:
    """A device that runs the command once for each operation. A forgetful one is a new device every time."""

    def __init__(self, name, profile, folder, direct=False, forgetful=False, group=None):
        self.name, self.profile, self.direct, self.forgetful, self.group = name, str(profile), direct, forgetful, group
        self.folder = Path(folder) / name
        self.folder.mkdir(exist_ok=True)

    def run(self, *words, state=None):
        words = [PROGRAM, *words, "--profile", self.profile, "--state", state or self.folder / "state"]
        return subprocess.run(words, capture_output=True, text=True, errors="replace", timeout=PATIENCE, group=self.group)

    def interrupt(self, seconds, *words):
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([PROGRAM, *words, "--profile", self.profile, "--state", self.folder / "state"], capture_output=True, timeout=seconds)

    def call(self, op, name, body, slots=1):
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            file, details = Path(scratch) / "document", Path(scratch) / "details.json"
            if op == "put":
                file.write_bytes(body)
                details.write_text(json.dumps([{"name": name, "title": digest(body)}]))
            words = {
                "get": ["get", name, "-o", file, "--json"] + ["--direct"] * self.direct + [f"--long={slots}"] * (slots > 1),
                "put": ["put", file, "--name", name, "--details", details],
                "delete": ["rm", name],
            }[op]
            try:
                ran = self.run(*words, state=Path(scratch) / "state" if self.forgetful else None)
            except subprocess.TimeoutExpired:
                return {"outcome": "stalled"}
            got = {"outcome": EXITS.get(ran.returncode, f"exit {ran.returncode}")}
            if self.forgetful:
                got["client"] = f"{self.name}/{Path(scratch).name}"
            if ran.returncode:
                got["message"] = ran.stderr.strip()[-300:]
                if op == "get" and file.exists():
                    got["outcome"] = "file left by a failure"
            elif op == "get":
                got.update(snapshot=json.loads(ran.stdout)["snapshot"], sha256=digest(file.read_bytes()))
            return got

    def put_folder(self, files):
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            for name, body in files.items():
                Path(scratch, name).parent.mkdir(parents=True, exist_ok=True)
                Path(scratch, name).write_bytes(body)
            try:
                ran = self.run("put", scratch)
            except subprocess.TimeoutExpired:
                return {"outcome": "stalled"}
            return {"outcome": EXITS.get(ran.returncode, f"exit {ran.returncode}"), "message": ran.stderr.strip()[-300:]}

    def several(self, names):
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            try:
                ran = self.run("get", *names, "-o", scratch, "--json", *["--direct"] * self.direct)
            except subprocess.TimeoutExpired:
                return [{"outcome": "stalled"}] * len(names)
            told = {line["name"]: line["snapshot"] for line in map(json.loads, ran.stdout.splitlines())}

            def result(name):
                file = Path(scratch) / name
                if name in told:
                    return {"outcome": "ok", "snapshot": told[name], "sha256": digest(file.read_bytes())}
                if file.exists() or not ran.returncode:
                    return {"outcome": "a failure left a file, or passed for success"}
                if f"{name}: no such document" in ran.stderr:
                    return {"outcome": "not_found"}
                # Code 3 says that the names which failed do not exist, so it is no honest report of this one.
                outcome = "unfetched, with exit 3" if ran.returncode == 3 else EXITS.get(ran.returncode, f"exit {ran.returncode}")
                return {"outcome": outcome, "message": ran.stderr.strip()[:1500]}

            return [result(name) for name in names]


class Room:
    """A device that keeps a reading room open."""

    def __init__(self, name, profile, folder, direct=False, group=None, environment=None):
        self.name, self.life, self.group = name, 0, group
        self.environment = os.environ | (environment or {})
        self.words = [PROGRAM, "open", "--no-browser", "--profile", profile, "--state", Path(folder) / name]
        self.words += ["--direct"] * direct
        self.open()

    def open(self):
        self.process = subprocess.Popen(self.words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True,
                                        group=self.group, env=self.environment)
        self.address = urlsplit(self.process.stdout.readline().strip())
        deadline = now() + PATIENCE
        while self.request("POST", "refresh")[0] != 200 and now() < deadline:
            time.sleep(0.3)
        self.life += 1  # odd while it is open

    def close(self):
        self.life += 1
        self.process.kill()
        self.process.wait()

    def request(self, method, path, body=None):
        address = self.address
        connection = http.client.HTTPConnection(address.netloc, timeout=PATIENCE)
        headers = {"Content-Type": "application/json"} if path == "retrievals" else {}
        try:
            connection.request(method, f"{address.path}v1/{path}", body, headers)
            reply = connection.getresponse()
            return reply.status, reply.headers, reply.read()
        finally:
            connection.close()

    def call(self, op, name, body, slots=1):
        life, query = self.life, {"name": name}
        if op == "put":
            query["title"] = digest(body)
        elif op == "get" and slots > 1:
            query["long"] = slots
        try:
            status, headers, data = self.request(op.upper(), "document?" + urlencode(query), body)
        except TimeoutError:
            return {"outcome": "stalled"}
        except (OSError, http.client.HTTPException) as error:
            return {"outcome": "room died" if life == self.life and life % 2 else "closed", "message": repr(error)}
        if status != 200:
            problem = json.loads(data)
            outcome = problem["error"] if life % 2 or problem["error"] != "no_catalog" else "closed"
            return {"outcome": outcome, "message": problem["message"]}
        if op == "get":
            return {"outcome": "ok", "snapshot": int(headers["Lanternfold-Snapshot"]), "sha256": digest(data)}
        return {"outcome": "ok", "snapshot": json.loads(data)["snapshot"]}

    def several(self, names):
        try:
            status, _, data = self.request("POST", "retrievals", json.dumps({"names": names}))
        except TimeoutError:
            return [{"outcome": "stalled"}] * len(names)
        reply = json.loads(data)
        return [
            {"outcome": one["error"], "message": one["message"]} if "error" in one
            else {"outcome": "ok", "snapshot": one["snapshot"], "sha256": digest(base64.b64decode(one["base64"]))}
            for one in (reply["documents"] if status == 200 else [reply] * len(names))
        ]


class Script:
    """A device that runs the TypeScript reader in Node. It reaches relays and librarians only, through their fronts."""

    def __init__(self, name, profile, folder, following=False, group=None, environment=None):
        words = ["node", "--import", Path(__file__).with_name("trace.mjs"), Path(__file__).with_name("reader.mjs"), TYPESCRIPT, profile, Path(folder) / name]
        self.begin(name, words + ["following"] * following, group, {"AUDIT_TRACE": f"{folder}/{name}.log", **(environment or {})})

    def begin(self, name, words, group, environment):
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=group, env=os.environ | environment)
        self.name, self.lock, self.waiting, self.serial = name, threading.Lock(), {}, itertools.count()
        self.process.stdout.readline()
        threading.Thread(target=self.listen, daemon=True).start()

    def scheduling(self):
        """The kernel's account, which tells a starved device from a slow library."""
        threads = [file.read_text().split() for file in Path(f"/proc/{self.process.pid}/task").glob("*/schedstat")]
        return [round(sum(int(thread[column]) for thread in threads) / 1e9) for column in (0, 1)]

    def listen(self):
        for reply in map(json.loads, self.process.stdout):
            self.waiting.pop(reply.pop("id")).put(reply)

    def call(self, op, name, body, slots=1):
        return self.send(op=op, name=name, slots=slots, body=base64.b64encode(body or b"").decode())

    def put_folder(self, files):
        return self.send(op="folder", files={name: base64.b64encode(body).decode() for name, body in files.items()})

    def send(self, **call):
        call["id"] = next(self.serial)
        self.waiting[call["id"]] = replies = queue.SimpleQueue()
        with self.lock:
            print(json.dumps(call), file=self.process.stdin, flush=True)
        try:
            return replies.get(timeout=PATIENCE)
        except queue.Empty:
            return {"outcome": "stalled"}


class Page(Script):
    """A device that has the page open in Chromium. It does one thing at a time, so only one thread may use it."""

    def __init__(self, name, address, folder):
        words = ["node", Path(__file__).with_name("page.mjs"), address, Path(folder) / name]
        self.begin(name, words, None, {"CHROMIUM": CHROMIUM, "PATIENCE_MS": str(1000 * (PATIENCE - 5))})


def prose(size):
    """Bytes that are unlike any others, and compress to almost nothing."""
    return (os.urandom(16).hex().encode() * size)[:size]


def together(*acts):
    with ThreadPoolExecutor(len(acts)) as pool:
        return list(pool.map(lambda act: act(), acts))


class Load:
    """Readers and writers who fight over a few names. Each acknowledged write is read at once: by a device drawn by
    lot, and by one that follows the library and is not the writer."""

    def __init__(self, record, profile, folder, documents, readers=12, writers=4, pause=0.3, long=False):
        self.record, self.documents, self.pause = record, documents, pause
        self.prefix, self.serial = f"audit/{os.urandom(4).hex()}/", itertools.count()
        self.hot, self.written = [f"{self.prefix}hot-{i}" for i in range(6)], set()
        self.rooms = [Room(f"room-{i}", profile, folder) for i in range(3)]
        self.rooms.append(Room("room-direct", profile, folder, direct=True))
        shared = Command("command", profile, folder)
        commands = [shared, shared, Command("command-direct", profile, folder, direct=True)]
        commands.append(Command("newcomer", profile, folder, forgetful=True))
        self.script = Script("typescript", profile, folder)
        self.follower = Script("typescript-following", profile, folder, following=True)
        self.witnesses = self.rooms[:3] + [self.follower] * 2
        self.devices = [self.script] * 2 + self.rooms[:3] * 3 + self.rooms[3:] + commands
        self.long = [f"{self.prefix}long-{i}" for i in range(2)] * long
        self.stopping, self.threads = threading.Event(), []
        for i in range(readers):
            self.repeat(self.read, self.rooms[i % 3], pause)
        for device in self.rooms[3:] + commands:
            self.repeat(self.read, device, max(pause, 1))
        for i in range(writers):
            self.repeat(self.write, self.rooms[i % 3], 0.4)
        self.repeat(self.write, shared, 1)
        self.repeat(self.read, self.script, pause)
        self.repeat(self.write, self.script, 1)
        self.repeat(self.read, self.follower, 2 * pause)
        self.repeat(self.write_folder, [shared, self.follower], 1.5)
        self.repeat(self.read_titles, self.rooms[1], 1)
        if long:
            self.repeat(self.write_long, None, 1)
            self.repeat(self.read_long, None, 0.7)
        self.repeat(self.feel_machine, None, 0)

    def repeat(self, act, device, pause, until=None):
        def loop():
            try:
                while not (until or self.stopping).wait(random.uniform(0, 2 * pause)):
                    act(device)
            except Exception as error:
                self.record.claim("the recorder understands every reply", False, repr(error))

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def feel_machine(self, _):
        """Notes when the recorder itself is kept waiting, to tell a slow machine from a slow library."""
        before = now()
        time.sleep(0.1)
        if now() - before > 0.3:
            self.record.add(machine_stall=now() - before - 0.1, at=before)

    def read_titles(self, room):
        """A title is the hash of its document, so the catalog is checked as if each entry were a read."""
        line = {"op": "get", "client": room.name, "listed": True, "start": now()}
        with contextlib.suppress(OSError, http.client.HTTPException):  # a scenario may close the room
            if room.request("POST", "refresh")[0] != 200:
                return
            status, _, data = room.request("GET", "search?limit=1000")
            page = json.loads(data)
            if status != 200 or not (page["next"] is None or page["documents"][-1]["name"].startswith("doc-")):
                return
            titles = {one["name"]: one.get("title", "none") for one in page["documents"]}
            for name in self.hot + self.long:
                found = {"outcome": "ok", "sha256": titles[name]} if name in titles else {"outcome": "not_found"}
                self.record.add(**line, **found, name=name, snapshot=page["snapshot"], end=now())

    def write_long(self, _):
        """Two names change between long, short and absent. What compresses into one slot must not count as long."""
        name, device, slots = random.choice(self.long), random.choice(self.devices), random.choice([2, 4, 5, 16])
        body, slots = random.choice([(os.urandom(slots * SLOT - random.randrange(99)), slots)] * 3
                                    + [(prose(16 * SLOT), 4), (prose(3 * SLOT), 1), (None, 1)])
        if self.record.call(device, "put" if body else "delete", name, body, slots)["outcome"] == "ok":
            together(lambda: self.record.call(random.choice(self.devices), "get", name, slots=16),
                     lambda: self.witness(device, name))

    def read_long(self, _):
        self.record.call(random.choice(self.devices), "get", random.choice(self.long), slots=random.choice([1, 4, 16]))

    def read(self, device):
        names = [random.choice(self.hot), f"doc-{random.randrange(self.documents):06}", self.prefix + "never"]
        names.append(random.choice(list(self.written) or self.hot))
        self.record.call(device, "get", random.choices(names, [10, 3, 1, 6])[0])

    def read_several(self, device):
        names = random.sample(self.hot, 3) + [f"doc-{random.randrange(self.documents):06}", self.prefix + "never"]
        lines = self.record.several(device, random.sample(names, 5))
        snapshots = [line["snapshot"] for line in lines if "snapshot" in line]
        if isinstance(device, Command) and snapshots != sorted(snapshots):
            self.record.claim("the snapshots of one `get` never go back", False, snapshots)

    def add_readers_of_several(self):
        for device in self.rooms[0], self.rooms[3], self.devices[-4], self.devices[-2]:
            self.repeat(self.read_several, device, 1)

    def write(self, device):
        lot = random.random()
        name = f"{self.prefix}new-{next(self.serial)}" if lot < 0.35 else random.choice(self.hot)
        self.written.add(name)
        if lot > 0.88:
            line = self.record.call(device, "delete", name)
        else:
            size = random.choice([16, SLOT, random.randint(16, 4096), random.randint(16, SLOT)])
            line = self.record.call(device, "put", name, random.choice([os.urandom, os.urandom, prose])(size))
        if line["outcome"] == "ok":
            together(lambda: self.record.call(random.choice(self.devices), "get", name), lambda: self.witness(device, name))

    def write_folder(self, devices):
        """Three names that are replaced each time, and a new one. These writes are provisional until the end."""
        names = [f"{self.prefix}folder/{i}" for i in ("a", "b", "c", next(self.serial))]
        self.written.update(names)
        device = random.choice(devices)
        if self.record.folder(device, {name: os.urandom(random.randint(16, SLOT)) for name in names})["outcome"] == "ok":
            together(*(functools.partial(self.witness, device, name) for name in names))

    def witness(self, writer, name):
        self.record.call(random.choice([one for one in self.witnesses if one is not writer]), "get", name, witness=True)

    def finish(self):
        """Stops the load. Then a write must work, and every name that anyone tried to write is read once more."""
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        last = self.record.call(self.rooms[0], "put", self.prefix + "last", os.urandom(99))
        self.record.claim("writes work after the faults", last["outcome"] == "ok", last.get("message"))
        self.read_all()
        for room in self.rooms:
            room.close()
        self.record.add(figures={"the TypeScript follower ran and waited to run, s": self.follower.scheduling()})
        self.script.process.kill()
        self.follower.process.kill()

    def read_all(self):
        names = sorted(self.written)
        for name in self.long:
            self.record.call(self.rooms[0], "get", name, slots=16)

        def sweep(part):
            for name in names[part::6]:
                self.record.call(self.rooms[part % 3], "get", name)

        sweepers = [threading.Thread(target=sweep, args=[part]) for part in range(6)]
        for thread in sweepers:
            thread.start()
        for thread in sweepers:
            thread.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", help="a writer's")
    parser.add_argument("record")
    parser.add_argument("--documents", type=int, required=True, help="how many the library was generated with")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--readers", type=int, default=32)
    parser.add_argument("--writers", type=int, default=6)
    parser.add_argument("--pause", type=float, default=0.3, help="a reader's mean rest, in seconds")
    parser.add_argument("--settling-ms", type=int, default=1000, help="as in the library's roster")
    parser.add_argument("--relays", type=int, default=1)
    parser.add_argument("--long-documents", action="store_true", help="the library takes them")
    given = parser.parse_args()
    record, folder = Record(given.record), tempfile.mkdtemp(prefix="lanternfold-audit.")
    record.add(shares=40, relays=given.relays, settling_ms=given.settling_ms, at=now())
    load = Load(record, given.profile, folder, given.documents, given.readers, given.writers, given.pause, given.long_documents)
    load.add_readers_of_several()
    print(f"loading from {now():.1f}", flush=True)
    time.sleep(given.seconds)
    load.finish()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
