"""Libraries across operators, set up as the guides say."""

import os
import re
import shutil
import signal
import time

from .earlier import put_back_the_earlier_files
from .nodes import Nodes
from .programs import Person, end, must, run, spawn, tenant, until
from .scene import NEW, OLD, PORT, WORK, edit, need, text_of, wait_for, write

RECOVERY = ("tenant-recovery/1.toml", "tenant-recovery/2.toml")
LONG_DOCUMENTS = [("long_documents = false", "long_documents = true")]


class Rehearsal(Nodes):
    """As in docs/tenants.md, with a writer `clerk` and an admin `registrar`. With 10 servers it has a pilot's scheme.

    A node that is `behind` a line listens 200 ports above its address. With `has_names` each address is NODE.test.
    """

    def __init__(
        self,
        servers=40,
        program=NEW,
        settings=(),
        begin=True,
        librarians=1,
        librarian_options=(),
        behind=(),
        has_names=False,
    ):
        super().__init__(program)
        self._behind, self._has_names = behind, has_names
        self.servers = [f"server-{share}" for share in range(servers)]
        self.librarians = ["librarian"] if librarians == 1 else [f"librarian-{n + 1}" for n in range(librarians)]
        self.all = [*self.servers, "relay", *self.librarians]
        self.key = must(self.do("tenant", "init", "Test")).out.strip()
        if servers == 10:
            text = text_of("tenant/library.toml").partition("[scheme]")[0]
            write(
                "tenant/library.toml",
                text + "[scheme]\nservers = 10\nseats = 4\ncolluders = 2\nsilent = 2\nlanes = 2\n",
            )
            edit("tenant/library.toml", "settling_ms = 1000", "settling_ms = 0")
        for old, new in settings:
            edit("tenant/library.toml", old, new)
        for share, node in enumerate(self.servers):
            self._found(node, share, f"cell-0/{share}", "--share", share, "--operator", f"Operator {share}")
        self._found("relay", 90, "relays/a", "--relay", "--operator", "Test")
        for n, node in enumerate(self.librarians):
            self._found(node, 91 + n, f"librarians/{n}", "--librarian", "--operator", "Test", *librarian_options)
        if begin:
            self.begin()

    def _found(self, node, offset, card, *options):
        self.init(node, offset, f"tenant/cards/{card}.toml", "--monitor", f"127.0.0.1:{PORT + 100 + offset}", *options)

    def init(self, node, offset, card, *options):
        host, port = f"{node}.test" if self._has_names else "127.0.0.1", PORT + offset
        addresses = "--address", f"{host}:{port}", "--listen", f"127.0.0.1:{port + 200 * (node in self._behind)}"
        must(self.do("node", "init", node, "--library", self.key, *addresses, *options))
        if card:
            shutil.copy(f"{node}/card.toml", card)

    def begin(self, *options, may_fail=False):
        self.signed = self.do("tenant", "sign", *options)
        if self.signed.code and may_fail:
            return
        must(self.signed)
        for node in self.all:
            must(self.do("node", "join", node, "tenant/roster", "--genesis", "tenant/genesis"))
        self.start(*self.all)
        self.wait(*self.all)
        self.issue_staff()

    def issue_staff(self):
        self.writer, self.admin = self.issue("clerk", "writer"), self.issue("registrar", "admin")

    def issue(self, name, role="reader"):
        must(self.do("tenant", "issue", name, "--role", role, "--rate", 1000, "-o", f"{name}.toml"))
        return Person(f"{name}.toml", f"state-{name}", self.program)

    def switch_to(self, program):
        self.program = self.writer.program = self.admin.program = program

    def put(self, name, content, *options):
        return self.writer.store(name, content, *options)

    def replace_all(self, count=None):
        """Gives every share, or the first so many, a new server, as docs/machines.md says. The old ones are left as they are."""
        count, step = count or len(self.servers), 6 if len(self.servers) == 40 else 2
        new = [f"new-{share}" for share in range(count)]
        for first in range(0, count, step):
            nodes = new[first : first + step]
            for share, node in enumerate(nodes, first):
                self.init(
                    node,
                    40 + share,
                    f"tenant/cards/cell-0/{share}.toml",
                    "--share",
                    share,
                    "--operator",
                    f"Operator {share}",
                )
            must(tenant("sign"))
            for node in nodes:
                must(self.do("node", "join", node, "tenant/roster"))
            self.start(*nodes)
            must(until(lambda: tenant("publish")))
            self.wait(*nodes)
        return new

    def go_back(self, count, writes):
        """Makes the writes, and puts so many disks back to before them. The newer disks stay, as `given-up`."""
        time.sleep(1)
        self.stop(*self.all)
        for node in self.servers[:count]:
            shutil.copytree(f"{node}/data", f"{node}/copy")
        self.start(*self.all)
        self.wait(*self.all)
        writes()
        self.stop(*self.all)
        for node in self.servers[:count]:
            os.rename(f"{node}/data", f"{node}/given-up")
            os.rename(f"{node}/copy", f"{node}/data")
        self.start(*self.all)

    def lose(self, writes):
        """Puts all disks back to before the writes, and declares the loss."""
        self.go_back(len(self.servers), writes)
        time.sleep(3)
        must(until(lambda: tenant("declare-loss")))
        must(until(lambda: self.do("recover-register", "librarian")))
        self.wait(*self.all)
        self.writer = self.writer.on("clerk-after-the-loss")

    def go_back_from_a_migration(self):
        put_back_the_earlier_files(self)
        self.switch_to(OLD)
        self.start(*self.all)
        self.wait(*self.all)

    def fates(self):
        """What `give-up` says of each name, once it names any."""
        need(said := wait_for(lambda: self.admin("give-up").out, 60, 1), "give-up names nothing")
        return {line.split("\t")[1]: line.split("\t")[0] for line in said.splitlines()}

    def publish_a_new_secret(self, folder):
        """A librarian that is drafted and then set aside counts as knowing the secrets, so the next roster has a new one."""
        self.init("spare", 92, f"{folder}/cards/librarians/1.toml", "--librarian", "--operator", "Test")
        for card in (f"{folder}/cards/librarians/{n}.toml" for n in (0, 1)):
            write(card, re.sub(r"(?m)^own_register.*\n", "", text_of(card)))
        must(tenant("sign", folder=folder))
        must(tenant("turn-keys", folder=folder))


