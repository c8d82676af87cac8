"""The local API, the Node package, and searches."""

import contextlib
import http.client
import itertools
import json
import os
import subprocess
from urllib.parse import urlencode

from .programs import spawn
from .scene import PORT, REPO, need, write

_room_ports = itertools.count(PORT + 300)


def room(person, **options):
    """Starts the local API. Returns a function that calls it, and gives the status, the ETag and the body."""
    port, token = next(_room_ports), os.urandom(24).hex()
    environment = {**os.environ, "LANTERNFOLD_ROOM_TOKEN": token}
    words = person.words("open", "--no-browser", "--port", port)
    process = spawn(words, "room.log", stdout=subprocess.PIPE, env=environment, **options)
    need(process.stdout.readline().startswith(b"http"), "the room did not open")

    def call(method, name, body=None, tag=None, route="document", **query):
        path = f"/{token}/v1/{route}?" + urlencode(({"name": name} if name else {}) | query)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=120)) as line:
            line.request(method, path, body, {"If-Match": tag} if tag else {})
            reply = line.getresponse()
            return reply.status, reply.getheader("ETag"), reply.read()

    call.process, call.address = process, f"http://127.0.0.1:{port}/{token}/v1/"
    return call


def node_program(person, source):
    """The words that run JavaScript which finds `reader` open, and its arguments in `words`."""
    head = f"""import {{ Finder, Listing, loadProfile, openReader }} from {json.dumps(REPO + "/web/reader/dist/node.js")};
const words = process.argv.slice(2);
const reader = await openReader({{ ...(await loadProfile({json.dumps(person.profile)})), state: "state-node" }});"""
    return ["node", write("program.mjs", f"{head}\n{source}\nawait reader.close();")]


def in_node(person, source, *words):
    """Runs such a program, and returns what it printed as JSON."""
    return json.loads(subprocess.check_output([*node_program(person, source), *map(str, words)], timeout=150))


def talk_to_node(person, source):
    """Starts such a program, which has the lines of its input in `lines`. Returns a function that sends one and reads one."""
    head = 'const lines = (await import("node:readline")).createInterface({ input: process.stdin })[Symbol.asyncIterator]();'
    process = spawn(node_program(person, head + source), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(line=""):
        print(line, file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    ask.process = process
    return ask


def store(writer, records, *options):
    lines = (json.dumps({"text": "The judgment is affirmed.", **record}) + "\n" for record in records)
    writer.must("import", write("records.jsonl", "".join(lines)), *options)


def search(person, *words):
    return json.loads(person.must("search", "--json", *words).out)


def names(page):
    return [hit["name"] for hit in page["documents"]]


def finds(person, words, name):
    return name in person("search", "--text", words).out.splitlines()


def all_pages(person, *words, first=None):
    """Follows `next` to its end. Returns every result, and the last page."""
    page = first or search(person, *words)
    hits = list(page["documents"])
    while page["next"]:
        page = search(person, "--after", page["next"], *words)
        hits += page["documents"]
    return hits, page
