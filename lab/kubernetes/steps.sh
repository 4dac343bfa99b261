# What the cases of cases.sh are made of.
# shellcheck shell=bash disable=SC2154

edge=relay.tidewater.dev/edge
component=app.kubernetes.io/component

cluster() { "$here/cluster.sh" "$@"; }
on() { cluster on "$@"; }
kubectl() { cluster kubectl "$@"; }
relay() { kubectl -n relay exec "$(a_controller)" -- relay "$@"; }
a_controller() { kubectl -n relay get pods -l $component=controller --field-selector spec.nodeName!=n6,status.phase=Running -o name | tail -1; } # n6 may be off
chart() { cluster helm -n relay upgrade --install --create-namespace relay /lab/chart -f /lab/values.yaml --reuse-values --timeout 180s "$@" >/dev/null; }
drain() { kubectl drain --ignore-daemonsets --timeout 120s "$@"; }

indent() { sed 's/^/  /'; }
fail() { echo "FAILED: $*" >&2 && return 1; }
fails() { if "$@" &>/dev/null; then fail "this should not have succeeded: $*"; fi; }
stderr_of() { { "$@" >/dev/null || true; } 2>&1; }
says() { grep -q -- "$1" <<<"$("${@:2}")"; }

await() { # SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	shift
	until "$@" &>/dev/null; do
		((SECONDS < deadline)) || fail "gave up waiting for: $*"
		sleep 0.5
	done
}

timed() {
	local began=${EPOCHREALTIME//[.,]/} said
	said=$("$@" 2>&1) || fail "$*: $said"
	echo "  $*: exit 0 after $(((${EPOCHREALTIME//[.,]/} - began) / 1000)) ms"
}

renew_certificate() {
	openssl req -x509 -days 7 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=chat.test -addext subjectAltName=DNS:chat.test \
		-keyout "$state/share/chat.key" -out "$state/share/chat.pem" 2>/dev/null
	kubectl create secret tls chat --cert /lab/chat.pem --key /lab/chat.key --dry-run=client -o json | kubectl apply -f - >/dev/null
}

fleet() { relay status --json | on cp jq -ce "$@"; }
spread() { fleet -r '"  connections: " + ([.gateways[] | "\(.name) \(.connections)"] | join(", "))'; }
buckets() { fleet '[.gateways[].buckets]'; }
has_its_share() { fleet --arg n "$1" '([.gateways[].buckets] | add / length) as $share | .gateways[] | select(.name == $n) | .buckets > 0.8 * $share and .handoffs == 0'; }
can_drain() { local node; for node; do relay drain --dry-run "$node" >/dev/null || return; done; }
await_removal() { await 180 says "RelayRemoved" kubectl get events --field-selector "involvedObject.name=$1"; kubectl delete events --field-selector "involvedObject.name=$1" >/dev/null; }

# settle waits until just those nodes serve, each with its share and a guard.
settle() {
	local node
	await 180 fleet --argjson n $# '(.problems // []) == [] and ([.gateways[], .fronts[] | select(.state == "serving" and .trouble == null and .listeners != 0)] | length == 2 * $n)'
	for node; do await 60 has_its_share "$node"; done
	await 60 says "^$#\$" kubectl -n relay get poddisruptionbudget/relay-guard -o jsonpath='{.status.currentHealthy}'
	kubectl -n relay rollout status --timeout 120s daemonset,deployment,statefulset >/dev/null
}

bring_back() {
	on "$1" true 2>/dev/null || cluster boot "$1"
	kubectl uncordon "$1" >/dev/null
	settle n1 n2 n3
}

restart() {
	kubectl -n relay rollout restart "$@" >/dev/null
	timed kubectl -n relay rollout status --timeout 120s "$@"
}

# start NAME COMMAND... runs a probe until "stop NAME", which fails if that does.
declare -A probes inputs
start() {
	local name=$1 input
	shift
	rm -f "$state/$name.in" && mkfifo "$state/$name.in"
	(
		for input in "${inputs[@]}"; do exec {input}>&-; done
		"$@" <"$state/$name.in" &>"$state/$name.out"
	) &
	probes[$name]=$!
	exec {input}>"$state/$name.in"
	inputs[$name]=$input
	await 60 grep -q . "$state/$name.out"
}

stop() {
	local input=${inputs[$1]} status=0
	echo >&"$input" # a node that has booted meanwhile has this pipe too, so it would not end
	exec {input}>&-
	unset "inputs[$1]"
	wait "${probes[$1]}" || status=$?
	grep -vx ready "$state/$1.out" | indent
	return $status
}

# under COMMAND... runs that while clients are checked, and with $captured, the senders too.
under() {
	start clients on client probe clients -n "${KUBE_CLIENTS:-600}"
	if [[ ${captured:-} ]]; then start senders "$state/share/bin/probe" senders "$lab"-n{1,2,3}; fi
	sleep 1
	spread
	"$@"
	sleep 2
	if [[ ${captured:-} ]]; then stop senders; fi
	spread
	stop clients
}

# finish keeps the logs of a run that has failed.
finish() {
	local logs
	if (($1 != 0)); then
		logs=$(mktemp -d "${TEST_LOGS:-/var/tmp}/relay-kube-logs-XXXXXX")
		kubectl get events,pods,nodes -A -o wide &>"$logs/cluster.txt" || true
		(cd "$state" && cp -r --parents ./*.log ./*/var/log "$logs") || true
		echo "FAILED. The logs are in $logs" >&2
	fi
	cluster down
}
