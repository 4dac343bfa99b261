package edges

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/cores"
)

// A Rate is how often clients that never pause could do something through a proxy with one core.
type Rate struct {
	PerSecond float64 `json:"per_second"`
	Cores     float64 `json:"cpu_cores"`
}

// Rates are those of each such load.
type Rates struct {
	Lone     Rate `json:"lone_exchanges"` // of a small message and its echo, by one client
	Crowd    Rate `json:"crowd_exchanges"`
	Download Rate `json:"download_mib"`
	Upload   Rate `json:"upload_mib"`
	Connect  Rate `json:"connections"` // with a full handshake, an exchange and a close
}

const (
	smallSize   = 100
	crowd       = 200
	bulkStreams = 4
	connecting  = 64
)

// A client's first byte tells the backend what to do.
const (
	askEcho     = 'e'
	askDownload = 'd'
	askUpload   = 'u'
)

// A mirror is the clients and the backend of those loads. Both check every byte.
type mirror struct {
	block []byte
	dial  func() (net.Conn, error)
	done  atomic.Int64
	wrong atomic.Bool
}

func (t *trial) saturate(ctx context.Context) error {
	fmt.Fprintln(t.progress, "filling one core")
	opened, err := lab.Open(t.lab.Name)
	if err != nil {
		return err
	}
	var ln net.Listener
	listen := func() (err error) {
		var plain net.ListenConfig
		plain.SetMultipathTCP(false)
		ln, err = plain.Listen(ctx, "tcp", fmt.Sprint(":", mirrorPort))
		return err
	}
	if err := opened.Enter(backbone, listen); err != nil {
		return err
	}
	defer ln.Close()
	addr, _ := t.addrs()
	m := &mirror{block: make([]byte, 1<<20), dial: func() (net.Conn, error) {
		return opened.DialFrom(ctx, t.lab.Role(lab.Client)[0].Name, netip.AddrPortFrom(addr, mirrorPort).String())
	}}
	rand.Read(m.block)
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			go m.serve(c)
		}
	}()
	proxies, err := t.startProxies(ctx, mirrorPort, mirrorPort, t.hosts()[0])
	if err != nil {
		return err
	}
	return errors.Join(t.keepOff(os.Getpid()), t.measureRates(m, proxies), cores.Confine([]int{os.Getpid()}, t.cores))
}

func (t *trial) measureRates(m *mirror, proxies []int) (failure error) {
	rate := func(clients int, ask byte, again bool) Rate {
		var done int64
		var group errgroup.Group
		used, err := t.usage(proxies, func() error {
			before, end := m.done.Load(), time.Now().Add(t.Spell)
			for range clients {
				group.Go(func() (err error) {
					for err == nil && time.Now().Before(end) {
						err = m.visit(ask, end, again)
					}
					return err
				})
			}
			<-time.After(time.Until(end))
			done = m.done.Load() - before
			return nil
		})
		failure = errors.Join(failure, err, group.Wait())
		return Rate{float64(done) / t.Spell.Seconds(), used.Sum("proxy")}
	}
	t.result.Rates = Rates{
		Lone: rate(1, askEcho, true), Crowd: rate(crowd, askEcho, true),
		Download: rate(bulkStreams, askDownload, true), Upload: rate(bulkStreams, askUpload, true),
		Connect: rate(connecting, askEcho, false),
	}
	if m.wrong.Load() {
		return errors.New("some bytes were changed on their way")
	}
	return failure
}

// visit makes one connection, and uses it once or again and again until the end.
func (m *mirror) visit(ask byte, end time.Time, again bool) error {
	tcp, err := m.dial()
	if err != nil {
		return err
	}
	// Debian's OpenSSL has no ML-KEM. The certificate is not checked, so that the clients are not what limits the rate.
	// With a cache of its own it asks for a ticket, as browsers do, and never resumes.
	c := tls.Client(tcp, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}, ClientSessionCache: tls.NewLRUClientSessionCache(1)})
	defer c.Close()
	_ = c.SetDeadline(end.Add(startTimeout))
	got := make([]byte, smallSize)
	if ask == askDownload {
		got = make([]byte, len(m.block))
	}
	for _, err = c.Write([]byte{ask}); err == nil; {
		switch ask {
		case askEcho:
			if _, err = c.Write(m.block[:smallSize]); err == nil {
				err = m.receive(c, got)
			}
		case askDownload:
			err = m.receive(c, got)
		case askUpload:
			_, err = c.Write(m.block)
		}
		if !again || time.Now().After(end) {
			break
		}
	}
	if err == nil && ask == askUpload { // or the next load would count what is still on its way
		err = c.CloseWrite()
		_, _ = c.Read(got)
	}
	return err
}

func (m *mirror) serve(c net.Conn) {
	defer c.Close()
	buffer := make([]byte, smallSize)
	_, err := c.Read(buffer[:1])
	ask := buffer[0]
	if ask == askUpload {
		buffer = make([]byte, len(m.block))
	}
	for err == nil {
		switch ask {
		case askDownload:
			_, err = c.Write(m.block)
		case askUpload:
			err = m.receive(c, buffer)
		default:
			if _, err = io.ReadFull(c, buffer); err == nil {
				_, err = c.Write(buffer)
			}
		}
	}
}

// receive fills got, checks it, and counts that as done.
func (m *mirror) receive(c net.Conn, got []byte) error {
	if _, err := io.ReadFull(c, got); err != nil {
		return err
	}
	if m.done.Add(1); !bytes.Equal(got, m.block[:len(got)]) {
		m.wrong.Store(true)
	}
	return nil
}
