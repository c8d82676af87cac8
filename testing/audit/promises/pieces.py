"""Finds a commit's pieces on the servers' disks, by the formats in docs/protocol.md."""

import contextlib
import io
import itertools
from pathlib import Path


def roots_of(manifest: bytes) -> list[str]:
    """Those of the stripes that it writes."""
    take = io.BytesIO(manifest).read

    def uint() -> int:
        value = 0
        for shift in itertools.count(0, 7):
            value |= ((byte := take(1)[0]) & 127) << shift
            if byte < 128:
                break
        return value

    # The preamble and the history, the number, the parent, the roster and the checkpoint, and seven counts.
    for size in [37 + 32, 0, 32, 0, 0, 32] + [0] * 7:
        take(size) if size else uint()
    roots = []
    for _ in range(uint()):
        _stripe, is_left = uint(), uint()
        if is_left:
            _width, _digest = uint(), take(32)
            roots.append(take(32).hex())
    return roots


def holders(disks: list[Path], snapshot: int) -> list[int]:
    """The disks that have every piece of that commit. Of several tries at its number, the one that most have counts."""
    pieces = [{file.name for file in disk.glob("piece-*")} for disk in disks]
    tries: dict[str, set[str]] = {}
    for file in (file for disk in disks for file in disk.glob(f"manifest-*{snapshot}-*")):
        if file.name not in tries and file.name.split("-")[1].lstrip("0") == str(snapshot):
            with contextlib.suppress(OSError, IndexError):  # it is being written or removed
                tries[file.name] = {f"piece-{root}" for root in roots_of(file.read_bytes())}
    each = ([at for at, own in enumerate(pieces) if wanted and wanted <= own] for wanted in tries.values())
    return max(each, key=len, default=[])
