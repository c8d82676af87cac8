"""A library was founded from an export, and its operators have invitations that name a desk. A server loses its
volume, and keeps its keys, as in docs/kubernetes.md: "The server fetches the roster there again, and copies its
shard from the others." The desk turns it away, and it exits. control: the library was founded empty."""

import os
import shutil

from harness.local import Up
from harness.programs import Person, end, must, run, spawn
from harness.scene import CONTROL, NEW, PORT, read, verdict, write

source = Up(port=PORT + 100, home="source")
must(source.writer("put", write("ruling", "Judgment for the tenant.")))
must(source.admin("export", "backup"))
source.close()

key, desk = must(run("tenant", "init", "Test")).out.strip(), f"127.0.0.1:{PORT + 80}"
write("operators", "".join(f"{share} Operator {share}\n" for share in range(40)))
must(run("tenant", "invite", "operators", "-o", "invitations", "--desk", desk))


def at(offset):
    return ("--address", f"127.0.0.1:{PORT + offset}", "--listen", f"127.0.0.1:{PORT + offset}")


servers = [f"server-{share}" for share in range(40)]
for share, node in enumerate(servers):
    must(run("node", "init", node, "--invitation", f"invitations/{share}.toml", *at(share)))
for node, offset in (("relay", 90), ("librarian", 91)):
    must(run("node", "init", node, "--library", key, "--" + node, "--operator", "Test", *at(offset)))
    shutil.copy(node + "/card.toml", f"tenant/cards/{node}s/a.toml")
must(run("tenant", "enrol", *(node + "/card.toml" for node in servers)))
must(run("tenant", "sign", *(() if CONTROL else ("--from", "backup"))))
spawn([NEW, "tenant", "desk", "--listen", desk], "desk.log")
if not CONTROL:
    os.rename("tenant/shards", "elsewhere")
    if "node join" not in (first := run("serve", "server-0")).err:
        verdict(False, "on the first day a server whose shard the desk lacks is told to get its folder", first)
    os.rename("elsewhere", "tenant/shards")
running = {}
for node in servers + ["relay", "librarian"]:
    must(run("node", "join", node, "tenant/roster", "--genesis", "tenant/genesis"))
    running[node] = spawn([NEW, "serve", node], node + ".log")
for node in running:
    must(run("node", "wait", node, "--for", "90s"))
must(run("tenant", "issue", "clerk", "--role", "writer", "-o", "clerk.toml"))
must(Person("clerk.toml", "state")("put", write("note", "A note.")))
shutil.rmtree("tenant/shards", ignore_errors=True)

end(running["server-0"])
shutil.rmtree("server-0/data")
for name in ("roster", "roster.given"):
    os.remove("server-0/" + name)
server = spawn([NEW, "serve", "server-0"], "again.log")
waited = run("node", "wait", "server-0", "--for", "20s")
verdict(
    waited.code == 0,
    "the server gets its roster, and becomes ready",
    "it is ready" if waited.code == 0 else f"it exits with {server.poll()}: {read('again.log').decode()[-260:]}",
)
