#!/usr/bin/env python3
"""Runs the bench on three stores, and adds what the commit cost.

    commit-bench.py RELAY none|kill|pause [BENCH FLAGS]

kill and pause strike the store's leader a second into the drain, for the rest of the run.
"""
import json, os, re, subprocess, sys, tempfile, threading

relay, fault, flags = sys.argv[1], sys.argv[2], sys.argv[3:]
report = tempfile.TemporaryFile()
bench = subprocess.Popen([relay, "lab", "bench", "--stores", "3", "--json", *flags], text=True,
                         stdout=report, stderr=subprocess.PIPE, env={**os.environ, "RELAY_LOG": "debug"})


def lab_command(*args):
    return subprocess.run([relay, "lab", *args], env={**os.environ, "RELAY_LAB": lab}, capture_output=True, text=True).stdout


def scrape(store):
    text = lab_command("exec", "backbone", "--", "curl", "-skm2", "--http1.1", "--cert", f"{home}/operator/cert.pem",
                       "--key", f"{home}/operator/key.pem", f"https://198.18.2.{store}:2379/metrics")
    return {k: float(v) for k, v in re.findall(r"^etcd_(\w+) (\S+)$", text, re.M)}


def milliseconds(duration):
    number, unit = re.fullmatch(r"([\d.]+)(\D+)", duration).groups()
    return float(number) * {"s": 1e3, "ms": 1, "µs": 1e-3}[unit]


def spread(pattern):
    times = sorted(map(milliseconds, re.findall(pattern, decisions)))
    ranks = [f"{times[(len(times) * p + 99) // 100 - 1]:.1f}" for p in (50, 90, 99, 100) if times]
    return f"n {len(times)}, p50/p90/p99/max {'/'.join(ranks)} ms"


before = after = decisions = None
for line in bench.stderr:
    if named := re.search(r"starting lab (\S+):", line):
        lab = named[1]
        home = f"/run/relay/lab/{lab}"
    elif "warming up" in line:
        leader = next(s for s in (1, 2, 3) if scrape(s)["server_is_leader"])
        follower = leader % 3 + 1
        before = scrape(follower)  # an idle fleet writes next to nothing
        log = open(f"{home}/nodes/gw1/log/agent.log")
    elif "] draining gw1" in line:
        log.read()
        if fault != "none":
            threading.Timer(1, lab_command, ["fault", fault, f"store{leader}"]).start()
    elif before and not after and ("cutting the power" in line or "traffic goes on" in line):
        decisions, after = log.read(), scrape(follower)
    last = line
bench.wait()
report.seek(0)
r = json.loads(report.read() or sys.exit(last))


def grew(name):
    return after[name] - before[name]


print("PASS" if r["passed"] else "FAIL", "seed", r["options"]["workload"]["seed"],
      "fault", fault, f"drain {r['drain']['seconds']:.2f} s", r["drain"]["reported"])
for group in "stall_moved", "stall_unmoved":
    for window in "operation", "control":
        print(group, window, *(f"{k} {v:g}" for k, v in r[window][group].items()))
print("freeze", spread(r"outcome=committed .*frozen=(\S+)"))
print("of which in the store", spread(r"the store decided.* took=(\S+)"))
print(f"store writes {grew('debugging_mvcc_current_revision'):.0f}, fsyncs {grew('disk_wal_fsync_duration_seconds_count'):.0f}",
      f"of {1e3 * grew('disk_wal_fsync_duration_seconds_sum') / grew('disk_wal_fsync_duration_seconds_count'):.2f} ms,",
      f"elections {grew('server_leader_changes_seen_total'):.0f}")
print("cores", *(f"{k} {r['control_usage']['cpu_cores'][k]:.2f}>{v:.2f}" for k, v in r["operation_usage"]["cpu_cores"].items() if k.startswith(("machine", "store"))))
print("clients", *(f"{k} {v['count'] if isinstance(v, dict) else v}" for k, v in r["clients"].items()))
print("timeouts", *(r[u]["client_kernel"].get(k) for u in ("control_usage", "operation_usage") for k in r[u]["client_kernel"] if "TCPTimeouts" in k), str(r["violations"])[:400])
sys.exit(bench.returncode)
