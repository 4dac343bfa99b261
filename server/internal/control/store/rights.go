package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// ErrRefused says that the door of "relay store" does not let this certificate do that.
var ErrRefused = errors.New("the store refuses")

// A Writer is a caller at the store's door.
type Writer struct {
	*View
	Roles   fleet.Roles  // that still count
	Addrs   []netip.Addr // in its certificate. Its name there need not be its name in the fleet
	Trusted bool         // as an operator or a member of the store is, with all but [Writer.checkJoin]
	// Owns reports whether a lease was granted to it. A key on another's would last for as long as that one renews it.
	Owns func(lease int64) bool
}

// A write puts a value, or deletes the keys that begin with key.
type write struct {
	key    string
	name   string // what follows the rule's prefix
	value  []byte
	delete bool
	beside []string // the keys that are put with it, whatever else happens
}

// A rule says who may write a key, or if that ends with a slash, the keys under it.
type rule struct {
	key    string
	roles  fleet.Roles
	may    func(Writer, write) bool
	leased bool // it must then have a lease, and otherwise none, since that is a deletion for later
}

const nodes = fleet.GatewayRole | fleet.FrontRole

// rules has all that a node may write to a store that is whole.
var rules = []rule{
	{key: membersStampKey, roles: nodes, may: puts}, // one that began again would show the store to be a backup
	{key: steeringStampKey, roles: nodes, may: puts},
	{key: barrierKey, roles: nodes, may: puts},
	{key: neverKey, roles: nodes, may: always},

	// Its own.
	{key: gatewaysPrefix, roles: nodes, may: Writer.mayEditGateway},
	{key: newClaimsPrefix, roles: fleet.GatewayRole, may: Writer.mayEditNewClaims},
	{key: witnessedPrefix, roles: fleet.GatewayRole, may: namesNoOther(gatewaysPrefix)},
	{key: removedPrefix, roles: fleet.GatewayRole, may: func(w Writer, c write) bool { return c.delete && w.isAtAddr(c) }},
	{key: frontsPrefix, roles: fleet.FrontRole, may: Writer.mayEditFront},
	{key: enrolledPrefix, roles: fleet.FrontRole, may: Writer.mayEnrol},
	{key: formerPrefix, roles: fleet.FrontRole, may: func(w Writer, c write) bool { return puts(w, c) && w.isAtAddr(c) }},
	{key: progressPrefix, roles: fleet.FrontRole, may: namesNoOther(frontsPrefix)},
	{key: reportsPrefix, roles: fleet.FrontRole, may: namesNoOther(frontsPrefix), leased: true},
	{key: missedPrefix, roles: nodes, may: Writer.mayEditOrder},
	{key: oldMissedPrefix, roles: nodes, may: Writer.mayEditOrder},

	// Signs of life, which a successor gives for another.
	{key: presentPrefix, roles: fleet.GatewayRole, may: puts, leased: true},
	{key: hearsayPrefix, roles: fleet.GatewayRole, may: puts, leased: true},
	{key: sightingsPrefix, roles: fleet.GatewayRole, may: puts},

	// Failover, which any node may plan.
	{key: basesPrefix, roles: nodes, may: Writer.mayEditBase},
	{key: changesPrefix, roles: nodes, may: Writer.mayEditChanges},
	{key: commitsPrefix, roles: nodes, may: always},
	{key: successionKey, roles: nodes, may: puts},
	{key: standInKey, roles: nodes, may: puts},
	{key: plannedKey, roles: nodes, may: puts},
	{key: calledKey, roles: nodes, may: puts},

	// What is still worth hearing from one who has missed a restoration. Fronts judge deaths in any case.
	{key: revokedPrefix, roles: fleet.GatewayRole, may: func(w Writer, c write) bool { return puts(w, c) && w.isFounder() }},
	{key: endedPrefix, roles: nodes, may: func(w Writer, c write) bool { return puts(w, c) && w.isPast(c) }},
	{key: deadPrefix, roles: fleet.FrontRole, may: puts},
	{key: buriedPrefix, roles: fleet.FrontRole, may: puts},
}

// Check returns an error that names the first write, in one branch of a transaction, which w may not make. It also fails if its view has.
func (w Writer) Check(ops []*pb.RequestOp) error {
	why := w.check(ops)
	return cmp.Or(w.Err(), why)
}

func (w Writer) check(ops []*pb.RequestOp) error {
	if err := w.checkJoin(ops); err != nil || w.Trusted {
		return err
	}
	writes := flatten(ops)
	for _, op := range writes {
		if put := op.GetRequestPut(); put.GetLease() != 0 && !w.Owns(put.Lease) {
			return fmt.Errorf("the lease for %q was granted to another certificate", put.Key)
		} else if !matchesChecksum(put.GetKey(), put.GetValue()) { // it would fail every read that has it
			return fmt.Errorf("%q does not match its checksum", put.Key)
		}
	}
	key := w.firstRefused(ops)
	if key == "" || w.believesMemories() && !slices.ContainsFunc(writes, endsGeneration) {
		return nil
	}
	return fmt.Errorf("a certificate for %v may not write %q", w.Roles, key)
}

// checkJoin keeps a host from joining in a role that it lacks, whatever its other roles allow. No command could reach that daemon.
// It passes over a memory of the host, which is put in a nested transaction.
func (w Writer) checkJoin(ops []*pb.RequestOp) error {
	for _, op := range ops {
		var was, is steering.Peer // of a front, only the address
		put, role := op.GetRequestPut(), fleet.GatewayRole
		key := string(put.GetKey())
		if strings.HasPrefix(key, frontsPrefix) {
			role = fleet.FrontRole
		} else if !strings.HasPrefix(key, gatewaysPrefix) {
			continue
		}
		if w.Roles.HasAny(role) || json.Unmarshal(put.Value, &is) != nil || !w.has(is.Addr) ||
			role == fleet.GatewayRole && (is.Incarnation == fleet.Missing || is.Incarnation == fleet.NeverBooted) {
			continue
		}
		if w.record(key, &was); was != is {
			return fmt.Errorf("a certificate for %v may not join as a %v: that role has been revoked, or was never given", w.Roles, role)
		}
	}
	return nil
}

