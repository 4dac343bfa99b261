#!/bin/sh
# Stands in for relay on a lab. It starts a daemon as another user, with only the
# capabilities in the file beside it, having done what tmpfiles.d and udev would.
set -eu
here=${0%/*}
[ -f "$here/$1.capabilities" ] || exec "$here/real" "$@"
if [ "$1" = agent ] && [ -z "${OWN_MOUNTS-}" ]; then
	OWN_MOUNTS=yes exec unshare --mount sh -c 'mount -t tmpfs tmpfs /dev/net && mknod -m 666 /dev/net/tun c 10 200 && exec "$0" "$@"' "$0" "$@"
fi

user=40002
[ -z "${RELAY_STATE_DIR-}" ] || chown $user "${RELAY_STATE_DIR%/*}"
flag=
for word; do
	case $flag in
	--certs | --data-dir) chown -R $user "$word" ;;
	--run-dir) chown $user "$word" ;;
	--socket)
		chown $user "${word%/*}"
		export XTABLES_LOCKFILE="${word%/*}/xtables.lock"
		;;
	--pin-dir)
		# Only root can follow the lab's link to it.
		exec 4<"$word"
		set -- "$@" --pin-dir /proc/self/fd/4
		;;
	esac
	flag=$word
done
if [ -n "${RELAY_CGROUP-}" ]; then
	# So it is with this link.
	exec 5<"$RELAY_CGROUP"
	export RELAY_CGROUP=/proc/self/fd/5
fi
capabilities=$(cat "$here/$1.capabilities")
exec setpriv --reuid $user --regid $user --clear-groups --no-new-privs \
	--bounding-set "$capabilities" --inh-caps "$capabilities" --ambient-caps "$capabilities" "$here/real" "$@"
