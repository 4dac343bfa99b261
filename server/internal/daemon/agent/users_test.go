package agent

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

func TestOnlyAServicesUserMayOpenAPort(t *testing.T) {
	policy := WorkerPolicy{ServiceUsersOnly: true, Also: []string{"alice", "1002"}}
	pins := pinnedPorts{}
	l := &loop{ports: pins, table: noBeacons{}}
	if err := l.recallPorts(); err != nil {
		t.Fatal(err)
	}
	for port, c := range []struct {
		owner
		admitted bool
	}{
		{rootOwner, true}, {owner{"www-data", 33}, true}, {owner{"relay-echo", 63000}, true}, {owner{"alice", 1000}, true}, {owner{"carol", 1002}, true},
		{owner{"bob", 1001}, false}, {owner{"nobody", 65534}, false}, {owner{"100000", 100000}, false},
	} {
		err := l.claimPort(&worker{port: uint16(port), uid: c.uid, user: c.name, barred: !policy.admits(c.uid, c.name), proven: true})
		if _, open := pins[uint16(port)]; open != c.admitted || !open && !strings.Contains(err.Error(), "worker-user") {
			t.Errorf("the port of %s is open: %v (%v)", c.name, open, err)
		}
	}
}

func TestAUserIsKnownByNameIfItHasOne(t *testing.T) {
	var u users
	if o, found := u.find("root"); !found || o != rootOwner {
		t.Errorf("root is %v", o)
	}
	if o := u.withID(1); o.name == "1" {
		t.Errorf("user 1 is %v", o)
	}
	if o := u.withID(40001); o != (owner{"40001", 40001}) {
		t.Errorf("a user with no name is %v", o)
	}
	if o, found := u.find("no-such-user"); found || o.uid != root {
		t.Errorf("a name that is nobody's is %v", o)
	}
}

func TestOnlyAUserThatIsNamedForRootTakesRootsConnections(t *testing.T) {
	named, other := &worker{uid: 500, user: "app", forRoot: true}, &worker{uid: 501, user: "other"}
	if !named.mayHave(rootOwner) || other.mayHave(rootOwner) || named.mayHave(owner{"other", 501}) {
		t.Error("for-root must give its user root's connections, and nobody anything else")
	}
}

func TestASnapshotThatNamesNoUserIsGivenToNobody(t *testing.T) {
	if _, err := (socketOps{}).restore(handoff.Conn{Snapshot: frozenGroup{}.append(nil)}, 0, false); err == nil || !strings.Contains(err.Error(), "names no user") {
		t.Errorf("its restore ended with %v", err)
	}
	if (&worker{uid: 500, user: "app"}).mayHave(owner{}) {
		t.Error("any worker may have it")
	}
}
