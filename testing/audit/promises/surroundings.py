"""Episodes in which what surrounds the programs fails: lines, name servers, mounts and a device's processor."""

import signal
from functools import partial
from typing import Any

from clients import Command, TypeScript
from common import PROGRAM, note, now, run, sleep, together
from episodes import Episodes
from network import NAME_SERVERS, SILENT, host_of, slow_line
from nodes import Library


def slow_lines(episodes: Episodes) -> None:
    """Devices read and write over 250 kbit/s, and one reads without a relay over 2 Mbit/s, perhaps with six down."""
    library, load, nodes = episodes.library, episodes.load, episodes._six() if episodes.lots.random() < 0.5 else []
    devices: list[Any] = [
        Command("command-slow", library, group=slow_line(3, 250, queue_bytes=64_000)),
        Command("command-slow-direct", library, direct=True, group=slow_line(4, 2000, queue_bytes=64_000)),
    ]
    if load.scripts:
        devices.append(TypeScript("typescript-slowest", library, False, group=slow_line(5, 250, queue_bytes=64_000)))

    def work(device: Any) -> None:
        load.read(device)
        load.get(device, load.put(device, load.new_name(), load.lots.randint(16, 8000))["name"])
        load.read(device)

    together(partial(work, device) for device in devices)
    for script in devices[2:]:
        script.stop()
    library.mend(nodes)


def silent_names(episodes: Episodes) -> None:
    """Six operators are cut off together with their name servers. Then everybody's first name server is down."""
    nodes = episodes._fail(episodes._some(6), ("cut", "kill"))
    SILENT.update(map(host_of, nodes))
    episodes._hold(nodes, 15, 20)
    SILENT.clear()
    episodes.library.await_ready(nodes)
    SILENT.add(NAME_SERVERS[0])
    episodes._all_read(episodes._acknowledged())
    SILENT.clear()


def folders_away(episodes: Episodes) -> None:
    """The data folders of 17 running servers are unmounted for 15 s. Nothing may count as lost once they are back."""
    library, load = episodes.library, episodes.load
    line = load.put(load.rooms[0], "long-1", 3 * load.slot)
    load.resting, load.rest_from = ("writers",), now() + episodes.lots.choice([0, 5])
    episodes._hold(nodes := episodes._fail(episodes._some(17), ("away",)), 15, 15)
    library.await_ready(nodes)
    admin = ["--profile", library.home / "admin.toml", "--state", library.work / "giver"]
    ran = run(PROGRAM, "give-up", "--yes", *admin, timeout=120)
    said = (ran.stdout + ran.stderr).strip()
    note(
        story="given-up",
        at=now(),
        expected=True,
        got="nothing to give up" in said,
        code=ran.returncode,
        said=said[:400],
    )
    load.witness(line, 4)


def paused_devices(episodes: Episodes) -> None:
    """The open readers are stopped in the middle of their work, as by a laptop's lid."""
    devices = episodes.load.rooms + episodes.load.scripts
    episodes.load.resting = ()
    for _ in range(2):
        sleep(episodes.lots.uniform(1, 2))
        start, some = now(), episodes.lots.sample(devices, 3)
        for device in some:
            device.process.send_signal(signal.SIGSTOP)
        sleep(episodes.lots.uniform(6, 9))
        for device in some:
            device.process.send_signal(signal.SIGCONT)
            note(asleep=device.name, start=start, end=now())
        episodes._all_read({"name": "hot-0"})


def _drop_for_a_while(episodes: Episodes, rules: list[str]) -> None:
    """Gives each relay its rule. No node counts as down for that, so it excuses nothing."""
    library = episodes.library
    for relay, rule in zip(library.relays, rules, strict=False):
        relay.rules = [rule]
    library.firewall()
    sleep(episodes.lots.uniform(6, 10))
    episodes._all_read(episodes._acknowledged())
    for relay in library.relays:
        relay.rules = []
    library.firewall()


