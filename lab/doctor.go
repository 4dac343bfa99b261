package lab

import (
	"os"

	"github.com/tidewater/relay/server/lab/fabric"
)

// DoctorArgs returns the role and the flags with which "relay doctor" examines
// a node. Any but a gateway or a front is taken for an operator's host.
func (l *Lab) DoctorArgs(name string) []string {
	args := []string{"operator", "--certs", l.operatorCerts()}
	if n, _ := l.node(name); n.role == Gateway || n.role == Front {
		args = []string{n.role, "--certs", n.certDir(), "--addr", n.addr(), "--link", fabric.NodeLink, "--pin-dir", n.machine.PinDir(), "--mtu", l.mtuSetting(),
			"--cgroup", n.machine.Cgroup(), "--allow-backend", l.backends()}
	}
	return append(args, "--store", l.storeList(), "--config", os.DevNull)
}
