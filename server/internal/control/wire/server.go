package wire

import (
	"net"
	"net/netip"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tidewater/relay/fanout/lobby"
	"github.com/tidewater/relay/server/internal/control/pki"
)

// A Server keeps its callers in a lobby until they have shown a certificate.
type Server struct {
	*grpc.Server
	lobby *lobby.Lobby
}

// NewServer returns a server for the daemon at self.
func NewServer(id *pki.Identity, self netip.Addr) *Server {
	callers, guard := lobby.New(lobby.Seats), guard{id, self}
	return &Server{lobby: callers, Server: grpc.NewServer(
		grpc.Creds(lobbyCredentials{credentials.NewTLS(id.Server()), callers}),
		grpc.ChainUnaryInterceptor(guard.call),
		grpc.ChainStreamInterceptor(guard.stream),
		grpc.MaxRecvMsgSize(maxMessageSize),
		grpc.NumStreamWorkers(8), // whose stacks have grown already
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(window),
	)}
}

// Serve returns when the server is stopped.
func (s *Server) Serve(ln net.Listener) error { return s.Server.Serve(s.lobby.Listen(ln)) }

type lobbyCredentials struct {
	credentials.TransportCredentials
	lobby *lobby.Lobby
}

func (c lobbyCredentials) ServerHandshake(raw net.Conn) (conn net.Conn, info credentials.AuthInfo, err error) {
	err = c.lobby.Handshake(raw, func(metered net.Conn) error {
		conn, info, err = c.TransportCredentials.ServerHandshake(metered)
		return err
	})
	return conn, info, err
}

func (c lobbyCredentials) Clone() credentials.TransportCredentials { return c }
