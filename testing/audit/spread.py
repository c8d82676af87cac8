#!/usr/bin/env python3
"""The scenario on separate machines: 14 for the servers, 2 relays, a librarian, and one for the readers and their browsers.

Every machine follows one timetable from an agreed time. What is done to whole machines is left to whoever controls them."""
import argparse
import base64
import contextlib
import json
import os
import random
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import check
from hostile import falsify
from library import Library
from record import PROGRAM, SLOT, Command, Load, Page, Record, Room, digest, now, together

END = 390  # seconds from the start of the load
FOUNDING = 50  # seconds before it, in which the nodes start and the documents are imported
SERVERS = [f"s{i}" for i in range(14)]  # each has 3 servers, and the last has 1
SIXTEEN = SERVERS[:5] + ["s13"]
SIGN_IN = """issuer = "https://login.invalid"
client_id = "lanternfold"
scope = "openid"
roles_claim = "roles"
readers = ["caseworker"]
writers = ["clerk"]
retrievals_per_second = 10
"""

# From, until, the fault, and the machines. A partition leaves those machines together, apart from all others.
OF_MACHINES = [
    (10, 25, "partition", ["s0", "s1"]),
    (33, 45, "power cut", ["s2", "s3"]),
    (58, 70, "pause", ["s4", "s5"]),
    (78, 100, "delay of 400 ms, with jitter and 5% loss", ["s6", "s7"]),
    (108, 138, "partition", ["s8", "s9"]),
    (116, 128, "pause", ["s13"]),
    (146, 160, "partition", ["s10", "s11", "r0"]),
    (168, 173, "power cut", SERVERS[:10] + ["s12", "s13", "r0", "r1", "librarian"]),
    (168, 192, "power cut", ["s10", "s11"]),
    (265, 277, "power cut", ["s6", "s7"]),
    (300, 315, "partition of what they send", ["s8", "s9"]),
]
# What a machine does to itself: when, the method of `Machine`, and the machines.
OWN = [
    (3, "copy_disks", SIXTEEN),
    (204, "fill_disk", ["s0", "s1"]),
    (216, "fill_disk", ["s13"]),
    (222, "free_disk", ["s13"]),
    (230, "free_disk", ["s0", "s1"]),
    (236, "fill_disk", ["librarian"]),
    (242, "free_disk", ["librarian"]),
    (250, "restore_disks", SIXTEEN),
    *[(at, "upset_clock", SERVERS + ["r0", "r1", "librarian"]) for at in (288, 298, 308, 318)],
    (326, "right_clock", SERVERS + ["r0", "r1", "librarian"]),
    (335, "lie", ["s12"]),
]


