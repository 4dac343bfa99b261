package storetest

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
)

// SetStale has every transaction that only reads answered as at that revision, as a faulty etcd may answer. Zero ends that.
func (s *Server) SetStale(revision int64) { s.staleAt.Store(revision) }

func (s *Server) serveStale(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	r, isTxn := request.(*pb.TxnRequest)
	at := s.staleAt.Load()
	if at == 0 || !isTxn || !txn.IsTxnReadonly(r) {
		return serve(ctx, request)
	}
	for _, op := range r.Success {
		if get := op.GetRequestRange(); get != nil && get.Revision == 0 {
			get.Revision = at
		}
	}
	answer, err := serve(ctx, request)
	if err == nil {
		answer.(*pb.TxnResponse).Header.Revision = at
	}
	return answer, err
}

// Bump does what "etcdutl snapshot restore --bump-revision --mark-compacted" does to a backup.
func (s *Server) Bump(revisions int) {
	server := s.etcd.Load().Server
	for range revisions {
		_, err := server.Put(s.t.Context(), &pb.PutRequest{Key: []byte("bump")})
		s.check(err)
	}
	_, err := server.Compact(s.t.Context(), &pb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
	s.check(err)
}
