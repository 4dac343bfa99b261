#!/usr/bin/env bash
# Makes container images without Docker.
#
#   image.sh fill DIR             fills DIR as Relay's image: its programs, and Debian's BIRD ($BIRD, or the one that is installed)
#   image.sh add DIR PROGRAM...   adds programs and their libraries
#   image.sh pack DIR NAME FILE   writes an archive that "docker load", "ctr images import" and skopeo read
set -euo pipefail
umask 022

fill() {
	local bird=${BIRD:-/usr/sbin/bird} dir
	[[ -x $bird ]] || { echo "the image needs BIRD: apt install bird2" >&2 && return 1; }
	add "$1" "$bird"
	dir=$(realpath "$1")
	install -D -m 644 "$(dirname "$bird")/../share/doc/bird2/copyright" "$dir/usr/share/doc/bird2/copyright"
	cd "$(dirname "$0")/.."
	install -D -m 644 LICENSE "$dir/usr/share/doc/relay/copyright"
	CGO_ENABLED=0 "${GO:-go}" build -ldflags=-w -o "$dir/usr/bin/" ./server/cmd/... ./proxy/cmd/relay-edge ./kube/cmd/relay-kube
}

add() {
	local dir=$1 program library
	shift
	mkdir -p "$dir"/{usr/bin,lib64,lib,etc} && install -d -m 1777 "$dir/tmp"
	printf '%s\n' root:x:0:0::/: relay-edge:x:901:901::/: nobody:x:65534:65534::/: >"$dir/etc/passwd"
	for program; do
		install "$program" "$dir/usr/bin/"
		for library in $(ldd "$program" 2>/dev/null | grep -o '/[^ ]*' || true); do # a static one has none
			case $library in
			*/ld-linux*) install -D "$library" "$dir$library" ;;
			*) install "$library" "$dir/lib/" ;;
			esac
		done
	done
}

pack() {
	local parts
	parts=$(mktemp -d)
	tar -C "$1" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner -cf "$parts/layer.tar" .
	printf '{"architecture": "%s", "os": "linux", "config": {"Env": ["PATH=/usr/bin"], "Cmd": ["%s"]}, "rootfs": {"type": "layers", "diff_ids": ["sha256:%s"]}}' \
		"$("${GO:-go}" env GOARCH)" "${IMAGE_COMMAND:-relay}" "$(sha256sum "$parts/layer.tar" | cut -d' ' -f1)" >"$parts/config.json"
	printf '[{"Config": "config.json", "RepoTags": ["%s"], "Layers": ["layer.tar"]}]' "$2" >"$parts/manifest.json"
	tar -C "$parts" -cf "$3" manifest.json config.json layer.tar
	rm -r "$parts"
}

case ${1:-} in
fill | add | pack) "$@" ;;
*) sed -n '2,6s/^# \?//p' "$0" && exit 2 ;;
esac
