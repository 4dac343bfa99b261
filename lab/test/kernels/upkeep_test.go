package kernels

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// crashInShutdown kills the agent as the drain is about to begin, and then the one that replaces it.
const crashInShutdown = `cat >/etc/crash <<'END'
pid() { systemctl show --value --property MainPID relay-agent; }
first=$(pid)
kill -KILL "$first"
for _ in $(seq 100); do
	[ "$(pid)" != 0 ] && [ "$(pid)" != "$first" ] && kill -KILL "$(pid)" && break
	sleep 0.2
done
END
mkdir -p /etc/systemd/system/relay-drain.service.d
printf '[Service]\nExecStop=\nExecStop=-+/bin/sh /etc/crash\nExecStop=/usr/bin/relay host drain\n' >/etc/systemd/system/relay-drain.service.d/crash.conf
systemctl daemon-reload
`

// dropByDefault follows docs/reference/hosts.md. No client's connection has been tracked.
const dropByDefault = `nft -f - <<END
flush ruleset
table inet filter {
	chain input {
		type filter hook input priority filter; policy drop
		ct state untracked accept
		ip daddr != 192.0.2.1 accept
		meta l4proto icmpv6 accept
		ct state established,related accept
	}
}
END
`

const restartAndKillTheAgent = `for stop in restart 'kill --signal KILL'; do
	was=$(stat -c %y /run/relay/agent.sock)
	systemctl $stop relay-agent
	while now=$(stat -c %y /run/relay/agent.sock || :); [ "${now:-$was}" = "$was" ]; do sleep 0.2; done
done
`

// TestUpkeepUnderSystemd has every connection on a guest, while its operator does their worst.
func TestUpkeepUnderSystemd(t *testing.T) {
	t.Parallel()
	u := &upgrade{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 2, EchoOnly: true}), t: t}
	u.MustRelay("drain", inGuest)
	u.guest = replaceWithGuest(t, u.Fleet, inGuest, fetch(t, oldest))
	u.guest.run(asNobody)
	u.awaitGuest("drained")
	u.MustRelay("undrain", inGuest)
	u.awaitGuest("serving")
	u.MustRelay("drain", onHostKernel)
	u.connect()
	u.wantInGuest(u.connections())

	t.Log("seeing that the unit's sandbox lets the agent guard binds")
	u.guest.run("cd /sys/fs/bpf/relay/gate; ls before_bind4 before_bind6 after_bind4 after_bind6")

	t.Log("and take iptables' lock, without which it would hold a table instead")
	u.guest.run("test $(stat -c %G /run/xtables.lock) = relay && ! nft list tables | grep relay-held")

	t.Log("restarting the agent under a worker that waits for its successor")
	u.keptInputOutlasts(restartAndKillTheAgent)
	u.awaitGuest("serving")

	t.Log("removing the package from the last gateway")
	if said := u.guest.run("! dpkg --no-triggers --remove relay"); !strings.Contains(said, "relay: not removed") {
		t.Fatal(said)
	}
	u.check()

	t.Log("flushing the ruleset with no agent")
	u.guest.run("systemctl stop relay-agent\n" + dropByDefault)
	u.connect()
	u.check()
	u.guest.run("systemctl start relay-agent")

	t.Log("seeing that a daemon can tell that the drain's unit is active")
	u.guest.run("test -d /run/relay-drain")

	t.Log("rebooting, with an agent that crashes and a mistake in its file")
	u.MustRelay("undrain", onHostKernel)
	u.awaitGuest("serving")
	u.guest.run("echo 'stoer: [' >>/etc/relay/relay.yaml\n" + crashInShutdown)
	u.guest.reboot()
	u.check()
	for _, c := range u.clients {
		for _, w := range c.waiting {
			w.finish()
		}
	}
}
