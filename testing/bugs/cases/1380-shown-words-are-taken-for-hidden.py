"""Words that a browser shows are left out of a web page's text, in silence, if its style sheet hides them only
elsewhere, or shows them again by a rule that the reader skips. The control has no style sheets."""

from harness.clients import names, search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict

SHEETS = {
    "tailwind": r"<style>.hidden{display:none}@media (min-width:768px){.md\:block{display:block}}</style>",
    "for-phones": '<style media="screen and (max-width:600px)">.a{display:none}</style>',
    "for-print": '<style media="only print">.a{display:none}</style>',
    "range": "<style>@media (width < 600px){.a{display:none}}</style>",
    "handheld": "<style>@media handheld{.a{display:none}}</style>",
    "sibling": "<style>.a{display:none} h4 + .a{display:block}</style>",
    "not": "<style>.a{display:none} .a:not(.closed){display:block}</style>",
    "template": "<template><style>div{display:none}</style></template>",
}
BODY = '<h4>Soto v. Marsh</h4><div class="a hidden md:block">The landlord withheld the deposit.</div>'

library = Up(*PILOT)
for name, sheet in SHEETS.items():
    library.writer.store(
        name, f"<!doctype html><html><head>{'' if CONTROL else sheet}</head><body>{BODY}</body></html>"
    )
library.admin.must("index")
found, listed = (names(search(library.reader, "--text", words)) for words in ("landlord", "is:scan"))
missed = [name for name in SHEETS if name not in found + listed]
verdict(not missed, "each page found, or listed by is:scan", f"neither for {missed}" if missed else "that")