def run(*words, **options):
    return subprocess.run([PROGRAM, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def sleep_until(moment):
    time.sleep(max(0, moment - now()))


def document(number):
    return random.Random(number).randbytes(SLOT)


def make_plan(given):
    """Founds the library as docs/tenants.md says, though one person makes every key."""
    home = given.plan
    home.mkdir()
    hosts = dict(zip(SERVERS + ["r0", "r1", "librarian"], given.servers + given.relays + [given.librarian]))
    names = ",".join(f"IP:{host}," * host[0].isdigit() + f"DNS:{host}" for host in {*given.relays, given.librarian})
    words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=audit -out chain.pem -keyout key.pem -addext"
    subprocess.run([*words.split(), f"subjectAltName={names}"], cwd=home, check=True, capture_output=True)
    key = run("tenant", "init", "Audit", cwd=home)
    settings = home / "tenant/library.toml"
    settings.write_text(re.sub(r"^(test|long_documents) = .*", r"\1 = true", settings.read_text(), flags=re.M))
    nodes = [("server", i, SERVERS[i // 3], "cell-0") for i in range(40)]
    nodes += [("relay", i, f"r{i}", "relays") for i in range(2)] + [("librarian", 0, "librarian", "librarians")]
    for port, (role, index, machine, cards) in enumerate(nodes, given.port):
        words = ["--share", index]
        if role != "server":
            words = [f"--{role}", "--web", f"https://{hosts[machine]}:{port + 100}", "--certificate", "chain.pem", "--certificate-key", "key.pem"]
        own = home / f"{role}-{index}"
        run("node", "init", own.name, "--library", key, "--operator", own.name, "--address", f"{hosts[machine]}:{port}", *words, cwd=home)
        shutil.copy(own / "card.toml", home / f"tenant/cards/{cards}/{index}.toml")
        # Each machine chooses its own threads, and finds the certificate beside the node's folder.
        text = re.sub(r"^(scan|message)_threads.*\n", "", (own / "node.toml").read_text(), flags=re.M)
        (own / "node.toml").write_text(text.replace(str(home), ".."))
    # `tenant page` wants a sign-in provider, which this library lacks. So a copy of the tenant names one, and the page is not told.
    shutil.copytree(home / "tenant", home / "tenant-of-the-page")
    (home / "tenant-of-the-page/sign-in.toml").write_text(SIGN_IN)
    for tenant in "tenant", "tenant-of-the-page":
        run("tenant", "--dir", tenant, "sign", cwd=home)
    for role, index, *_ in nodes:
        run("node", "join", f"{role}-{index}", "tenant/roster", "--genesis", "tenant/genesis", cwd=home)
    run("tenant", "issue", "clerk", "--role", "writer", "--rate", 2000, "-o", "writer.toml", cwd=home)
    run("tenant", "issue", "caseworker", "--role", "writer", "-o", "caseworker.toml", cwd=home)
    (home / "plan.json").write_text(json.dumps({"hosts": hosts, "nodes": [node[:3] for node in nodes], "documents": given.documents}))
    print(f"Start every machine {FOUNDING} s or more before the agreed time. Then, in seconds from that time:")
    for begin, end, fault, machines in OF_MACHINES:
        print(f"{begin:4} to {end:3}  {fault}: {' '.join(hosts[machine] for machine in machines)}")


def nodes_of(plan, machines):
    who = {}
    for role, index, machine in plan["nodes"]:
        if machine in machines:
            who.setdefault(role + "s", []).append(index)
    return who


class Machine(Library):
    """The nodes of one machine. After a power cut it is run again, and goes on from what is on its disk."""

    def __init__(self, given, plan, record):
        self.record, self.folder, self.data = record, given.out, given.data
        self.who, self.is_server, self.sets_clock = nodes_of(plan, [given.machine]), given.machine in SERVERS, given.set_clock
        self.nodes = {}
        for role, indexes in self.who.items():
            for index in indexes:
                own = self.data / f"{role[:-1]}-{index}"
                self.nodes[role, index] = {"role": role[:-1], "index": index, "own": own, "address": own.name, "data": own / "data",
                                           "group": os.getgid(), "command": [PROGRAM, "serve", own]}
        if not (self.data / "key.pem").exists():
            for node in self.nodes.values():
                shutil.copytree(given.plan / node["own"].name, node["own"])
            for name in "chain.pem", "key.pem":
                shutil.copy(given.plan / name, self.data)
            os.sync()
        self.start(**self.who)

    def await_ready(self, **who):
        waits = [subprocess.Popen([PROGRAM, "node", "wait", node["own"], "--for", "60s"], stdout=subprocess.DEVNULL) for node in self.pick(**who)]
        self.record.claim("a started node is ready within a minute", not any([wait.wait() for wait in waits]), who)

    def copy_disks(self):
        self.back_up(**self.who)
        for node in self.nodes.values():  # these must outlast the power cuts, and nothing else may be synced with them
            for file in [*Path(f"{node['data']}.old").iterdir(), f"{node['data']}.old"]:
                os.fsync(opened := os.open(file, os.O_RDONLY))
                os.close(opened)

    def restore_disks(self):
        self.roll_back(**self.who)
        self.start(**self.who)

    def fill_disk(self):
        with self.fault("spoil", self.who), open(self.data / "ballast", "wb", buffering=0) as ballast:
            size = 0
            for step in 1 << 30, 1 << 25, 1 << 20, 1 << 12:
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(ballast.fileno(), size, step)
                        size += step
        self.record.claim("the disk was full", shutil.disk_usage(self.data).free < SLOT, shutil.disk_usage(self.data))

    def free_disk(self):
        with self.fault("mend", self.who):
            (self.data / "ballast").unlink()

    def set_clock(self, offset):
        if self.sets_clock:
            time.clock_settime(time.CLOCK_REALTIME, now() + offset)
            self.record.add(clock_ahead=offset, at=now())

    def upset_clock(self):
        """A front stays within hours, since a pass lasts a day. No wrong clock excuses anything here."""
        self.set_clock(random.choice([-1, 1]) * random.choice([7, 600, 5 * 3600] + [30 * 86400] * self.is_server))

    def right_clock(self):
        self.set_clock(0)

    def lie(self):
        with self.fault("lie", self.who) as nodes:
            for node in nodes:
                falsify(node)


def serve(given):
    plan = json.loads((given.plan / "plan.json").read_text())
    record = Record(given.out / f"{given.machine}-{now():.0f}.jsonl")
    record.watch_processors(machine=given.machine)
    steps = [(given.start + at, step) for at, step, machines in OWN if given.machine in machines and given.start + at > now()]
    machine = Machine(given, plan, record)
    for moment, step in steps:
        sleep_until(moment)
        getattr(machine, step)()
    sleep_until(given.start + END + 50)
    machine.kill(**machine.who)


def host_page(given, folder):
    """Starts nginx with the settings in docs/web.md. Returns it, and an address that signs in the caseworker."""
    os.chmod(folder, 0o755)
    run("tenant", "--dir", given.plan / "tenant-of-the-page", "page", folder / "site")
    config = json.loads((folder / "site/config.json").read_text())
    config.update(roster=base64.b64encode((given.plan / "tenant/roster").read_bytes()).decode(), signIn=None)
    (folder / "site/config.json").write_text(json.dumps(config))
    for stale in (folder / "site").glob("config.json.*"):
        stale.unlink()
    (settings,) = re.findall(r"```nginx\n([^`]*)```", (Path(__file__).resolve().parents[2] / "docs/web.md").read_text())
    for old, new in [("/srv/lanternfold", folder), ("listen 443", f"listen 127.0.0.1:{given.port}"), ("/etc/lanternfold", given.plan),
                     ("/etc/ssl/certs/ca-certificates.crt", given.plan / "chain.pem")]:
        settings = settings.replace(old, str(new))
    scratch = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(f"load_module /usr/lib/nginx/modules/ngx_http_js_module.so; daemon off; pid {folder}/pid; events {{}}\n"
                                       f"http {{ include /etc/nginx/mime.types; access_log off; {scratch}\n{settings} }}")
    nginx = subprocess.Popen(["nginx", "-e", given.out / "nginx.log", "-c", folder / "nginx.conf"])
    time.sleep(1)
    profile = tomllib.loads((given.plan / "caseworker.toml").read_text())
    voucher = base64.urlsafe_b64encode(b"\0" + base64.b64decode(profile["credential"])).decode().rstrip("=")
    return nginx, f"https://127.0.0.1:{given.port}/#key={profile['secret_key']}&voucher={voucher}&role=writer"


def use_page(load, page):
    """The page reads what the others fight over, reads what has just been acknowledged, and uploads."""
    record, lot = load.record, random.random()
    if lot < 0.15:
        name = f"{page.name}-{next(load.serial)}.bin"
        load.written.add(name)
        if record.call(page, "put", name, os.urandom(random.choice([SLOT, random.randint(16, SLOT)])))["outcome"] == "ok":
            load.witness(page, name)
    elif lot < 0.35:
        name = random.choice(load.hot)
        record.call(load.rooms[0], "put", name, os.urandom(SLOT))
        record.call(page, "get", name, witness=True)
    elif lot < 0.42:
        record.call(page, "get", random.choice(load.long), slots=16)
    else:
        load.read(page)


def read(given):
    documents = json.loads((given.plan / "plan.json").read_text())["documents"]
    os.environ["NODE_EXTRA_CA_CERTS"] = str(given.plan / "chain.pem")
    record, folder, profile = Record(given.out / "readers.jsonl"), Path(tempfile.mkdtemp(prefix="lanternfold-audit.")), given.plan / "writer.toml"
    record.add(shares=40, relays=2, librarians=1, settling_ms=1000, at=given.start)
    record.watch_processors()
    (folder / "documents").mkdir()
    for number in range(documents):
        (folder / f"documents/doc-{number:06}").write_bytes(document(number))
    founder = Command("founder", profile, folder)
    while founder.run("status", "--direct").returncode and now() < given.start:
        time.sleep(1)
    time.sleep(check.GRACE)
    ran = founder.run("put", folder / "documents")
    record.claim("the documents are imported", not ran.returncode, ran.stderr)
    nginx, address = host_page(given, folder)
    room = Room("opened", profile, folder)
    pages = together(lambda: Page("page-hosted", address, folder), lambda: Page("page-opened", room.address.geturl(), folder))
    record.claim("all was ready by the agreed time", now() < given.start, now() - given.start)
    sleep_until(given.start - 3)
    load = Load(record, profile, folder, documents, readers=24, long=True)
    load.add_readers_of_several()
    for page in pages:
        load.repeat(lambda page: use_page(load, page), page, 0.3)
    sleep_until(given.start + END - 15)
    named = {node["index"] for node in json.loads(founder.run("status", "--json").stdout)["nodes"] if node["state"] == "lying"}
    record.claim("`status` names the liars, and no other server", named == {36, 37, 38}, named)
    sleep_until(given.start + END)
    load.finish()
    for page in pages:
        page.process.stdin.close()
        page.process.wait()
    room.close()
    nginx.terminate()
    nginx.wait()
    for log in folder.glob("*.log"):
        shutil.copy(log, given.out)
    shutil.rmtree(folder)


def judge(given):
    plan, lines = json.loads((given.plan / "plan.json").read_text()), check.load(*given.files)
    machines = {host: machine for machine, host in plan["hosts"].items()}
    lines = [line | nodes_of(plan, [machines[host] for host in line.get("hosts", [])]) for line in lines]
    read = [line for line in lines if line.get("name", "").startswith("doc-") and "sha256" in line]
    imported = {name: digest(document(int(name[4:]))) for name in {line["name"] for line in read}}
    lines.append({"claim": "an imported document is read exactly", "held": all(line["sha256"] == imported[line["name"]] for line in read)})
    done = {line["fault"] for line in lines if "hosts" in line} | {"clock" for line in lines if "clock_ahead" in line}
    lines.append({"claim": "machines lost power, paused, and were cut off, slowed and mistimed", "held": done >= {"kill", "pause", "cut", "spoil", "clock"}})
    return not check.report("spread", lines, given.slack)


def main():
    def path(text):
        return Path(text).resolve()

    def command(name, act, help, timed=False):
        own = commands.add_parser(name, help=help)
        own.set_defaults(act=act)
        own.add_argument("plan", type=path, help="a folder that every machine gets a copy of")
        if timed:
            own.add_argument("--start", type=float, required=True, help="the agreed Unix time")
            own.add_argument("--out", type=path, required=True, help="a folder for records and logs, which no fault touches")
        return own

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    own = command("plan", make_plan, "found the library, and print what to do to whole machines")
    own.add_argument("--servers", nargs=len(SERVERS), metavar="HOST", required=True)
    own.add_argument("--relays", nargs=2, metavar="HOST", required=True)
    own.add_argument("--librarian", metavar="HOST", required=True)
    own.add_argument("--port", type=int, default=7000)
    own.add_argument("--documents", type=int, default=2000)
    own = command("serve", serve, "run one machine's nodes, and run this again after a power cut", timed=True)
    own.add_argument("host", help="as the plan names it")
    own.add_argument("--data", type=path, required=True, help="a file system of its own, since it will be filled")
    own.add_argument("--set-clock", action="store_true", help="let the timetable set this machine's clock")
    own = command("read", read, "import the documents, and run the readers and writers", timed=True)
    own.add_argument("--port", type=int, default=7443, help="for the page's host, on loopback")
    own = command("judge", judge, "check the records, and exit with 1 if a promise was broken")
    own.add_argument("files", nargs="+", help="every machine's records, and the list of what was done to machines")
    own.add_argument("--slack", type=float, default=0.1, help="how far the machines' clocks may differ, in seconds")
    given = parser.parse_args()
    if given.act is serve:
        hosts = json.loads((given.plan / "plan.json").read_text())["hosts"]
        (given.machine,) = (machine for machine, host in hosts.items() if host == given.host)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    os.environ["LANTERNFOLD_PASSPHRASE"] = "only for the audit"
    return given.act(given)


if __name__ == "__main__":
    sys.exit(main())
