package store

import (
	"context"
	"crypto/rand"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Generation names one life of the store's contents. It ends when they are lost.
type Generation string

// A Revision is a point in the store's history. Numbers start again in each generation.
type Revision struct {
	Generation Generation
	Number     int64
}

// Reasons why a request was not carried out.
var (
	ErrConflict = errors.New("the store changed meanwhile") // read again, then try again
	ErrNoFleet  = errors.New("the store holds no fleet")
	ErrLost     = errors.New("the store has lost its contents meanwhile")
)

// In returns a view of s that fails with ErrLost or ErrNoFleet once g has ended.
func (s *Store) In(g Generation) *Store { return &Store{connection: s.connection, generation: g} }

// An answer is the outcome of a transaction.
type answer struct {
	*clientv3.TxnResponse
	generation Generation // before it ran
}

func (a answer) revision() Revision { return Revision{a.generation, a.Header.Revision} }

// txn runs ops at one revision if the store holds the fleet and every condition holds.
func (s *Store) txn(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) (answer, error) {
	current := clientv3.Compare(clientv3.CreateRevision(generationKey), ">", 0)
	if s.generation != "" {
		current = clientv3.Compare(clientv3.Value(generationKey), "=", string(s.generation))
	}
	before := *s.latest.Load()
	a, err := s.commit(ctx, append(conditions, current), ops)
	switch {
	case err != nil:
		return a, err
	case a.generation == "":
		return a, ErrNoFleet
	case a.generation == before.Generation && a.Header.Revision < before.Number:
		return a, errors.Join(ErrLost, s.discard(ctx, a.generation))
	}
	s.latest.Store(new(a.revision()))
	switch {
	case s.generation != "" && s.generation != a.generation:
		return a, ErrLost
	case !a.Succeeded:
		return a, ErrConflict
	}
	return a, nil
}

func (s *Store) commit(ctx context.Context, conditions []clientv3.Cmp, ops []clientv3.Op) (a answer, err error) {
	get := clientv3.OpGet(generationKey)
	err = s.request(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		a.TxnResponse, err = member.Txn(ctx).If(conditions...).Then(stamped(append([]clientv3.Op{get}, ops...))...).Else(get).Commit()
		if err != nil {
			return err
		}
		return s.checkCluster(a.Header.ClusterId)
	})
	if err != nil {
		return a, err
	}
	for _, kv := range results(a, 0) {
		a.generation = Generation(kv.Value)
	}
	a.Responses = a.Responses[1:]
	return a, nil
}

// discard empties a store that has gone back in time, as to a backup. What the
// daemons remember is newer, and they will put that in its place.
func (s *Store) discard(ctx context.Context, g Generation) error {
	same := clientv3.Compare(clientv3.Value(generationKey), "=", string(g))
	_, err := s.commit(ctx, []clientv3.Cmp{same}, []clientv3.Op{clientv3.OpDelete(root, clientv3.WithPrefix())})
	return err
}

func putNewGeneration() clientv3.Op { return clientv3.OpPut(generationKey, rand.Text()) }
