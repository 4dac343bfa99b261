// Package store keeps the fleet's layout, members and claims in etcd. It is on
// neither the path of a packet nor that of a freeze.
//
//	/relay/generation                          random; new whenever the contents were lost
//	/relay/layout                              the fleet's Layout; written with the generation
//	/relay/floors/EPOCH                        no claim that the store has ever lost was this high
//	/relay/dead/ADDR/INCARNATION               it may never join again
//	/relay/doubts/ADDRS                        that host has asked to discard this generation; written by the door
//	/relay/steering/stamp                      random; new with each write under steering/, but for those under members/
//	/relay/steering/members/stamp              and with each of those
//	/relay/steering/members/stage              after a loss: how far they are restored
//	/relay/steering/members/called             the gateways for which a planner last had a share or a commit
//	/relay/steering/members/balancing          present while automatic balancing is on
//	/relay/steering/members/rolling            "yes" until a roll ends, and then empty; "lost" if its record was
//	/relay/steering/members/roll-timeout       of the last roll's lock, in nanoseconds; after a loss, the longest remembered
//	/relay/steering/members/versions/W.R       of the wire and the records; the highest of each counts
//	/relay/steering/members/gateways/NAME      its latest incarnation
//	/relay/steering/members/fronts/NAME
//	/relay/steering/members/removed/ADDR       the dead gateway that was removed from there
//	/relay/steering/members/gone/ADDR/N        incarnation N was removed before a loss: no memory may bring it back
//	/relay/steering/members/buried/ADDR/N      incarnation N died before a loss: no front may vouch for it
//	/relay/steering/members/former/ADDR/N      the front there was removed when its key had serial N
//	/relay/steering/members/ended/GENERATION   it came before this one
//	/relay/steering/members/missed/ADDR        an operator has drained that host, whose disk may lack the order
//	/relay/steering/members/revoked/HOLDER@... certificates that count for less than they claim
//	/relay/steering/members/keys/SERIAL        those that sign the signals; the highest counts
//	/relay/steering/holdings/ADDR/INCARNATION  their base, written by that incarnation; a planner may add inherited claims
//	/relay/changes/ADDR/INCARNATION/N          what it has changed since
//	/relay/steering/claims/ADDR                the claims that its last change added, for the fronts
//	/relay/steering/barrier                    fronts answer a write to it in progress/
//	/relay/fronts/enrolled/NAME/ADDR           it has had a record in this generation; never deleted
//	/relay/fronts/progress/NAME                the last barrier that it applied, and the fronts that it cannot hear
//	/relay/fronts/reports/NAME                 leased: the gates that it finds silent, and for how long
//	/relay/present/NAME                        leased: the gateway's agent is in touch, or a client has proved that it serves
//	/relay/sightings/NAME/BY                   written each time that BY's agent knows that NAME lives, though unheard
//	/relay/hearsay/NAME                        leased: it seems to serve, by a sign that anybody can forge
//	/relay/succession                          a plan's token, written again with each of its shares
//	/relay/stand-in                            the same, for agents of wire version 3
//	/relay/planned                             the revision of the last census that left a planner nothing to do, or -1
//	/relay/steered/ADDR                        after a loss: the buckets that a front steered to that skipped gateway
//	/relay/missed/ADDR                         like members/missed/ADDR; only read and deleted
//	/relay/roll/record                         the hook and the gateways of a roll that has not ended
//	/relay/roll/turns/NAME                     how far that gateway has come
//	/relay/roll/lock                           who runs it; rewritten every second
//	/relay/roll/lockouts/NAME                  a hook may be running, so it cannot be undrained
package store

import (
	"encoding/json"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ClientPort is where a store serves unless its address says otherwise.
const ClientPort = 2379

const (
	root             = "/relay/"
	generationKey    = root + "generation"
	neverKey         = root + "never" // is never there
	layoutKey        = root + "layout"
	floorPrefix      = root + "floors/"
	deadPrefix       = root + "dead/"
	steeringPrefix   = root + "steering/"
	membersPrefix    = steeringPrefix + "members/"
	membersStampKey  = membersPrefix + "stamp"
	steeringStampKey = steeringPrefix + "stamp"
	stageKey         = membersPrefix + "stage"
	balancingKey     = membersPrefix + "balancing"
	rollingKey       = membersPrefix + "rolling"
	versionsPrefix   = membersPrefix + "versions/"
	gatewaysPrefix   = membersPrefix + "gateways/"
	frontsPrefix     = membersPrefix + "fronts/"
	removedPrefix    = membersPrefix + "removed/"
	gonePrefix       = membersPrefix + "gone/"
	buriedPrefix     = membersPrefix + "buried/"
	formerPrefix     = membersPrefix + "former/"
	endedPrefix      = membersPrefix + "ended/"
	keysPrefix       = membersPrefix + "keys/"
	revokedPrefix    = membersPrefix + "revoked/"
	doubtsPrefix     = root + "doubts/"
	commitsPrefix    = membersPrefix + "commits/"
	rollTimeoutKey   = membersPrefix + "roll-timeout"
	newClaimsPrefix  = steeringPrefix + "claims/"
	basesPrefix      = steeringPrefix + "holdings/"
	changesPrefix    = root + "changes/"
	barrierKey       = steeringPrefix + "barrier"
	enrolledPrefix   = root + "fronts/enrolled/"
	progressPrefix   = root + "fronts/progress/"
	reportsPrefix    = root + "fronts/reports/"
	presentPrefix    = root + "present/"
	hearsayPrefix    = root + "hearsay/"
	sightingsPrefix  = root + "sightings/"
	witnessedPrefix  = root + "witnessed/"
	successionKey    = root + "succession"
	plannedKey       = root + "planned"
	calledKey        = membersPrefix + "called"
	steeredPrefix    = root + "steered/"
	missedPrefix     = membersPrefix + "missed/"
	oldMissedPrefix  = root + "missed/"
	rollKey          = root + "roll/record"
	turnsPrefix      = root + "roll/turns/"
	rollLockKey      = root + "roll/lock"
	lockoutPrefix    = root + "roll/lockouts/"
)

// A Store is the fleet's contents of an etcd.
type Store struct {
	*connection
	generation Generation // if set, no other will do
	logged     bool       // see throughLog
}

// unchanged holds if key was last written at revision, where 0 means that it is absent.
func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// unchangedSince holds if no key under prefix has been written after revision.
func unchangedSince(prefix string, revision int64) clientv3.Cmp {
	return notAfter(prefix, revision).WithPrefix()
}

func getPrefix(prefix string, options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpGet(prefix, append(options, clientv3.WithPrefix())...)
}

func deletePrefix(prefix string) clientv3.Op { return clientv3.OpDelete(prefix, clientv3.WithPrefix()) }

// putJSON takes no map, for that would be read back with the checksum in it.
func putJSON(key string, v any) clientv3.Op {
	value, err := json.Marshal(v)
	if err != nil {
		panic(err) // only this package's own types come here
	}
	return clientv3.OpPut(key, string(summedJSON(key, value)))
}

// These keep a transaction well within etcd's default limits.
const maxOps, maxBytes = 64, 1 << 20

// batches splits ops into such transactions.
func batches(ops []clientv3.Op) (all [][]clientv3.Op) {
	size := 0
	for _, op := range ops {
		if size += len(op.ValueBytes()); len(all) == 0 || len(all[len(all)-1]) == maxOps || size > maxBytes {
			all, size = append(all, nil), len(op.ValueBytes())
		}
		all[len(all)-1] = append(all[len(all)-1], op)
	}
	return all
}
