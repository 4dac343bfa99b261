package agent

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/daemon/agent/linux"
)

// An owner is the user whose service a connection is of. Gateways compare names,
// since a user's number is often another on each. A user with no name is called by its number.
type owner struct {
	name string
	uid  uint32 // on this gateway, if that has been looked up
}

var rootOwner = owner{"root", root}

// mayHave reports whether w may be given a connection of o's.
func (w *worker) mayHave(o owner) bool {
	return w.uid == root || o.name == w.user || w.forRoot && o.name == rootOwner.name
}

// A WorkerPolicy says which users may be workers. The zero value admits all.
type WorkerPolicy struct {
	// ServiceUsersOnly admits only the kinds of user that root makes for a service, and Also.
	ServiceUsersOnly bool
	Also             []string // names or numbers
	// ForRoot may be given the connections that root accepted, as when a service stops running as root.
	ForRoot []string
	// PortUsers gives ports to users, in place of those for whom they were kept.
	PortUsers map[uint16]string
}

// The ranges are those of Debian and of systemd's DynamicUser.
func isServiceUser(uid uint32) bool { return uid < 1000 || 61184 <= uid && uid <= 65519 }

func (p WorkerPolicy) admits(uid uint32, name string) bool {
	return !p.ServiceUsersOnly || isServiceUser(uid) || namesUser(p.Also, uid, name)
}

func namesUser(list []string, uid uint32, name string) bool {
	return slices.Contains(list, name) || slices.Contains(list, fmt.Sprint(uid))
}

// userMemory is how long an answer is kept. It spares a freeze the lookups.
const userMemory = 10 * time.Second

// users looks owners up, by name or by number. It may take seconds, so it is not for the loop.
type users struct {
	known sync.Map // of func() (owner, bool)
}

func (u *users) withID(uid uint32) owner {
	if uid == root {
		return rootOwner
	}
	o, _ := u.find(fmt.Sprint(uid))
	return o
}

func (u *users) find(key string) (owner, bool) {
	answer, asked := u.known.LoadOrStore(key, sync.OnceValues(func() (owner, bool) {
		user, found := linux.LookUpUser(key)
		return owner{user.Name, user.UID}, found
	}))
	if !asked {
		time.AfterFunc(userMemory, func() { u.known.Delete(key) })
	}
	return answer.(func() (owner, bool))()
}
