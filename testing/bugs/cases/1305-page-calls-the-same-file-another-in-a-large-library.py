"""A clerk adds a file in the page of a large library, and then adds it again, as the page and the guide advise after
a broken connection. The index has yet to take the file in. With `control` the library is small."""

from harness.browser import in_page
from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, need, text_of, verdict, write

library = Up(*([] if CONTROL else ["--large-from", 0]))
must(library.writer("put", write("first.txt", "An earlier ruling.")))
must(library.admin("index"))
write("plea.txt", "A plea bargain calls for counsel.")
first, again = in_page(
    text_of("library/writer-page.url"),
    """
await click(page, "Add or delete");
await add(["plea.txt"]);
const [first] = await outcomes(1);
await add(["plea.txt"]);
console.log(JSON.stringify([first, ...(await outcomes(1, 2))]));""",
)
need("Added" in first, first)
verdict("Already there" in again, "Already there, byte for byte", again)
