package embedded

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
)

// The door judges a write by its member's own copy, which may lag, and raft may then hold the write for seconds.
// So the write carries conditions that nothing which the door read has changed. If something has, it is judged again.

// asWrite returns nil unless request may change a key. answer gives the transaction's outcome the form that the caller expects.
func asWrite(request any) (_ *pb.TxnRequest, answer func(*pb.TxnResponse) any) {
	switch r := request.(type) {
	case *pb.PutRequest:
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: r}}}}, func(done *pb.TxnResponse) any {
			put := done.Responses[0].GetResponsePut()
			put.Header = done.Header
			return put
		}
	case *pb.DeleteRangeRequest:
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}}}, func(done *pb.TxnResponse) any {
			deleted := done.Responses[0].GetResponseDeleteRange()
			deleted.Header = done.Header
			return deleted
		}
	case *pb.TxnRequest:
		if store.Writes(r) {
			return r, func(done *pb.TxnResponse) any { return done }
		}
	}
	return nil, nil
}

// A branch is what the door lets one side of a transaction do, and why that is not what was asked.
type branch struct {
	ops     []*pb.RequestOp
	refusal error
}

func (g *guard) judge(c caller, ops []*pb.RequestOp) branch {
	why := c.Check(ops)
	switch {
	case why == nil, !g.id.Rules().NeedRoles: // until the fleet is raised, a daemon may be too old to tell a refusal from a fault
		return branch{ops: ops}
	case !store.Discards(ops):
		return branch{refusal: why}
	case c.Seconded():
		return branch{ops: ops}
	}
	return branch{c.Doubt(), store.ErrUnseconded}
}

// write refuses only a branch that would have been taken, since a caller that lags has conditions that fail.
func (g *guard) write(ctx context.Context, method string, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	for caughtUp := false; ctx.Err() == nil; caughtUp = true {
		c, err := g.admit(ctx, method)
		if err != nil {
			return nil, err
		}
		c.RelyOnRules(pki.Holders(c.cert))
		then, otherwise := g.judge(c, txn.Success), g.judge(c, txn.Failure)
		if c.Err() != nil {
			return nil, unavailable(c.Err())
		}
		if !caughtUp && (then.refusal != nil || otherwise.refusal != nil) { // this member's lag is no reason to refuse
			if err := c.backend.catchUp(ctx); err != nil {
				return nil, err
			}
			continue
		}
		allowed := &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: txn.Compare, Success: then.ops, Failure: otherwise.ops}}
		outer, err := c.backend.txn(ctx, &pb.TxnRequest{Compare: c.Conditions(), Success: []*pb.RequestOp{{Request: allowed}}})
		if err != nil {
			return nil, err
		} else if !outer.Succeeded {
			continue
		}
		done, taken := outer.Responses[0].GetResponseTxn(), then
		if done.Header = outer.Header; !done.Succeeded {
			taken = otherwise
		}
		if taken.refusal != nil {
			return nil, g.refuse(c.cert, taken.refusal)
		}
		return done, nil
	}
	return nil, unavailable(ctx.Err())
}
