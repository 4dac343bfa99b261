# The cases of cases.sh in which something is in a drain's way, or somebody asks for what is not theirs.
# shellcheck shell=bash disable=SC2154

# signal SIGNAL HOST COMMAND sends that to the one process of the host whose command line begins so.
signal() { on "$2" kill "-$1" "$(on "$2" pgrep -f "^$3")"; }
is_empty() { fleet --arg n "$1" '[.gateways[] | select(.name == $n) | .buckets + .connections] | add // 0 | . == 0' >/dev/null || fail "$1 is drained, and has clients: $(spread)"; }
has_a_guard() { says . kubectl -n relay get pods -l $component=guard --field-selector "spec.nodeName=$1" -o name; }

# A drain hangs on an agent that is paused. The leading controller is then killed, and the next finishes it.
case_hung_drain() { under hang_drain; }
hang_drain() {
	local leader
	leader=$(kubectl -n relay get leases -o jsonpath='{.items[0].spec.holderIdentity}')
	leader=$(kubectl -n relay get pod "$leader" -o jsonpath='{.spec.nodeName}')
	signal STOP n1 'relay agent'
	fails drain n1 --timeout 3s
	signal KILL "$leader" 'relay-kube controller'
	signal CONT n1 'relay agent'
	drain_and_power_off n1
	bring_back n1
}

case_killed_guard() { under kill_guard; }
kill_guard() {
	signal KILL n2 'relay-kube guard'
	drain_and_power_off n2
	bring_back n2
}

# All three at once, with no budget to hold any back: each that exits 0 loses its power at once, and one must be left.
case_all_at_once() { under drain_all; }
drain_all() {
	local node drains=() left=0
	for node in n1 n2 n3; do
		(drain "$node" --disable-eviction --timeout 20s &>/dev/null && cluster poweroff "$node" && echo "  $node is off") &
		drains+=($!)
	done
	for node in "${drains[@]}"; do wait "$node" || left=$((left + 1)); done
	((left > 0)) || fail "the last node was let go"
	kubectl uncordon n1 n2 n3 >/dev/null
	for node in n1 n2 n3; do on "$node" true 2>/dev/null || cluster boot "$node"; done
	settle n1 n2 n3
}

case_two_at_once() { under drain_two; }
drain_two() {
	timed drain n1
	says 'disruption budget' stderr_of drain n2 --timeout 2s
	timed drain n2 --disable-eviction
	cluster poweroff n1
	cluster poweroff n2
	fails drain n3 --disable-eviction --timeout 10s
	kubectl uncordon n1 n2 n3 >/dev/null
	cluster boot n1
	bring_back n2
}

# A scheduler that is behind binds a guard to a node whose drain has already returned. The binding here stands for that.
case_late_guard() { under late_guard; }
late_guard() {
	local pod
	timed drain n1
	pod=$(kubectl -n relay get pods -l $component=guard --field-selector spec.nodeName= -o jsonpath='{.items[0].metadata.name}')
	kubectl -n relay create -f - >/dev/null <<<"{\"apiVersion\": \"v1\", \"kind\": \"Binding\", \"metadata\": {\"name\": \"$pod\"}, \"target\": {\"name\": \"n1\"}}"
	kubectl -n relay wait --for condition=Ready "pod/$pod" >/dev/null
	sleep 5 # a guard looks once a second
	is_empty n1
	cluster poweroff n1
	bring_back n1
}

# The node is drained as soon as it has a guard, as soon as it has daemons, and as soon as it is in the fleet.
case_young_node() {
	under drain_when has_a_guard n7
	under drain_when on n7 pgrep -f '^relay agent'
	under drain_when fleet '.gateways[] | select(.name == "n7" and .buckets > 0)'
}
drain_when() {
	kubectl label node n7 $edge= >/dev/null
	await 90 "$@"
	drain_and_power_off n7
	sleep 3
	cluster boot n7
	kubectl label node n7 $edge- >/dev/null
	kubectl uncordon n7 >/dev/null
	await 120 fails says ' n7 ' kubectl -n relay get pods -o wide
	settle n1 n2 n3
}

balancer() { # NAME PORT [ANNOTATION...]
	kubectl create service loadbalancer "$1" --tcp "$2:1883" --dry-run=client -o json |
		on cp jq '.spec += {loadBalancerClass: "relay.tidewater.dev/edge", externalTrafficPolicy: "Local", selector: {app: "backends"}} |
			.metadata.annotations = ({"relay.tidewater.dev/vip": "192.0.2.1"} + ($ARGS.positional | map(split("=") | {"relay.tidewater.dev/\(.[0])": .[1]}) | add))' --args "${@:3}" |
		kubectl apply -f - >/dev/null
}

# The port 10256 is kube-proxy's on every address of a node, as 22 is often sshd's.
case_bad_services() { under add_bad_services; }
add_bad_services() {
	kubectl create secret generic junk --type kubernetes.io/tls --from-literal tls.crt=x --from-literal tls.key=y &>/dev/null
	balancer no-secret 2001 tls-secret=absent
	balancer junk-secret 2002 tls-secret=junk
	balancer lines 2003 $'check-http=/\nlisten: 192.0.2.1:1883'
	balancer negative 2004 max-connections=-1
	balancer taken 10256
	kubectl wait --timeout 20s --for condition=relay.tidewater.dev/Served=false service/{no-secret,junk-secret,lines,negative} >/dev/null
	balancer good 2005
	await 20 on client probe clients -n 2 -mqtt 192.0.2.1:2005 </dev/null
	await 20 says 'port 10256' kubectl get events --field-selector involvedObject.name=taken
	restart daemonset/relay-edge
	drain_and_power_off n3
	bring_back n3
	kubectl delete secret/junk service/{no-secret,junk-secret,lines,negative,taken,good} >/dev/null
}

# n1's pod asks for n2's name and address, and so do tokens that are no node's.
case_signing() {
	local pod
	pod=$(kubectl -n relay get pods -l $component=node --field-selector spec.nodeName=n1 -o jsonpath='{.items[0].metadata.name}')
	ask_as relay-node --bound-object-kind Pod --bound-object-name "$pod"
	says 'IP Address:10.76.0.11$' signed_for
	fails says 'n2\|10.76.0.12' signed_for
	ask_as relay-node
	says Denied kubectl get csr other
	ask_as relay-store
	says Denied kubectl get csr other
	kubectl delete csr other >/dev/null
}
signed_for() { kubectl get csr other -o jsonpath='{.status.certificate}' | base64 -d | openssl x509 -noout -subject -ext subjectAltName; }
ask_as() {
	local request
	request=$(openssl req -new -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout - -subj /CN=n2 -addext subjectAltName=IP:10.76.0.12 2>/dev/null | sed -n '/BEGIN CERT/,$p' | base64 -w0)
	kubectl delete csr other --ignore-not-found >/dev/null
	kubectl --token "$(kubectl -n relay create token "$@")" create -f - >/dev/null <<-END
		{"apiVersion": "certificates.k8s.io/v1", "kind": "CertificateSigningRequest", "metadata": {"name": "other"},
		 "spec": {"signerName": "relay.tidewater.dev/fleet", "usages": ["client auth"], "request": "$request"}}
	END
	await 10 says 'Issued\|Denied' kubectl get csr other
}
