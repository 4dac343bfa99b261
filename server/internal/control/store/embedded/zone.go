package embedded

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/tidewater/relay/server/internal/control/store"
)

// noteZone lets the drain of a zone know which members will go off with it.
func (m *member) noteZone(ctx context.Context, server *etcdserver.EtcdServer) {
	key := []byte(store.ZonesPrefix + m.Addr.String())
	_ = store.Retry(ctx, func() error { // it fails only when the member stops
		if !caughtUp(server) {
			return errWaiting
		}
		noted, err := server.Range(ctx, &pb.RangeRequest{Key: key, Serializable: true})
		if err == nil && (m.Zone != "" || len(noted.Kvs) > 0) {
			_, err = server.Put(ctx, &pb.PutRequest{Key: key, Value: []byte(m.Zone)})
		}
		return err
	})
}
