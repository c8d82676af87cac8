"""A caseworker reads a collection in two tabs, by a group at a real provider. The provider takes that group from her.
Once her tokens are renewed, each tab must say so, and open nothing that is stored later. control: she keeps the group."""

from harness.browser import Web
from harness.programs import do
from harness.rehearsal import Pilot
from harness.scene import CONTROL, need, verdict

HOUSING = ("--collection", "Housing")
web = Web()
web("roles", "ada", ["caseworker", "housing"])
web("tokenSeconds", 30)
pilot = Pilot(web=web)
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
do("tenant", "collection", "add", "Housing", "--group", "housing")
pilot.put("ruling.txt", "Dismissed.", "--everybody")
pilot.put("memo.txt", "Plead retaliation.", *HOUSING)
for tab in 0, 1:
    need(web("signIn", "ada", tab > 0), web("shown"))
    web("choose", "Housing")
    need("retaliation" in (shown := web("open", "memo.txt", "retaliation", 60)), shown)
    web("open", "ruling.txt", "Dismissed", 60)

if not CONTROL:
    web("roles", "ada", ["caseworker"])
told, opened = [], []
for tab in 0, 1:
    web("tab", tab)
    told.append("no longer a member" in web("open", "ruling.txt", "no longer a member", 3 if CONTROL else 90))
pilot.put("later.txt", "Settle for the deposit.", *HOUSING)
for tab in 0, 1:
    web("tab", tab)
    opened.append("deposit" in web("open", "later.txt", "deposit", 60 if CONTROL else 15))
verdict(
    (told, opened) == ([not CONTROL] * 2, [CONTROL] * 2),
    "both tabs follow her groups",
    f"told: {told}, opened: {opened}",
)
