package embedded

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/tidewater/relay/server/internal/control/store"
)

// A backend is what the guard needs of its member's etcd.
type backend struct {
	// read takes the member's own copy, at the latest revision if that is zero.
	read func(key, end []byte, revision int64) (*mvcc.RangeResult, error)
	// catchUp waits until the member has applied all that was committed before it.
	catchUp func(context.Context) error
	txn     func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)
}

func backendOf(server *etcdserver.EtcdServer) *backend {
	kv := v3rpc.NewQuotaKVServer(server)
	return &backend{
		read: func(key, end []byte, revision int64) (*mvcc.RangeResult, error) {
			return readOwnCopy(server, key, end, revision)
		},
		catchUp: func(ctx context.Context) error {
			_, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte{0}})
			return err
		},
		txn: kv.Txn,
	}
}

// view stays at the revision of its first read.
func (b *backend) view() *store.View {
	v := new(store.View)
	v.Read = func(key, end string) ([]*mvccpb.KeyValue, error) {
		var until []byte
		if end != "" {
			until = []byte(end)
		}
		found, err := b.read([]byte(key), until, v.Revision)
		if err != nil {
			return nil, err
		}
		v.Revision = cmp.Or(v.Revision, found.Rev)
		return found.KVs, nil
	}
	return v
}

func readOwnCopy(server *etcdserver.EtcdServer, key, end []byte, revision int64) (*mvcc.RangeResult, error) {
	type outcome struct {
		found *mvcc.RangeResult
		err   error
	}
	// A server that has been removed stops by itself, and a read of its closed database would panic. It waits for what is attached.
	done := make(chan outcome, 1)
	server.GoAttach(func() {
		found, err := server.KV().Range(context.Background(), key, end, mvcc.RangeOptions{Rev: revision})
		done <- outcome{found, err}
	})
	select {
	case <-server.StoppingNotify():
		return nil, errors.New("the member is stopping")
	case o := <-done:
		return o.found, o.err
	}
}
