GO ?= go
LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
PROGRAMS := $(sort $(dir $(wildcard ./cmd/*/main.go ./examples/*/main.go)))

# The lab makes network namespaces, so the demo and the tests need root.
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo --preserve-env env "PATH=$(PATH)")

.PHONY: build demo test sim lint generate check-generated

build:
	CGO_ENABLED=0 $(GO) build -o bin/ $(PROGRAMS)

demo: build
	$(AS_ROOT) bin/relay lab demo

test: build
	$(AS_ROOT) scripts/install-test-deps.sh
	$(AS_ROOT) $(GO) test -timeout 30m ./...

# A short run measures coverage, because counting would slow the long one.
SCHEDULES ?= 1000000
sim:
	$(GO) test ./internal/sim -count 1 -run TestSchedules -schedules 20000 -coverpkg ./internal/handoff
	$(GO) test ./internal/sim -count 1 -timeout 0 -v -schedules $(SCHEDULES)

lint:
	$(GO) run $(LINT) run

generate:
	$(AS_ROOT) scripts/apt-install.sh clang-14 llvm-14 libbpf-dev protobuf-compiler
	$(GO) build -o bin/tools/ tool
	PATH="$(CURDIR)/bin/tools:$$PATH" $(GO) generate ./...

check-generated: generate
	$(GO) mod tidy -diff
	@test -z "$$(git status --porcelain)" || { git status --short; echo "generated files are stale: run make generate"; exit 1; }
