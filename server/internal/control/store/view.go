package store

import (
	"cmp"
	"encoding/json"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A View is what the door of "relay store" reads of its member's own copy, to judge one call. That copy may lag,
// so the view notes what it was asked, and a write lands only if the answers are still the same.
type View struct {
	Revision int64
	// Read returns the keys from key up to end, or just key if end is empty, as they were at Revision.
	Read func(key, end string) ([]*mvccpb.KeyValue, error)

	err        error
	conditions []*pb.Compare
	noted      map[condition]bool
}

type condition struct {
	key, end string
	target   pb.Compare_CompareTarget
}

// Err returns the first failure to read or decode. After one, what seems absent may not be, so nothing that was judged counts.
func (v *View) Err() error { return v.err }

// Conditions hold for as long as all that was read is unchanged.
func (v *View) Conditions() []*pb.Compare { return v.conditions }

func (v *View) fail(err error) { v.err = cmp.Or(v.err, err) }

func (v *View) read(key, end string) []*mvccpb.KeyValue {
	kvs, err := v.Read(key, end)
	v.fail(err)
	return kvs
}

func (v *View) relyOn(c clientv3.Cmp) {
	compare := c.GetCompare()
	if name := (condition{string(compare.Key), string(compare.RangeEnd), compare.Target}); !v.noted[name] {
		if v.noted == nil {
			v.noted = map[condition]bool{}
		}
		v.noted[name], v.conditions = true, append(v.conditions, compare)
	}
}

func (v *View) get(key string) (found *mvccpb.KeyValue) {
	for _, kv := range v.read(key, "") {
		found = kv
	}
	v.relyOn(unchanged(key, found.GetModRevision()))
	return found
}

func (v *View) under(prefix string) []*mvccpb.KeyValue {
	v.relyOn(unchangedSince(prefix, v.Revision))
	return v.read(prefix, clientv3.GetPrefixRangeEnd(prefix))
}

// members relies only on there being no new key, since some record is always changing. The caller must get those that matter to it.
func (v *View) members(prefix string) fleet.Members {
	m, err := v.tryMembers(prefix)
	v.fail(err)
	return m
}

// tryMembers leaves a record that cannot be decoded to its caller.
func (v *View) tryMembers(prefix string) (fleet.Members, error) {
	v.relyOn(clientv3.Compare(clientv3.CreateRevision(prefix), "<", v.Revision+1).WithPrefix())
	return withMembers(fleet.Members{}, v.read(prefix, clientv3.GetPrefixRangeEnd(prefix)))
}

// record decodes what is stored at key, if anything is.
func (v *View) record(key string, into any) (found bool) {
	kv := v.get(key)
	if kv == nil {
		return false
	} else if err := json.Unmarshal(kv.Value, into); err != nil {
		v.fail(fmt.Errorf("%s: %w", key, err))
	}
	return true
}

func (v *View) generation() string { return string(v.get(generationKey).GetValue()) }
