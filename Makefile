GO ?= go
LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
MODULES := . ./fanout ./proxy ./server ./examples ./lab
PROGRAMS := $(sort $(dir $(wildcard ./*/cmd/*/main.go ./examples/*/main.go)))

# The lab makes network namespaces, so the demo and the tests need root.
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo --preserve-env env "PATH=$(PATH)")

.PHONY: build deb rivals compare demo test test-all test-race race-datapath race-rest test-fleets test-kernels audit sim mutate lint generate check-generated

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

# Everything that needs no fleet, and then one fleet that is drained and rebooted. A few minutes.
test: build
	$(AS_ROOT) scripts/install-test-deps.sh
	$(AS_ROOT) $(GO) test -timeout 30m $$($(GO) list work | grep -vE '$(LONG)')
	$(AS_ROOT) $(GO) test ./lab/test/e2e -run EveryGatewayInTurn

test-all: test mutate test-race test-fleets

test-race: race-datapath race-rest

# Apart, since it takes minutes and leaves the host idle: CI runs it beside other work.
race-datapath:
	$(AS_ROOT) $(GO) test -race -timeout 30m ./server/internal/kernel/datapath

race-rest:
	$(AS_ROOT) $(GO) test -race -timeout 30m $$($(GO) list ./... ./fanout/... ./proxy/... ./server/... ./examples/... | grep -v /kernel/datapath$$)

# A package's time includes its wait for a lab, and every four cores run one at a time.
test-fleets: build
	$(AS_ROOT) scripts/install-test-deps.sh
	$(AS_ROOT) $(GO) test -timeout 85m $$($(GO) list work | grep -E '$(LONG)' | grep -v /kernels$$)

# Debian's Linux 6.1 and 6.12, in emulated guests. See docs/reference/kernels.md.
test-kernels:
	$(AS_ROOT) scripts/apt-install.sh busybox-static cpio dbus e2fsprogs ethtool iproute2 kmod nftables procps qemu-system-x86 systemd xz-utils
	$(AS_ROOT) $(GO) test -count 1 -timeout 85m ./lab/test/kernels

# Checks the promises from outside, in about ten minutes. See lab/audit/README.md.
audit: build
	$(GO) build -o bin/ ./lab/audit/...
	$(AS_ROOT) bin/audit $(AUDIT)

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
	$(GO) run $(LINT) run $(MODULES:=/...)

generate:
	$(AS_ROOT) scripts/apt-install.sh clang-14 llvm-14 libbpf-dev protobuf-compiler
	$(GO) build -o bin/tools/ tool
	PATH="$(CURDIR)/bin/tools:$$PATH" $(GO) generate work

check-generated: generate
	for module in $(MODULES); do $(GO) -C $$module mod tidy -diff || exit; done
	@test -z "$$(git status --porcelain)" || { git status --short; echo "generated files are stale: run make generate"; exit 1; }
