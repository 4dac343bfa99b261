package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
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

	natsPort = 4222
	authPort = 8080
)

// A service is an application whose workers run on every gateway.
type service struct {
	program machine.Program
	ports   []uint16
}

func (l *Lab) services(n node) []service {
	worker := func(name string, args ...string) machine.Program {
		env := []string{maxProcs(4), "RELAY_AGENT=" + n.socketPath(), openLog}
		return machine.Program{Role: name, Path: l.bin(name), Args: args, Env: env, Unprivileged: true}
	}
	services := []service{{worker("echo"), []uint16{echoPort}}}
	if l.options.Proxy {
		services = append(services, service{worker(proxyName, l.proxyArgs()...), []uint16{proxyPort, proxyTLSPort}})
	}
	if l.options.EchoOnly {
		return services
	}
	tidewater := worker("tidewater", "gateway", "--name", n.name, "--backbone", l.backbone.addr(),
		"--cert", l.serviceFile(pki.CertFile), "--key", l.serviceFile(pki.KeyFile))
	return append(services, service{tidewater, []uint16{tidewaterPort, tlsPort, webSocketPort}})
}

// daemon returns the program that plays one of a node's roles.
func (l *Lab) daemon(n node, role Role) machine.Program {
	switch role {
	case Gateway:
		args := append(l.datapathArgs(n), "--socket", n.socketPath())
		for _, port := range l.options.OpenPorts {
			args = append(args, "--open-port", strconv.Itoa(port))
		}
		agent := l.relay("agent", 8, args)
		// The lab's workers take over from one that is started by hand. An older build ignores the variable, as it would not a flag.
		agent.Env = append(agent.Env, "RELAY_FOR_ROOT=65534", "RELAY_CGROUP="+n.machine.Cgroup())
		return agent
	case Front:
		return l.frontProgram(n)
	case Store:
		args := []string{"--name", n.name, "--addr", n.addr(), "--data-dir", n.diskDir(), "--certs", n.certDir()}
		args = append(args, "--run-dir", n.machine.RunDir())
		if l.options.StoresWaitForAll || l.options.StoresGoOn {
			args = append(args, fmt.Sprint("--wait-for-all=", l.options.StoresWaitForAll))
		}
		return l.relay("store", 8, append(args, l.memberArgs("--member", Store)...))
	}
	args := []string{"backbone", "--addr", n.addr(), "--data-dir", n.diskDir()}
	return machine.Program{Role: backboneName, Path: l.bin("tidewater"), Args: args, Env: []string{maxProcs(8), "RUNTIME_DIRECTORY=" + n.machine.RunDir()}}
}

// frontProgram is the daemon as shipped, unless it is to be late on purpose. Only a build for the lab can be that.
func (l *Lab) frontProgram(n node) machine.Program {
	p := l.relay("front", 2, append(l.datapathArgs(n), "--grace", l.options.Grace.String()))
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
	return l.relay("init", 2, append(args, l.memberArgs("--gateway", Gateway)...))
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

// maxProcs keeps each of many Go programs from sizing itself for the whole host.
func maxProcs(most int) string { return fmt.Sprint("GOMAXPROCS=", min(most, runtime.NumCPU())) }

func (l *Lab) serviceFile(name string) string { return filepath.Join(l.serviceCerts(), name) }
