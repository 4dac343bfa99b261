package wire

import (
	"crypto/tls"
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
	id         *pki.Identity
	lobby      *lobby.Lobby
	takeStream func(conn net.Conn, hangUp func(), shown tls.ConnectionState)
}

// NewServer returns a server for the daemon at self.
func NewServer(id *pki.Identity, self netip.Addr) *Server {
	s, guard := &Server{id: id, lobby: lobby.New(lobby.Seats)}, guard{id, self}
	s.takeStream = func(_ net.Conn, hangUp func(), _ tls.ConnectionState) { hangUp() }
	s.Server = grpc.NewServer(
		grpc.Creds(lobbyCredentials{credentials.NewTLS(id.Server(StreamProtocols()...)), s}),
		grpc.ChainUnaryInterceptor(guard.call),
		grpc.ChainStreamInterceptor(guard.stream),
		grpc.MaxRecvMsgSize(maxMessageSize),
		grpc.NumStreamWorkers(8), // whose stacks have grown already
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(window),
	)
	return s
}

// Serve returns when the server is stopped.
func (s *Server) Serve(ln net.Listener) error { return s.Server.Serve(s.lobby.Listen(ln)) }

type lobbyCredentials struct {
	credentials.TransportCredentials
	server *Server
}

func (c lobbyCredentials) ServerHandshake(raw net.Conn) (conn net.Conn, info credentials.AuthInfo, err error) {
	err = c.server.lobby.Handshake(raw, func(metered net.Conn) error {
		conn, info, err = c.TransportCredentials.ServerHandshake(metered)
		return err
	})
	if shown, _ := info.(credentials.TLSInfo); err == nil && streamVersion(shown.State) != 0 {
		go c.server.takeStream(conn, func() { raw.Close() }, shown.State)
		return nil, nil, credentials.ErrConnDispatched
	}
	return conn, info, err
}

func (c lobbyCredentials) Clone() credentials.TransportCredentials { return c }
