"""With Housing chosen, a Node program locates a result's name, and gets everybody's document with `{ collection:
null, hint }`. A refusal as `input` passes. With `control` it gives no hint."""

from harness.clients import in_node
from harness.local import Up
from harness.programs import Person, must
from harness.scene import CONTROL, verdict, write

library = Up("--collections", "Housing", "--large-from", 0)
must(library.writer("put", write("form.txt", "everybody's form")))
must(
    Person("library/writer-Housing.toml", "state-member")(
        "put", write("form.txt", "Housing's form"), "--collection", "Housing"
    )
)
got = in_node(
    library.person("writer-Housing"),
    """
await reader.choose("Housing");
const [hint] = %s;
console.log(JSON.stringify(await reader.get("form.txt", { collection: null, hint }).then(({ bytes }) => new TextDecoder().decode(bytes), ({ kind }) => kind)));
"""
    % ("[]" if CONTROL else 'await reader.locate(["form.txt"])'),
)
verdict(got in ("everybody's form", "input"), "everybody's form", got)
