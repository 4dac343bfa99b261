package wire

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Credentials has a gRPC client call as id, and only a server that has that role.
func Credentials(id *pki.Identity, server fleet.Roles) grpc.DialOption {
	return grpc.WithTransportCredentials(freshCredentials{credentials.NewTLS(nil), id, server})
}

// freshCredentials has a configuration for each connection. gRPC would keep the first for ever, and with it authorities that have since been replaced.
type freshCredentials struct {
	credentials.TransportCredentials
	id     *pki.Identity
	server fleet.Roles
}

func (f freshCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, config := f.id.ClientOf(f.server, conn)
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, conn)
}

func (f freshCredentials) Clone() credentials.TransportCredentials { return f }
