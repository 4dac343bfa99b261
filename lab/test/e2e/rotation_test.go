package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestCertificatesAreRotatedOnALiveFleet(t *testing.T) {
	t.Parallel()
	f := fleet{labtest.Start(t, lab.Options{Gateways: 3, Fronts: 2, Stores: 3, Workers: 1}), t}
	clients := crowd.Gather(t, f.Fleet, 50)
	before, oldDir := f.MustStatus(), t.TempDir()
	check(t, os.CopyFS(oldDir, os.DirFS(f.certDir("store1"))))
	issued := f.issueAnew()
	moves := f.keepMoving()

	// A whole move follows each step.
	step := func(change func(dir, from string)) {
		for dir, from := range issued {
			change(dir, from)
		}
		moves.await()
		clients.Check()
	}
	read := func(dir, name string) []byte { return must(os.ReadFile(filepath.Join(dir, name))) }
	write := func(dir, name string, data []byte) {
		draft := filepath.Join(dir, name+".new")
		check(t, errors.Join(os.WriteFile(draft, data, 0o600), os.Rename(draft, filepath.Join(dir, name))))
	}
	step(func(dir, from string) {
		write(dir, pki.CAFile, append(read(dir, pki.CAFile), read(from, pki.CAFile)...))
	})
	write(oldDir, pki.CAFile, read(f.certDir("store1"), pki.CAFile))
	old := must(pki.Load(oldDir))
	moves.pause(func() { // a command that starts between these two writes has no pair
		for dir, from := range issued {
			write(dir, pki.KeyFile, read(from, pki.KeyFile))
			write(dir, pki.CertFile, read(from, pki.CertFile))
		}
	})
	moves.await()
	var lingering []*tls.Conn
	for _, n := range before.Nodes {
		for _, door := range doors(n) {
			lingering = append(lingering, must(f.call(door, old.Client())))
		}
	}
	step(func(dir, from string) { write(dir, pki.CAFile, read(from, pki.CAFile)) })

	for _, conn := range lingering {
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%v kept a caller whose authority was dropped", conn.RemoteAddr())
		}
		conn.Close()
	}
	current := must(pki.Load(f.certDir("store1")))
	for _, n := range before.Nodes {
		for _, door := range doors(n) {
			check(t, f.knock(door, current.Client()))
			if err := f.knock(door, old.Client()); err == nil || !strings.Contains(err.Error(), "unknown certificate authority") {
				t.Errorf("%s at %v, to a certificate of the dropped authority: %v", n.Name, door, err)
			}
		}
		if now := f.MustStatus().Node(n.Name); !slices.Equal(now.Processes, n.Processes) {
			t.Errorf("%s ran %v, and now %v", n.Name, n.Processes, now.Processes)
		}
	}
	moves.await()
	moves.stop()

	// Every connection of the old authority is gone, so all this takes new ones:
	// between the stores, and between the agents.
	for _, node := range []string{"store1", "front1"} {
		f.MustRelay("lab", "fault", "kill", node)
	}
	f.MustRelay("lab", "fault", "restart", "front1")
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")
	clients.Check()
}

// issueAnew makes an authority. For each directory of certificates, it returns one with what should replace them.
func (f fleet) issueAnew() map[string]string {
	_, operator := f.Access()
	next, issued := must(pki.NewAuthority()), map[string]string{}
	dirs := append(must(filepath.Glob(f.certDir("*"))), operator)
	for _, dir := range dirs {
		was := must(tls.LoadX509KeyPair(filepath.Join(dir, pki.CertFile), filepath.Join(dir, pki.KeyFile))).Leaf
		var addrs []netip.Addr
		for _, ip := range was.IPAddresses {
			addrs = append(addrs, netip.MustParseAddr(ip.String()))
		}
		issued[dir] = f.t.TempDir()
		check(f.t, next.IssueFor(pki.Lifetime, pki.RolesIn(was), issued[dir], was.Subject.CommonName, addrs...))
	}
	return issued
}

// A mover moves connections round the gateways, and fails the test if a move does.
type mover struct {
	between chan func()
	stop    func()
}

func (f fleet) keepMoving() mover {
	ctx, cancel := context.WithCancel(f.t.Context())
	done := make(chan struct{})
	m := mover{between: make(chan func()), stop: func() { cancel(); <-done }}
	f.t.Cleanup(m.stop)
	go func() {
		defer close(done)
		for i := 0; ctx.Err() == nil; i++ {
			from, to := fmt.Sprint("gw", 1+i%3), fmt.Sprint("gw", 1+(i+1)%3)
			if r := f.Relay("move", "--from", from, "--to", to, "--count", "10"); r.Code != 0 && ctx.Err() == nil {
				f.t.Errorf("move from %s to %s: %+v", from, to, r)
			}
			select {
			case do := <-m.between:
				do()
			default:
			}
		}
	}()
	return m
}

// pause runs do between two moves.
func (m mover) pause(do func()) {
	held, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	m.between <- func() { close(held); <-release }
	<-held
	do()
}

// await returns once a move has begun and ended.
func (m mover) await() {
	m.pause(func() {})
	m.pause(func() {})
}
