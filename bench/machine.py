"""What a Linux machine is, how fast it reads its memory, and what it spends its time on."""

import contextlib
import ctypes
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TICKS_PER_S, PAGE_KB = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE") // 1024
# Each core reads so much, which is more than its part of any cache.
READ_BYTES, READ_S = 128 << 20, 1.5


def processor() -> str:
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    facts = {key.strip(): value.strip() for key, _, value in (line.partition(":") for line in lines)}
    return f"{facts['model name']}, family {facts['cpu family']}, model {facts['model']}"


def read_bytes_per_s(start_at: float) -> float:
    """All cores together. `memchr` uses the widest loads that the processor has, and does not hold Python's lock."""
    memchr = ctypes.CDLL(None).memchr
    memchr.argtypes = [ctypes.c_void_p, ctypes.c_int, ctypes.c_size_t]

    def read(_: int) -> float:
        memory = mmap.mmap(-1, READ_BYTES, flags=mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):
            memory.madvise(mmap.MADV_HUGEPAGE)
        address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        ctypes.memset(address, 1, READ_BYTES)
        time.sleep(max(0, start_at - time.time()))
        began, passes = time.monotonic(), 0
        while (took := time.monotonic() - began) < READ_S:
            memchr(address, 0, READ_BYTES)
            passes += 1
        return passes * READ_BYTES / took

    cores = os.sched_getaffinity(0)
    with ThreadPoolExecutor(len(cores)) as threads:
        return sum(threads.map(read, cores))


def status_of(path: Path) -> tuple[str, float, int]:
    """A process's or a thread's name, seconds on a processor and kilobytes of memory. Nothing, once it has ended."""
    try:
        head, _, rest = path.read_text().rpartition(") ")
    except OSError:
        return "", 0, 0
    fields = rest.split()
    return head.partition("(")[2], (int(fields[11]) + int(fields[12])) / TICKS_PER_S, int(fields[21]) * PAGE_KB


def birth(pid: int) -> str:
    """Tells a process from a later one with its id."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[19]
    except OSError:
        return ""


def totals(pids: list[int], interface: str, spent: dict[Path, tuple[str, float]]) -> dict[str, float]:
    """Running totals, for the machine and for the nodes with these processes. `spent` remembers those that end."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, waiting, irq, softirq, stolen = (int(count) / TICKS_PER_S for count in ticks)
    processes = [Path(f"/proc/{pid}") for pid in pids]
    statuses = {path: status_of(path / "stat") for it in processes for path in [it, *it.glob("task/*")]}
    spent.update((path, (name, seconds)) for path, (name, seconds, _) in statuses.items() if name)
    lines = Path("/proc/net/dev").read_text().splitlines()
    traffic = next(line.split(":")[1].split() for line in lines if line.strip().startswith(f"{interface}:"))
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disks = [disk for disk in disks if Path(f"/sys/block/{disk[2]}/device").exists()]
    memory = {line.split(":")[0]: int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()}
    counts = {
        "machine_cpu_s": user + nice + system + irq + softirq,
        "nodes_cpu_s": sum(seconds for path, (_, seconds) in spent.items() if path.parent.name != "task"),
        "scan_cpu_s": sum(seconds for name, seconds in spent.values() if name == "scan"),
        "stolen_s": stolen,
        "idle_s": idle + waiting,
        "disk_s": sum(int(disk[12]) for disk in disks) / 1e3,
        "nodes_kb": sum(statuses[process][2] for process in processes),
        "machine_kb": memory["MemTotal"] - memory["MemAvailable"],
        "tcp_kb": int(Path("/proc/net/sockstat").read_text().splitlines()[1].split()[-1]) * PAGE_KB,
        "received_bytes": int(traffic[0]),
        "sent_bytes": int(traffic[8]),
    }
    return {name: round(count, 2) for name, count in counts.items()}
