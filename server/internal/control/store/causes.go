package store

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// When a request runs out of time waiting for a connection, gRPC says why there was
// none, such as a certificate that has expired. etcd's client says only that time ran out.

type causeKey struct{}

// withCause returns the error of ask, or what gRPC knew of its cause.
func withCause(ctx context.Context, ask func(context.Context) error) error {
	var cause string
	err := ask(context.WithValue(ctx, causeKey{}, &cause))
	if err != nil && cause != "" {
		return causedError{err, cause}
	}
	return err
}

func noteCause(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	err := invoke(ctx, method, req, reply, conn, opts...)
	if cause, wanted := ctx.Value(causeKey{}).(*string); wanted && err != nil {
		if _, why, found := strings.Cut(status.Convert(err).Message(), "connection error: desc = "); found {
			if *cause = strings.Trim(why, `"`); strings.HasSuffix(*cause, "remote error: tls: bad certificate") {
				*cause += "; it may have been revoked, or lack a role"
			}
		}
	}
	return err
}

type causedError struct {
	err   error
	cause string
}

func (e causedError) Error() string { return e.cause }
func (e causedError) Unwrap() error { return e.err }
