"""The command and a Node program are given one state folder. The command reads the new order, the whole library is
put back to an older copy, and the command refuses it. The Node program must refuse it too. With `control` the Node
program has itself read the new order."""

import os
import shutil

from harness.clients import in_node
from harness.local import Up
from harness.programs import Person, must, until
from harness.scene import CONTROL, need, verdict, write

READ = """console.log(JSON.stringify(await reader.get("order.txt").then(({ bytes }) => new TextDecoder().decode(bytes), ({ kind, message }) => `${kind}: ${message}`)));"""
library = Up()
command = Person("library/writer.toml", "state-node")
must(command("put", write("order.txt", "in force")))
need(in_node(library.person("writer"), READ) == "in force", "Node cannot read")
library.close()
shutil.copytree("library", "copy")

library = Up()
must(command("put", write("order.txt", "vacated")))
need(must(command("get", "order.txt")).out == "vacated", "the command lacks its write")
if CONTROL:
    in_node(library.person("writer"), READ)
library.close()
shutil.rmtree("library")
os.rename("copy", "library")

library = Up()
need(
    must(until(lambda: library.reader("get", "order.txt"))).out == "in force", "a new device cannot read the older copy"
)
# In this order, since the command's read tells the servers of its head.
by_node, by_command = in_node(library.person("writer"), READ), command("get", "order.txt")
need(by_command.code, "the command read the older copy")
print("The folder holds", sorted(os.listdir("state-node")))
verdict(
    by_node != "in force",
    "a refusal, since this state folder has seen 'vacated'",
    f"the command exits with {by_command.code}, and Node gives '{by_node}'",
)
