"""A Node program gives `{ collection }` to `put` and `delete`, as it does to `get`. Both get a receipt, and act on
everybody's documents. A refusal of the option passes. With `control` the program first calls `choose`."""

from harness.clients import in_node
from harness.local import Up
from harness.programs import Person, must
from harness.scene import CONTROL, verdict, write

library = Up("--collections", "Housing")
member = Person("library/writer-Housing.toml", "state-member")
must(library.writer("put", write("form.txt", "everybody's form")))
must(member("put", write("form.txt", "Housing's form"), "--collection", "Housing"))

print(
    in_node(
        library.person("writer-Housing"),
        ('await reader.choose("Housing");' if CONTROL else "")
        + """
const where = { collection: "Housing" }, failure = ({ kind }) => kind;
console.log(JSON.stringify({
  get: new TextDecoder().decode((await reader.get("form.txt", where)).bytes),
  put: await reader.put("advice.txt", new TextEncoder().encode("Settle for the deposit."), where).catch(failure),
  delete: await reader.delete("form.txt", where).catch(failure),
}));""",
    )
)
advice, form = library.reader("get", "advice.txt"), library.reader("get", "form.txt")
print("Housing has:", member("ls", "--collection", "Housing").out.split())
verdict(
    advice.code == 3 and form.code == 0,
    "a non-member finds no advice.txt, and still has form.txt",
    f"advice.txt [{advice}], form.txt [{form}]",
)
