package store

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Whoever could empty the store could then restore it as it liked. So one node's request to discard
// a generation is only noted, as that host's doubt, and the door carries out that of a second host.

// ErrUnseconded is the door's answer to the first.
var ErrUnseconded = errors.New("this host knows the store to be a backup, and will not use it. It is emptied and restored once a second host knows " +
	"that too; if none can, run 'etcdctl del --prefix " + root + "' with an operator's certificate")

func endsGeneration(op *pb.RequestOp) bool {
	del := op.GetRequestDeleteRange()
	key, end := string(del.GetKey()), string(del.GetRangeEnd())
	return del != nil && (key == generationKey || key < generationKey && (end > generationKey || end == "\x00"))
}

// Discards reports whether ops are what [Store.discard] sends.
func Discards(ops []*pb.RequestOp) bool {
	writes := flatten(ops)
	if len(writes) != 1 {
		return false
	}
	del := writes[0].GetRequestDeleteRange()
	return string(del.GetKey()) == root && string(del.GetRangeEnd()) == clientv3.GetPrefixRangeEnd(root)
}

// Doubt returns the write that notes w's doubt, unless that has been noted.
func (w Writer) Doubt() []*pb.RequestOp {
	if string(w.get(w.doubtKey()).GetValue()) == w.generation() {
		return nil
	}
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(w.doubtKey()), Value: []byte(w.generation())}}}}
}

func (w Writer) doubtKey() string { return doubtsPrefix + strings.Trim(fmt.Sprint(w.Addrs), "[]") }

// Seconded reports whether another host doubts this generation, or the fleet has no other.
// Of two doubts that come at once, the later is judged again, and finds the earlier.
func (w Writer) Seconded() bool {
	isOwn := func(text string) bool { addr, _ := netip.ParseAddr(text); return w.has(addr) && !addr.IsLoopback() }
	for _, kv := range w.under(doubtsPrefix) {
		if string(kv.Value) == w.generation() && !slices.ContainsFunc(strings.Fields(string(kv.Key[len(doubtsPrefix):])), isOwn) && string(kv.Key) != w.doubtKey() {
			return true
		}
	}
	members, err := w.tryMembers(membersPrefix) // a store that cannot be read is just what may have to be emptied
	return err == nil && !slices.ContainsFunc(members.AddrsBeyond(fleet.Members{}), func(addr netip.Addr) bool { return !w.has(addr) })
}
