"""Says where the time of a warning went: table.py RUN LOGS...

LOGS are the nodes' folders, with what warn and watch.py left there, and 'relay lab judge' in RUN.judged.
"""

import collections
import json
import pathlib
import statistics
import sys

COMMITS = 'relay_handoffs_total{outcome="committed",reason="none"}'


def spread(values, ranks=(0.5, 0.9, 1)):
    values = sorted(values)
    return " | ".join(f"{values[min(len(values) - 1, int(rank * len(values)))]:.2f}" for rank in ranks)


class Machine:
    def __init__(self, folder, run):
        self.name = folder.name
        self.samples = [json.loads(line) for line in (folder / f"{run}.watch").read_text().splitlines() if line.endswith("}")]

    def at(self, time):
        return min(self.samples, key=lambda sample: abs(sample["at"] - time))

    def used(self, group, start, end):
        """The growth of each total in a group, for each second."""
        first, last = self.at(start), self.at(end)
        return {name: (total - first[group].get(name, 0)) / (last["at"] - first["at"]) for name, total in last[group].items()}


class Source(Machine):
    def __init__(self, folder, run):
        super().__init__(folder, run)
        status, warning, ended = (folder / f"{run}.exit").read_text().split()
        self.status, self.ended = int(status), float(ended) - float(warning)
        self.result = json.loads((folder / f"{run}.json").read_text() or "{}")
        self.counts = [(s["at"], s["agent"].get(COMMITS, 0)) for s in self.samples if s["agent"]]
        self.held = self.result.get("moved", 0) + self.result.get("remaining", 0)

    def moved(self, share):
        """When more than that share had left, going by its commits; the end, if it never had."""
        whole = self.counts[-1][1] * self.held / max(self.result.get("moved", 0), 1)
        return min(next((at for at, n in self.counts if n > share * (whole - 1)), self.ended), self.ended)


def mean_of(rows):
    total = collections.Counter()
    for row in rows:
        total.update(row)
    return ", ".join(f"{name} {n / len(rows):.2f}" for name, n in total.most_common() if n / len(rows) >= 0.01)


def phases(sources):
    results = collections.Counter()
    for s in sources:
        results.update({name: s.result.get(name, 0) for name in ("moved", "remaining", "aborted")})
    print(f"{len(sources)} warned, of which {sum(s.status == 0 for s in sources)} exited 0: {dict(results)}\n")
    print("| seconds until | half of them | 90% | the last |\n|---|--:|--:|--:|")
    for name, share in ("the first had left", 0), ("half had", 0.5), ("nine tenths had", 0.9), ("all had", 1):
        print(f"| {name} | {spread(s.moved(share) for s in sources)} |")
    print(f"| the command returned | {spread(s.ended for s in sources)} |\n")


def use(role, machines, end):
    for window, span in ("before", (-9, -1)), ("during", (0, end)):
        for group in "cpu", "programs", "wire":
            print(f"{role}, {window}, {group}: {mean_of([m.used(group, *span) for m in machines])}")
    print()


def last_ones(sources):
    ranked = sorted(sources, key=lambda s: s.ended)
    for s in ranked[:2] + ranked[len(ranked) // 2 :][:2] + ranked[-9:]:
        first, last, cpu = s.at(0), s.at(min(s.ended, s.counts[-1][0])), s.used("cpu", 0, s.ended)
        grown = {name: n - first["agent"].get(name, 0) for name, n in last["agent"].items()}
        agent = s.used("programs", 0, s.ended).get("relay agent", 0) * s.ended / s.held
        frozen, handoffs = grown.get("relay_freeze_seconds_sum", 0), grown.get("relay_freeze_seconds_count", 0)
        print(f"{s.name}: held {s.held:.0f}; first {s.moved(0):.1f}, all {s.moved(1):.1f}, returned {s.ended:.1f} s; "
              f"{handoffs:.0f} handoffs of {1000 * frozen / max(handoffs, 1):.0f} ms, {frozen / s.ended:.1f} at once; "
              f"agent {agent * 1e6:.0f} µs each; idle {cpu['idle']:.1f}, stolen {cpu['stolen']:.1f} cores; {s.result.get('aborted')} aborted")
    print()


def stalls(reports):
    print({name: sum(r[name] for r in reports) for name in ("connections", "moves_seen", "deliveries")},
          "violations:", sum(len(r["violations"]) for r in reports))
    for window in reports[0]["windows"]:
        for group in "moved", "unmoved", "busy":
            rows = [r["windows"][window]["stall_" + group] for r in reports]
            print(window, group, "; ".join(f"{name} {statistics.median(row[name] for row in rows):.0f} (most {max(row[name] for row in rows):.0f}, sum {sum(row[name] for row in rows):.0f})" for name in rows[0]))


def main(run, folders):
    sources = [Source(f, run) for f in folders if (f / f"{run}.exit").exists()]
    phases(sources)
    end = sorted(s.ended for s in sources)[int(0.9 * len(sources))]
    use("warned", sources, end)
    others = [Machine(f, run) for f in folders if (f / f"{run}.watch").exists() and not (f / f"{run}.exit").exists()]
    for role in sorted({m.name.rstrip("0123456789") for m in others}):
        use(role, [m for m in others if m.name.startswith(role)], end)
    last_ones(sources)
    reports = [json.loads((f / f"{run}.judged").read_text()) for f in folders if (f / f"{run}.judged").exists() and (f / f"{run}.judged").stat().st_size]
    if reports:
        stalls(reports)


main(sys.argv[1], [pathlib.Path(path) for path in sys.argv[2:]])
