package kernels

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/guest"
	"github.com/tidewater/relay/server/lab/labtest"
)

// A gateway is a guest in the place of one of the lab's.
type gateway struct {
	guest.Guest
	t *testing.T
}

// networkUnit takes the link down as it stops, so a drain that came later would fail.
const networkUnit = `[Unit]
Wants=network.target
Before=network.target network-online.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=ip -batch /etc/network.batch
ExecStop=ip link set eth0 down
[Install]
WantedBy=multi-user.target
`

// install is what docs/guides/install.md says to do on a gateway.
const install = `cd ` + guest.SharedDir + `
cp network.batch /etc
cp network.service /etc/systemd/system
systemctl enable --now network.service

dpkg --no-triggers --install relay_*.deb
install -o relay -m 600 -t /etc/relay certs/*.pem
cp relay.yaml /etc/relay
cp /usr/share/relay/gateway.conf /etc/sysctl.d/60-relay.conf
systemctl restart systemd-sysctl
systemctl enable --now relay-agent relay-echo@1 relay-echo@2
`

// asNobody is needed since a connection moves only to the user that it had, and the lab's workers are nobody.
const asNobody = `systemctl stop relay-echo@1 relay-echo@2
mkdir -p /etc/systemd/system/relay-echo@.service.d
printf '[Service]\nUser=nobody\nGroup=nogroup\n' >/etc/systemd/system/relay-echo@.service.d/user.conf
echo '  port-user: [7000=nobody]' >>/etc/relay/relay.yaml
systemctl daemon-reload
systemctl restart relay-agent
systemctl start relay-echo@1 relay-echo@2
`

// replaceWithGuest boots a guest in a drained gateway's place, and installs the package on it.
func replaceWithGuest(t *testing.T, f *labtest.Fleet, name string, kernel guest.Kernel) *gateway {
	g := &gateway{Guest: guest.Guest{Dir: t.TempDir(), Systemd: true, Favoured: true}, t: t}
	onHost(t, "env", "VERSION=0", "LAB=no", filepath.Join(labtest.Root(), "scripts/build-deb.sh"), g.Shared())
	certs, err := f.Vacate(t.Context(), name)
	check(t, err)
	check(t, f.Enter(name, func() (err error) {
		g.NIC, err = guest.TakeOver(fabric.NodeLink)
		return err
	}))
	t.Cleanup(func() {
		g.PowerOff()
		g.NIC.Close()
		if t.Failed() {
			t.Log("the guest's console:\n", g.Console())
		}
	})

	status := f.MustStatus()
	stores, _ := f.Access()
	network := append(g.NIC.Setup, fmt.Sprintf("addr add %v dev lo\naddr add %v dev lo\n", status.VIP4, status.VIP6))
	check(t, os.CopyFS(filepath.Join(g.Shared(), "certs"), os.DirFS(certs)))
	for file, text := range map[string]string{
		"network.batch":   strings.Join(network, "\n"),
		"network.service": networkUnit,
		"relay.yaml":      fmt.Sprintf("store: %v\nname: %s\naddr: %v\nlink: eth0\nagent:\n  worker-user: [nobody]\n", stores, name, status.Node(name).Addrs[0]),
	} {
		check(t, os.WriteFile(filepath.Join(g.Shared(), file), []byte(text), 0o644))
	}
	g.boot(kernel)
	g.run(install)
	return g
}

func (g *gateway) boot(kernel guest.Kernel) {
	g.t.Helper()
	check(g.t, g.Boot(within(g.t), kernel))
	if running := g.run("uname -r"); running != kernel.Release {
		g.t.Fatalf("the guest runs Linux %s, not %s", running, kernel.Release)
	}
}

func (g *gateway) run(script string) string {
	g.t.Helper()
	said, err := g.Run(within(g.t), script)
	if err != nil {
		g.t.Fatalf("in the guest: %s: %v\n%s", script, err, said)
	}
	return strings.TrimSpace(said)
}

// reboot returns when systemd has stopped everything and the kernel has let go.
func (g *gateway) reboot() {
	g.t.Helper()
	_, _ = g.Run(within(g.t), "systemctl reboot") // the answer may be lost in the shutdown
	check(g.t, g.AwaitOff(within(g.t)))
	if !strings.Contains(g.Console(), "reboot: Restarting system") {
		g.t.Fatal("the guest stopped without rebooting")
	}
}
