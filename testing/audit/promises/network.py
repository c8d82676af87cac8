"""The run's private network: its slow lines, its name servers, and the nodes' names."""

import functools
import json
import socket
import struct
import threading
import tomllib

from common import PATIENCE, PROGRAM, run
from nodes import Library, Node

NAME_SERVERS = ["127.0.0.53", "127.0.0.54"]
SILENT: set[str] = set()  # the hosts that get no answer, and the name servers that give none


@functools.cache
def begin_shaping() -> None:
    run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb", check=True)
    chain = "add table ip line\nadd chain ip line out { type filter hook output priority 10; }\n"
    run("nft", "-f", "-", input=chain, check=True)


@functools.cache
def slow_line(number: int, kilobits: int, queue_bytes: int | None = None) -> int:
    """Returns the group of processes whose calls to nodes have a line of their own, of that rate in each direction.

    With `queue_bytes` it has a real line's packets, and drops what does not fit.
    """
    begin_shaping()
    group, rate = 42000 + number, f"{kilobits}kbit"
    rules = [f"meta skgid {group} tcp dport 7000-7999 ct mark set {number}"]
    rules += [f"ct mark {number} tcp flags syn tcp option maxseg size set 1460"] * bool(queue_bytes)
    for way, direction in enumerate(["original", "reply"]):
        lane = f"1:{number}{way}"
        shaper = ["htb", "rate", "1gbit" if queue_bytes else rate]
        run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", lane, *shaper, check=True)
        if queue_bytes:  # this one cuts up the loopback's oversized packets
            queue = ["tbf", "rate", rate, "burst", 3200, "limit", queue_bytes]
            run("tc", "qdisc", "add", "dev", "lo", "parent", lane, *queue, check=True)
        rules.append(f"ct mark {number} ct direction {direction} meta priority set {lane}")
    run("nft", "-f", "-", input="".join(f"add rule ip line out {rule}\n" for rule in rules), check=True)
    return group


def host_of(node: Node) -> str:
    return f"{node.role}-{node.index}"


def answer(port: socket.socket, address: str) -> None:
    """Every name is 127.0.0.1."""
    while True:
        query, asker = port.recvfrom(512)
        end = query.index(0, 12) + 5
        host, is_for_ipv4 = query[13 : 13 + query[12]].decode(), query[end - 3] == 1
        if address not in SILENT and host not in SILENT:
            record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 300, 4, 127, 0, 0, 1) if is_for_ipv4 else b""
            port.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, is_for_ipv4, 0, 0) + query[12:end] + record, asker)


def start_name_servers(library: Library) -> None:
    """The system's resolver keeps its usual time limits. The mount is the run's own."""
    settings = library.work / "resolv.conf"
    settings.write_text("".join(f"nameserver {address}\n" for address in NAME_SERVERS) + "search .\n")
    run("mount", "--bind", settings, "/etc/resolv.conf", check=True)
    for address in NAME_SERVERS:
        port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        port.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE, so that no burst is dropped
        port.bind((address, 53))
        threading.Thread(target=answer, args=[port, address], daemon=True).start()


def name_the_nodes(library: Library) -> None:
    """`up` lists addresses. The tenant publishes a roster with host names in their place, and the profiles take it."""
    start_name_servers(library)
    device = ["--profile", library.home / "admin.toml", "--state", library.work / "namer"]
    listed = json.loads(run(PROGRAM, "status", "--json", *device, check=True, timeout=PATIENCE).stdout)["nodes"]
    for node in library.nodes:
        own = next(one for one in listed if (one["role"], one["index"]) == (node.role, node.index))
        address, _, front = node.ports.partition(",")
        card = {key: own[key] for key in ("role", "key", "share")} | {"operator": "the tester"}
        card |= {"address": f"{host_of(node)}.test:{address}", "web": f"http://127.0.0.1:{front}" if front else None}
        (folder := library.tenant / node.role).mkdir(exist_ok=True)
        (folder / f"{node.index:02}.toml").write_text(as_toml(card))
    plan = tomllib.loads((library.home / "library.toml").read_text())
    description = {"name": "Local library", "test": True, "long_documents": True, "settling_ms": plan["settling_ms"]}
    description |= {f"{role}s": role for role in ("server", "relay", "librarian")}
    (library.tenant / "library.toml").write_text(f"{as_toml(description)}[scheme]\n{as_toml(plan['scheme'])}")
    steps = [["tenant", "--dir", library.tenant, step] for step in ("sign", "publish")]
    people = [file for role in ("reader", "writer", "admin") for file in library.home.glob(f"{role}*.toml")]
    for words in steps + [["profile", "update", file, library.tenant / "roster"] for file in people]:
        ran = run(PROGRAM, *words, timeout=120)
        assert ran.returncode == 0, ran.stderr


def as_toml(table: dict[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items() if value is not None)
