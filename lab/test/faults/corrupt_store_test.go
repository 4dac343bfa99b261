package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// A member's database has no checksums, so only a comparison with the others shows that a value has changed.
func TestAMemberWhoseDataHasRottedIsReplaced(t *testing.T) {
	r := rig.Start(t, withStores(3))
	clients := crowd.Gather(t, r.Fleet, 32)
	first := generation(t, r)
	leader, followers := r.StoreRoles()
	const key, good, bad = "canary", "the value as it was written", "the value as it has decayed"
	healthy, victim := r.Member(leader), r.Member(followers[0])
	read := func() string {
		resp, err := victim.Get(t.Context(), key, clientv3.WithSerializable())
		if err != nil || len(resp.Kvs) == 0 {
			return ""
		}
		return string(resp.Kvs[0].Value)
	}
	_, err := healthy.Put(t.Context(), key, good)
	r.Check(err)

	disk := filepath.Join(r.Dir(), "nodes", followers[0], "disk")
	db, err := os.OpenFile(filepath.Join(disk, "member/snap/db"), os.O_WRONLY, 0)
	r.Check(err)
	defer db.Close()
	r.Eventually("it served the wrong value", func() bool {
		text, err := os.ReadFile(db.Name())
		r.Check(err)
		if at := bytes.Index(text, []byte(good)); at >= 0 {
			_, err = db.WriteAt([]byte(bad), int64(at))
			r.Check(err)
		}
		return read() == bad
	})
	// Or it would be compared only at the next compaction, a minute or two from now.
	written, err := healthy.Put(t.Context(), "later", "")
	r.Check(err)
	_, err = healthy.Compact(t.Context(), written.Header.Revision)
	r.Check(err)

	r.Eventually("its data was set aside", func() bool {
		_, err := os.Stat(filepath.Join(disk, "discarded"))
		return err == nil
	})
	if last := generation(t, r); last != first {
		t.Errorf("the contents were lost: generation %s became %s", first, last)
	}
	r.Eventually("it served the right value", func() bool { return read() == good })
	cycle(t, r, "gw1")
	clients.Check()
}
