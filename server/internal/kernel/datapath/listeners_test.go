package datapath

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestOnlyTheListenerOfAPortsOwnerFinishesAHandshake(t *testing.T) {
	const root, alice, mallory = 0, 40001, 40002
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		port := uint16(8000)
		listen := func(user uint32) (service netip.AddrPort, fd int) {
			port++
			service = netip.AddrPortFrom(flow.Service.Addr(), port)
			must(t, f.gate.OpenPort(port, alice))
			var file *os.File
			f.gateway.Do(func() error {
				var config net.ListenConfig
				config.SetMultipathTCP(false)
				ln, err := config.Listen(t.Context(), "tcp", service.String())
				if err == nil {
					defer ln.Close()
					file, err = ln.(*net.TCPListener).File()
				}
				return err
			})
			t.Cleanup(func() { file.Close() })
			must(t, file.Chown(int(user), -1))
			return service, int(file.Fd())
		}
		expect := func(what string, service netip.AddrPort, want bool) {
			t.Helper()
			domain, to := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: service.Addr().As16(), Port: int(service.Port())})
			if service.Addr().Is4() {
				domain, to = unix.AF_INET, &unix.SockaddrInet4{Addr: service.Addr().As4(), Port: int(service.Port())}
			}
			var client int
			f.client.Do(func() (err error) {
				client, err = unix.Socket(domain, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
				return err
			})
			defer unix.Close(client)
			connected := func() bool { _, err := unix.Getpeername(client); return err == nil }
			before := counters(t, f.gate)["drop_other_user"]
			_ = unix.Connect(client, to)
			await(t, what, func() bool { return connected() || !want && counters(t, f.gate)["drop_other_user"] > before })
			if connected() != want {
				t.Errorf("%s got a client", what)
			}
		}
		hers, _ := listen(alice)
		roots, _ := listen(root)
		his, _ := listen(mallory)
		listed, _ := listen(mallory)
		must(t, f.gate.ListPorts([]uint16{his.Port()}))
		must(t, f.gate.ListPorts([]uint16{listed.Port()}))
		for _, cookies := range []string{"0", "2"} {
			f.gateway.Sysctl("net.ipv4.tcp_syncookies", cookies)
			expect("the owner's listener", hers, true)
			expect("root's", roots, true)
			expect("another's, on a port that is listed", listed, true)
			expect("another's", his, false)
		}
		unseen, _ := listen(mallory)
		expect("another's that sends only cookies", unseen, false)
		noted, fd := listen(alice)
		must(t, f.gate.NoteListener(fd, alice))
		expect("the owner's that sends only cookies", noted, true)
		unlinked, _ := listen(alice)
		expect("the owner's that sends only cookies, and began while no agent ran", unlinked, true)
	})
}

func TestAWorkerThatSharesItsPortAndSendsOnlyCookiesNeedsNoAgent(t *testing.T) {
	t.Parallel()
	const alice = 40001
	cgroup := ""
	if !hasTCX() { // which came with Linux 6.6 too. Before it the gate learns of the user from the bind, as every such worker's must let it
		if cgroup = inOwnCgroup(t); cgroup == "" {
			return
		}
	}
	f := newFleet(t)
	must(t, f.gate.GuardBinds(cgroup))
	f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
	must(t, f.gate.OpenPort(flow4.Service.Port(), alice))
	f.gateway.Do(func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		t.Cleanup(func() { unix.Close(fd) })
		return errors.Join(unix.Fchown(fd, alice, -1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
			unix.Bind(fd, &unix.SockaddrInet4{Port: int(flow4.Service.Port())}), unix.Listen(fd, 1))
	})
	await(t, "an answer", func() bool {
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
		now := counters(t, f.gate)
		return now["sent"] > 0 || now["drop_other_user"] > 20
	})
	if counters(t, f.gate)["sent"] == 0 {
		t.Error("the gate takes it for another user's")
	}
}
