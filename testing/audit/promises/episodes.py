"""The episodes: stories of faults, each with its details drawn by lot."""
import random
import shutil
import signal
import subprocess

from clients import Command, Room, run_until
from common import INF, MEMBERS, PATIENCE, PROGRAM, note, now, run, signers, sleep, together
from endurance import SPARED
from nodes import Library, Node


class Episodes:
    """Each begins and ends with every node up. None leaves an acknowledged write on fewer than 24 disks."""

    def __init__(self, library, load, importer, seed, liar):
        self.library, self.load, self.lots, self.remade = library, load, random.Random(f"faults {seed}"), set()
        self.importer, self.liar, self.tenant = importer, liar, library.tenant

    def _some(self, count, besides=()) -> list[Node]:
        """That many servers."""
        return self.lots.sample([node for node in self.library.servers if node not in besides], count)

    def _fail(self, nodes, kinds) -> list[Node]:
        one = self.lots.choice(kinds) if self.lots.random() < 0.5 else None
        return self.library.fail([(node, one or self.lots.choice(kinds)) for node in nodes])

    def _hold(self, nodes, shortest, longest) -> None:
        sleep(self.lots.uniform(shortest, longest))
        if "readers" in self.load.resting and shortest >= 2:
            self._all_read({"name": "hot-0"})
        self.library.mend(nodes)

    def _six(self, besides=()) -> list[Node]:
        return self._fail(self._some(6, besides), Library.SILENT + Library.UNSURE)

    def _acknowledged(self) -> dict:
        return self.load.put(self.lots.choice(self.load.rooms), self.load.new_name(), self.lots.randint(16, self.load.slot))

    def _all_read(self, line) -> None:
        together(lambda device=device: self.load.get(device, line["name"]) for device in self.load.devices)

    def _tenant(self, *words, end=None, folder=None, before=()) -> subprocess.CompletedProcess[str]:
        return run_until(end, *before, PROGRAM, "tenant", "--dir", folder or self.tenant, *words)

    def _person(self) -> str:
        who = f"person-{next(self.load.serial)}"
        self._tenant("issue", who, "-o", self.tenant / who).check_returncode()
        return who

    def _reads(self, who):
        words = ["get", "never", "--profile", self.tenant / who, "--state", self.tenant / f"{who}-state"]
        return any(run(PROGRAM, *words, *route, timeout=PATIENCE).returncode in (0, 3) for route in ([], ["--direct"]))

    def _remove_a_member(self):
        """Every librarian is up, so the removal holds as soon as the command has ended. Then the collection is sealed afresh."""
        library, load, who = self.library, self.load, self._person()
        self._tenant("collection", "add", MEMBERS, who).check_returncode()
        devices = [kind(f"{who}-{kind.__name__}", library, profile=self.tenant / who) for kind in (Command, Room)]
        for device in devices:
            load.get(device, load.private[0])
        self._tenant("collection", "remove", MEMBERS, who).check_returncode()
        load.witness(line := load.put(load.rooms[0], f"{MEMBERS}:after-{who}", 500))
        for device in devices:
            if (read := device.do("get", line["name"], None, 1))["outcome"] != "not_authorised" and line["outcome"] == "ok":
                note(broken="members-only", at=now(), who=device.name, result=read)
            load.get(device, "hot-0")
        devices[1].process.kill()
        ran = run(PROGRAM, "reseal", "--collection", MEMBERS, "--profile", library.home / "admin.toml", "--state", library.work / "resealer", timeout=600)
        note(counted_as="members removed", at=now())
        if ran.returncode:
            note(broken="resealed", at=now(), code=ran.returncode, message=ran.stderr[-400:])
        self._all_read(line)

    def six(self):
        """Six servers, and perhaps all the relays and librarians that can be spared."""
        nodes = self._six()
        for role, needed in (self.library.relays, 1), (self.library.librarians, signers(len(self.library.librarians))):
            nodes += self._fail(self.lots.sample(role, len(role) - needed) * self.lots.randrange(2), Library.SILENT + ("cannot call",))
        self._hold(nodes, 6, 11)

    def moving(self):
        """Right after an acknowledgment, the six that missed it return and six that have it go."""
        kinds, nodes = self.lots.choice([("pause",), ("cut",), Library.SILENT]), []
        for _ in range(3):
            following = self._some(6, nodes)
            line = self._acknowledged()
            self.library.mend(nodes)
            self.library.await_ready([node for node in nodes if node.span])
            nodes = self._fail(following, kinds)
            self._all_read(line)
            sleep(self.lots.uniform(0, 3))
        self.library.mend(nodes)

    def flicker(self):
        """One of the six changes several times a second."""
        nodes = self._fail(self._some(6), ("pause", "cut", "mute"))
        for _ in range(20):
            sleep(self.lots.uniform(0.1, 0.6))
            back = nodes.pop(self.lots.randrange(len(nodes)))
            self.library.mend([back])
            nodes += self._fail([self._some(1, nodes)[back.index // 40]], ("pause", "cut", "mute"))
        self.library.mend(nodes)

    def outage(self):
        """Seven or more shares. Then all but six return."""
        shares = self.lots.sample(range(40), self.lots.choice([7, 7, 8, 9, 15, 20, 40]))
        nodes = self._fail([node for node in self.library.servers if node.index % 40 in shares], Library.SILENT)
        sleep(self.lots.uniform(3, 8))
        self.library.mend([node for node in nodes if node.index % 40 in shares[6:]])
        self._hold([node for node in nodes if node.index % 40 in shares[:6]], 5, 7)

    def blackout(self):
        """Writes land on 34. Everything dies at once, and comes back without six of those."""
        missed = self._fail(self._some(6), ("kill",))
        line = self._acknowledged()
        self._fail([node for node in self.library.nodes if node not in missed], ("kill",))
        later = self._some(6, missed)
        sleep(0.5)
        self.library.mend(first := [node for node in self.library.nodes if node not in later])
        self.library.await_ready(first)
        self._all_read(line)
        self._hold(later, 4, 6)

    def disks(self):
        """Disks are wiped or go back in time, while up to six others have missed the writes. Then all of those are needed."""
        count = self.lots.choice([3, 6, 10, 16])
        spoiled = self._some(count)
        self.library.copy_disks([node for node in spoiled if not node.image or self.lots.random() < 0.5])
        missed = self._fail(self._some(min(6, 16 - count) if count > 6 else 6 - count, spoiled), ("kill", "cut", "pause"))
        sleep(self.lots.uniform(0, 3))
        line = self._acknowledged()
        self.library.fail([(node, self.lots.choice(("wipe", "old disk", "old disk"))) for node in spoiled])
        self.library.mend(spoiled + missed)
        self._all_read(line)
        self.library.await_ready(spoiled + missed)
        self.remade |= set(spoiled)
        nodes = self._fail(self._some(6, spoiled + missed), ("kill",))
        self._all_read(line)
        self._hold(nodes, 2, 4)

    def amnesia(self):
        """A write lands on 34 and everything dies. Ten of them return on older disks, with the six that missed it, ahead of the rest."""
        self.library.copy_disks(old := self._some(10))
        missed = self._fail(self._some(6, old), ("kill",))
        line = self._acknowledged()
        self.library.fail([(node, "old disk" if node in old else "kill") for node in self.library.nodes if node not in missed])
        first = old + missed + self._some(self.lots.choice([5, 6, 18]), old + missed) + self.library.relays
        self.library.mend(first)
        sleep(self.lots.uniform(0, 1))
        self._all_read(line)
        self.library.mend([node for node in self.library.servers if node not in first])
        self._all_read(line)
        self.library.mend(self.library.librarians)
        self.remade |= set(old)

    def crashes(self):
        """Six are killed again and again while they start, catch up or rebuild, and so is a librarian."""
        nodes = self._some(6) + self.lots.sample(self.library.librarians, len(self.library.librarians) - 1)
        for turn in range(12):
            self.library.fail([(node, "wipe" if node.role == "server" and self.lots.random() < 0.15 else "kill") for node in nodes])
            self._hold(nodes, 0, 0.3)
            sleep(self.lots.uniform(0, 0.7))
        self.library.await_ready(nodes)
        self._hold(self._fail(self._some(6, nodes), ("kill",)), 2, 3)

    def full(self):
        nodes = self._fail(self._some(self.lots.choice([6, 6, 7, 40])), ("full disk",))
        self._hold(nodes, 5, 9)

    def slow_disk(self):
        """Six are down, so every commit needs a seventh whose syncs take 200 ms or 1 s. That excuses nothing."""
        nodes = self._fail(self._some(6), Library.SILENT)
        [slow] = self._some(1, nodes)
        for milliseconds in 200, 1000:
            slow.sync_ms.write_text(str(milliseconds))
            for _ in range(2):
                self._all_read(self._acknowledged())
        slow.sync_ms.unlink()
        self.library.mend(nodes)

    def librarians(self):
        """In turn and together, in the middle of commits."""
        nodes, librarians = self._six() if self.lots.random() < 0.5 else [], self.library.librarians
        for _ in range(4):
            some = self.lots.sample(librarians, self.lots.choice([1, 1, 1, len(librarians)]))
            self._hold(self._fail(some, Library.SILENT + ("cannot call",)), 0.2, 4)
            self.library.await_ready(some)
            sleep(self.lots.uniform(0, 1.5))
        if self.library.etcd:
            spans = [note(trouble=1, role="librarian", index=n.index, kind="etcd paused", may=[now(), INF]) for n in librarians]
            self.library.etcd.send_signal(signal.SIGSTOP)
            sleep(self.lots.uniform(1, 6))
            self.library.etcd.send_signal(signal.SIGCONT)
            for span in spans:
                span["may"][1] = now()
        self.library.mend(nodes)

    def no_librarian(self):
        """Writes stop in mid-air, for longer than servers keep a replaced snapshot. Reads must go on."""
        nodes = self._six() if self.lots.random() < 0.5 else []
        sleep(1.5)
        together(lambda device=device: self.load.get(device, "hot-0") for device in self.load.rooms + self.load.scripts)
        self._hold(nodes + self._fail(self.library.librarians, Library.SILENT), 11, 13)

    def register(self):
        """The register comes back from a backup, and is recovered as the tenant's guide says."""
        if self.library.etcd:
            return self.librarians()
        librarians, nodes = self.library.librarians, self._six() if self.lots.random() < 0.5 else []
        backup = {file: file.read_bytes() for file in librarians[0].data.iterdir() if file.is_file() and file.name == "register"}
        line = self._acknowledged()
        spans = [note(trouble=1, role="librarian", index=n.index, kind="old register", may=[now(), INF]) for n in librarians]
        self._fail(librarians, ("kill",))
        for file, data in backup.items():
            file.write_bytes(data)
        self.library.mend(librarians)
        sleep(self.lots.uniform(1, 4))
        ran = run(PROGRAM, "recover-register", librarians[0].command[-1], timeout=PATIENCE)
        if ran.returncode:
            note(broken="heals", at=now(), message=ran.stderr[-400:])
        self.library.await_ready(librarians)
        for span in spans:
            span["may"][1] = now()
        self._all_read(line)
        self._hold(nodes, 1, 3)

    def relays(self):
        nodes, relays = self._six() if self.lots.random() < 0.5 else [], self.library.relays
        for _ in range(2):
            some = self.lots.sample(relays, self.lots.choice([1, 1, len(relays)]))
            self._hold(self._fail(some, Library.SILENT + ("cannot call",)), 2, 6)
            self.library.await_ready(some)
            sleep(self.lots.uniform(0, 2))
        self.library.mend(nodes)

    def restarts(self):
        """Nodes in turn, as the operators' guide says, and the readers by SIGKILL."""
        for node in self._some(1) + self._some(1) + self.library.relays + self.library.librarians:
            self.library.mend(self._fail([node], ("sigterm",)))
            self.library.await_ready([node])
        for device in self.load.rooms + self.load.scripts:
            device.restart()

    def bulk(self):
        """Six sleep through an import and an export, and are then needed."""
        nodes = self._six()
        together([lambda: self.load.folder(self.load.commands[0], 400), self.load.export])
        self._hold(nodes, 1, 2)
        self.library.await_ready(nodes)
        self._hold(self._fail(self._some(6, nodes), ("kill",)), 3, 4)

    def killed_commands(self):
        """Commands are killed at any moment, perhaps with six down. Their device must then work, and must not go back."""
        load, nodes = self.load, self._six() if self.lots.random() < 0.5 else []
        device = Command("interrupted", self.library)
        for _ in range(16):
            name, end = self.lots.choice(load.hot), (self.lots.choice([signal.SIGKILL, signal.SIGINT, signal.SIGTERM]), self.lots.uniform(0, 1) ** 3)
            doomed = Command(device.name, self.library, direct=self.lots.random() < 0.3, end=end)
            self.lots.choice([
                lambda: load.put(doomed, name, load.lots.randint(16, load.slot)),
                lambda: load.put(doomed, "long-0", 3 * load.slot),
                lambda: load.folder(doomed, 30),
                lambda: load.call(doomed, "delete", name),
                lambda: load.get(doomed, name),
                lambda: load.get(doomed, "long-0", 16),
                lambda: load.interrupted_export(end),
            ])()
            load.get(device, name)
        # The last commit is one that nobody settles, and it outlives the snapshot before it.
        load.resting, load.rest_from = ("writers",), now()
        sleep(2)
        load.folder(Command(device.name, self.library, end=(signal.SIGKILL, 0.7)), 3)
        sleep(9)
        self._all_read({"name": "in-every-folder"})
        self.library.mend(nodes)

    def revocations(self):
        """A revocation is killed halfway, perhaps with six down. The tenant repeats it, or goes on to revoke somebody else."""
        library, nodes = self.library, self._six() if self.lots.random() < 0.5 else []
        folder, tenant, reads = self.tenant, self._tenant, self._reads
        for is_repeated in True, False:
            first, second = self._person(), self._person()
            before = (folder / "roster").read_bytes()
            tenant("revoke", first, end=(signal.SIGKILL, self.lots.uniform(0, 1) ** 3))
            was_signed = (folder / "roster").read_bytes() != before
            later = tenant("revoke", first if is_repeated else second)
            note(revocation="repeated" if is_repeated else "followed by another", at=now())
            if later.returncode and is_repeated:
                note(broken="heals", at=now(), message=later.stderr[-400:])
            # One that was signed may have gone out, so it must not be dropped without a word.
            for who in [first] if is_repeated else [first] * was_signed + [second]:
                if later.returncode == 0 and reads(who):
                    note(broken="revoked", at=now(), who=who, was_interrupted=who == first, was_repeated=is_repeated)
        library.mend(nodes)

    def old_backup(self):
        """The tenant revokes somebody, and then works from a backup that knows nothing of that. The revocation must stand."""
        nodes, first, second = self._six() if self.lots.random() < 0.5 else [], self._person(), self._person()
        backup = shutil.copytree(self.tenant, self.library.work / f"backup-{first}")
        revoked = self._tenant("revoke", first).returncode == 0
        codes = [self._tenant(*words, folder=backup).returncode for words in (["revoke", second], ["publish"])]
        note(counted_as=f"commands from an old backup that exited with {codes}", at=now())
        self._hold(nodes, 2, 3)
        for who in [first] * revoked + [second] * (0 in codes):
            if self._reads(who):
                note(broken="revoked", at=now(), who=who, codes=codes)

    def draft(self):
        """A roster is signed and not published. Servers and a librarian are given it by hand and restarted, and later it is published."""
        library, who = self.library, self._person()
        self._tenant("revoke", who, end=(signal.SIGKILL, 2), before=["unshare", "--net"])
        nodes = library.fail([(node, "kill") for node in self._some(self.lots.choice([1, 6])) + library.librarians[:len(library.librarians) - 1]])
        taken = [run(PROGRAM, "node", "join", node.command[-1], self.tenant / "roster", timeout=PATIENCE).returncode == 0 for node in nodes]
        note(counted_as="unpublished rosters that " + ("a node took" if any(taken) else "no node took"), at=now())
        library.mend(nodes)
        sleep(self.lots.uniform(2, 5))
        self._all_read(self._acknowledged())
        if (ran := self._tenant("publish")).returncode:
            note(broken="heals", at=now(), message=ran.stderr[-400:])
        elif self._reads(who):
            note(broken="revoked", at=now(), who=who)

    def removal(self):
        """A member of a collection is removed, perhaps with six down."""
        nodes = self._six() if self.lots.random() < 0.5 else []
        self._remove_a_member()
        self.library.mend(nodes)

    def killed_import(self):
        """An import is killed and repeated, while six are down that are then needed."""
        nodes = self._six()
        self.importer.add(1500, killed_after=self.lots.uniform(0.2, 2))
        self._hold(nodes, 0, 1)
        self.library.await_ready(nodes)
        self._hold(self._fail(self._some(6, nodes), ("kill",)), 2, 3)

    def workers(self):
        """With six down, others add workers, lose a spare one each, and remove them. In between, some lose all, and count as down."""
        library, nodes = self.library, self._fail(self._some(6), Library.SILENT)
        servers = self._some(3, nodes)
        library.add_workers(added := [server for server in servers if not server.workers], 3)
        self._hold(spares := self._fail([self.lots.choice(server.workers) for server in servers], Library.SILENT + ("slow",)), 3, 5)
        library.mend(nodes)
        library.await_ready(nodes + spares)
        spans = [note(trouble=1, role="server", index=server.index, kind="no workers", may=[now(), INF]) for server in servers]
        self._hold(lost := self._fail([worker for server in servers for worker in server.workers], ("kill",)), 1, 3)
        library.await_ready(lost + servers)
        for span in spans:
            span["may"][1] = now()
        nodes = self._fail(self._some(6, servers), ("kill",))
        self._all_read(self._acknowledged())
        for server in added:
            library.remove_workers(server)
        self._hold(nodes, 1, 2)

    def boasters(self):
        """Up to four servers run the program that --liar names. They do not count as down, and six others may be."""
        library, liars = self.library, self._some(self.lots.choice([1, 4]))

        def restart_as(program):
            library.fail([(node, "kill") for node in liars])
            for node in liars:
                node.command = [program, *node.command[1:]]
            library.mend(liars)
            library.await_ready(liars)

        restart_as(self.liar)
        sleep(4)
        self._all_read(self._acknowledged())
        nodes = self._fail(self._some(6, liars), ("kill",))
        self._all_read(self._acknowledged())
        self._hold(nodes, 4, 6)
        library.await_ready(nodes)
        restart_as(PROGRAM)

    def wear(self):
        """For the long mode. An outage of six moves on, each time once the last six are ready, and then up to six disks are replaced."""
        for _ in range(3):
            self._hold(nodes := self._fail(self._some(6), ("pause", "cut")), 2, 6)
            self.library.await_ready(nodes)
        nodes = self._some(self.lots.randint(1, 6), self.library.servers[:SPARED])
        self._hold(self.library.fail([(node, "wipe") for node in nodes]), 0, 2)
        self.remade |= set(nodes)

    def late_commit(self):
        """The register is away between a commit's staging and its swap. Meanwhile 17 disks are replaced, each once the last is whole."""
        library, load = self.library, self.load
        if library.etcd:
            return self.librarians()
        load.resting, load.rest_from = ("writers",), now()
        sleep(4)
        spoiled = self._some(17)
        staged = lambda: {file.name for file in spoiled[0].data.glob("manifest-*")}
        spans = [note(trouble=1, role="librarian", index=n.index, kind="register away", may=[now(), INF]) for n in library.librarians]
        # It can still be read, so the commit is staged and only its swap fails.
        register, before = library.librarians[0].data, staged()
        run("mount", "--bind", register, register, check=True)
        run("mount", "-o", "remount,ro,bind", register, check=True)
        load.put(load.commands[0], load.names[0], load.lots.randint(16, 2000))
        note(at=now(), staged=sorted(staged() - before))
        for node in spoiled:
            library.mend(library.fail([(node, "wipe")]))
            if not library.await_ready([node]):
                break
        self.remade |= set(spoiled)
        run("umount", "-l", register, check=True)
        library.await_ready(library.librarians)
        for span in spans:
            span["may"][1] = now()
        # For longer than servers keep a piece that has been replaced.
        sleep(10)
        self._all_read({"name": load.names[1]})


EPISODES = {name: story for name, story in vars(Episodes).items() if not name.startswith("_")}
