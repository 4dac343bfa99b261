package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/internal/delay"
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
func (s *Store) In(g Generation) *Store {
	return &Store{connection: s.connection, generation: g, logged: s.logged}
}

// An answer is the outcome of a transaction.
type answer struct {
	*clientv3.TxnResponse
	generation Generation // before it ran
	steerings  int64      // how many writes of the steering that generation has had
}

// A mark is how far the store has been seen to get. A backup that is restored with a bumped revision is behind only in its steerings.
type mark struct {
	Revision
	steerings int64
}

func (a answer) mark() mark { return mark{a.revision(), a.steerings} }

func (m mark) isBehind(before mark) bool {
	return m.Generation == before.Generation && (m.Number < before.Number || m.steerings < before.steerings)
}

// errSeemsBehind says that a read has shown a store that has gone back in time.
var errSeemsBehind = fmt.Errorf("%w: a member gave a stale answer", ErrUnreachable)

// throughLog returns a view of s whose reads go through the members' logs, as writes do. Faults of etcd have made other reads stale.
func (s *Store) throughLog() *Store {
	return &Store{connection: s.connection, generation: s.generation, logged: true}
}

// confirming runs a check that may discard the store. It can only do that the second time, when it reads through the logs.
func (s *Store) confirming(check func(*Store) error) error {
	if err := check(s); !errors.Is(err, errSeemsBehind) {
		return err
	}
	return check(s.throughLog())
}

func (a answer) revision() Revision { return Revision{a.generation, a.Header.Revision} }

// txn runs ops at one revision if the store holds the fleet and every condition holds.
func (s *Store) txn(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) (answer, error) {
	current := clientv3.Compare(clientv3.CreateRevision(generationKey), ">", 0)
	if s.generation != "" {
		current = clientv3.Compare(clientv3.Value(generationKey), "=", string(s.generation))
	}
	if doubted := s.doubted.Load(); doubted != nil { // it may soon have made up the revisions that it lacked
		if err := s.throughLog().discard(ctx, *doubted); s.doubted.Load() != nil {
			return answer{}, err
		}
	}
	before := *s.latest.Load()
	a, err := s.commit(ctx, append(conditions, current), ops)
	delay.Maybe()
	switch {
	case err != nil:
		return a, err
	case a.generation == "":
		return a, ErrNoFleet
	}
	now := a.mark()
	if now.isBehind(before) {
		return a, s.discardIfBehind(ctx, before)
	}
	s.latest.Store(&now)
	switch {
	case s.generation != "" && s.generation != a.generation:
		return a, ErrLost
	case !a.Succeeded:
		return a, ErrConflict
	}
	return a, nil
}

func (s *Store) commit(ctx context.Context, conditions []clientv3.Cmp, ops []clientv3.Op) (a answer, err error) {
	get, count := clientv3.OpGet(generationKey), clientv3.OpGet(steeringStampKey)
	then, otherwise := append(stamped(append([]clientv3.Op{get}, ops...)), count), []clientv3.Op{get, count}
	if s.logged {
		otherwise = []clientv3.Op{get, clientv3.OpDelete(neverKey), count} // which a full store allows
	}
	ask := func(ctx context.Context, member *clientv3.Client) (err error) {
		a.TxnResponse, err = member.Txn(ctx).If(conditions...).Then(then...).Else(otherwise...).Commit()
		if err != nil {
			return err
		}
		return cmp.Or(s.checkCluster(a.Header.ClusterId), s.checkAnswers(a.Responses))
	}
	err = s.request(ctx, ask)
	if errors.Is(err, errCorrupt) && !slices.ContainsFunc(ops, func(op clientv3.Op) bool { return !op.IsGet() }) {
		err = s.request(ctx, ask) // of another member
	}
	if err != nil {
		return a, err
	}
	for _, kv := range results(a, 0) {
		a.generation = Generation(kv.Value)
	}
	for _, kv := range results(a, len(a.Responses)-1) {
		a.steerings = kv.Version
	}
	a.Responses = a.Responses[1 : len(a.Responses)-1]
	return a, nil
}

// discardIfBehind follows an answer that was, and so always fails.
func (s *Store) discardIfBehind(ctx context.Context, before mark) error {
	s = s.throughLog()
	a, err := s.commit(ctx, nil, nil)
	switch {
	case err != nil:
		return err
	case a.generation != before.Generation: // another has discarded it
		return ErrLost
	case a.mark().isBehind(before):
		return s.discard(ctx, a.generation)
	}
	s.trusted.Store(nil)
	return errSeemsBehind
}

// discard empties a store that has gone back in time, as to a backup, and returns ErrLost. What the
// daemons remember is newer, and they will put that in its place. A plain read is not proof enough: see confirming.
func (s *Store) discard(ctx context.Context, g Generation) error {
	if !s.logged {
		return errSeemsBehind
	}
	same := clientv3.Compare(clientv3.Value(generationKey), "=", string(g))
	_, err := s.commit(ctx, []clientv3.Cmp{same}, []clientv3.Op{clientv3.OpDelete(root, clientv3.WithPrefix())})
	if errors.Is(err, ErrRefused) {
		s.doubted.Store(&g)
	} else if err == nil {
		s.doubted.Store(nil)
	}
	if s.doubted.Load() != nil {
		return fmt.Errorf("%w: %v", ErrUnreachable, err) //nolint:errorlint // no caller may take this for a refusal that it can ignore
	}
	return errors.Join(ErrLost, err)
}

func putNewGeneration() clientv3.Op { return clientv3.OpPut(generationKey, rand.Text()) }
