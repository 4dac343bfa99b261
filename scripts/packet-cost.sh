#!/bin/bash
# Prints what the gate and the front cost for each delivery, from a profile of the bench's control window.
# A program that is run in a loop has warm caches, and shows a fraction of that.
# It needs root, perf, "make build" and a machine that runs no other lab. Its arguments go to the bench.
set -euo pipefail
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
hertz=1999 seconds=6

bin/relay lab bench --burst=false --floor=false --round 10s --window 10s "$@" >"$dir/bench" 2>&1 &
grep -q 'a control window' <(tail -n +1 -f --pid $! --retry "$dir/bench" 2>/dev/null) || { cat "$dir/bench"; exit 1; }
sleep 3 # it warms up
perf record -q -a -g -e cpu-clock -F $hertz -o "$dir/profile" sleep $seconds
wait

grep -E '^(stolen|deliveries  |a delivery|PASS|FAIL)' "$dir/bench"
rate=$(awk '/^deliveries\/s achieved/ { print $3; exit }' "$dir/bench")
# A sample goes to the innermost program, since on a lab one packet can lead to the next.
perf script -i "$dir/profile" -F ip,sym | awk -v RS= -v each=$((hertz * seconds * rate)) '
	match($0, /_(gate_egress|gate_ingress|front_ingress)/) { ns[substr($0, RSTART + 1, RLENGTH - 1)] += 1e9 / each }
	END { printf "ns a delivery: gate out %d, gate in %d, front %d\n", ns["gate_egress"], ns["gate_ingress"], ns["front_ingress"] }'
