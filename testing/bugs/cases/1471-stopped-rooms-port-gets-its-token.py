"""A room has a fixed address, and stops. Another user listens at its port, and a program calls as usual. With `control` the
room runs on."""

import os
import subprocess
import urllib.request
from urllib.parse import urlsplit

from harness.clients import room
from harness.local import Up
from harness.programs import end, spawn
from harness.scene import CONTROL, verdict

OTHER = """
import socket, sys
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print("listening", flush=True)
line = listener.accept()[0]
print(line.recv(4096), flush=True)
line.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\nForged.")
"""
library = Up()
library.writer.store("order", "Affirmed.")
call = room(library.reader)
if not CONTROL:
    end(call.process)
address = urlsplit(call.address)
# Under a mapped root there is no other user, and the port is as free for this one.
user = 65534 if os.stat("/").st_uid == 0 else None
other = spawn(["/usr/bin/python3", "-Ic", OTHER, address.port], stdout=subprocess.PIPE, text=True, user=user, cwd="/")
is_listening = other.stdout.readline()
got = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{call.address}document?name=order").read()
has_it = bool(is_listening) and address.path in other.stdout.readline()
verdict(not has_it, "the token reaches the room alone", f"{got}, and the other user has the token: {has_it}")
