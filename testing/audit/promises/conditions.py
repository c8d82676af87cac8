"""Writers who replace or delete only what they have seen, or add a name only if it is free."""

from functools import partial
from typing import Any

from clients import Load
from common import MEMBERS, together

EDITED = ["edited-0", "edited-1", f"{MEMBERS}:edited-0"]
CLAIMED = 100  # names, which are taken in turn


def add_editors(load: Load, pace: float) -> None:
    def put(device: Any, name: str, **condition: Any) -> dict[str, Any]:
        return load.put(device, name, load.lots.randint(16, 2000), **condition)

    def edit(device: Any, name: str, saves_first: bool) -> None:
        """Its condition is what it has just read, or its own last write."""
        basis = put(device, name) if saves_first else load.get(device, name)
        if basis["outcome"] != "ok":
            return
        if load.lots.random() < 0.15:
            load.call(device, "delete", name, basis=basis)
        else:
            put(device, name, basis=basis)

    def compete() -> None:
        name, devices = load.lots.choice(EDITED), load.lots.sample(load.rooms + load.scripts, 2)
        if load.lots.random() < 0.2:
            name = f"claimed-{next(load.serial) % CLAIMED}"
            together(partial(put, room, name, if_free=True) for room in load.rooms[:2])
        else:
            saves_first = load.lots.random() < 0.5
            together(partial(edit, device, name, saves_first) for device in devices)

    load.repeat("writers", pace, compete)
