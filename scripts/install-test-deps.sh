#!/bin/sh
# Installs what the tests need besides Go.
set -eu
cd "$(dirname "$0")/.."

scripts/apt-install.sh \
	iproute2 \
	python3
