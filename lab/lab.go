// Package lab runs a whole fleet on one host, each node in its own network
// namespace, and breaks it on request. No process is in charge of a lab: its
// state is a directory and the processes that it started, so any number of
// programs may act on it, from any namespace.
package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tidewater/relay/server/internal/ops/labaccess"
	"github.com/tidewater/relay/server/lab/fabric"
)

// NameVariable is the environment variable that names the lab to act on.
const NameVariable = labaccess.Variable

// A Lab is a handle on a running fleet. It is safe for concurrent use.
type Lab struct {
	options  Options
	nodes    []node
	backbone node
	router   fabric.Router
}

func newLab(o Options) *Lab {
	l := &Lab{options: o}
	l.layOut()
	return l
}

// Open finds the lab of that name.
func Open(name string) (*Lab, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(newLab(Options{Name: name}).optionsFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, labaccess.NotUp(name)
	} else if err != nil {
		return nil, err
	}
	var o Options
	if err := json.Unmarshal(text, &o); err != nil {
		return nil, fmt.Errorf("lab %s is damaged; remove it with 'relay lab down': %w", name, err)
	}
	return newLab(o), nil
}

// Options returns what the lab was built with, defaults filled in.
func (l *Lab) Options() Options { return l.options }

// Dir is the directory that holds the lab's certificates, disks and logs.
func (l *Lab) Dir() string { return filepath.Join(labaccess.Root, l.options.Name) }

func (l *Lab) optionsFile() string    { return filepath.Join(l.Dir(), "lab.json") }
func (l *Lab) nodesDir() string       { return filepath.Join(l.Dir(), "nodes") }
func (l *Lab) operatorCerts() string  { return filepath.Join(l.Dir(), "operator") }
func (l *Lab) serviceCerts() string   { return filepath.Join(l.Dir(), "service") }
func (l *Lab) bin(name string) string { return filepath.Join(l.options.BinDir, name) }

// Access returns what an operator needs: the stores, and a fleet certificate.
func (l *Lab) Access() (stores []netip.Addr, certDir string) {
	for _, n := range l.withRole(Store) {
		stores = append(stores, n.port.Addr())
	}
	return stores, l.operatorCerts()
}

// AgentSocket returns the path at which a gateway's agent hears from workers.
func (l *Lab) AgentSocket(gateway string) (string, error) {
	n, err := l.node(gateway)
	return n.socketPath(), err
}

// PinDir returns where a node's datapath is pinned.
func (l *Lab) PinDir(name string) (string, error) {
	n, err := l.node(name)
	return n.machine.PinDir(), err
}

// Dial connects to "ip:port" from the backbone, which no fault cuts off.
func (l *Lab) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return l.DialFrom(ctx, backboneName, addr)
}

// DialFrom connects to "ip:port" from a node.
func (l *Lab) DialFrom(ctx context.Context, node, addr string) (conn net.Conn, err error) {
	// A host name would be resolved, and perhaps dialled, on some other thread.
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", addr, err)
	}
	err = l.Enter(node, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", to.String())
		return err
	})
	return conn, err
}

// Enter calls fn in a node's network namespace. Sockets that fn opens stay
// there; goroutines that it starts do not run there.
func (l *Lab) Enter(node string, fn func() error) error {
	m, err := l.machine(node)
	if err != nil {
		return err
	}
	return m.Enter(fn)
}

// Command prepares to run argv on a node. The process that starts is argv's own.
func (l *Lab) Command(node string, argv ...string) *exec.Cmd {
	return exec.Command(l.bin("relay-lab"), append([]string{"exec", "--name", l.options.Name, node, "--"}, argv...)...)
}

// Exec replaces this process with argv, running on a node. It returns only on failure.
func (l *Lab) Exec(name string, argv []string) error {
	m, err := l.machine(name)
	if err != nil {
		return err
	}
	n := node{machine: m}
	return m.Exec(argv, NameVariable+"="+l.options.Name, l.logSecret(), n.stateSetting(), n.cgroupSetting())
}
