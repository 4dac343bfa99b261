# A node's link, and BGP. Clients and the fleet reach each other only through the routers.
#
#   eth0 in the namespace ── relay-portN ── relay-switch ── relay-wire ── VXLAN to the others

mac() { printf '02:00:00:00:%02x:%02x' $(($1 / 256)) $(($1 % 256)); }

# lay_wire makes what all of a machine's nodes share, unless one of them has.
lay_wire() {
	local n=0 name peer
	if ip link show relay-switch &>/dev/null; then return; fi
	ip link add relay-wire mtu 1500 type vxlan id 7401 dstport 4789 nolearning
	while read -r name peer; do
		((++n))
		[[ " ${OWN[*]} " == *" $name "* ]] || printf 'fdb append %s dev relay-wire dst %s\n' "$(mac $n)" "$peer" 00:00:00:00:00:00 "$peer"
	done <"$FLEET/machines" | sort -u | bridge -batch -
	ip link add relay-switch type bridge mcast_snooping 0
	ip link set relay-switch addrgenmode none up
	ip link set relay-wire addrgenmode none master relay-switch up
}

# one_at_a_time keeps a machine's nodes from laying and removing the wire at once.
one_at_a_time() { { flock 9 && "$@"; } 9<"$FLEET/machines"; }

plug_in() {
	local source
	lay_wire
	ip netns add "$NETNS"
	inside sysctl -q net.ipv6.conf.default.accept_dad=0 # or it could find no IPv6 neighbour for two seconds
	ip link add "$PORT" type veth peer name eth0 address "$(mac "$(number "$NAME")")" netns "$NETNS"
	ip link set "$PORT" addrgenmode none up
	heal
	ip -n "$NETNS" -batch - <<-END
		link set lo up
		link set eth0 up
		addr add $ADDR/16 dev eth0
		addr add $(addr6 "$NAME")/64 dev eth0 nodad
	END
	if [ "$ROLE" = client ]; then
		for source in $(sources "$NAME"); do ip -n "$NETNS" addr add "$source" dev lo; done
	fi
	# A kernel learns 1,024 neighbours for all its namespaces together, and each question would go to every node.
	if [ -n "$(cut -d' ' -f2 "$FLEET/machines" | sort | uniq -d)" ]; then
		awk '{ at = sprintf("lladdr 02:00:00:00:%02x:%02x dev eth0", NR / 256, NR % 256)
			printf "neigh replace 198.18.%d.%d %s\nneigh replace 2001:db8:1::%d %s\n", NR / 256, NR % 256, at, NR, at }' "$FLEET/machines" | ip -n "$NETNS" -batch -
	fi
}

cut_off() { ip link set "$PORT" nomaster; }
heal() { ip link set "$PORT" master relay-switch; }

unplug() {
	ip link del "$PORT" 2>/dev/null || true
	[[ $(ip -br link) == *relay-port* ]] || for link in relay-wire relay-switch; do ip link del $link 2>/dev/null || true; done
}

# tune sets the namespace's sysctls. Each flow keeps to one of several equal routes.
tune() {
	inside sysctl -q net.ipv{4,6}.fib_multipath_hash_policy=3 net.ipv{4,6}.fib_multipath_hash_fields=0x37 net.ipv4.conf.{all,eth0}.rp_filter=0
	case $ROLE in
	gw) inside sysctl -q -p "$HERE/../../deploy/sysctl/gateway.conf" ;;
	router) inside sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.{all,eth0}.send_redirects=0 ;;
	esac
	# All are on one subnet, so a router could tell them to leave it out.
	inside sysctl -q net.ipv{4,6}.conf.{all,eth0}.accept_redirects=0
}

bird_conf() {
	[ -n "$(names router)" ] || return 0
	case $ROLE in
	front) front_conf ;;
	router) router_conf ;;
	client | gw) host_conf ;;
	esac
}

# front_conf is the one that we ship, with this fleet's addresses.
front_conf() {
	sed -e "s/^router id .*/router id $ADDR;/" -e '/^protocol bgp from upstream/d' "$HERE/../../deploy/bird/bird.conf"
	printf 'protocol bgp from upstream { neighbor %s as 65000; }\n' $(addrs router)
}

stock_conf() {
	cat <<-END
		router id $ADDR;
		protocol device {}
		protocol kernel { merge paths on; ipv4 { export where source = RTS_BGP; }; }
		protocol kernel { merge paths on; ipv6 { export where source = RTS_BGP; }; }
		protocol bfd { interface "eth0" { interval $2 ms; multiplier 3; }; }
		template bgp peer {
			local as $1; bfd on; connect delay time 1; connect retry time 2; error wait time 1, 5;
			ipv4 { import all; export $3; next hop self; };
			ipv6 { import all; export $3; next hop self; };
		}
	END
}

router_conf() {
	stock_conf 65000 100 all
	printf 'protocol bgp from peer { neighbor %s as 65001; }\n' $(addrs front)
	printf 'protocol bgp from peer { neighbor %s as 65002; ipv4 { export where bgp_path.first = 65003; }; ipv6 { export where bgp_path.first = 65003; }; }\n' $(addrs gw)
	printf 'protocol bgp from peer { neighbor %s as 65003; }\n' $(addrs client)
}

# host_conf stands in for the rest of the network, which takes a second to go round a dead router.
host_conf() {
	if [ "$ROLE" = gw ]; then
		stock_conf 65002 300 none
	else
		stock_conf 65003 300 'where source = RTS_STATIC'
		echo "protocol static { ipv4; route 198.19.$(rank "$NAME").0/24 blackhole; }"
		echo "protocol static { ipv6; route 2001:db8:2:$(rank "$NAME")::/64 blackhole; }"
	fi
	printf 'protocol bgp from peer { neighbor %s as 65000; }\n' $(addrs router)
}

# route gives a host a way out while it has none from BGP. A router says nothing of what it cannot reach.
route() {
	local router
	router=$(names router | head -1)
	if [ -z "$router" ]; then
		direct_routes | ip -n "$NETNS" -batch -
	elif [ "$ROLE" = router ]; then
		ip -n "$NETNS" -4 route add blackhole default
		ip -n "$NETNS" -6 route add blackhole default
	else
		ip -n "$NETNS" route add default via "$(addr "$router")"
		ip -n "$NETNS" route add default via "$(addr6 "$router")"
	fi
}

# direct_routes stand in for routers where there are none: client N sends by front N, and is answered directly.
direct_routes() {
	local front
	if [ "$ROLE" = client ]; then
		front=$(names front | sed -n "$((($(rank "$NAME") - 1) % $(names front | wc -l) + 1))p")
		printf 'route add default via %s\n' "$(addr "$front")" "$(addr6 "$front")"
	else
		printf 'route add default via %s\n' "$(addr backbone)" "$(addr6 backbone)" | grep -vx "route add default via \($ADDR\|$(addr6 "$NAME")\)" || true
		awk '$1 ~ /^client/ { n++; printf "route add 198.19.%d.0/24 via 198.18.%d.%d\nroute add 2001:db8:2:%d::/64 via 2001:db8:1::%d\n", n, NR / 256, NR % 256, n, NR }' "$FLEET/machines"
	fi
}
