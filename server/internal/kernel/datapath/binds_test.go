package datapath

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// inOwnCgroup runs the test again in a new cgroup, so that its programs see nobody
// else's binds. It returns that cgroup to the child, and nothing to the parent.
func inOwnCgroup(t *testing.T) string {
	const variable = "RELAY_TEST_CGROUP"
	if dir := os.Getenv(variable); dir != "" {
		return dir
	}
	root, err := FindCgroup2("/sys/fs/cgroup")
	if err != nil { // only then, for a second mount would reset the options of the first
		root = t.TempDir()
		must(t, unix.Mount("cgroup2", root, "cgroup2", 0, ""))
		defer func() { must(t, unix.Unmount(root, unix.MNT_DETACH)) }()
	}
	cgroups, err := os.ReadFile("/proc/self/cgroup")
	must(t, err)
	_, own, _ := strings.Cut("\n"+string(cgroups), "\n0::")
	dir, err := os.MkdirTemp(filepath.Join(root, strings.TrimSpace(own)), "relay-test")
	must(t, err)
	defer await(t, "an empty cgroup", func() bool { return os.Remove(dir) == nil })
	cgroup, err := os.Open(dir)
	must(t, err)
	defer cgroup.Close()

	child := exec.Command("/proc/self/exe", "-test.v", "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+dir)
	child.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(cgroup.Fd())}
	if said, err := child.CombinedOutput(); err != nil || !strings.Contains(string(said), "--- PASS: "+t.Name()) {
		t.Errorf("%v\n%s", err, said)
	}
	return ""
}

func anyAddress(flow steering.Flow, port int) (domain int, _ unix.Sockaddr) {
	if flow.Service.Addr().Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Port: port}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Port: port}
}

// listenAs listens as a worker does, on a thread that is the user's and then ends.
func (h *host) listenAs(user uintptr, domain int, at unix.Sockaddr) error {
	var fd int
	h.Do(func() (err error) {
		fd, err = unix.Socket(domain, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		return errors.Join(err, unix.Fchown(fd, int(user), -1))
	})
	h.t.Cleanup(func() { unix.Close(fd) })
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		const unchanged = ^uintptr(0)
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, user, unchanged, unchanged); errno != 0 {
			done <- errno
			return
		}
		done <- errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
			unix.Bind(fd, at), unix.Listen(fd, 1))
	}()
	return <-done
}

// acceptAndDisconnect returns a socket such as a hostile worker has ready when its freeze begins.
func (h *host) acceptAndDisconnect(domain int) (fd int) {
	h.Do(func() error {
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		ln, err := config.Listen(h.t.Context(), "tcp", map[int]string{unix.AF_INET: "127.0.0.1:0", unix.AF_INET6: "[::1]:0"}[domain])
		if err != nil {
			return err
		}
		defer ln.Close()
		client, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			return err
		}
		defer client.Close()
		server, err := ln.Accept()
		if err != nil {
			return err
		}
		defer server.Close()
		raw, _ := server.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
		if err == nil {
			err = disconnect(fd)
		}
		return err
	})
	h.t.Cleanup(func() { unix.Close(fd) })
	return fd
}

func disconnect(fd int) error {
	nobody := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nobody)), unsafe.Sizeof(nobody)); errno != 0 {
		return errno
	}
	return nil
}

// The thief is calling bind all the while, so some calls have begun before the socket is lent.
func TestALentSocketCannotKeepAListenerOffItsPort(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const alice = 40001
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		h := loneHost(t, gateAddr)
		g := h.openGate()
		must(t, g.GuardBinds(cgroup))
		domain, hers := anyAddress(flow, 7100)
		must(t, h.listenAs(alice, domain, hers))
		var fd int
		for range 100 {
			fd = h.acceptAndDisconnect(domain)
			var tries atomic.Int32
			var stop atomic.Bool
			var thief sync.WaitGroup
			thief.Go(func() {
				for ; !stop.Load(); tries.Add(1) {
					_ = unix.Bind(fd, hers)
				}
			})
			await(t, "a bind", func() bool { return tries.Load() > 0 })
			err := errors.Join(g.ForbidBind(fd), g.ForbidBind(fd), unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
			seen := tries.Load()
			await(t, "more binds", func() bool { return tries.Load() > seen+1 })
			stop.Store(true)
			thief.Wait()
			must(t, errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0)))
			if err := h.listenAs(alice, domain, hers); err != nil {
				t.Fatalf("the port's service cannot start another listener: %v", err)
			}
		}

		must(t, unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
		refused := func(when string) {
			if err := unix.Bind(fd, hers); !errors.Is(err, unix.EPERM) {
				t.Errorf("a bind %s: %v", when, err)
			}
		}
		must(t, g.Close())
		refused("with no agent")
		must(t, h.openGate().GuardBinds(cgroup))
		refused("under the next agent")
		dir, err := os.Open(cgroup)
		must(t, err)
		defer dir.Close()
		await(t, "earlier agents' programs to go, since a cgroup takes only 64", func() bool {
			attached, err := link.QueryPrograms(link.QueryOptions{Target: int(dir.Fd()), Attach: ebpf.AttachCGroupInet4PostBind})
			must(t, err)
			return len(attached.Programs) == 1
		})
	})
}

// No agent has heard of the listener. Before Linux 6.6 the gate has no other way to know.
func TestABindTellsTheGateWhoseCookiesAListenerSends(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const alice, mallory = 40001, 40002
	for user, served := range map[uintptr]bool{alice: true, mallory: false} {
		f := newFleet(t)
		f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
		must(t, f.gate.GuardBinds(cgroup))
		must(t, f.gate.OpenPort(flow4.Service.Port(), alice))
		must(t, f.gateway.listenAs(user, unix.AF_INET, &unix.SockaddrInet4{Port: int(flow4.Service.Port())}))
		await(t, "an answer", func() bool {
			f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
			now := counters(t, f.gate)
			return now["sent"] > 0 || now["drop_other_user"] > 20
		})
		if sent := counters(t, f.gate)["sent"]; sent > 0 != served {
			t.Errorf("user %d's listener sent %d cookies on user %d's port", user, sent, alice)
		}
	}
}

func TestOnlyASocketOfTheCgroupIsProvedUnbindable(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	elsewhere := filepath.Join(cgroup, "elsewhere")
	must(t, os.Mkdir(elsewhere, 0o755))
	defer await(t, "an empty cgroup", func() bool { return os.Remove(elsewhere) == nil })
	for _, domain := range []int{unix.AF_INET, unix.AF_INET6} {
		for dir, guarded := range map[string]bool{cgroup: true, elsewhere: false, "": false} {
			h := loneHost(t, gateAddr)
			g := h.openGate()
			if err := g.GuardBinds(dir); (err != nil) != (dir == elsewhere) {
				t.Errorf("guarding %q: %v", dir, err)
			}
			fd := h.acceptAndDisconnect(domain)
			if err := g.ProveNoBind(fd); guarded && err != nil || !guarded && !errors.Is(err, ErrUnguarded) {
				t.Errorf("with %q guarded: %v", dir, err)
			}
			if _, port := anyAddress(map[int]steering.Flow{unix.AF_INET: flow4, unix.AF_INET6: flow6}[domain], 0); dir == "" {
				must(t, unix.Bind(fd, port)) // the proof has not bound it
			}
		}
	}
}
