#!/usr/bin/env python3
"""Load in steps, to find a library's highest rate in one run of `lanternfold-trial`.

    steps.py trace 300x10,600x10 --documents 20000 --writes 10 --part 0/8 > part-0.trace
    steps.py report 300x10,600x10 part-*.jsonl

A step is RATExSECONDS. Writes add full-size documents under new names, so a later run finds the generated ones intact.
"""
import argparse
import json
import math
import random

PAUSE = 2  # Seconds between steps, so that one step's queue does not count against the next.
CLIENTS = 60_000


def steps(text):
    """Each step's rate, start and end."""
    found, start = [], 0
    for step in text.split(","):
        rate, seconds = map(int, step.split("x"))
        found.append((rate, start, start + seconds))
        start += seconds + PAUSE
    return found


def trace(args):
    part, parts = map(int, args.part.split("/"))
    written, prefix = [], f"step/{random.getrandbits(32):08x}"
    for rate, at, end in args.steps:
        total = rate + args.writes
        while (at := at + random.expovariate(total / parts)) < end:
            line = {"at": round(at, 6), "client": random.randrange(part, CLIENTS, parts), "op": "get"}
            if random.random() < args.writes / total:
                written.append(f"{prefix}-{len(written)}")
                line.update(op="put", name=written[-1], size=args.size)
            elif written and random.random() < 0.1:
                line.update(name=written[-1])
            else:
                line.update(name=f"doc-{random.randrange(args.documents):06}")
            print(json.dumps(line))


def percentile(waits, share):
    """In milliseconds. A refusal is an endless wait, and a percentile that falls on one is None."""
    wait = sorted(waits)[math.ceil(len(waits) * share) - 1] if waits else math.inf
    return round(wait / 1000) if wait < math.inf else None


def operations(paths):
    for path in paths:
        with open(path) as history:
            zero = json.loads(next(history))["history_v1"]["start"]
            for operation in filter(None, (json.loads(line).get("operation") for line in history)):
                succeeded = any(kind in operation["outcome"] for kind in ("read", "acknowledged"))
                yield {
                    "second": (operation["at"] - zero) / 1e6,
                    "is_get": operation["action"] == "get",
                    "wait": operation["returned"] - operation["at"] if succeeded else math.inf,
                    "lag": operation["called"] - operation["at"],
                }


def report(args):
    everything = list(operations(args.histories))
    for rate, start, end in args.steps:
        due = [operation for operation in everything if start <= operation["second"] < end]
        gets = [operation["wait"] for operation in due if operation["is_get"]]
        puts = [operation["wait"] for operation in due if not operation["is_get"]]
        line = {
            "rate": rate,
            "seconds": end - start,
            "gets": len(gets),
            "gets_refused": gets.count(math.inf),
            "p50_ms": percentile(gets, 0.5),
            "p99_ms": percentile(gets, 0.99),
            "writes": len(puts),
            "writes_refused": puts.count(math.inf),
            "put_p50_ms": percentile(puts, 0.5),
            "generator_lag_p99_ms": percentile([operation["lag"] for operation in due], 0.99),
        }
        print(json.dumps(line))


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
commands = parser.add_subparsers(required=True)
tracing, reporting = commands.add_parser("trace"), commands.add_parser("report")
for command, run in ((tracing, trace), (reporting, report)):
    command.add_argument("steps", type=steps)
    command.set_defaults(run=run)
tracing.add_argument("--documents", type=int, required=True)
tracing.add_argument("--writes", type=float, default=0)
tracing.add_argument("--size", type=int, default=256 << 10)
tracing.add_argument("--part", default="0/1")
reporting.add_argument("histories", nargs="+")
arguments = parser.parse_args()
arguments.run(arguments)
