package agent

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// helloTimeout is how long a link may keep its place without a word.
const helloTimeout = 5 * time.Second

func firstMessage(link host.Link) (m *workerlink.Message, fd int, err error) {
	_ = link.SetReadDeadline(time.Now().Add(helloTimeout))
	defer link.SetReadDeadline(time.Time{}) //nolint:errcheck // the next Receive would fail too
	return link.Receive()
}

// greet checks a worker's Hello, and its proof.
func (s *workerServer) greet(w *worker, hello *workerlink.Hello, fd int) (_ handoff.Joined, err error) {
	// Kept any longer, it would go on taking clients after its worker's death.
	defer s.ops.close(&socket{fd: fd})

	if hello == nil {
		return handoff.Joined{}, errors.New("the first message must be Hello")
	}
	if err := version.Worker.Meet("the worker", version.Only(hello.Version)); err != nil {
		return handoff.Joined{}, err
	}
	if hello.Port == 0 || hello.Port > math.MaxUint16 {
		return handoff.Joined{}, fmt.Errorf("%d is not a port", hello.Port)
	}
	if hello.Beacon != "" && !workerlink.IsBeacon(hello.Beacon, hello.Port) {
		return handoff.Joined{}, errors.New("the beacon must be named PORT/TAG, with the link's own port")
	}
	w.port, w.pairs, w.wantsReceipts = uint16(hello.Port), hello.Pairs, hello.WantsReceipts
	w.user = s.ops.users.withID(w.uid).name
	w.barred = !s.policy.admits(w.uid, w.user)
	w.forRoot = namesUser(s.policy.ForRoot, w.uid, w.user)
	joined := handoff.Joined{
		Worker: w.id, Process: w.pid, Port: w.port, Capacity: int(hello.Capacity), Beacon: hello.Beacon, Stationary: hello.Stationary,
		NoLegs: !hello.Groups, Pairs: hello.Pairs,
	}
	if w.beaconless = hello.Beacon == ""; w.beaconless {
		joined.Beacon = w.asBeaconless().Name()
	}
	if w.uid != root {
		joined.User = w.user
	}
	if hello.Listening {
		err = s.checkListener(w, &joined, fd)
	} else if at, _ := netip.ParseAddr(hello.Address); slices.Contains(s.layout.VIPs, at) {
		joined.Bound, joined.VIPs = true, []netip.Addr{at} // this only narrows who gets its own clients
	} else {
		joined.Wildcard = at.IsUnspecified()
	}
	return joined, err
}

// checkListener finds out at which VIPs a worker listens.
func (s *workerServer) checkListener(w *worker, joined *handoff.Joined, fd int) error {
	if err := s.ops.fds.CheckNamespace(fd); err != nil {
		return err
	}
	addr, dualStack, err := s.ops.fds.ListenerAddr(fd)
	if err != nil {
		return err
	}
	if addr.Port() != w.port {
		return fmt.Errorf("the worker listens on port %d, not %d", addr.Port(), w.port)
	}
	if err := s.guardBinds(w, fd); err != nil {
		return fmt.Errorf("the agent cannot keep this listener's sockets off other users' ports: %w", err)
	}
	s.ops.fds.NoteListener(fd)
	w.inherited = s.ops.repair.ReadInherited(fd)
	at := addr.Addr()
	vips := slices.DeleteFunc(slices.Clone(s.layout.VIPs), func(vip netip.Addr) bool {
		return vip != at && !dualStack && (!at.IsUnspecified() || at.Is4() != vip.Is4())
	})
	w.proven, joined.Bound, joined.Wildcard = len(vips) > 0, slices.Contains(vips, at), at.IsUnspecified()
	if joined.Bound || w.proven && len(vips) < len(s.layout.VIPs) {
		joined.VIPs = vips
	}
	if w.proven {
		s.ops.fds.DeclineFastOpen(fd)
	}
	if w.proven && !joined.Stationary {
		_ = s.table.ChooseByBucket(fd, w.port) // it only makes moves cheaper
	}
	return nil
}

// guardBinds must succeed before a worker's socket is in repair mode, where it could be bound to anybody's port.
// Root can do that without the agent.
func (s *workerServer) guardBinds(w *worker, fd int) error {
	if w.uid == root {
		return s.ops.fds.ForbidBind(fd)
	}
	return s.ops.fds.ProveNoBind(fd)
}
