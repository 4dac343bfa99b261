#!/bin/sh
# Builds the Debian package into a directory, and prints its path.
# $VERSION names the release, and $GOARCH may be amd64 or arm64. LAB=no leaves out the lab, which only the tutorial needs.
set -eu
umask 022
out=$(realpath -m "${1:?usage: build-deb.sh DIRECTORY}")
cd "$(dirname "$0")/.."

# Without one it is the latest release and then the commit, so that apt puts any two builds in order.
release=$(sed -n '/^## [0-9]/{s/^## //p;q}' CHANGELOG.md)
: "${VERSION:=$release$(TZ=UTC git log -1 --date=format-local:%Y%m%d.%H%M%S --format=+git%cd.%h 2>/dev/null || true)}"
arch=$(go env GOARCH)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

programs=
build() {
	programs="$programs $2"
	CGO_ENABLED=0 go build -buildvcs=false -o "$root/$1" \
		-ldflags "-s -X github.com/tidewater/relay/server/internal/core/version.release=$VERSION" "$2"
}
build usr/bin/relay ./server/cmd/relay
build usr/bin/relay-store ./server/cmd/relay-store
build usr/bin/relay-proxy ./proxy/cmd/relay-proxy
build usr/bin/relay-edge ./proxy/cmd/relay-edge
build usr/lib/relay/echo ./examples/echo
if [ "${LAB:-yes}" != no ]; then
	build usr/lib/relay/relay-lab ./lab/cmd/relay-lab
	build usr/lib/relay/tidewater ./examples/tidewater
	build usr/lib/relay/numberer ./examples/adoption/after
	# relay looks for the lab beside itself, and the lab for every program beside itself.
	ln -sr "$root"/usr/bin/* "$root/usr/lib/relay"
	ln -sr "$root/usr/lib/relay/relay-lab" "$root/usr/bin"
fi

put() {
	to=$root/$1
	shift
	install -D -m 644 -t "$to" "$@"
}
for unit in deploy/systemd/*.service; do
	put usr/lib/systemd/system "$unit"
	put "usr/lib/systemd/system/${unit##*/}.d" deploy/systemd/sandbox.conf
done
put usr/lib/systemd/system deploy/systemd/relay-agent.socket
put usr/share/relay deploy/relay.yaml deploy/edge.yaml deploy/sysctl/* deploy/bird/* deploy/frr/* deploy/keepalived/* deploy/prometheus/* deploy/grafana/*
# The documents keep their folders, with the changelog beside them. A link to any other part of the repository becomes that path, as text.
manual=$root/usr/share/doc/relay
for pages in docs docs/guides docs/reference docs/design docs/lab; do
	put "usr/share/doc/relay${pages#docs}" "$pages"/*.md
done
put usr/share/doc/relay docs/*.png CHANGELOG.md
sed -i -E 's,\]\(([^):#]+[#)]),](../\1,g; s,\]\([.][.]/docs/,](,g' "$manual/CHANGELOG.md"
# relink UP PAGE... is for pages from which UP leads to the top of the repository.
relink() {
	up=$1
	shift
	sed -i -E -e "s,\]\([.][.]/([./]*CHANGELOG),](\1,g" -e "s,\[([^]]*)\]\($(echo "$up" | sed 's/[.]/[.]/g')([^)#]*)[^)]*\),\1 (\2 in the source),g" "$@"
}
relink ../ "$manual"/*.md
relink ../../ "$manual"/*/*.md
install -D -m 644 deploy/systemd/relay.sysusers "$root/usr/lib/sysusers.d/relay.conf"
install -D -m 644 deploy/systemd/relay.tmpfiles "$root/usr/lib/tmpfiles.d/relay.conf"
install -m 755 deploy/systemd/revive deploy/systemd/cutoff deploy/systemd/check-env "$root/usr/lib/relay"
install -d "$root/etc/relay"

# The programs are static, so they carry their libraries' terms.
{
	echo "Relay is under the Apache License 2.0: /usr/share/common-licenses/Apache-2.0."
	echo "Its eBPF program birth.c is under BSD-2-Clause OR GPL-2.0: /usr/share/common-licenses/GPL-2, or the following."
	cat server/internal/kernel/repair/bpf/LICENSE
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' $programs | sort -u |
		while read -r module dir; do
			printf '\n== %s\n\n' "$module"
			find "$dir" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -exec cat {} +
		done
} >"$root/usr/share/doc/relay/copyright"

size=$(du -sk "$root" | cut -f1)
install -D -m 755 -t "$root/DEBIAN" deploy/debian/postinst deploy/debian/prerm deploy/debian/postrm
sed "s/@VERSION@/$VERSION/; s/@ARCH@/$arch/; s/@SIZE@/$size/" deploy/debian/control >"$root/DEBIAN/control"

mkdir -p "$out"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out/relay_${VERSION}_$arch.deb" >&2
echo "$out/relay_${VERSION}_$arch.deb"
