package storetest

import (
	"bytes"
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

type rot struct {
	was, is  []byte
	endpoint atomic.Pointer[string]
}

// SetRot has the first endpoint through which those bytes are read give others in their place from then on, as a member with a bad disk would.
func (s *Server) SetRot(was, is string) { s.rot.Store(&rot{was: []byte(was), is: []byte(is)}) }

func (s *Server) serveRotten(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	answer, err := serve(ctx, request)
	txn, _ := answer.(*pb.TxnResponse)
	r := s.rot.Load()
	if r == nil {
		return answer, err
	}
	endpoint := metadata.ValueFromIncomingContext(ctx, ":authority")[0]
	for _, op := range txn.GetResponses() {
		for _, kv := range op.GetResponseRange().GetKvs() {
			if bytes.Contains(kv.Value, r.was) && (r.endpoint.CompareAndSwap(nil, &endpoint) || *r.endpoint.Load() == endpoint) {
				kv.Value = bytes.ReplaceAll(kv.Value, r.was, r.is)
			}
		}
	}
	return answer, err
}
