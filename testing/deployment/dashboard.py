#!/usr/bin/env python3
"""Waits until the Prometheus at this address has a number for every query of the sample dashboard."""

import json
import math
import sys
import time
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

DASHBOARD = Path(__file__).parents[2] / "docs/samples/operators/dashboard.json"


def has_a_number(query: str) -> bool:
    asked = urlencode({"query": query.replace("$__rate_interval", "5m")})
    with build_opener(ProxyHandler({})).open(f"http://{sys.argv[1]}/api/v1/query?{asked}") as reply:
        return any(math.isfinite(float(series["value"][1])) for series in json.load(reply)["data"]["result"])


for panel in json.loads(DASHBOARD.read_text())["panels"]:
    print("Waiting for", panel["title"], flush=True)
    while not all(has_a_number(target["expr"]) for target in panel["targets"]):
        time.sleep(1)
