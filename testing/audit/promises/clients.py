"""The clients, which are the command, the reading room's API and the TypeScript reader, and the load that they make."""
import base64
import contextlib
import http.client
import itertools
import json
import math
import os
import queue
import random
import subprocess
import tempfile
import threading
import traceback
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from checker import ANSWERS
from common import MEMBERS, PATIENCE, PROGRAM, READER, ask, note, now, run, sha, sleep, together
from endurance import NAMES
from pieces import holders


def run_until(end, *words, group=None) -> subprocess.CompletedProcess[str]:
    """Runs a command. `end` is None, or a signal and the seconds after which to send it."""
    if not end:
        return run(*words, timeout=PATIENCE, group=group)
    with subprocess.Popen([str(word) for word in words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors="replace") as process:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(end[1])
        process.send_signal(end[0])
        try:
            output = process.communicate(timeout=PATIENCE)
        finally:
            process.kill()
        return subprocess.CompletedProcess(words, process.returncode, *output)


def exported(out) -> dict[str, str]:
    folders = {"": out / "documents"} | {folder.name.partition("-")[2] + ":": folder / "documents" for folder in out.glob("collections/*")}
    return {f"{prefix}{file.relative_to(folder)}": sha(file.read_bytes()) for prefix, folder in folders.items() for file in folder.rglob("*") if file.is_file()}


class Command:
    """Runs the command for each operation. A fresh one is a new device every time."""
    CODES = {0: "ok", 3: "not_found", 4: "refused", 5: "verification", 6: "not_authorised", 7: "unknown_outcome", 8: "long"}

    def __init__(self, name, library, direct=False, fresh=False, end=None, profile=None, group=None) -> None:
        """With `end`, a signal and a delay, each command is interrupted unless it has finished by then."""
        self.name, self.library, self.direct, self.fresh, self.end = name, library, direct, fresh, end
        self.profile, self.group = profile or library.writer, group

    def do(self, op, name, body, slots) -> dict:
        collection, _, name = (name or "").rpartition(":")
        with tempfile.TemporaryDirectory(dir=self.library.work) as scratch:
            file, result = Path(scratch, "file"), {"device": f"{self.name}/{Path(scratch).name}"} if self.fresh else {}
            for path, data in body.items() if op == "folder" else [("", body)] * (op == "put"):
                (file / path).parent.mkdir(parents=True, exist_ok=True)
                (file / path).write_bytes(data)
            words = {"put": ["put", file, "--name", name], "folder": ["put", file], "delete": ["rm", name],
                     "get": ["get", name, "-o", file, "--json"] + ["--direct"] * self.direct + [f"--long={slots}"] * (slots > 1)}[op]
            words += ["--collection", collection] if collection else ["--everybody"]
            state = Path(scratch, "state") if self.fresh else self.library.work / self.name
            try:
                ran = run_until(self.end, PROGRAM, *words, "--profile", self.profile, "--state", state, group=self.group)
            except subprocess.TimeoutExpired:
                return {"outcome": "no end"}
            if self.end and ran.returncode == -self.end[0]:
                # A file that is left is an answer, and is held to the promises like any other.
                return result | ({"outcome": "ok", "sha": sha(file.read_bytes())} if op == "get" and file.exists() else {"outcome": "reader killed"})
            result["outcome"] = self.CODES.get(ran.returncode, f"exit {ran.returncode}")
            if ran.returncode not in (0, 3, 8):
                result["message"] = ran.stderr.strip()[:300]
            if op == "get" and ran.returncode == 0:
                result.update(snapshot=json.loads(ran.stdout)["snapshot"], sha=sha(file.read_bytes()))
            elif op == "get" and file.exists():
                result["outcome"] += ", and a file was left"
            return result


class Room:
    def __init__(self, name, library, direct=False, group=None, profile=None):
        self.name, self.life, self.group, self.log = name, 0, group, open(library.work / f"{name}.log", "a")
        self.words = [PROGRAM, "open", "--no-browser", "--profile", profile or library.writer, "--state", library.work / name] + ["--direct"] * direct
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.words, stdout=subprocess.PIPE, stderr=self.log, text=True, group=self.group)
        self.address = urlsplit(self.process.stdout.readline().strip())
        for _ in range(100):
            if ask(self.address.netloc, "POST", self.address.path + "v1/refresh")[0] == 200:
                break
            sleep(0.1)
        self.life += 1

    def restart(self):
        self.life += 1
        self.process.kill()
        self.process.wait()
        self.start()

    def do(self, op, name, body, slots, basis=None, if_free=False):
        collection, _, name = name.rpartition(":")
        query = {"name": name} | ({"collection": collection} if collection else {"everybody": "true"}) | ({"long": slots} if op == "get" and slots > 1 else {})
        life, query = self.life, urlencode(query | ({"replace": "false"} if if_free else {}))
        if life % 2 == 0:
            return {"outcome": "reader killed"}
        try:
            status, headers, data = ask(self.address.netloc, op.upper(), f"{self.address.path}v1/document?{query}", body, headers=basis and {"If-Match": basis["etag"]})
        except (OSError, http.client.HTTPException) as error:
            return {"outcome": "reader killed" if life != self.life else f"no reply: {error!r}"}
        if status != 200:
            problem = json.loads(data)
            return {"outcome": problem["error"]} | ({} if problem["error"] in ANSWERS else {"message": problem["message"]})
        return {"outcome": "ok", "etag": headers["ETag"]} | ({"snapshot": int(headers["Lanternfold-Snapshot"]), "sha": sha(data)} if op == "get" else json.loads(data))


