package e2e

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// echoWith starts a parked worker, and shows the test its connections.
func (f fleet) echoWith(gateway string, config relay.ListenConfig, vet func([]byte) error) <-chan relay.Conn {
	before := f.gateway(gateway).Listeners
	config.Agent, config.Logger = must(f.AgentSocket(gateway)), slog.New(slog.DiscardHandler)
	var ln relay.Listener
	check(f.t, f.Enter(gateway, func() (err error) {
		ln, err = config.Listen("tcp", fmt.Sprint(":", appPort))
		return err
	}))
	f.t.Cleanup(func() { ln.Close() })
	ln.CheckState(vet)
	conns := make(chan relay.Conn, 1000)
	go func() {
		_ = relay.ServeParked(ln, func(c relay.Conn) (relay.Handler, error) {
			conns <- c
			return parkedEcho{c}, nil
		})
	}()
	eventually(f.t, "the worker linked", func() bool { return f.gateway(gateway).Listeners > before })
	return conns
}

func TestAConnectionKeepsItsKeepAliveThroughTwoMoves(t *testing.T) {
	f := startOnOne(t)
	conns := f.echoWith("gw1", relay.ListenConfig{KeepAlive: 300 * time.Second}, nil)
	f.echoWith("gw2", relay.ListenConfig{}, nil)
	client := crowd.Dial(t, f.Fleet, netip.AddrPortFrom(crowd.EchoAddrs(f.Fleet)[0].Addr(), appPort))
	<-conns
	f.MustRelay("drain", "gw1")
	f.MustRelay("undrain", "gw1")
	f.MustRelay("drain", "gw2")
	must(io.WriteString(client, "x"))
	must(client.Read(make([]byte, 1)))
	idle := 0
	for len(conns) > 0 { // all but the last are spent
		_ = must((<-conns).(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
			idle = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE))
		})
	}
	if idle != 300 {
		t.Errorf("its keepalive comes after %d s, not 300", idle)
	}
}

// The target's worker may die at any time after its vote. Its socket must by then be one whose close resets the client.
func TestABacklogIsGuardedFromBeforeTheVote(t *testing.T) {
	f := startOnOne(t)
	conns := f.echoWith("gw1", relay.ListenConfig{}, nil)
	var namespace uint64
	check(t, f.Enter("gw2", func() (err error) {
		fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		namespace, err = unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
		return errors.Join(err, unix.Close(fd))
	}))
	offered := make(chan unix.Linger, 1)
	f.echoWith("gw2", relay.ListenConfig{}, func([]byte) error {
		if len(offered) > 0 {
			return nil
		}
		linger, found := lingerOfClientIn(namespace)
		if !found {
			return errors.New("the handoff ended before its socket was found")
		}
		select {
		case offered <- linger:
		default:
		}
		return nil
	})
	client := crowd.Dial(t, f.Fleet, netip.AddrPortFrom(crowd.EchoAddrs(f.Fleet)[0].Addr(), appPort))
	defer client.Close()
	server := <-conns
	worker.KeepNarrow(server)      // or the backlog is the kernel's, and needs no guard
	for server.Backlog() < 5<<20 { // more than the kernel's buffer can grow by
		must(server.Write(make([]byte, 64<<10)))
	}
	f.MustRelay("drain", "gw1")
	if got := <-offered; got != (unix.Linger{Onoff: 1}) {
		t.Errorf("it was offered with SO_LINGER %+v", got)
	}
}

// lingerOfClientIn finds this process's one connection in a network namespace.
func lingerOfClientIn(namespace uint64) (_ unix.Linger, found bool) {
	for _, entry := range must(os.ReadDir("/proc/self/fd")) {
		fd := must(strconv.Atoi(entry.Name()))
		if in, _ := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE); in != namespace {
			continue
		}
		linger, err := unix.GetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER)
		if info, noTCP := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && noTCP == nil && info.State == unix.BPF_TCP_ESTABLISHED {
			return *linger, true
		}
	}
	return unix.Linger{}, false
}
