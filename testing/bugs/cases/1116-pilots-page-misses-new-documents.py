"""In a pilot, a page is open. A clerk uploads one ruling, and the library is then quiet. The caseworker types its
name for 45 s. control: the page is opened after the upload."""

import time

from harness.browser import Web
from harness.rehearsal import Pilot
from harness.scene import CONTROL, need, verdict

web = Web()
pilot = Pilot(web=web)
pilot.put("ruling.txt", "Dismissed.")


def upload():
    return pilot.put("ashcroft.txt", "Judgment for the tenant.")


if CONTROL:
    upload()
need(web("signIn", "ada"), web("shown"))
time.sleep(10)
if not CONTROL:
    upload()
shown = web("open", "ashcroft.txt", "for the tenant", 45)
print(shown)
is_found = "for the tenant" in shown
verdict(
    is_found,
    "the open page finds an acknowledged upload within about 5 s",
    "it opens"
    if is_found
    else "after 45 s it still says that nothing matches"
    if "Nothing matches" in shown
    else shown,
)
