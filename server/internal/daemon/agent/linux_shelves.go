package agent

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	"github.com/tidewater/relay/internal/nolinger"
)

// shelves are the keepers' links for the next agent, which systemd holds: see [keeper.Agent].
// They outlast an incarnation.
type shelves struct {
	supervisor string

	mu   sync.Mutex
	left map[string]shelved // by shelf: those that no keeper of this incarnation has
	used map[string]shelved
	life int // counts the incarnations
}

// A shelved link's name has a version, because a crash can leave two of one shelf.
type shelved struct {
	shelf   string
	version int
	link    *net.UnixConn
	stored  *shelved // if systemd did not take link, the last that it did take, which may be empty
}

const shelvedName = "kept %s %d"

func (s shelved) name() string { return fmt.Sprintf(shelvedName, s.shelf, s.version) }

// inherit takes over a descriptor that systemd has passed, if it is a shelf's.
func (s *shelves) inherit(file *os.File) {
	var found shelved
	if _, err := fmt.Sscanf(file.Name(), shelvedName, &found.shelf, &found.version); err != nil {
		return
	}
	defer nolinger.Run(func() { _ = file.Close() })
	c, _ := net.FileConn(file)
	if found.link, _ = c.(*net.UnixConn); found.link == nil {
		return
	}
	other := s.left[found.shelf]
	if other.version > found.version {
		found, other = other, found
	}
	s.left[found.shelf] = found
	s.discard(other)
}

// newShelf returns a Shelf for a [keeper.Agent].
func (s *shelves) newShelf() func(*net.UnixConn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open(rand.Text()[:12], 0) // systemd passes every name in one variable, which must stay under 128 KiB
}

// shelfOf returns the Shelf of a link that take has returned.
func (s *shelves) shelfOf(link *net.UnixConn) func(*net.UnixConn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shelf, taken := range s.used {
		if taken.link == link {
			return s.open(shelf, taken.version)
		}
	}
	return func(*net.UnixConn) error { return errShelfGone }
}

var errShelfGone = errors.New("the agent has started again")

// open is called with mu held.
func (s *shelves) open(shelf string, version int) func(*net.UnixConn) error {
	life := s.life
	return func(link *net.UnixConn) (err error) {
		if s.mu.Lock(); s.life != life { // another keeper may be reading it
			if s.mu.Unlock(); link != nil {
				nolinger.Run(func() { _ = link.Close() })
			}
			return errShelfGone
		}
		version++
		old, next := s.used[shelf], shelved{shelf: shelf, version: version, link: link}
		if s.used[shelf] = next; link == nil {
			delete(s.used, shelf)
		}
		s.mu.Unlock()
		if link != nil {
			err = storeWith(s.supervisor, next.name(), link)
		}
		if err != nil {
			old = s.keepStored(next, old)
		}
		s.discard(old)
		return err
	}
}

// keepStored spares the link that systemd has, which is all that a crash would leave. It returns what can go.
func (s *shelves) keepStored(next, old shelved) (spare shelved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used[next.shelf].link != next.link { // the next incarnation has it
		return old
	}
	if next.stored = &old; old.stored != nil {
		next.stored, spare = old.stored, old
		spare.stored = nil
	}
	s.used[next.shelf] = next
	return spare
}

// discard empties the link, so that its sockets are closed whatever systemd does, and whenever.
func (s *shelves) discard(old shelved) {
	if old.stored != nil {
		s.discard(*old.stored)
	}
	if old.link != nil {
		_ = unstore(s.supervisor, old.name())
		nolinger.Run(func() { _, _ = io.Copy(io.Discard, old.link); _ = old.link.Close() })
	}
}

// reopen begins an incarnation.
func (s *shelves) reopen() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shelf, last := range s.used {
		s.left[shelf] = last
	}
	clear(s.used)
	s.life++
}

// take returns a link that was left for this incarnation, or nil. It stays on its shelf.
func (s *shelves) take() *net.UnixConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shelf, left := range s.left {
		delete(s.left, shelf)
		s.used[shelf] = left
		return left.link
	}
	return nil
}
