package embedded

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// A copy of a running member's files can be torn. That member must still set them aside, and join again.
func TestADamagedDatabaseIsOnlyAnError(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	d := disk(t.TempDir())
	file := d.path("member/snap/db")
	must(os.MkdirAll(d.path("member/snap"), 0o700))
	db, err := bbolt.Open(file, 0o600, &bbolt.Options{NoSync: true})
	must(err)
	must(db.Update(func(tx *bbolt.Tx) error {
		history, err := tx.CreateBucket([]byte("key"))
		for i := 0; i < 500 && err == nil; i++ {
			value, _ := proto.Marshal(&mvccpb.KeyValue{Key: fmt.Append(nil, i), Value: make([]byte, 500)})
			err = history.Put(fmt.Appendf(nil, "%017d", i), value)
		}
		return err
	}))
	must(db.Close())
	if kvs, err := d.keys(); len(kvs) != 500 || err != nil {
		t.Fatalf("the sound one has %d keys: %v", len(kvs), err)
	}
	whole, err := os.ReadFile(file)
	must(err)
	head := whole[: 4*os.Getpagesize() : 4*os.Getpagesize()]
	for name, damaged := range map[string][]byte{
		"cut short":   head,
		"overwritten": append(head, bytes.Repeat([]byte{0x5a}, len(whole)-len(head))...),
	} {
		must(os.Remove(file))
		must(os.WriteFile(file, damaged, 0o600))
		if _, err := d.keys(); err == nil {
			t.Errorf("it read one that was %s", name)
		}
	}
}
