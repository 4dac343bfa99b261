#!/usr/bin/env python3
"""Runs bin/relay lab bench with the given flags, and ends with a short summary.

The summary has the CPU that a drain adds for each connection: what was used
while it ran, less what was used at the same point of the control's rounds.
"""
import bisect, collections, glob, json, os, subprocess, sys, threading, time

LAB, ROUND = f"cost{os.getpid()}", 10
TICK = 1 / os.sysconf("SC_CLK_TCK")
samples, marks = [], {}


def processes():
    for proc in glob.glob("/proc/[0-9]*"):
        try:
            env = open(proc + "/environ", "rb").read().decode(errors="replace").split("\0")
        except OSError:
            continue
        for mark in (v for v in env if v.startswith(f"RELAY_LAB_PROCESS={LAB}-")):
            node, role = mark.split("=")[1].split("/")
            if role in ("agent", "tidewater"):
                yield proc, ("source " if node.endswith("gw1") else "target ") + ("agent" if role == "agent" else "workers")


def sample():
    watched, used = dict(processes()), {}
    while True:
        last, totals = "cutting" in marks, collections.Counter()
        for proc, label in watched.items():
            try:
                used[proc] = sum(map(int, open(proc + "/stat").read().rpartition(")")[2].split()[11:13])) * TICK
            except (OSError, ValueError):
                pass
            totals[label] += used.get(proc, 0)
        samples.append((time.monotonic(), totals))
        if last:
            return
        time.sleep(0.05)


def at(t, label):
    i = min(max(bisect.bisect(samples, t, key=lambda s: s[0]), 1), len(samples) - 1)
    (t0, a), (t1, b) = samples[i - 1], samples[i]
    return a[label] + (b[label] - a[label]) * (t - t0) / (t1 - t0)


def follow(progress):
    for line in progress:
        sys.stderr.write(line)
        if "warming up" in line:
            threading.Thread(target=sample, daemon=True).start()
        for word in ("draining gw1", "cutting"):
            if word in line:
                marks[word] = time.monotonic()


bench = subprocess.Popen(["bin/relay", "lab", "bench", "--name", LAB, "--json", *sys.argv[1:]], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
follower = threading.Thread(target=follow, args=(bench.stderr,))
follower.start()
r = json.loads(bench.stdout.read())
follower.join()

moved, drain, control = r["clients"]["moved"], r["operation"], r["control"]
print("SUMMARY", *sys.argv[1:], "PASS" if r["passed"] else r["violations"])
print(f"drain {r['drain']['seconds']:.2f} s, {moved} moved, {r['drain']['reported']['aborted']} aborted")
for group in ("stall_moved", "stall_unmoved", "generator_lateness"):
    print(group, *(f"{k} {drain[group][k + '_ms']:.1f}/{control[group][k + '_ms']:.1f}" for k in ("p50", "p99", "max")))
began, ended, back = marks["draining gw1"], marks["cutting"], control["seconds"]
extra = {}
for label in sorted(samples[0][1]):
    usual = [at(ended - b, label) - at(began - b, label) for b in range(ROUND, int(back) + 1, ROUND) if ended - b <= began]
    extra[label] = 1e6 * (at(ended, label) - at(began, label) - sum(usual) / max(len(usual), 1)) / moved
print("us each:", ", ".join(f"{k} {v:.0f}" for k, v in extra.items()), f"; total {sum(extra.values()):.0f}")
for usage in ("control_usage", "operation_usage"):
    cores, counts = r[usage]["cpu_cores"], r[usage]["client_kernel"]
    print(usage, *(f"{k} {cores[k]:.2f}" for k in ("gateway/relay", "gateway/tidewater", "machine")), {k: n for k, n in counts.items() if n and "Time" in k})
print("peak MB", *(f"{r['operation_usage']['peak_memory_mb'][k]:.0f}" for k in ("gateway/relay", "gateway/tidewater")))
sys.exit(bench.wait())
