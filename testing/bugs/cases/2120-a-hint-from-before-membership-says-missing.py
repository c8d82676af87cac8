"""In a large library, a Node program locates a collection's document while its person is no member. It is told `exists: false`, and
not `not-authorised`. Once she is a member, `get` with that hint says that the document is missing. `up` cannot change members, so a
member's profile stands for her later self. With `control` she is a member from the start."""

from harness.clients import in_node
from harness.local import Up
from harness.scene import CONTROL, need, verdict

library = Up("--collections", "Housing", "--large-from", 0)
library.person("writer-Housing").store("advice", "Settle.", "--collection", "Housing")
member = library.person("reader-Housing")
exists = in_node(
    member if CONTROL else library.reader,
    """const [hint] = await reader.locate(["advice"], { collection: "Housing" }).catch(({ kind }) => [{ exists: kind }]);
(await import("node:fs")).writeFileSync("hint", (await import("node:v8")).serialize(hint));
console.log(JSON.stringify(hint.exists));""",
)
plain, hinted = in_node(
    member,
    """const hint = (await import("node:v8")).deserialize((await import("node:fs")).readFileSync("hint"));
const outcome = (options) => reader.get("advice", options).then(({ outcome }) => outcome, ({ kind }) => kind);
const plain = await outcome({ collection: "Housing" });
console.log(JSON.stringify([plain, hint.parts ? await outcome({ hint }) : plain]));""",
)
need(plain == "found", plain)
verdict(exists is not False and hinted != "missing", "never word that it is absent", f"exists: {exists}, then {hinted}")
