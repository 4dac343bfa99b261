# What every machine knows of the fleet in $FLEET. The node on line N of its list is a network namespace
# with the Nth address of 198.18.0.0/16, on one subnet that VXLAN lays over the machines' own. A machine may have several.
: "${FLEET:?name the directory that prepare made}"
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
VIP4=203.0.113.1 VIP6=2001:db8::1

names() { awk -v role="^($1)" '$1 ~ role { print $1 }' "$FLEET/machines"; }
number() { awk -v name="$1" '$1 == name { print NR }' "$FLEET/machines"; }
rank() { names "${1%%[0-9]*}" | awk -v name="$1" '$1 == name { print NR }'; } # among those of its role
members() { awk -v role="^($1)" '$1 ~ role { printf "%s=198.18.%d.%d\n", $1, NR / 256, NR % 256 }' "$FLEET/machines"; }
addrs() { members "$1" | cut -d= -f2; }
addr() { addrs "$1\$"; }
addr6() { echo "2001:db8:1::$(number "$1")"; }
sources() { local n; n=$(rank "$1"); for i in $(seq "${FLEET_SOURCES:-4}"); do echo "198.19.$n.$i" "2001:db8:2:$n::$i"; done; }

# identify finds this machine's nodes in the list, by its own addresses. If there are several,
# and $FLEET_NODE does not choose, it runs the script for all of them at once, and exits.
identify() {
	local name pid pids=() status=0
	mapfile -t OWN < <(awk 'NR == FNR { own[$1] = 1; next } $2 in own { print $1 }' <(ip -br addr | tr -s ' /' '\n') "$FLEET/machines")
	[ ${#OWN[@]} -gt 0 ] || { echo "none of this machine's addresses is in $FLEET/machines" >&2; exit 1; }
	if [ -z "${FLEET_NODE:-}" ] && [ ${#OWN[@]} -gt 1 ]; then
		for name in "${OWN[@]}"; do
			FLEET_NODE=$name "$0" "$@" &
			pids+=($!)
		done
		for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
		exit $status
	fi
	NAME=${FLEET_NODE:-${OWN[0]}}
	[[ " ${OWN[*]} " == *" $NAME "* ]] || { echo "$NAME is not on this machine, which has ${OWN[*]}" >&2; exit 1; }
	ROLE=${NAME%%[0-9]*} ADDR=$(addr "$NAME") PORT=relay-port$(number "$NAME") ZONE=zone$((($(rank "$NAME") - 1) % 3 + 1))
	NETNS=relay-machine-$NAME RUN=/run/relay-machine-$NAME
	LOGS=${FLEET_LOGS:-$FLEET/logs}/$NAME DISK=${FLEET_DISK:-$FLEET/disks}/$NAME
	mkdir -p "$LOGS" "$DISK"
	RELAY_STORE=$(addrs store | paste -sd,)
	RELAY_LOG_SECRET=$(<"$FLEET/log-secret")
	export RELAY_LOG_SECRET RELAY_STORE RELAY_CERTS=$FLEET/certs/$NAME RELAY_CONFIG=/dev/null RELAY_AGENT=$RUN/agent.sock
}

inside() { ip netns exec "$NETNS" "$@"; }
has_power() { [ -e "/run/netns/$NETNS" ]; }

# scrape prints the metrics of this node's daemon.
scrape() {
	local curl=(inside curl -s -m 5 --noproxy '*')
	case $ROLE in
	gw) "${curl[@]}" "$ADDR:7410/metrics" ;;
	front) "${curl[@]}" "$ADDR:7411/metrics" ;;
	store) "${curl[@]}" --http1.1 --cacert "$RELAY_CERTS/ca.pem" --cert "$RELAY_CERTS/cert.pem" --key "$RELAY_CERTS/key.pem" "https://$ADDR:2379/metrics" ;;
	esac
}
scrape_at() { sleep_until "$1" && scrape >"$LOGS/$2" 2>/dev/null || true; }

note() { echo "$(date +%s.%3N) $NAME $*" >>"$LOGS/events"; }
now() { date +%s; }
sleep_until() { sleep "$(awk -v then="$1" -v now="$(date +%s.%N)" 'BEGIN { printf "%.3f", (then > now ? then - now : 0) }')"; }