// Writes reports whether a transaction could change anything.
func Writes(txn *pb.TxnRequest) bool { return len(flatten(txn.Success))+len(flatten(txn.Failure)) > 0 }

// believesMemories reports whether the store is empty or being restored, for then any node may put anything back.
func (w Writer) believesMemories() bool { return w.get(generationKey) == nil || w.get(stageKey) != nil }

// flatten returns the puts and deletions of every branch.
func flatten(ops []*pb.RequestOp) (writes []*pb.RequestOp) {
	for _, op := range ops {
		if t := op.GetRequestTxn(); t != nil {
			writes = slices.Concat(writes, flatten(t.Success), flatten(t.Failure))
		} else if op.GetRequestRange() == nil {
			writes = append(writes, op)
		}
	}
	return writes
}

func (w Writer) firstRefused(ops []*pb.RequestOp) string {
	var beside []string
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			beside = append(beside, string(put.Key))
		}
	}
	for _, op := range flatten(ops) {
		put, del := op.GetRequestPut(), op.GetRequestDeleteRange()
		c := write{key: string(put.GetKey()) + string(del.GetKey()), value: put.GetValue(), delete: del != nil, beside: beside}
		i := slices.IndexFunc(rules, func(r rule) bool {
			return c.key == r.key || strings.HasSuffix(r.key, "/") && strings.HasPrefix(c.key, r.key)
		})
		if i < 0 {
			return cmp.Or(c.key, "no key")
		}
		r, end := rules[i], string(del.GetRangeEnd())
		c.name = c.key[len(r.key):]
		// Only a log of changes is deleted as a range.
		inRange := end == "" || r.key == changesPrefix && strings.Count(c.name, "/") == 2 && end == clientv3.GetPrefixRangeEnd(c.key)
		if !inRange || put.GetIgnoreValue() || put != nil && (put.Lease != 0) != r.leased || !w.Roles.HasAny(r.roles) || !r.may(w, c) {
			return c.key
		}
	}
	return ""
}

func always(Writer, write) bool   { return true }
func puts(_ Writer, c write) bool { return !c.delete }

func (w Writer) has(addr netip.Addr) bool { return slices.Contains(w.Addrs, addr) }

// isAtAddr is for the keys that begin with an address.
func (w Writer) isAtAddr(c write) bool {
	text, _, _ := strings.Cut(c.name, "/")
	addr, err := netip.ParseAddr(text)
	return err == nil && w.has(addr)
}

// namesNoOther is for the keys that have the name of one of those records.
func namesNoOther(records string) func(Writer, write) bool {
	return func(w Writer, c write) bool {
		var named struct{ Addr netip.Addr }
		return !w.record(records+c.name, &named) || w.has(named.Addr)
	}
}

func (w Writer) mayEditGateway(c write) bool {
	var was, is fleet.Gateway
	known := w.record(c.key, &was)
	remembered := !known || was.Incarnation == fleet.Missing // it is at most somebody's memory
	if c.delete {
		return remembered
	} else if json.Unmarshal(c.value, &is) != nil || is.Name != c.name || is.Peer == was.Peer && !remembered && is.Life.Precedes(was.Life) {
		return false
	}
	if w.Roles.HasAny(fleet.GatewayRole) && w.has(is.Addr) && (remembered || w.has(was.Addr)) && is.Incarnation != fleet.NeverBooted {
		return true
	}
	was.Returning, was.Bypassed, was.OnlyBypassed = is.Returning, is.Bypassed, is.OnlyBypassed
	if w.Roles.HasAny(fleet.FrontRole) {
		was.Life, was.Unheard = is.Life, is.Unheard
	}
	return known && is == was
}

// isFounder reports whether "relay init" has named w, and it has yet to join. Its disk may have the revocations of a store that was lost.
func (w Writer) isFounder() bool {
	return slices.ContainsFunc(w.members(gatewaysPrefix).Gateways, func(g fleet.Gateway) bool {
		return g.Incarnation == fleet.NeverBooted && w.has(g.Addr) && w.get(gatewaysPrefix+g.Name) != nil
	})
}

func (w Writer) mayEditFront(c write) bool {
	var is fleet.Front
	return namesNoOther(frontsPrefix)(w, c) && (c.delete || json.Unmarshal(c.value, &is) == nil && is.Name == c.name && w.has(is.Addr) &&
		slices.Contains(c.beside, enrolledPrefix+enrolment(is))) // or whoever remembers it could take the store for a backup
}

func (w Writer) mayEnrol(c write) bool {
	c.name = c.name[strings.LastIndex(c.name, "/")+1:]
	return puts(w, c) && w.isAtAddr(c)
}

// mayEditOrder lets a front drop the order of a host that it sees serving.
func (w Writer) mayEditOrder(c write) bool {
	if w.isAtAddr(c) {
		return c.delete || string(c.value) == strconv.Quote(c.name)
	} else if !c.delete || !w.Roles.HasAny(fleet.FrontRole) {
		return false
	}
	w.get(c.key) // it may have been given again
	return slices.Contains(w.members(membersPrefix).LiftedSinceMissed(), c.name)
}

// isPast keeps a node from saying that this very generation has ended, for which every other would empty the store.
func (w Writer) isPast(c write) bool {
	var g string
	return json.Unmarshal(c.value, &g) == nil && g == c.name && g != w.generation()
}
