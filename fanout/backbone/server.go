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
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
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

	// embeddedKey, in the stream's metadata, says that Start runs it: on one server, which sheds nothing.
	embeddedKey = "fanout.embedded"

	// duplicateWindow is how long the server remembers a publication's ID.
	duplicateWindow = 5 * time.Minute
)

// A Server is a running backbone.
type Server struct {
	addr        netip.AddrPort
	dataDir     string
	retention   int64
	secret      string
	open        bool
	behind      net.Listener
	mostCallers int
	running     atomic.Pointer[server.Server] // or the last that was

	unlock  func() // dataDir
	stop    context.CancelFunc
	stopped chan struct{}
}

// An Option changes how [Start] runs a backbone.
type Option func(*Server)

// Start runs a backbone that keeps the latest retention bytes of messages in
// dataDir, and syncs each before it is confirmed or delivered. Port 0 picks a free port.
// On Linux it fails if another is running in dataDir.
//
// On loopback it admits only this user, root and the users of services. Any other address needs
// [RequireSecret], [Behind] or [AdmitAnybody]. Without them, a log that an earlier release left open admits anybody,
// and warns. So does one in a network namespace whose loopback link has the alias "relay-open-log".
func Start(ctx context.Context, addr netip.AddrPort, dataDir string, retention int64, options ...Option) (*Server, error) {
	s := &Server{addr: addr, dataDir: dataDir, retention: retention, mostCallers: cmp.Or(maxCallers(), server.DEFAULT_MAX_CONNECTIONS), stopped: make(chan struct{})}
	for _, option := range options {
		option(s)
	}
	var err error
	if s.unlock, err = lockDir(dataDir); err == nil {
		err = s.guard()
	}
	if err != nil {
		s.release()
		return nil, fmt.Errorf("start the backbone on %s: %w", addr, err)
	}
	if s.behind != nil {
		s.addr = s.behind.Addr().(*net.TCPAddr).AddrPort()
	}
	first, err := s.start(ctx)
	if err != nil {
		s.release()
		return nil, fmt.Errorf("start the backbone on %s: %w", addr, err)
	}
	if s.behind != nil {
		go s.usher()
	} else {
		s.addr = first.addr()
	}
	var running context.Context
	running, s.stop = context.WithCancel(context.Background())
	go s.tend(running, first)
	return s, nil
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
		Host:       s.addr.Addr().String(),
		Port:       int(s.addr.Port()),
		JetStream:  true,
		StoreDir:   s.dataDir,
		SyncAlways: true,
		DontListen: s.behind != nil,
		NoSigs:     true,
		MaxConn:    s.mostCallers,
		// Room for the largest message that an earlier release took.
		MaxPayload: 1<<20 + envelope,
		// A worker that stops reading is dropped, and slows nobody else.
		NoFastProducerStall: true,
		// Publish relies on the server not shedding from the middle of a pipeline.
		StreamMaxBufferedMsgs: 1 << 22,
		StreamMaxBufferedSize: 1 << 32,
		// The default is a share of the disk that is free, which refuses a
		// stream that may never grow that large.
		JetStreamMaxStore:  2 * s.retention,
		JetStreamMaxMemory: 1 << 20,
	}
	if opts.Port == 0 {
		opts.Port = server.RANDOM_PORT
	}
	users := new(localUsers)
	if s.unguarded() && s.knowsUsers() {
		opts.CustomClientAuthentication = users
	}
	// A process that was killed may have written a message and not synced it, which a retry would now confirm.
	if err := syncTree(s.dataDir); err != nil {
		return nil, err
	}
	ns, err := server.NewServer(opts)
	if err != nil {
		return nil, err
	}
	users.nats = ns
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
		return errors.New("NATS is not listening; is the address free, and the data directory writable?")
	}
	if in.local, err = nats.Connect("", nats.InProcessServer(in.nats)); err != nil {
		return err
	}
	metadata := map[string]string{embeddedKey: "true"}
	var doubt string
	if in.memory, doubt, err = s.recall(ctx, in.local); err != nil {
		return err
	} else if doubt != "" {
		slog.Error("the log "+doubt+". It may lack messages, so every subscriber will be ended", "dir", s.dataDir)
		metadata[identityKey] = newIdentity()
	}
	if err := createStream(ctx, in.local, s.retention, 1, metadata); err != nil {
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
	if s.behind != nil {
		return NewClient(running, s.addr.String(), nats.SetCustomDialer(inProcess{in.nats})).Route(ctx)
	}
	go makeRoom(running, in.nats, s.mostCallers)
	return NewClient(running, in.addr().String()).Route(ctx)
}

func (in *instance) addr() netip.AddrPort { return in.nats.Addr().(*net.TCPAddr).AddrPort() }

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
	if s.behind != nil {
		s.behind.Close()
	}
}
