"""Words that Chromium shows are left out of a web page's text, in silence, if a rule in a `@layer` hides them and a stronger or
a nested one shows them again, or if a `min-` query in an unknown unit shows them. The control has no style sheets."""

from harness.clients import names, search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict

SHEETS = {
    "tailwind-4": r"@layer utilities{.hidden{display:none}.md\:block{@media (width >= 48rem){display:block}}}",
    "unlayered": "@layer base{div.a{display:none}} .a{display:block}",
    "later-layer": "@layer base{div.a{display:none}} @layer utilities{.a{display:block}}",
    "ch": ".a{display:none} @media (min-width:60ch){.a{display:block}}",
    "calc": ".a{display:none} @media (min-width:calc(640px + 1px)){.a{display:block}}",
    "resolution": ".a{display:none} @media (min-resolution:1dppx){.a{display:block}}",
    "not-unknown": "@media not all and (min-resolution:.001dpcm){.a{display:none}}",
    "bracket": ".a{display:none} .a,input[name='x[]']{display:block}",
}
BODY = '<h4>Soto v. Marsh</h4><div class="a hidden md:block">The landlord withheld the deposit.</div>'

library = Up(*PILOT)
for name, sheet in SHEETS.items():
    library.writer.store(
        name, f"<!doctype html><html><style>{'' if CONTROL else sheet}</style><body>{BODY}</body></html>"
    )
library.admin.must("index")
found, listed = (names(search(library.reader, "--text", words)) for words in ("landlord", "is:scan"))
missed = [name for name in SHEETS if name not in found + listed]
verdict(not missed, "each page found, or listed by is:scan", f"neither for {missed}" if missed else "that")
