"""etcd, with authentication, is lost and set up again, and the register is recovered as docs/register.md says.
Writes must then go on without a restart of the librarian. With `restore`, etcd comes back from its own snapshot
instead. With `control`, etcd only restarts on its own data."""

from harness.programs import end, must, until
from harness.rehearsal import ETCD, ETCD_CLUSTER, Rehearsal, etcdctl, start_etcd
from harness.scene import CONTROL, WORK, sys, text_of, verdict, write

ROOT = ["--user", "root:root-password"]


def add_users():
    for words in (
        "user add root:root-password",
        "user grant-role root root",
        "user add librarian:its-password",
        "role add library",
        "role grant-permission library --prefix readwrite lanternfold/",
        "user grant-role librarian library",
        "auth enable",
    ):
        must(etcdctl(*words.split()))


etcd = start_etcd("etcd-1")
add_users()
library = Rehearsal(servers=10, begin=False, librarian_options=["--etcd", ETCD])
settings = text_of("librarian/node.toml")
write(
    "librarian/node.toml",
    settings.replace("[etcd]\n", f'[etcd]\nuser = "librarian"\npassword_file = "{WORK}/password"\n'),
)
write("password", "its-password\n")
library.begin()

# Some use, and a restart of etcd, after which the librarian logs in again. So it does whenever its token has expired.
for number in range(120):
    library.put("ruling.txt", f"version {number}")
end(etcd)
etcd = start_etcd("etcd-1", *ROOT)
library.put("ruling.txt", "the last version before the loss")

must(etcdctl(*ROOT, "snapshot", "save", "snapshot.db"))
end(etcd)
if CONTROL:
    start_etcd("etcd-1", *ROOT)
elif "restore" in sys.argv:
    must(etcdctl("snapshot", "restore", "snapshot.db", "--data-dir", "etcd-2", *ETCD_CLUSTER))
    start_etcd("etcd-2", *ROOT)
else:
    start_etcd("etcd-2")
    add_users()
print("recover-register:", must(library.do("recover-register", "librarian")))


def put():
    return library.writer("put", write("upload", "after the recovery"), "--name", "new.txt")


done = until(put, 40)
if done.code:
    print("status:", library.admin("status"))
    print("doctor:", library.do("doctor", "librarian"))
    library.stop("librarian")
    library.start("librarian")
    print("after a restart of the librarian:", until(put))
verdict(done.code == 0, "an upload is stored within 40 s of recover-register", done)
