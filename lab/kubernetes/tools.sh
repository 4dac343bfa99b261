#!/bin/bash
# Gets what cluster.sh needs. It installs nothing on the host, and starts no service.
#
#   tools.sh fetch        unpacks Debian's and conda-forge's packages in $KUBE_TOOLS, unless they are there
#   tools.sh build DIR    builds the probe and the images, and copies the chart and the manifests
set -euo pipefail
umask 022
here=$(dirname "$(realpath "$0")")
image=$here/../../scripts/image.sh
tools=${KUBE_TOOLS:-/var/tmp/relay-kube-tools}
usr=$tools/root/usr # nodes see this on top of the host's /usr

debian=(containerd runc containernetworking-plugins etcd-server iproute2 iptables nftables conntrack procps bird2 mosquitto dbus-daemon openssl jq)
conda=(kubernetes-server=1.34.3 kubernetes-client=1.34.3 kubernetes-helm)

fetch() {
	local dir name
	[[ $(cat "$tools/fetched" 2>/dev/null) != "${debian[*]} ${conda[*]}" ]] || return 0
	command -v micromamba >/dev/null || { echo "Debian has no kubelet, so it comes from conda-forge: install micromamba" >&2 && return 1; }
	"$here/../../scripts/apt-install.sh" iproute2 openssl util-linux
	mkdir -p "$tools/debs" "$usr/local/bin"
	cd "$tools/debs"
	apt-get download --print-uris "${debian[@]}" &>/dev/null || apt-get update -qq
	# shellcheck disable=SC2046 # one word for each package
	apt-get download -qq -o APT::Sandbox::User=root "${debian[@]}" $(apt-get -s --no-install-recommends install "${debian[@]}" | awk '/^Inst/ { print $2 }')
	for name in *.deb; do dpkg -x "$name" "$tools/root"; done
	for dir in bin sbin lib; do
		if [[ -d $tools/root/$dir ]]; then cp -a "$tools/root/$dir" "$usr/"; fi
	done
	for name in ip{,6}tables{,-save,-restore}; do ln -sf xtables-nft-multi "$usr/sbin/$name"; done
	micromamba create -q -y -p "$tools/conda" -c conda-forge "${conda[@]}"
	for name in kube-apiserver kube-controller-manager kube-scheduler kube-proxy kubelet kubectl helm; do
		cp -lf "$tools/conda/bin/$name" "$usr/local/bin/"
	done
	echo "${debian[*]} ${conda[*]}" >"$tools/fetched"
}

build() {
	local out=$1 root=$1/root
	local -x LD_LIBRARY_PATH
	LD_LIBRARY_PATH=$(echo "$usr"/lib/*-linux-gnu)
	mkdir -p "$out"/{bin,images}
	CGO_ENABLED=0 go build -C "$here" -ldflags=-w -o "$out/bin/" ./probe
	cp -r "$here/../../deploy/helm/relay" "$out/chart"
	cp "$here"/*.yaml "$out/"

	BIRD=$usr/sbin/bird "$image" fill "$root"
	cp "$root/usr/bin/relay" "$out/bin/"
	"$image" pack "$root" localhost/relay:lab "$out/images/relay.tar" && rm -r "$root"
	"$image" add "$root" "$out/bin/probe" "$usr/sbin/mosquitto"
	printf 'listener 1883\nallow_anonymous true\nset_tcp_nodelay true\nconnection_messages false\n' >"$root/etc/mosquitto.conf"
	IMAGE_COMMAND=probe "$image" pack "$root" localhost/backends:lab "$out/images/backends.tar" && rm -r "$root"
}

case ${1:-} in
fetch | build) "$@" ;;
*) sed -n '2,5s/^# \?//p' "$0" && exit 2 ;;
esac
