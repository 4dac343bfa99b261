"""Prints what this machine does around a warning, as a JSON line for each sample: watch.py WARNING NOTICE ADDRESS

Times are in seconds from the warning, and the rest are running totals. table.py reads them.
"""

import collections
import glob
import http.client
import json
import os
import sys
import time

LEAD, EVERY = 10, 0.2
TICK = os.sysconf("SC_CLK_TCK")
STATES = "user nice system idle disk irq softirq stolen".split()
METRICS = ("relay_connections", "relay_handoffs_", "relay_freeze_seconds_sum", "relay_freeze_seconds_count")


def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:  # the process has ended
        return ""


def programs():
    """Names each process of user space by its program and first argument."""
    found = {}
    for folder in glob.glob("/proc/[0-9]*"):
        words = read(folder + "/cmdline").split("\0")
        if words[0]:
            program = os.path.basename(words[0])
            found[folder] = f"{program} {words[1]}" if program in ("relay", "tidewater") else program
    return found


def seconds_by_program(found):
    seconds = collections.Counter()
    for folder, name in found.items():
        fields = read(folder + "/stat").rpartition(")")[2].split()
        seconds[name] += sum(map(int, fields[11:13])) / TICK
    return {name: round(s, 2) for name, s in seconds.items() if s}


def wire():
    for line in read("/proc/1/net/dev").splitlines():
        name, _, counts = line.partition(":")
        if name.strip() == "relay-wire":
            n = list(map(int, counts.split()))
            return {"bytes_in": n[0], "packets_in": n[1], "bytes_out": n[8], "packets_out": n[9]}
    return {}


def agent(address):
    link = http.client.HTTPConnection(address, 7410, timeout=1)
    try:
        link.request("GET", "/metrics")
        lines = link.getresponse().read().decode().splitlines()
    except OSError:  # this is no gateway
        return {}
    finally:
        link.close()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line.startswith(METRICS) and not line.endswith(" 0"))}


def main(warning, notice, address):
    time.sleep(max(0, warning - LEAD - 1 - time.time()))
    found = programs()
    for step in range(int((LEAD + notice) / EVERY)):
        wait = warning - LEAD + step * EVERY - time.time()
        if wait < -EVERY:
            continue
        time.sleep(max(0, wait))
        ticks = map(int, read("/proc/stat").split()[1:])
        sample = {"at": round(time.time() - warning, 3), "cpu": {state: n / TICK for state, n in zip(STATES, ticks)}}
        sample.update(programs=seconds_by_program(found), wire=wire(), agent=agent(address))
        print(json.dumps(sample, separators=(",", ":")), flush=True)


main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
