"""Somebody is put out "for good" with `tenant revoke --subject`. The library is then restored from a later export,
with the same provider. control: the revocation is repeated in the restored library."""

from harness.browser import Web
from harness.programs import do, must
from harness.rehearsal import Pilot
from harness.scene import CONTROL, WORK, need, verdict

web = Web()
pilot = Pilot(web=web)
pilot.put("ruling.txt", "Judgment for the tenant.")
do("tenant", "revoke", "--subject", "ada")
need(not web("signIn", "ada"), "the revocation did not keep her out of the first library")
print("The first library:", web("shown"))
must(pilot.admin("export", WORK + "/backup"))
pilot.close()

restored = Pilot("restored", web=web, sign=["--from", WORK + "/backup"], may_fail=True)
print("tenant sign --from:", restored.signed)
if restored.signed.code:
    verdict("revo" in restored.signed.err, "she stays out", restored.signed)
if CONTROL:
    do("tenant", "revoke", "--subject", "ada")
need(web("signIn", "ben"), web("shown"))
reads = web("signIn", "ada") and "for the tenant" in web("open", "ruling.txt", "for the tenant", 10)
verdict(not reads, "she stays out of the restored library", "she signs in and reads" if reads else "she is kept out")
