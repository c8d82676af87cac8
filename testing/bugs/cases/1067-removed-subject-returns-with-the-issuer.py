"""A person who signs in is a member of a collection. The provider's address changes, and she is added again. Later
she is removed, with exit code 0. When the earlier address returns, the roster in force has her as a member. Nobody
signs in here: a second removal shows the membership, since it succeeds only for a member. With `control` the address
does not change."""

from harness.programs import must, run
from harness.rehearsal import Rehearsal, sign_in_settings
from harness.scene import CONTROL, PORT, verdict, write

Rehearsal(10)


def member(verb):
    return run("tenant", "collection", verb, "Housing", "--subject", "subject-1")


def move_provider(offset):
    write("tenant/sign-in.toml", sign_in_settings(f"https://127.0.0.1:{PORT + offset}"))
    must(run("tenant", "sign"))
    must(run("tenant", "publish"))


must(run("tenant", "collection", "create", "Housing"))
move_provider(250)
must(member("add"))
if not CONTROL:
    move_provider(251)
    member("add")
must(member("remove"))
if not CONTROL:
    move_provider(250)
listed = must(run("tenant", "collection", "list")).out
verdict(member("remove").code != 0, "she is no member after her removal", listed)
