// Package backbone is the log and the network for package fanout. It puts all
// messages into one order, in a NATS JetStream stream, and carries them from there
// to a router, and from that to each worker's hub.
//
// Nothing but the stream is kept. Whoever notices a gap asks again.
package backbone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/door"
)

const (
	// Port is where the backbone normally listens.
	Port = 4222
	// DefaultRetention is how many bytes of messages it normally keeps.
	DefaultRetention = 1 << 30

	streamName     = "fanout"
	publishSubject = "fanout.publish"
	storedSubject  = "fanout.stored"
	findSubject    = "fanout.router"
	brokenSubject  = "fanout.broken"

	// duplicateWindow is how long the server remembers a publication's ID.
	duplicateWindow = 5 * time.Minute
)

// A Server is a running backbone.
type Server struct {
	addr      netip.AddrPort
	dataDir   string
	retention int64
	secret    []byte
	door      net.Listener
	running   atomic.Pointer[server.Server] // or the last that was

	unlock  func() // dataDir
	stop    context.CancelFunc
	stopped chan struct{}
}

// An Option changes how [Start] runs a backbone.
type Option func(*Server)

// Start runs a backbone that keeps the latest retention bytes of messages in dataDir, and all of the last
// five minutes. It syncs each before it is confirmed or delivered. Port 0 picks a free port.
// With a retention of 0 it keeps the one that it has, or [DefaultRetention]. It fails if it cannot lock dataDir against another.
//
// It admits only clients that prove its secret: that of [RequireSecret], or else $RELAY_LOG_SECRET, or else
// one that it makes at its first start, and keeps in the file log-secret in dataDir.
func Start(ctx context.Context, addr netip.AddrPort, dataDir string, retention int64, options ...Option) (*Server, error) {
	s := &Server{addr: addr, dataDir: dataDir, retention: retention, stopped: make(chan struct{})}
	for _, option := range options {
		option(s)
	}
	if _, err := os.Stat(filepath.Join(dataDir, server.DEFAULT_GLOBAL_ACCOUNT)); err == nil { // NATS would move them, even from under a log that is running
		return nil, fmt.Errorf("%s is where another log keeps its messages; give the directory above it, or a new one", dataDir)
	}
	var first *instance
	var err error
	if s.unlock, err = lockDir(dataDir); err == nil {
		err = s.listen()
	}
	if err == nil {
		first, err = s.start(ctx)
	}
	if err != nil {
		s.release()
		return nil, fmt.Errorf("start the backbone on %s: %w", addr, err)
	}
	go s.usher()
	var running context.Context
	running, s.stop = context.WithCancel(context.Background())
	go s.tend(running, first)
	return s, nil
}

func (s *Server) listen() error {
	file, err := s.findSecret()
	if err != nil {
		return err
	} else if s.door, err = door.Listen(s.addr, s.secret, file); err != nil {
		return err
	}
	s.addr = s.door.Addr().(*net.TCPAddr).AddrPort()
	return nil
}

// An instance is one run of NATS, with its router.
type instance struct {
	nats   *server.Server
	local  *nats.Conn
	stop   context.CancelFunc // the router
	memory *memory
}

func (s *Server) start(ctx context.Context) (*instance, error) {
	opts := &server.Options{
		ServerName: s.recordStart().String(),
		JetStream:  true,
		StoreDir:   s.dataDir,
		SyncAlways: true,
		DontListen: true, // callers come through the door
		NoSigs:     true,
		MaxConn:    maxCallers(),
		// Room for the largest message that an earlier release took.
		MaxPayload: 1<<20 + envelope,
		// A worker that stops reading is dropped, and slows nobody else.
		NoFastProducerStall: true,
		// Publish relies on the server not shedding from the middle of a pipeline.
		StreamMaxBufferedMsgs: 1 << 22,
		StreamMaxBufferedSize: 1 << 32,
		// NATS would not load a stream that was given more than this, or has more. The ceiling spares the disk.
		JetStreamMaxStore:  1 << 60,
		JetStreamMaxMemory: 1 << 20,
	}
	// A process that was killed may have written a message and not synced it, which a retry would now confirm.
	if err := syncTree(s.dataDir); err != nil {
		return nil, err
	}
	ns, err := server.NewServer(opts)
	if err != nil {
		return nil, err
	}
	in := &instance{nats: ns, stop: func() {}}
	ns.Start()
	if err := s.setUp(ctx, in); err != nil {
		in.close()
		return nil, err
	}
	s.running.Store(ns)
	return in, nil
}

func (s *Server) setUp(ctx context.Context, in *instance) (err error) {
	if !in.nats.ReadyForConnections(10 * time.Second) {
		return errors.New("NATS has not started; is the data directory writable?")
	}
	if in.local, err = nats.Connect("", nats.InProcessServer(in.nats)); err != nil {
		return err
	}
	var doubt string
	if in.memory, doubt, err = s.recall(ctx, in.local); err != nil {
		return err
	} else if doubt != "" {
		slog.Error("the log "+doubt+". It may lack messages, so every subscriber will be ended", "dir", s.dataDir)
	}
	if err := createStream(ctx, in.local, func(c *jetstream.StreamConfig) {
		retention := cmp.Or(s.retention, storedRetention(*c), DefaultRetention)
		setRoom(c, retention, s.ceiling(in.nats, retention))
		if doubt != "" {
			c.Metadata[identityKey] = newIdentity()
		}
	}); err != nil {
		return err
	}
	if err := syncTree(s.dataDir); err != nil { // NATS does not sync the directories that it makes
		return err
	}
	s.seal()
	if in.memory == nil {
		in.memory = s.startMemory()
	}
	if err := in.memory.follow(ctx, in.local); err != nil {
		return err
	}
	var running context.Context
	running, in.stop = context.WithCancel(context.Background())
	return NewClient(running, s.addr.String(), nats.SetCustomDialer(inProcess{in.nats})).Route(ctx)
}

// ceiling keeps a busy five minutes from filling the disk, on which NATS could then discard nothing.
func (s *Server) ceiling(ns *server.Server, retention int64) int64 {
	if retention < 0 {
		return 0
	}
	most := 4 * max(retention, DefaultRetention)
	free, known := freeBytes(s.dataDir)
	usage, err := ns.Jsz(nil)
	if !known || err != nil {
		return most
	}
	return min(most, max(retention/4*5, (free+int64(usage.Store))/4*3))
}

func (in *instance) close() {
	in.stop()
	in.local.Close()
	in.nats.Shutdown()
	in.nats.WaitForShutdown()
	in.memory.close()
}

// Addr returns the address that the server listens on.
func (s *Server) Addr() netip.AddrPort { return s.addr }

// Close stops the server. Its messages stay on disk.
func (s *Server) Close() {
	s.stop()
	<-s.stopped
	s.release()
}

// release gives up the directory and the address.
func (s *Server) release() {
	if s.unlock != nil {
		s.unlock()
	}
	if s.door != nil {
		s.door.Close()
	}
}
