package sockdiag_test

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// The sockets are in TIME_WAIT, which takes no descriptors.
func BenchmarkWith60000Sockets(b *testing.B) {
	const sockets = 60_000
	var diag *sockdiag.Conn
	netnstest.New(b).Do(func() error {
		l, err := net.Listen("tcp4", ":7000")
		if err != nil {
			return err
		}
		defer l.Close()
		for i := range sockets {
			client, err := net.Dial("tcp", netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)}), 7000).String())
			if err != nil {
				return err
			}
			server, err := l.Accept()
			if err != nil {
				return err
			}
			if err := errors.Join(server.Close(), client.Close()); err != nil {
				return err
			}
		}
		diag, err = sockdiag.Open()
		return err
	})
	defer diag.Close()
	all, err := diag.List()
	if len(all) != sockets {
		b.Fatalf("there are %d sockets: %v", len(all), err)
	}
	b.Run("List", func(b *testing.B) {
		for b.Loop() {
			if again, err := diag.List(); len(again) != sockets {
				b.Fatalf("it listed %d: %v", len(again), err)
			}
		}
	})
	b.Run("Lookup", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if state, err := diag.Lookup(all[i%sockets].Local, all[i%sockets].Remote); state == sockdiag.None {
				b.Fatalf("it found none: %v", err)
			}
		}
	})
}
