"""One Node program saves one name 400 times at once. A colleague puts another name meanwhile. All must be stored
within 30 s, and the colleague's within 5 s. With `control` the program's names differ."""

import time

from harness.clients import talk_to_node
from harness.local import Up
from harness.scene import CONTROL, sys, verdict

library = Up(*(["--librarians", 3] if "three" in sys.argv else []))
library.writer.on("colleague").store("first", "First.")
ask = talk_to_node(
    library.writer,
    f"""await reader.put("warm", Buffer.from("x"));
await lines.next();
const began = Date.now();
const all = Array.from({{ length: 400 }}, (_, at) =>
  reader.put({"`tally-${at}`" if CONTROL else '"tally"'}, Buffer.from(`n ${{at}}`)).then(() => "stored", (e) => e.kind + ": " + e.message));
console.log("sent");
const counts = {{}};
for (const it of await Promise.all(all)) counts[it] = (counts[it] ?? 0) + 1;
console.log(JSON.stringify(counts), Date.now() - began, "ms");""",
)
ask()
time.sleep(0.5)
other = library.writer.on("colleague").put("other", "Other.")
burst = ask()
is_in_time = other.seconds < 5 and int(burst.split()[-2]) < 30_000
verdict(
    other.code == 0 and '"stored":400' in burst and is_in_time,
    "all stored within 30 s, and the colleague's within 5",
    f"{other} after {other.seconds:.1f} s; {burst}",
)
