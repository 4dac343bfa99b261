#!/bin/bash
# Tries the chart in the cluster of cluster.sh. It exits 0 only if every case passes, and no checked client notices anything.
#
#   cases.sh run CASE...    starts a cluster, installs the chart, runs the cases and removes the cluster; "all" is every case
#   cases.sh CASE...        uses a cluster that is up; begin with "install serve"
#
# n1 to n3 are the edge nodes, n4 and n5 have the backends, n4 to n6 the store and the controller, and n7 is a spare. Each case but the last leaves the fleet as it found it.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
lab=${KUBE_LAB:-kube}
state=/var/tmp/relay-kube-lab-$lab
# shellcheck source=lab/kubernetes/steps.sh
. "$here/steps.sh"
# shellcheck source=lab/kubernetes/faults.sh
. "$here/faults.sh"

all=(no_service serve control drain failed_drain shutdown rollouts upgrade lost_store lost_controller services local_backend hung_drain killed_guard two_at_once all_at_once late_guard bad_services signing young_node new_node deleted_node new_address uninstall)

case_install() {
	local overlay=()
	kubectl label nodes n1 n2 n3 $edge= >/dev/null
	kubectl taint nodes n1 n2 n3 n7 $edge:NoSchedule >/dev/null
	kubectl label nodes n4 n5 backends= >/dev/null
	if grep -q vxlan "$state/share/settings"; then
		chart
		await 60 says 'leads by overlay' kubectl -n relay get pods -l $component=node -o json
		echo "  the overlay is refused, until backends.via is nodePorts"
		overlay=(--set backends.via=nodePorts --set 'backends.networks={10.76.0.0/24}')
	fi
	timed chart "${overlay[@]}" --wait
}

case_no_service() {
	await 60 fleet '[.gateways[], .fronts[] | select(.state == "serving")] | length == 6'
	timed drain n1
	kubectl uncordon n1 >/dev/null
}

case_serve() {
	renew_certificate
	kubectl apply -f /lab/backends.yaml >/dev/null
	kubectl rollout status --timeout 120s deployment/backends >/dev/null
	kubectl wait --timeout 120s --for condition=relay.tidewater.dev/Served service/broker service/chat >/dev/null
	settle n1 n2 n3
	kubectl get services broker chat | indent
}

case_demo() {
	captured=1 under drain_and_power_off n1
}

# What the clients see with no event.
case_control() { under sleep 5; }

case_drain() {
	captured=1 under drain_and_power_off n1
	under bring_back n1
}

drain_and_power_off() {
	timed drain "$1"
	cluster poweroff "$1"
}

# With no other gateway, the drain cannot succeed, even if kubectl is told to wait for nothing.
case_failed_drain() { under refused_drain; }
refused_drain() {
	relay drain n2 n3 &>/dev/null
	fails drain n1 --timeout 15s
	await 30 says RelayDrainFailed kubectl get events --field-selector involvedObject.name=n1
	kubectl get events --field-selector involvedObject.name=n1,reason=RelayDrainFailed -o jsonpath='{.items[0].message}{"\n"}' | indent
	fails drain n1 --timeout 5s --disable-eviction --grace-period 0 --force
	relay undrain n2 n3 >/dev/null
	drain_and_power_off n1
	bring_back n1
	relay rebalance &>/dev/null
}

case_shutdown() {
	under timed cluster shutdown n2
	under bring_back n2
}

case_rollouts() {
	under restart daemonset/relay-edge
	under restart_daemons
	under restart_guards_and_controller
	under broken_upgrade
}
restart_daemons() {
	restart daemonset/relay-node
	can_drain n1 n2 n3
}
broken_upgrade() {
	chart --set 'args.agent={--no-such-flag}'
	await 60 says 'unknown flag' kubectl -n relay get pods -l $component=node -o json
	await 10 can_drain n1 n2 n3
	chart --set-json 'args.agent=[]'
	settle n1 n2 n3
}
restart_guards_and_controller() {
	local before
	before=$(buckets)
	restart deployment -l $component=guard
	restart deployment/relay-controller
	[[ $(buckets) == "$before" ]] || fail "a guard's rollout moved buckets"
}

# Every pod is replaced at once, as by a new image.
case_upgrade() { under upgrade; }
upgrade() {
	fails chart --set 'vips={192.0.2.1,192.0.2.3}'
	timed chart --set "requests.memory=$((65 + RANDOM % 30))Mi" --wait
	settle n1 n2 n3
	drain_and_power_off n3
	bring_back n3
}

case_lost_store() {
	under lose_a_member
	under lose_the_store
}
lose_a_member() {
	says ' n6 ' kubectl -n relay get pods -l $component=store -o wide
	cluster poweroff n6
	drain_and_power_off n1
	cluster boot n6
	bring_back n1
}
lose_the_store() {
	kubectl -n relay delete pods -l $component=store --now >/dev/null
	drain_and_power_off n1
	bring_back n1
}

case_lost_controller() { under lose_controller; }
lose_controller() {
	kubectl -n relay scale deployment/relay-controller --replicas 0 >/dev/null
	await 60 fails says Running kubectl -n relay get pods -l $component=controller
	fails drain n1 --timeout 5s
	kubectl -n relay scale deployment/relay-controller --replicas 2 >/dev/null
	drain_and_power_off n1
	bring_back n1
}