DRIVER = """
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
const [module, profile, state, follows, usesHints] = process.argv.slice(2);
const { loadProfile, openReader } = await import(module);
const reader = await openReader({ ...(await loadProfile(profile)), state });
if (follows) await reader.follow();
await reader.refresh().catch(() => {});
// A hint is kept for some reads, so its document is often replaced, moved or deleted meanwhile.
const hints = new Map();
async function hintFor(name) {
  if (!usesHints || !reader.about.isLarge) return undefined;
  if (!hints.has(name) || Math.random() < 0.2) hints.set(name, (await reader.locate([name]))[0]);
  return hints.get(name);
}
async function act({ op, name, body, slots, seen }) {
  const [plain, collection = null] = name.split(":").reverse();
  const options = { collection, ...(seen && { seen }) };
  if (op === "delete") return { outcome: "ok", ...(await reader.delete(plain, options)) };
  if (op === "put") return { outcome: "ok", ...(await reader.put(plain, new Uint8Array(Buffer.from(body, "base64")), options)) };
  const hint = collection ? undefined : await hintFor(plain);
  const { outcome, snapshot, bytes } = await reader.get(plain, { slots, collection, hint });
  const sha = bytes && createHash("sha256").update(bytes).digest("hex").slice(0, 24);
  return { outcome: { found: "ok", missing: "not_found" }[outcome] ?? outcome, snapshot, sha, hinted: hint && true };
}
const failed = ({ kind = "untyped", message }) => ({ message: `${kind}: ${message}`,
  outcome: ["overload", "throttled", "deadline", "unavailable"].includes(kind) ? "refused" : kind.replace("-", "_") });
console.log("{}");
for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  act(call).catch(failed).then((result) => console.log(JSON.stringify([call.id, result])));
}
"""


class TypeScript:
    def __init__(self, name, library, follows, group=None, hints=False) -> None:
        (driver := library.work / "driver.mjs").write_text(DRIVER)
        self.name, self.waiting, self.ids, self.lock, self.life = name, {}, itertools.count(), threading.Lock(), 0
        self.words = ["node", driver, READER, library.writer, library.work / name, "follows" * follows, "hints" * hints]
        self.group, self.log = group, open(library.work / f"{name}.log", "a")
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.log, text=True, group=self.group)
        self.process.stdout.readline()
        threading.Thread(target=self.listen, args=[self.process], daemon=True).start()
        self.life += 1

    def listen(self, process):
        with contextlib.suppress(ValueError):
            for id, result in map(json.loads, process.stdout):
                self.waiting.pop(id).put(result)
        if self.life % 2 and process is self.process:
            note(broken="alive", at=now(), node=self.name)

    def stop(self) -> None:
        with self.lock:
            self.life += 1
            self.process.kill()
            self.process.wait()

    def restart(self):
        self.stop()
        sleep(0.1)
        while self.waiting:
            self.waiting.popitem()[1].put({"outcome": "reader killed"})
        self.start()

    def do(self, op, name, body, slots, basis=None):
        id, reply = next(self.ids), queue.SimpleQueue()
        with self.lock:
            if self.life % 2 == 0:
                return {"outcome": "reader killed"}
            self.waiting[id] = reply
            print(json.dumps({"id": id, "op": op, "name": name, "slots": slots, "seen": basis and basis["snapshot"], "body": base64.b64encode(body or b"").decode()}), file=self.process.stdin, flush=True)
        try:
            return reply.get(timeout=PATIENCE)
        except queue.Empty:
            return {"outcome": "no end"}