class Pilot(Rehearsal):
    """The ten servers of docs/pilot.md and three librarians on etcd. It works in a folder of its own."""

    def __init__(self, folder="pilot", web=None, sign=(), may_fail=False):
        os.mkdir(f"{WORK}/{folder}")
        os.chdir(f"{WORK}/{folder}")
        self._web, self._etcd = web, start_etcd()
        super().__init__(10, begin=False, librarians=3, librarian_options=("--etcd", ETCD))
        if web:
            write("tenant/sign-in.toml", sign_in_settings(web.ISSUER))
        self.begin(*sign, may_fail=may_fail)
        if self.signed.code == 0:
            self.reader = self.issue("reader")
            if web:
                web.host()

    def _found(self, node, offset, card, *options):
        has_front = self._web and node not in self.servers
        super()._found(node, offset, card, *options, *(self._web.front(offset) if has_front else ()))
        if self._web and node in self.librarians:
            edit(f"{node}/node.toml", "[web]\n", f'[web]\nprovider_ca = "{self._web.CHAIN}"\n')

    def close(self):
        self.stop(*self.running)
        end(self._etcd)


ETCD, _PEER = (f"http://127.0.0.1:{PORT + offset}" for offset in (98, 99))
ETCD_CLUSTER = ("--initial-advertise-peer-urls", _PEER, "--initial-cluster", f"default={_PEER}")


def etcdctl(*words):
    return run("--endpoints", ETCD, *words, program="etcdctl")


def start_etcd(folder="etcd", *login, options=()):
    addresses = "--listen-client-urls", ETCD, "--advertise-client-urls", ETCD, "--listen-peer-urls", _PEER
    process = spawn(["etcd", "--data-dir", folder, *addresses, *ETCD_CLUSTER, *options], "etcd.log")
    must(until(lambda: etcdctl(*login, "get", "nothing")))
    return process


def sign_in_settings(issuer):
    return f"""issuer = "{issuer}"
client_id = "lanternfold"
scope = "openid"
roles_claim = "roles"
readers = ["caseworker"]
writers = ["clerk"]
retrievals_per_second = 10
"""


def first_asked_by(librarian):
    """The share that it asks first for a newer roster. It asks the next each second."""
    key = re.search(r'^key = "(.*)"', text_of(f"{librarian}/card.toml"), re.M)[1]
    return int.from_bytes(bytes.fromhex(key[:4]), "little")


def begin_and_fall_asleep(folder, *words):
    """Starts a tenant's command, and pauses it once it has drafted and has heard from the nodes that are up."""
    before = os.stat(f"{folder}/roster").st_mtime_ns
    command = spawn([NEW, "tenant", "--dir", folder, *words], f"{folder}.log")
    need(wait_for(lambda: os.stat(f"{folder}/roster").st_mtime_ns != before, 30, 0.01), "the command drafted nothing")
    time.sleep(1)
    command.send_signal(signal.SIGSTOP)
    return command
