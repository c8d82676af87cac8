"""A device changes its network, or its router forgets its connections: those that are open go silent, and new ones work.
Every node is up. The Node reader's next `get` waits 20 s and is refused. With `write`, the local API's next PUT is told
that no librarian can be reached, however much later it comes. With `control` the connections stay."""

from harness.clients import room, talk_to_node
from harness.lines import shell
from harness.local import Up
from harness.programs import connections_of
from harness.scene import CONTROL, need, sys, verdict

PROGRAM = """
for await (const line of lines) {
  const call = line === "put" ? reader.put("note", new Uint8Array(1)) : reader.get("ruling");
  console.log(await call.then(() => "ok", (error) => `${error.kind}: ${error.message}`));
}
"""
library = Up()
library.writer.store("ruling", "Affirmed.")
shell("nft add table inet lost; nft add chain inet lost out '{ type filter hook output priority 0; }'")


def silence_connections(process):
    own = [line.split()[2:4] for line in connections_of(process)]
    need(own, "the device has no connections")
    rules = [
        "add rule inet lost out tcp sport {} tcp dport {} drop".format(*(it.rpartition(":")[2] for it in ends))
        for ends in own
    ]
    if not CONTROL:
        shell(f"nft '{'; '.join(rules)}'")


outcomes = []
if "write" in sys.argv:
    call = room(library.writer)
    for _ in range(3):
        need(call("PUT", "note", b"first")[0] == 200, "the first write failed")
        silence_connections(call.process)
        library.writer.store("other", "A colleague's write, which takes a second.")
        status, _, body = call("PUT", "note", b"second")
        outcomes.append("ok" if status == 200 else body.decode())
else:
    ask = talk_to_node(library.writer, PROGRAM)
    while len(outcomes) < 4 and set(outcomes) <= {"ok"}:
        need([ask(line) for line in ["get"] * 4 + ["put"]] == ["ok"] * 5, "the first calls failed")
        silence_connections(ask.process)
        outcomes.append(ask("get"))
verdict(set(outcomes) == {"ok"}, "the request completes on a new connection", outcomes)