def split_views(episodes: Episodes) -> None:
    """Each relay loses its route to another 7 or 8 servers. Then all lose the same 7, and then all 40."""
    relays, order = episodes.library.relays, episodes._some(40)
    count = episodes.lots.choice([7, 8])
    different = [order[at * count % 32 :][:count] for at in range(len(relays))]
    for missed in different, [order[:7]] * len(relays), [order] * len(relays):
        ports = [",".join(server.ports for server in servers) for servers in missed]
        rules = [
            f"out meta skgid {relay.group} tcp dport {{ {of} }} drop" for relay, of in zip(relays, ports, strict=True)
        ]
        _drop_for_a_while(episodes, rules)


def trickling_relay(episodes: Episodes) -> None:
    """What one relay sends to its readers is held to a rate, perhaps with six servers down."""
    nodes = episodes._six() if episodes.lots.random() < 0.5 else []
    ports, kilobytes = episodes.library.relays[0].ports, episodes.lots.choice([30, 120, 600])
    _drop_for_a_while(episodes, [f"in tcp sport {{ {ports} }} limit rate over {kilobytes} kbytes/second drop"])
    episodes.library.mend(nodes)


def _crowd(episodes: Episodes, devices: list[Any], reads: int) -> None:
    """Each of them reads so often without a rest, beside the usual load."""

    def work(device: Any) -> None:
        for _ in range(reads):
            episodes.load.read(device)

    together(partial(work, device) for device in devices)


def thin_links(episodes: Episodes) -> None:
    """Six are down, and seven others may send only 45 Mbit/s. A burst of reads passes over them. That excuses nothing."""
    library, nodes = episodes.library, episodes._fail(episodes._some(6), ("kill", "pause"))
    thin = episodes._some(7, nodes)
    for server in thin:
        server.rules = [f"in tcp sport {{ {server.ports} }} limit rate over 5500 kbytes/second drop"]
    library.firewall()
    _crowd(episodes, episodes.load.rooms * 4, 4)
    sleep(episodes.lots.uniform(4, 6))
    episodes._all_read(episodes._acknowledged())
    for server in thin:
        server.rules = []
    library.firewall()
    library.mend(nodes)


def slow_servers(episodes: Episodes) -> None:
    """Twelve servers run for 20 ms in every 100. That excuses nothing."""
    slow: list[Any] = [server.process for server in episodes._some(12)]
    end = now() + episodes.lots.uniform(6, 10)
    episodes.load.resting = ()
    while now() < end:
        for order, seconds in (signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02):
            for process in slow:
                process.send_signal(order)
            sleep(seconds)


def direct_readers(episodes: Episodes) -> None:
    """Eight more devices read without a relay, perhaps with six servers down."""
    nodes = episodes._six() if episodes.lots.random() < 0.5 else []
    _crowd(episodes, [Command(f"command-crowd-{number}", episodes.library, direct=True) for number in range(8)], 6)
    episodes.library.mend(nodes)


def long_readers(episodes: Episodes) -> None:
    """One credential keeps two reads of 1,024 slots going, perhaps with six servers down."""
    library, load = episodes.library, episodes.load
    load.put(load.commands[0], "widest", min(1000 * load.slot, 32 << 20))
    nodes, end = episodes._six() if episodes.lots.random() < 0.5 else [], now() + episodes.lots.uniform(6, 10)
    load.resting = ()

    def work(device: Command) -> None:
        while now() < end:
            load.get(device, "widest", 1024)

    profile = library.home / "reader.toml"
    together(partial(work, Command(f"command-long-{number}", library, profile=profile)) for number in range(2))
    library.mend(nodes)


def rebuilds(episodes: Episodes) -> None:
    """Six return empty under a burst of reads. As soon as they are ready, six others go."""
    library, empty = episodes.library, episodes._fail(episodes._some(6), ("wipe",))
    episodes.load.resting = ()
    library.mend(empty)
    _crowd(episodes, episodes.load.rooms * 4, 6)
    library.await_ready(empty)
    episodes.remade |= set(empty)
    episodes._hold(episodes._fail(episodes._some(6, empty), Library.SILENT), 2, 3)


SURROUNDINGS = {
    story.__name__: story
    for story in (
        *(slow_lines, silent_names, folders_away, paused_devices, split_views, trickling_relay),
        *(thin_links, slow_servers, direct_readers, long_readers, rebuilds),
    )
}
