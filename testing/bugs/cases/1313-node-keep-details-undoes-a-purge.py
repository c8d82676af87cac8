"""A Node job puts a folder's files with `isOneOfMany` and `keepDetails`, after one of them was purged. control: without
`keepDetails`."""

from harness.clients import in_node
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up()
library.writer.store("sealed.txt", "The child's name.")
library.admin.must("purge", "sealed.txt")
said = in_node(
    library.writer,
    """const options = { isOneOfMany: true, keepDetails: words[0] === "False" };
const put = reader.put("sealed.txt", new TextEncoder().encode("The child's name."), options);
console.log(JSON.stringify(await put.catch(({ message }) => message)));""",
    CONTROL,
)
verdict(library.get("sealed.txt") is None, "the purged document stays gone", said)
