package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestASecondMemberRestartsWithoutTheThirdUnlessItsDiskWentBack(t *testing.T) {
	r := rig.Start(t, withStores(3))
	node, backup := filepath.Join(r.Dir(), "nodes/store2"), t.TempDir()
	r.Eventually("store2 had caught up", func() bool { _, err := os.Stat(node + "/disk/member/seal"); return err == nil })
	write := func() {
		member := r.Member("store2")
		r.Eventually("the write was taken", func() bool {
			_, err := briefly(t, member, clientv3.OpPut(writtenKey, "yes"))
			return err == nil
		})
	}
	r.Do("kill", "store3")
	r.Do("kill-agent", "store2")
	r.Check(os.CopyFS(backup, os.DirFS(node+"/disk")))
	r.Do("restart-agent", "store2")
	write()

	r.Do("kill-agent", "store2")
	r.Check(inPlace(node+"/disk", backup))
	r.Do("restart-agent", "store2")
	r.Eventually("store2 waited for store3", func() bool {
		log, err := os.ReadFile(node + "/log/store.log")
		r.Check(err)
		return strings.Contains(string(log), "start store3,")
	})
}
