"""A scenario in which the text is indexed and searched while nodes fail, as docs/search.md says."""
import itertools
import json
import random
import threading
from time import sleep

from faults import SETTLE, loaded, shuffled
from record import EXITS, Command, Script, now, together
from undoing import Admin, six_at_a_time


def new_word():
    """It has no vowel, so stemming leaves it alone."""
    return "".join(random.choices("bcfghjkmnpqrtvwxz", k=12))


def search(record, device, word, must, may=()):
    line = {"op": "get", "client": device.name, "name": word, "must": list(must), "may": list(may), "start": now()}
    if isinstance(device, Script):
        line.update(device.send(op="search", name=word))
    else:
        ran = device.run("search", "--text", word, "--json")
        line.update(outcome=EXITS.get(ran.returncode, f"exit {ran.returncode}"), message=ran.stderr[-300:])
        if not ran.returncode:
            line["found"] = [one["name"] for one in json.loads(ran.stdout)["documents"]]
    return record.add(**line, end=now())


def searching(record, folder):
    """Each document has a word of its own. A second indexer is killed over and over. At the end a seventh server goes."""
    with loaded(record, folder) as (library, load):
        admin, rival = (Admin(name, library.profile.with_name("admin.toml"), folder) for name in ("indexer", "rival"))
        devices = [Command("searcher", library.profile, folder), Command("other-searcher", library.profile, folder),
                   Script("typescript-searching", library.profile, folder), Script("typescript-searching-following", library.profile, folder, True)]
        locks, serial, enough = {device: threading.Lock() for device in devices}, itertools.count(), threading.Event()

        def ask(word, must, may=(), device=None):
            with locks[device := device or random.choice(devices)]:  # a script has one listing
                search(record, device, word, must, may)

        def put(name, word):
            return record.call(load.rooms[0], "put", name, f"The tenant appealed, and the {word} was upheld.\n".encode())["outcome"] == "ok"

        def index():
            ran = admin.run("index")
            record.claim("`index` works with 6 down, and beside another", ran.returncode == 0, f"{ran.returncode} {ran.stderr[-300:]}")
            return ran.returncode == 0

        def change(_):
            names, old, new = [f"text/{next(serial)}.txt" for _ in range(3)], new_word(), new_word()
            if not (all(together(*(lambda name=name: put(name, old) for name in names))) and index()):
                return
            ask(old, names)
            if not (put(names[0], new) and record.call(load.rooms[1], "delete", names[1])["outcome"] == "ok"):
                return
            ask(old, names[2:], may=names[:1])
            if index():
                together(lambda: ask(old, names[2:]), lambda: ask(new, names[:1]))

        lasting = {new_word(): f"text/lasting-{i}.txt" for i in range(6)}
        together(*(lambda word=word: put(lasting[word], word) for word in lasting))
        index()

        def ask_again(device):
            word = random.choice([*lasting, new_word()])
            ask(word, [lasting[word]] if word in lasting else [], device=device)

        for device in devices:
            load.repeat(ask_again, device, 0.7)
        known = len(load.threads)
        load.repeat(change, None, 0.2, until=enough)
        load.repeat(lambda _: rival.interrupt(random.uniform(0.2, 3), "index", "--rebuild"), None, 3, until=enough)
        changers = load.threads[known:]
        six_at_a_time(library, 12)
        enough.set()
        for thread in changers:
            thread.join()
        seven = shuffled()[:7]
        library.pause(servers=seven)
        sleep(8)
        library.resume(servers=seven)
        sleep(SETTLE)
