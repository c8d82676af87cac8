"""A sound name server takes 22 ms for each question, one after another, and loses none. Three names it has at once.
Every node is up, and four reads in a row without a relay must complete. With `control` it takes 2 ms."""

import struct
import threading
import time

from harness.lines import Resolvers
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict


class Queueing(Resolvers):
    seconds = free = asked = 0

    def _serve(self, port, address):
        while True:
            query, asker = port.recvfrom(512)
            end = query.index(0, 12) + 5
            host, is_for_ipv4 = query[13 : 13 + query[12]].decode(), query[end - 3] == 1
            record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 300, 4, 127, 0, 0, 1) if is_for_ipv4 else b""
            reply = query[:2] + struct.pack(">5H", 0x8180, 1, is_for_ipv4, 0, 0) + query[12:end] + record
            self.asked += 1
            if not self.seconds or host in ("server-0", "server-1", "server-2"):
                port.sendto(reply, asker)
            else:
                self.free = max(self.free, now := time.monotonic()) + self.seconds
                threading.Timer(self.free - now, port.sendto, (reply, asker)).start()


resolvers, library = Queueing(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
library.writer.must("get", "--direct", "ruling.txt")
resolvers.seconds, resolvers.asked = 0.002 if CONTROL else 0.022, 0
reads = [library.writer("get", "--direct", "ruling.txt", patience=40) for _ in range(4)]
failed = [done for done in reads if done.code]
print([round(done.seconds, 1) for done in reads], resolvers.asked, "questions")
verdict(not failed, "4 reads complete", f"{len(failed)} failed. {failed[:1]}")
