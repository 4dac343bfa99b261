#!/bin/sh
# Installs what the tests need besides Go.
set -eu
cd "$(dirname "$0")/.."

scripts/apt-install.sh \
	bird2 \
	chromium \
	curl \
	clang-14 \
	e2fsprogs \
	ethtool \
	frr \
	gnutls-bin \
	iproute2 \
	iptables \
	keepalived \
	libbpf-dev \
	mosquitto \
	nftables \
	openssl \
	procps \
	prometheus \
	pushpin \
	python3 \
	systemd \
	util-linux

# As relay-agent.service does. They may be built in.
modprobe -a ip_tables ip6_tables 2>/dev/null || true

# Node's own packages include npm, and conflict with Debian's.
command -v npm >/dev/null || scripts/apt-install.sh nodejs npm
cd lab/test/interop/clients
npm ls --silent >/dev/null 2>&1 || npm ci --no-audit --no-fund --ignore-scripts
