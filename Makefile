GO ?= go
LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
MODULES := . ./fanout ./proxy ./server ./examples ./lab
PROGRAMS := $(sort $(dir $(wildcard ./*/cmd/*/main.go ./examples/*/main.go)))

# The lab makes network namespaces, so the demo and the tests need root.
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo --preserve-env env "PATH=$(PATH)")

.PHONY: check check-mutations check-ebpf build deb rivals compare demo test test-deps test-units test-one-fleet test-all test-race test-fleets test-hurried-fleets test-quiet-fleets test-busy-fleets
.PHONY: test-kernels kernel-deps test-kernel-suites test-kernel-fleets test-oldest-go compile-tests test-timed audit fuzz sim mutate lint generate-deps generate check-generated

build:
	CGO_ENABLED=0 $(GO) build -o bin/ $(PROGRAMS)
	CGO_ENABLED=0 $(GO) build -tags skew -o bin/skew/ ./server/cmd/relay

# make deb VERSION=0.1.0; without one, the latest release and the commit name it.
deb:
	GOFLAGS=-trimpath scripts/build-deb.sh bin

# The build that the bench compares Relay with. It is not for use.
rivals: build
	CGO_ENABLED=0 $(GO) build -tags drop -o bin/drop/ ./server/cmd/... ./lab/cmd/relay-lab ./examples/echo ./examples/tidewater && \
		CGO_ENABLED=0 $(GO) build -tags drop,skew -o bin/drop/skew/ ./server/cmd/relay

# About ten minutes on 32 cores. For fewer: make compare BENCH='--connections 4000'
compare: rivals
	$(AS_ROOT) bin/relay lab bench --compare --report bin/report --summary $(BENCH)

demo: build
	$(AS_ROOT) bin/relay lab demo

# The suites that start many fleets.
LONG := /lab(/test/.*|/bench)?$$
# Those of them that load their fleets, and judge stalls.
BUSY := /lab/(bench|test/chaos|test/scale)$$
# Tests that race a clock which they cannot stop: a SYN cookie's 10 s, or a capture's ring. No other labs run beside them.
HURRIED := ^Test(ALatecomerHasOneGateway|AHandshakeThatAFloodPushedOut|AGatewayWithAFullLink|AQueueThatIgnoresPriorities)

# What to run before a merge: about five minutes on 32 cores. It goes on after a failure.
check: build test-deps kernel-deps
	$(MAKE) --no-print-directory -k -j -O lint check-mutations check-ebpf test-units

check-mutations:
	$(GO) run ./lab/sim/mutate -check

check-ebpf: kernel-deps
	$(AS_ROOT) $(GO) test -count 1 ./lab/test/kernels -run '^TestTheProgramsLoadOnTheOldestKernel$$'

# Everything that needs no fleet, and beside it one fleet that is drained and rebooted.
test: build test-deps
	$(MAKE) --no-print-directory -j$(if $(filter 1 2 3,$(shell nproc)),1,2) test-units test-one-fleet

test-deps:
	$(AS_ROOT) scripts/install-test-deps.sh

test-units:
	$(AS_ROOT) $(GO) test -timeout 30m $$($(GO) list work | grep -vE '$(LONG)')

test-one-fleet:
	$(AS_ROOT) $(GO) test -count 1 ./lab/test/e2e -run EveryGatewayInTurn

test-all: test mutate test-race test-oldest-go test-fleets

test-race:
	$(AS_ROOT) $(GO) test -race -timeout 30m ./... ./fanout/... ./proxy/... ./server/... ./examples/...

test-oldest-go:
	$(AS_ROOT) $(GO) test -count 1 -timeout 30m ./lab/test/oldest

# Fills the build cache, so that no compiler runs beside a test that judges time.
compile-tests:
	$(GO) test -exec true work >/dev/null
	for tags in sabotage sabotage,skew drop drop,skew; do CGO_ENABLED=0 $(GO) build -tags $$tags $(PROGRAMS) || exit; done

test-fleets: test-hurried-fleets test-quiet-fleets test-busy-fleets

# A package's time includes its wait for a lab: see lab/labtest/slot.go. Go's cache of results would miss a change to the programs in bin/
TEST_FLEETS := $(AS_ROOT) $(GO) test -count 1 -timeout 6h -exec '"$(CURDIR)/scripts/own-share.sh"'

QUIET := $$($(GO) list work | grep -E '$(LONG)' | grep -vE '$(BUSY)|/(kernels|oldest|timed)$$')

test-hurried-fleets: build test-deps
	$(TEST_FLEETS) $(QUIET) -parallel 2 -run '$(HURRIED)'

test-quiet-fleets: build test-deps
	$(TEST_FLEETS) $(QUIET) -skip '$(HURRIED)'

test-busy-fleets: build test-deps
	$(TEST_FLEETS) $$($(GO) list work | grep -E '$(BUSY)')

# The promises about time, from inside and outside. Nothing else may run on the machine.
test-timed: build test-deps
	$(TEST_FLEETS) ./lab/test/timed
	$(MAKE) --no-print-directory audit AUDIT='-parallel 2 -run "^(patching|agent-crashes)\z"'

# Debian's Linux 6.1 and 6.12, in emulated guests. See docs/reference/kernels.md.
test-kernels: test-kernel-suites test-kernel-fleets

kernel-deps:
	$(AS_ROOT) scripts/apt-install.sh busybox-static cpio dbus e2fsprogs ethtool iproute2 kmod nftables procps qemu-system-x86 systemd xz-utils

test-kernel-suites: kernel-deps
	$(AS_ROOT) $(GO) test -count 1 -timeout 6h ./lab/test/kernels -run '^TestSuites$$'

test-kernel-fleets: kernel-deps
	$(AS_ROOT) $(GO) test -count 1 -timeout 85m ./lab/test/kernels -skip '^TestSuites$$'

# Checks the promises from outside, in about 20 minutes. See lab/audit/README.md.
audit: build
	$(GO) build -o bin/ ./lab/audit/...
	$(AS_ROOT) bin/audit $(AUDIT)

# For each fuzzer, a time or a count of inputs, such as 3000x. Go kills its workers, which would leave their mounts.
FUZZ ?= 10m
fuzz:
	$(AS_ROOT) unshare --mount scripts/fuzz.sh $(FUZZ)

# A short run measures coverage, because counting would slow the long one.
SCHEDULES ?= 1000000
sim:
	$(GO) test ./lab/sim -count 1 -run TestSchedules -schedules 20000 -coverpkg ./server/internal/core/handoff,./server/internal/core/failover
	$(GO) test ./lab/sim -count 1 -timeout 0 -v -schedules $(SCHEDULES)

# Removes each safety condition of the core in turn. See docs/lab/simulation.md.
# It has no deadlines, so it takes only the time that nothing else wants.
mutate:
	$(if $(shell command -v chrt),chrt --idle 0) $(GO) run ./lab/sim/mutate $(MUTATE)

lint:
	$(GO) run $(LINT) run --allow-parallel-runners $(MODULES:=/...)

generate-deps:
	$(AS_ROOT) scripts/apt-install.sh clang-14 llvm-14 libbpf-dev protobuf-compiler

generate: generate-deps
	$(GO) build -o bin/tools/ tool
	PATH="$(CURDIR)/bin/tools:$$PATH" $(GO) generate work

check-generated: generate
	for module in $(MODULES); do $(GO) -C $$module mod tidy -diff || exit; done
	@test -z "$$(git status --porcelain)" || { git status --short; echo "generated files are stale: run make generate"; exit 1; }
