"""Another program fills the librarians' etcd, so that no write can be made. `status` calls them all ready, and exits with 0, until
a write has failed. It must also see that etcd has room again. control: etcd has room, and `status` must exit with 0."""

from harness.programs import end, must, until
from harness.rehearsal import Pilot, etcdctl, start_etcd
from harness.scene import CONTROL, need, verdict, wait_for

pilot = Pilot()
pilot.put("ruling.txt", "Dismissed.")
if not CONTROL:
    end(pilot._etcd)
    etcd = start_etcd(options=("--quota-backend-bytes", 200_000))
    must(until(lambda: pilot.admin("status"), 60))
    wait_for(lambda: etcdctl("put", "filler", "x" * 60_000).code, 60, 0.1)
    need("NOSPACE" in etcdctl("alarm", "list").out, "etcd is not full")
    is_told = wait_for(lambda: (done := pilot.admin("status")).code == 4 and "etcd" in done.err, 40, 1)
    if not is_told:
        verdict(False, "an outage", pilot.admin("status"))
    end(etcd)
    start_etcd()
    must(until(lambda: etcdctl("alarm", "disarm")))
status = until(lambda: pilot.admin("status"), 60)
verdict(status.code == 0, "no outage while etcd has room", status)
