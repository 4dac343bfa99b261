package embedded

import (
	"net/netip"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
)

func TestTheDoorOutlivesAServerThatHasStoppedByItself(t *testing.T) {
	t.Chdir(t.TempDir())
	addr := netip.MustParseAddr("127.0.0.1")
	etcd, err := embed.StartEtcd(Config{Name: "a", Addr: addr, DataDir: t.TempDir(), Members: map[string]netip.Addr{"a": addr}}.etcd())
	succeed(t, err)
	defer etcd.Close()
	<-etcd.Server.ReadyNotify()
	_, err = etcd.Server.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
	succeed(t, err)
	v := backendOf(etcd.Server).view()
	if kvs, err := v.Read("key", ""); len(kvs) != 1 {
		t.Fatal(err)
	}
	etcd.Server.HardStop()
	if _, err := v.Read("key", ""); err == nil {
		t.Error("it took a closed database for an empty one")
	}
}
