// Package netnstest gives tests bare network namespaces, joined by veth pairs.
//
// The namespaces have no names and no route out. Only descriptors keep them
// alive, so they vanish with the test's process, however it ends.
package netnstest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/netns"
)

// A Namespace is a network namespace that lasts as long as its test.
type Namespace struct {
	t    testing.TB
	file *os.File
}

// New returns an empty namespace with its loopback up, and IPv6 duplicate
// address detection off.
func New(t testing.TB) *Namespace {
	t.Helper()
	file, err := netns.New()
	if err != nil {
		t.Fatalf("making a network namespace (the tests need root): %v", err)
	}
	ns := &Namespace{t: t, file: file}
	t.Cleanup(func() { _ = ns.file.Close() })
	ns.Sysctl("net.ipv6.conf.all.accept_dad", "0")
	ns.Sysctl("net.ipv6.conf.default.accept_dad", "0")
	ns.IP("link set lo up")
	return ns
}

// Veth joins a and b with a pair of links, and brings both up.
func Veth(a *Namespace, aLink string, b *Namespace, bLink string) {
	a.t.Helper()
	a.IP(fmt.Sprintf("link add %s up type veth peer name %s netns %s", aLink, bLink, b.Path()))
	b.IP("link set " + bLink + " up")
	// The kernel notices a carrier in the background, and until then drops what is sent.
	a.await("state UP", "link", "show", aLink)
	b.await("state UP", "link", "show", bLink)
}

// Path names the namespace for other programs, such as nsenter.
func (ns *Namespace) Path() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns.file.Fd())
}

// Enter runs f inside the namespace. Sockets that f opens and processes that
// it starts stay there; goroutines that it starts are outside.
func (ns *Namespace) Enter(f func() error) error { return netns.Enter(ns.file, f) }

// Do is [Namespace.Enter], but an error fails the test.
func (ns *Namespace) Do(f func() error) {
	ns.t.Helper()
	if err := ns.Enter(f); err != nil {
		ns.t.Fatal(err)
	}
}

// IP runs each command, such as "addr add 10.0.0.1/24 dev eth0", with ip(8).
func (ns *Namespace) IP(commands ...string) {
	ns.t.Helper()
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	ns.run(cmd)
}

// AddAddr gives a link that is up an address, such as "fd00::1/64", and waits
// until it is usable. The kernel sets up IPv6 addresses in the background.
func (ns *Namespace) AddAddr(link, prefix string) {
	ns.t.Helper()
	ns.IP("addr add " + prefix + " dev " + link)
	if addr, _, _ := strings.Cut(prefix, "/"); strings.Contains(addr, ":") {
		ns.await("local", "-6", "route", "show", "table", "local", addr)
	}
}

// await asks ip(8) until its answer contains want.
func (ns *Namespace) await(want string, args ...string) {
	ns.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(ns.Run("ip", args...), want); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			ns.t.Fatalf("ip %s never showed %q", strings.Join(args, " "), want)
		}
	}
}

// Run runs a program in the namespace and returns its output.
func (ns *Namespace) Run(name string, args ...string) string {
	ns.t.Helper()
	return ns.run(exec.Command(name, args...))
}

func (ns *Namespace) run(cmd *exec.Cmd) string {
	ns.t.Helper()
	var out bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := ns.Enter(cmd.Run); err != nil {
		ns.t.Fatalf("%s: %v\n%s", cmd, err, &out)
	}
	return out.String()
}

// Sysctl sets a key under "net." in the namespace.
func (ns *Namespace) Sysctl(key, value string) {
	ns.t.Helper()
	if !strings.HasPrefix(key, "net.") {
		ns.t.Fatalf("sysctl %s does not belong to a network namespace", key)
	}
	ns.Do(func() error {
		return os.WriteFile("/proc/sys/"+strings.ReplaceAll(key, ".", "/"), []byte(value), 0)
	})
}

// KeepOrder has one processor receive each flow that a link brings, as a network card does.
// A veth leaves each frame with its sender's processor, so frames overtake those on one that stalls.
func (ns *Namespace) KeepOrder(link string) {
	ns.t.Helper()
	// The kernel picks one of this process's processors for each flow. Only a new sysfs shows the namespace's links.
	ns.Run("unshare", "--mount", "sh", "-ec",
		`mount -t sysfs sysfs /sys; sed -n 's/^Cpus_allowed:\s*//p' /proc/self/status >"/sys/class/net/$0/queues/rx-0/rps_cpus"`, link)
}