# No Service's mistake, and no change of endpoints, touches the clients of another, or those that are connected.
case_services() {
	under change_services
	renew_certificate
	await 10 on client probe clients -n 2 </dev/null
}
change_services() {
	local annotate=(kubectl annotate --overwrite service) pod
	kubectl create service loadbalancer late --tcp 1883 --dry-run=client -o json |
		on cp jq '.spec += {loadBalancerClass: "relay.tidewater.dev/edge", externalTrafficPolicy: "Local", loadBalancerIP: "192.0.2.1"}' | kubectl apply -f - >/dev/null
	await 10 says 'belongs to the Service default/broker' kubectl get service late -o json
	kubectl patch service late -p '{"spec": {"loadBalancerIP": null}}' >/dev/null
	await 10 says '"ip": "192.0.2.2"' kubectl get service late -o json
	"${annotate[@]}" broker relay.tidewater.dev/balance=fastest >/dev/null
	await 10 says 'balance needs' kubectl get service broker -o json

	kubectl scale deployment/backends --replicas 3 >/dev/null
	kubectl rollout status --timeout 60s deployment/backends >/dev/null
	pod=$(kubectl get pods -l app=backends --sort-by metadata.creationTimestamp -o jsonpath='{.items[2].metadata.name}')
	await 30 has_clients "$pod"
	kubectl delete service late >/dev/null
	"${annotate[@]}" broker relay.tidewater.dev/balance- >/dev/null
	kubectl wait --timeout 10s --for condition=relay.tidewater.dev/Served service/broker >/dev/null
	drain_and_power_off n2
	bring_back n2
}
has_clients() { on "$(kubectl get pod "$1" -o jsonpath='{.spec.nodeName}')" conntrack -L --reply-src "$(kubectl get pod "$1" -o jsonpath='{.status.podIP}')" | grep 'src=10\.76\.9\.'; }

case_local_backend() { under local_backends; }
local_backends() {
	local node
	for node in n3 n7; do
		kubectl run "on-$node" --image localhost/backends:lab -l app=backends --overrides "{\"spec\": {\"nodeName\": \"$node\", \"terminationGracePeriodSeconds\": 1,
			\"readinessGates\": $([[ $node == n7 ]] && echo '[{"conditionType": "never"}]' || echo '[]')}}" >/dev/null
	done
	await 30 says 'runs on the edge node n3' kubectl get service broker -o json
	await 30 says '"nodeName": "n7"' kubectl get endpointslices -o json
	kubectl label node n7 $edge= >/dev/null
	await 30 says 'it runs a backend' kubectl get events --field-selector involvedObject.name=n7
	kubectl label node n7 $edge- >/dev/null
	await 30 fails says ' n7 ' kubectl -n relay get pods -o wide
	kubectl delete pods on-n3 on-n7 >/dev/null
}

case_new_node() {
	under join n7
	under leave n7
}
join() {
	kubectl label node "$1" $edge= >/dev/null
	settle n1 n2 n3 "$1"
	await 60 has_its_share "$1"
}
leave() {
	kubectl label node "$1" $edge- >/dev/null
	await_removal "$1"
	cluster poweroff "$1"
	cluster boot "$1"
}

# Nobody drains this one.
case_deleted_node() {
	under delete_node n2
	cluster boot n2
	await 60 kubectl taint node n2 $edge:NoSchedule
	under rejoin n2
}
delete_node() {
	local as_that_node=(on "$1" relay status --config /run/relay-kube/relay.yaml --certs /run/relay-kube)
	"${as_that_node[@]}" >/dev/null
	kubectl delete node "$1" >/dev/null
	await_removal "$1"
	stderr_of "${as_that_node[@]}" | indent
	says 'bad certificate\|revoked' stderr_of "${as_that_node[@]}"
	cluster poweroff "$1"
}
rejoin() {
	kubectl label node "$1" $edge= >/dev/null
	bring_back "$1"
}

case_new_address() {
	under readdress n3 10.76.0.23
	under readdress n3 10.76.0.13
}
readdress() {
	drain_and_power_off "$1"
	cluster boot "$@"
	await 120 says "\"$2\"" relay status --json
	bring_back "$1"
}

case_uninstall() {
	timed cluster helm -n relay uninstall relay --timeout 90s
	await 90 fails says . kubectl -n relay get pods,deployments,secrets -o name
	fails says . kubectl get nodes -l relay.tidewater.dev/member -o name
}

if [[ ${1:-} == run ]]; then
	shift
	"$here/tools.sh" fetch
	[[ ! -e $state ]] || fail "a lab of that name is up, or was left behind: run '$here/cluster.sh down'"
	trap 'finish $?' EXIT
	cluster up
	if [[ $* == all ]]; then set -- install "${all[@]}"; else set -- install serve "$@"; fi
fi
[[ $# -gt 0 ]] || { sed -n '2,7s/^# \?//p' "$0" && exit 2; }
for name; do
	echo "$name"
	"case_$name"
done
echo "Passed in $SECONDS s."
