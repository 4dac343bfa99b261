package sockdiag_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// A host has one listener, which its clients reach over loopback.
type host struct {
	*testing.T
	ns       *netnstest.Namespace
	diag     *sockdiag.Conn
	listener net.Listener
	service  netip.AddrPort
}

func inEachFamily(t *testing.T, test func(*host)) {
	for name, tc := range map[string]struct{ network, service string }{
		"IPv4":   {"tcp4", "127.0.0.1:7000"},
		"IPv6":   {"tcp6", "[::1]:7000"},
		"mapped": {"tcp", "127.0.0.1:7000"},
	} {
		t.Run(name, func(t *testing.T) {
			h := &host{T: t, ns: netnstest.New(t), service: netip.MustParseAddrPort(tc.service)}
			h.ns.Do(func() (err error) {
				if h.diag, err = sockdiag.Open(); err != nil {
					return err
				}
				config := net.ListenConfig{Control: deferAccept}
				config.SetMultipathTCP(false)
				h.listener, err = config.Listen(context.Background(), tc.network, ":7000")
				return err
			})
			defer h.diag.Close()
			defer h.listener.Close()
			test(h)
		})
	}
}

// deferAccept keeps a connection in SYN_RECV until its client writes.
func deferAccept(_, _ string, c syscall.RawConn) (err error) {
	_ = c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 600) })
	return err
}

func (h *host) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *host) dial() (client net.Conn, addr netip.AddrPort) {
	h.ns.Do(func() (err error) {
		client, err = net.Dial("tcp", h.service.String())
		return err
	})
	h.Cleanup(func() { client.Close() })
	return client, netip.MustParseAddrPort(client.LocalAddr().String())
}

func (h *host) accept(client net.Conn) net.Conn {
	_, err := client.Write([]byte{1})
	h.must(err)
	server, err := h.listener.Accept()
	h.must(err)
	h.Cleanup(func() { server.Close() })
	_, err = io.ReadFull(server, make([]byte, 1))
	h.must(err)
	return server
}

// await waits until Lookup and List agree on the server's state.
func (h *host) await(client netip.AddrPort, want sockdiag.State) {
	h.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		found, err := h.diag.Lookup(h.service, client)
		h.must(err)
		all, err := h.diag.List()
		h.must(err)
		listed := sockdiag.None
		for _, s := range all {
			if s.State == sockdiag.None {
				h.Fatalf("List gave a listener: %v", s)
			}
			if s.Local == h.service && s.Remote == client {
				listed = s.State
			}
		}
		if found == want && listed == want {
			return
		}
		if time.Now().After(deadline) {
			h.Fatalf("Lookup says %v and List %v, want %v", found, listed, want)
		}
	}
}

func TestLifeOfAConnection(t *testing.T) {
	inEachFamily(t, func(h *host) {
		h.await(netip.AddrPortFrom(h.service.Addr(), 9), sockdiag.None)
		client, addr := h.dial()
		h.await(addr, sockdiag.SynRecv)
		server := h.accept(client)
		h.await(addr, sockdiag.Connected)

		h.must(server.(*net.TCPConn).CloseWrite())
		_, err := io.ReadAll(client)
		h.must(err)
		_, err = client.Write([]byte{1}) // which acknowledges the FIN
		h.must(err)
		_, err = io.ReadFull(server, make([]byte, 1))
		h.must(err)
		h.await(addr, sockdiag.Connected) // it may still read
		h.must(server.Close())
		h.await(addr, sockdiag.Spent)
		h.must(client.Close())
		h.await(addr, sockdiag.TimeWait)
		all, err := h.diag.Connections()
		h.must(err)
		if !slices.Contains(all, sockdiag.Socket{Local: h.service, Remote: addr, State: sockdiag.TimeWait}) {
			h.Errorf("its TIME_WAIT is not among %v", all)
		}

		h.must(h.diag.Destroy(h.service, addr))
		h.await(addr, sockdiag.None)
	})
}

// An agent ends a socket that is spent, which here would lose what its application wrote.
func TestAnOrphanIsNotSpentUntilItHasDeliveredEverything(t *testing.T) {
	inEachFamily(t, func(h *host) {
		client, addr := h.dial()
		server := h.accept(client).(*net.TCPConn)
		h.must(client.(*net.TCPConn).SetReadBuffer(64 << 10))
		h.must(server.SetWriteBuffer(200 << 10))
		h.fill(server)
		h.must(server.Close())
		h.await(addr, sockdiag.Connected)

		_, err := io.Copy(io.Discard, client)
		h.must(err)
		h.await(addr, sockdiag.Spent)
	})
}

// fill writes until the socket takes no more.
func (h *host) fill(c *net.TCPConn) {
	raw, err := c.SyscallConn()
	h.must(err)
	h.must(raw.Control(func(fd uintptr) {
		for chunk := make([]byte, 32<<10); err == nil; {
			_, err = unix.Write(int(fd), chunk)
		}
	}))
	if !errors.Is(err, unix.EAGAIN) {
		h.Fatal(err)
	}
}

func TestDestroySparesTheListener(t *testing.T) {
	inEachFamily(t, func(h *host) {
		_, handshaking := h.dial()
		client, connected := h.dial()
		h.accept(client)
		for _, addr := range slices.Repeat([]netip.AddrPort{handshaking, connected}, 2) {
			h.must(h.diag.Destroy(h.service, addr))
			h.await(addr, sockdiag.None)
		}
		client, _ = h.dial()
		h.accept(client)
	})
}

func TestConcurrentListsSpanBatches(t *testing.T) {
	inEachFamily(t, func(h *host) {
		const connections = 300
		for range connections {
			client, _ := h.dial()
			h.accept(client)
		}
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				if all, err := h.diag.List(); err != nil || len(all) != 2*connections {
					h.Errorf("listed %d sockets, want %d: %v", len(all), 2*connections, err)
				}
			})
		}
		callers.Wait()
	})
}

func TestTheSocketsOfAListenerThatIsBoundToADeviceAreFound(t *testing.T) {
	inEachFamily(t, func(h *host) {
		const loopback = 1
		h.diag.SetDevice(loopback)
		_, unbound := h.dial()
		h.await(unbound, sockdiag.SynRecv)

		raw, err := h.listener.(*net.TCPListener).SyscallConn()
		h.must(err)
		h.must(raw.Control(func(fd uintptr) { h.must(unix.BindToDevice(int(fd), "lo")) }))
		client, addr := h.dial()
		h.await(addr, sockdiag.SynRecv)
		h.accept(client)
		h.await(addr, sockdiag.Connected)
		h.must(h.diag.Destroy(h.service, addr))
		h.await(addr, sockdiag.None)
	})
}

func TestOnlyASocketWithNoDescriptorHasUndeliveredBytes(t *testing.T) {
	inEachFamily(t, func(h *host) {
		client, addr := h.dial()
		server := h.accept(client).(*net.TCPConn)
		h.must(client.(*net.TCPConn).SetReadBuffer(64 << 10))
		h.must(server.SetWriteBuffer(200 << 10))
		h.fill(server)
		if _, n, err := h.diag.Observe(h.service, addr); n != 0 || err != nil {
			h.Errorf("while it could write more: %d, %v", n, err)
		}
		h.must(server.Close())
		if _, n, err := h.diag.Observe(h.service, addr); n == 0 || err != nil {
			h.Errorf("once it was closed: %d, %v", n, err)
		}
	})
}
