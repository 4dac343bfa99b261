package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
)

const (
	echoPort      = 7000
	tidewaterPort = 7001
	tlsPort       = 7002
	webSocketPort = 7003
	interfacePort = 7010

	natsPort = 4222
	authPort = 8080
)

// Interfaces are the ways in which an application can use Relay.
var Interfaces = []string{"read", "parked", "relaytls", "relayws", "relayhttp", "python"}

// A service is an application whose workers run on every gateway.
type service struct {
	program machine.Program
	ports   []uint16
}

func (l *Lab) services(n node) []service {
	worker := func(name string, args ...string) machine.Program {
		env := []string{maxProcs(4), "RELAY_AGENT=" + n.socketPath(), l.logSecret()}
		return machine.Program{Role: name, Path: l.bin(name), Args: args, Env: env, Unprivileged: exists(n.machine.Cgroup())}
	}
	services := []service{{worker("echo"), []uint16{echoPort}}}
	if l.options.Proxy {
		services = append(services, service{worker(proxyName, l.proxyArgs()...), []uint16{proxyPort, proxyTLSPort}})
	}
	if l.options.Edge {
		services = append(services, service{worker(edgeName, "--config", l.edgeFile()), []uint16{edgeHeaderPort, edgePort, edgeTLSPort}})
	}
	if l.options.Interface != "" {
		p := worker("relay-lab", "bench-echo", "--interface", l.options.Interface, "--port", strconv.Itoa(interfacePort),
			"--state-size", strconv.Itoa(l.options.StateSize), "--cert", l.serviceFile(pki.CertFile), "--key", l.serviceFile(pki.KeyFile))
		p.Role, p.Env = l.options.Interface, append(p.Env, "PYTHONPATH="+os.Getenv("PYTHONPATH"))
		services = append(services, service{p, []uint16{interfacePort}})
	}
	if l.options.EchoOnly {
		return services
	}
	tidewater := worker("tidewater", "gateway", "--name", n.name, "--backbone", l.backbone.addr(),
		"--cert", l.serviceFile(pki.CertFile), "--key", l.serviceFile(pki.KeyFile))
	return append(services, service{tidewater, []uint16{tidewaterPort, tlsPort, webSocketPort}})
}

// noShutdown spares a roll its wait for a shutdown that has been asked for. A node has none: it goes off at once.
const noShutdown = "RELAY_DRAINS_AT_SHUTDOWN=true"

// daemon returns the program that plays one of a node's roles.
func (l *Lab) daemon(n node, role Role) machine.Program {
	switch role {
	case Gateway:
		args := append(l.datapathArgs(n), "--socket", n.socketPath(), "--only-service-users=false")
		for _, port := range l.options.OpenPorts {
			args = append(args, "--open-port", strconv.Itoa(port))
		}
		if l.options.ResetRate > 0 {
			args = append(args, "--reset-rate", strconv.Itoa(l.options.ResetRate))
		}
		agent := l.relay("agent", l.ifCrowded(2, 8), args)
		// The lab's workers take over from one that is started by hand.
		agent.Env = append(agent.Env, "RELAY_FOR_ROOT=65534", n.stateSetting(), n.zoneSetting(), noShutdown, n.cgroupSetting(), "RELAY_ALLOW_BACKEND="+l.backends())
		return agent
	case Front:
		return l.frontProgram(n)
	case Store:
		args := []string{"--name", n.name, "--addr", n.addr(), "--data-dir", n.diskDir(), "--certs", n.certDir()}
		args = append(args, "--run-dir", n.machine.RunDir())
		if l.options.StoresWaitForAll || l.options.StoresGoOn {
			args = append(args, fmt.Sprint("--wait-for-all=", l.options.StoresWaitForAll))
		}
		store := l.relay("store", 8, append(args, l.memberArgs("--member", Store)...))
		store.Env = append(store.Env, n.zoneSetting())
		store.Nice = l.ifCrowded(-20, 0)
		return store
	}
	args := []string{"backbone", "--addr", n.addr(), "--data-dir", n.diskDir()}
	return machine.Program{Role: backboneName, Path: l.bin("tidewater"), Args: args, Env: []string{maxProcs(8), "RUNTIME_DIRECTORY=" + n.machine.RunDir(), l.logSecret()}}
}

// frontProgram is the daemon as shipped, unless it is to be late on purpose. Only a build for the lab can be that.
func (l *Lab) frontProgram(n node) machine.Program {
	p := l.relay("front", 2, append(l.datapathArgs(n), "--grace", l.options.Grace.String()))
	p.Env = append(p.Env, n.stateSetting(), n.zoneSetting(), noShutdown)
	p.Nice = l.ifCrowded(-10, 0)
	if skew := l.options.SteeringSkew; skew > 0 {
		p.Path, p.Args = l.bin("skew/relay"), append(p.Args, "--steering-skew", skew.String())
	}
	return p
}

func (l *Lab) initProgram() machine.Program {
	args := []string{
		"--store", l.storeList(), "--certs", l.operatorCerts(), "--buckets", strconv.Itoa(l.options.Buckets),
		"--vip", fabric.VIP4.String(), "--vip", fabric.VIP6.String(),
	}
	return l.relay("init", 2, slices.Concat(args, l.options.egressArgs(), l.memberArgs("--gateway", Gateway)))
}

func (l *Lab) relay(command string, threads int, args []string) machine.Program {
	env := []string{maxProcs(threads), "RELAY_CONFIG=" + os.DevNull} // the host's file is for the host's fleet
	return machine.Program{Role: command, Path: l.bin("relay"), Args: append([]string{command}, args...), Env: env}
}

func (l *Lab) datapathArgs(n node) []string {
	return []string{
		"--name", n.name, "--addr", n.addr(), "--link", fabric.NodeLink, "--store", l.storeList(),
		"--certs", n.certDir(), "--pin-dir", n.machine.PinDir(), "--metrics", n.addr(),
		"--mtu", l.mtuSetting(),
	}
}

// mtuSetting is never below the daemons' default, so that they must find a narrow link by themselves.
func (l *Lab) mtuSetting() string { return strconv.Itoa(max(l.options.MTU, fabric.OrdinaryMTU)) }

func (l *Lab) memberArgs(flag string, role Role) []string {
	var args []string
	for _, n := range l.withRole(role) {
		args = append(args, flag, n.name+"="+n.addr())
	}
	return args
}

func (l *Lab) storeList() string {
	var addrs []string
	for _, n := range l.withRole(Store) {
		addrs = append(addrs, n.addr())
	}
	return strings.Join(addrs, ",")
}

// ifCrowded chooses by whether the lab has more than one wave of gateways. A store that has a host of its own
// would there get no more CPU than any one of hundreds of busy processes.
func (l *Lab) ifCrowded(crowded, usual int) int {
	if l.options.Gateways > wave {
		return crowded
	}
	return usual
}

// maxProcs keeps each of many Go programs from sizing itself for the whole host.
func maxProcs(most int) string { return fmt.Sprint("GOMAXPROCS=", min(most, runtime.NumCPU())) }

func (l *Lab) serviceFile(name string) string { return filepath.Join(l.serviceCerts(), name) }