class Load:
    def __init__(self, library, given):
        self.library, self.slot, self.stop, self.threads = library, given.slot_bytes, threading.Event(), []
        self.lots, self.lengths, self.serial = random.Random(f"load {given.seed}"), set(), itertools.count()
        self.resting, self.rest_from, self.most_names = (), 0, NAMES if given.long else 10**9
        self.bulk_patience = 120 + (given.grow_to or 0) / 1000
        self.hot, self.long, self.names = [f"hot-{i}" for i in range(4)], ["long-0", "long-1", f"{MEMBERS}:long-0"], []
        self.private = [f"{MEMBERS}:hot-{i}" for i in range(8)]  # half of these names are everybody's too
        self.rooms = [Room("room-a", library), Room("room-b", library), Room("room-direct", library, direct=True)]
        self.scripts = [TypeScript("typescript", library, False), TypeScript("typescript-following", library, True, hints=True)] if given.package else []
        self.commands = [Command("command", library), Command("command-direct", library, direct=True),
                         Command("newcomer", library, fresh=True), Command("newcomer-direct", library, direct=True, fresh=True)]
        self.devices = self.rooms + self.scripts + self.commands
        self.open = self.rooms[:2] * 2 + self.rooms[2:] + self.scripts
        self.folder(self.commands[0], given.documents)
        for name in self.hot + self.long:
            self.put(self.rooms[0], name, 100)
        pace = 1 / given.load
        for device in self.rooms[:2] * 4 + self.rooms[2:] * 2:
            self.repeat("readers", 0.4 * pace, self.read, device)
        for device in self.commands + self.commands[:1] + self.scripts * 2:
            self.repeat("readers", 1.5 * pace, self.read, device)
        for device in self.rooms * 2 + self.scripts + self.commands[:1]:
            self.repeat("writers", 0.8 * pace, self.write, device)
        self.repeat("readers", 4, self.status, "status")
        self.repeat("readers", 4, self.status, "doctor")
        self.repeat("writers", 3 * pace, lambda: self.folder(self.commands[0], 3))
        self.repeat("writers", 1.5 * pace, self.write_long)
        self.repeat("writers", 6 * pace, self.write_wide)
        self.repeat("readers", 1.5 * pace, lambda: self.get(self.lots.choice(self.devices), self.lots.choice(self.long), self.lots.choice([1, 4, 16])))

    def repeat(self, who, rest, act, *arguments) -> None:
        def loop():
            while not self.stop.wait(self.lots.uniform(0, 2 * rest)):
                if who not in self.resting or now() < self.rest_from:
                    act(*arguments)

        self.threads.append(threading.Thread(target=self.guarded, args=[loop], daemon=True))
        self.threads[-1].start()

    def guarded(self, act):
        try:
            act()
        except Exception:
            note(broken="explicit", at=now(), recorder=traceback.format_exc()[-600:])

    def call(self, device, op, name, body=None, slots=1, **condition) -> dict:
        """A write may be made only `if_free`, or on the `basis` of an earlier get or put of that device."""
        line = {"op": op, "device": device.name, "name": name, "slots": slots} | ({"sha": sha(body), "bytes": len(body)} if op == "put" else {})
        line |= {"seen": basis["snapshot"], "over": basis["sha"]} if (basis := condition.get("basis")) else condition
        line["start"] = now()
        line |= device.do(op, name, body, slots, **condition) | {"end": now()}
        if op == "put" and "snapshot" in line and name.startswith("new-"):
            line.update(disks=holders([node.disk for node in self.library.servers], line["snapshot"]), counted=now())
        return note(**line)

    def get(self, device, name, slots=1) -> dict:
        # The page's driver stays in everybody's collection.
        return self.call(device, "get", name.rpartition(":")[2] if device.name.endswith("page") else name, slots=slots)

    def body(self, name, length, compresses=False) -> bytes:
        """No two versions of a name have one length, so that the log tells them apart."""
        while (name, length) in self.lengths:
            length = length - 1 if length > self.slot // 2 else length + 1
        self.lengths.add((name, length))
        return (os.urandom(8).hex().encode() * length)[:length] if compresses else os.urandom(length)

    def put(self, device, name, length, compresses=False, **condition) -> dict:
        body = self.body(name, length, compresses)
        return self.call(device, "put", name, body, max(1, math.ceil(len(body) / self.slot / (4 if compresses else 1))), **condition)

    def new_name(self) -> str:
        self.names.append(name := f"new-{next(self.serial) % self.most_names}")
        return name

    def witness(self, line, slots=1) -> None:
        if line["outcome"] == "ok":
            devices = [self.lots.choice(self.open), self.lots.choice(self.open + self.commands)]
            together(lambda device=device: self.get(device, line["name"], slots) for device in devices)

    def read(self, device) -> None:
        names = [self.lots.choice(self.hot), self.lots.choice(self.names[-10:]), self.lots.choice(self.names), "never", self.lots.choice(self.private)]
        self.get(device, self.lots.choices(names, [10, 4, 4, 1, 3])[0])

    def write(self, device):
        name = self.lots.choices([self.new_name, lambda: self.lots.choice(self.hot), lambda: self.lots.choice(self.names)], [3, 6, 1])[0]()
        if name in self.hot and self.lots.random() < 0.25:
            name = self.lots.choice(self.private)
        if self.lots.random() < 0.15 and not isinstance(device, Command):
            self.witness(self.call(device, "delete", name))
        else:
            length = self.lots.choice([16, self.slot, self.lots.randint(16, self.slot), self.lots.randint(16, 2000)])
            self.witness(self.put(device, name, length, compresses=self.lots.random() < 0.25))

    def write_long(self):
        device, name, slots = self.lots.choice(self.open), self.lots.choice(self.long), self.lots.choice([0, 1, 2, 4, 5, 16])
        length = slots * self.slot - self.lots.randrange(self.slot // 4)
        self.witness(self.put(device, name, length, self.lots.random() < 0.2) if slots else self.call(device, "delete", name), 16)

    def write_wide(self):
        """A document of over 16 slots is uploaded in parts, and read in ranges."""
        device, name = self.lots.choice(self.open + self.commands[:1]), self.lots.choice(["wide", f"{MEMBERS}:wide"])
        self.witness(self.put(device, name, self.lots.choice([17, 25, 60]) * self.slot - self.lots.randrange(self.slot // 4)), 64)

    def folder(self, device, count, names=None):
        """A folder that fails may have stored any of its files."""
        names = names or [self.new_name() for _ in range(count - 1)] + ["in-every-folder"]
        files = {name: self.body(name, self.lots.randint(16, self.slot // (1 + count // 100))) for name in names}
        start, result = now(), device.do("folder", None, files, 1)
        result |= {"end": now(), "outcome": result["outcome"].replace("refused", "unknown_outcome"), "folder": count}
        for name, body in files.items():
            line = note(op="put", device=device.name, name=name, slots=1, sha=sha(body), bytes=len(body), start=start, **result)
        self.witness(line)

    def status(self, command):
        start = now()
        ran = run(PROGRAM, command, "--profile", self.library.home / "reader.toml", "--state", self.library.work / f"watcher-{command}", timeout=PATIENCE)
        note(status=ran.returncode, command=command, start=start, end=now(), message=ran.stderr[-600:])

    def export(self, inspect=lambda files: None) -> None:
        library, start = self.library, now()
        with tempfile.TemporaryDirectory(dir=library.work) as scratch:
            ran = run(PROGRAM, "export", f"{scratch}/out", "--profile", library.home / "admin.toml", "--state", f"{scratch}/state", timeout=self.bulk_patience)
            if ran.returncode:
                note(broken="export", at=start, message=ran.stderr[-400:])
            else:
                inspect(note(export=exported(Path(scratch, "out")), start=start, end=now())["export"])

    def interrupted_export(self, end):
        """An export is whole once it has its index, so one that was cut short must have none."""
        library, start = self.library, now()
        with tempfile.TemporaryDirectory(dir=library.work) as scratch:
            out = Path(scratch, "out")
            run_until(end, PROGRAM, "export", out, "--profile", library.home / "admin.toml", "--state", library.work / "exporter")
            note(interrupted="export", at=start, whole=(out / "index.jsonl").exists())
            if (out / "index.jsonl").exists():
                files = exported(out)
                note(export=files, start=start, end=now())
                if len((out / "index.jsonl").read_text().splitlines()) < sum(":" not in name for name in files):
                    note(broken="interrupted", at=start, message="the export's index is cut short")
