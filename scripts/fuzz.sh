#!/usr/bin/env bash
# fuzz.sh LENGTH runs every fuzzer, one to a core, for a time such as 10m or a count such as 2000x.
# Go keeps an input that fails in that package's testdata.
set -euo pipefail
cd "$(dirname "$0")/.."

git grep -E '^func Fuzz' -- '*_test.go' | sed -E 's|^(.*)/[^/]*:func (\w+).*|./\1 -fuzz=^\2$|' |
	xargs -L 1 -P "$(nproc)" sh -c 'go test "$1" "$2" -run=^$ -parallel=1 -fuzzminimizetime=500x -fuzztime="$0"' "$1"
