"""From 3.4.42, 3.5.28 and 3.6.9 on, etcd lets only its root role compact. The user of docs/tenants.md has no such
role. A proxy gives that refusal in front of the installed etcd, whose quota is 300 KB in place of 2 GiB. Writes must
go on, or `doctor` must name etcd before they stop. With `control`, the proxy passes the compaction on."""

import http.client
import http.server
import json
import threading

from harness.programs import must
from harness.rehearsal import Rehearsal, etcdctl, start_etcd
from harness.scene import CONTROL, PORT, text_of, verdict, wait_for, write


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status, reply = 403, json.dumps({"code": 7, "message": "etcdserver: permission denied"}).encode()
        if CONTROL or not self.path.endswith("/compaction"):
            line = http.client.HTTPConnection("127.0.0.1", PORT + 98)
            line.request("POST", self.path, body)
            response = line.getresponse()
            status, reply = response.status, response.read()
        self.send_response(status)
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, *_):
        pass


threading.Thread(
    target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 97), Proxy).serve_forever, daemon=True
).start()
start_etcd(options=["--quota-backend-bytes", 300000])
library = Rehearsal(servers=10, librarian_options=["--etcd", f"http://127.0.0.1:{PORT + 97}"])


def warns():
    return "etcd" in library.admin("doctor").out + library.do("doctor", "librarian").out


def ends_once_compacted():
    must(etcdctl("compact", "200"))
    return wait_for(lambda: not warns(), 60)


expected = "1,000 uploads are stored, or doctor warns of etcd first, and only until that is compacted"
for number in range(1, 1001):
    done = library.writer("put", write("ruling.txt", f"version {number}"))
    if done.code:
        print(*[line for line in text_of("librarian.log").splitlines() if "compact" in line][:1])
        verdict(False, expected, f"no warning, and upload {number} gave {done}")
    if number == 300 and warns():
        verdict(not CONTROL and ends_once_compacted(), expected, "a warning")
verdict(True, expected, "all were stored")
