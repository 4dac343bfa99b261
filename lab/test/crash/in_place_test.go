package crash

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/labtest"
)

// A thorough clerk's client is quiet, so it is read in place. What the clerk has read is in the cargo, and must be served once.
func TestAConnectionThatIsLentInPlaceIsServedOnce(t *testing.T) {
	o := newOffice(t, thorough)
	counted := func(name string) func() uint64 {
		gateway := o.source
		before := o.Gateway(gateway).Counters[name]
		return func() uint64 { return o.Gateway(gateway).Counters[name] - before }
	}
	hangAt := func(first string, at sabotage.Point) *sabotage.Trap {
		return o.interrupt(first, o.source, sabotage.Order{At: at, Hang: true})
	}
	servedOnce := func(first string) {
		o.turn()
		o.turn() // so its bucket has been back
		o.send(" once")
		o.finish()
		o.expect(first + " once")
	}

	t.Log("nothing goes wrong")
	inPlace, destroyed := counted("connections_read_in_place"), counted("sockets_not_unplugged")
	hangAt("plain", "before-commit").Lift()
	o.Eventually("it had been read in place", func() bool { return inPlace() == 1 })
	if o.drain(o.source); destroyed() != 0 {
		t.Error("the agent had to destroy it")
	}
	servedOnce("plain")

	t.Log("input comes between the yield and the hold")
	inPlace = counted("connections_read_in_place")
	trap := hangAt("late", "before-record")
	o.send(" input")
	trap.Lift()
	if o.drain(o.source); inPlace() != 0 {
		t.Error("it was read in place, with input unread")
	}
	servedOnce("late input")

	t.Log("and its worker does not lend it")
	stayed := counted("connections_stayed")
	trap = hangAt("kept", "before-record")
	o.send(" input")
	o.clerks[o.source].pause()
	trap.Lift()
	o.Eventually("it had been left behind", func() bool { return stayed() > 0 })
	o.clerks[o.source].signal(syscall.SIGCONT)
	servedOnce("kept input")

	t.Log("its worker sleeps through the verdict")
	destroyed = counted("sockets_not_unplugged")
	trap = hangAt("asleep", "before-commit")
	o.clerks[o.source].pause()
	trap.Lift()
	o.Eventually("the agent had destroyed it", func() bool { return destroyed() == 1 && !o.isConnected(o.source) })
	o.clerks[o.source].signal(syscall.SIGCONT)
	servedOnce("asleep")

	for _, ended := range []bool{false, true} {
		t.Log("its verdict is lost with the link; it has ended meanwhile:", ended)
		trap = hangAt("unlinked", "before-commit")
		o.clerks[o.source].signal(syscall.SIGUSR1)
		if o.expect("dropped"); ended {
			o.endSourcesCopy()
		}
		trap.Lift()
		servedOnce("unlinked")
	}

	t.Log("its agent dies at the commit, and its mark is lost with the pins")
	o.interrupt("unmarked", o.source, sabotage.Order{At: "after-commit"}).Lift()
	o.Check(os.Remove(o.Pin(o.source, "gate/peeked")))
	o.Do("restart-agent", o.source)
	servedOnce("unmarked")

	t.Log("its worker dies")
	listeners := o.Gateway(o.source).Listeners
	trap = hangAt("orphaned", "before-commit")
	o.clerks[o.source].kill()
	trap.Lift()
	o.Eventually("the agent had noticed", func() bool { return o.Gateway(o.source).Listeners < listeners })
	o.employ(o.source, thorough)
	servedOnce("orphaned")
}

// These are the recoveries of ending_test.go, for a socket that cannot be read in place.
func TestASocketThatIsLentWithItsDescriptorRecoversAlike(t *testing.T) {
	o := newOffice(t, meddling)
	o.endOnAFrozenSource(o.reset)
	for _, ended := range []bool{false, true} {
		if o.interrupt("only", o.source, sabotage.Order{At: "after-commit"}).Lift(); ended {
			o.endSourcesCopy()
		}
		o.Do("restart-agent", o.source)
		o.turn()
		o.send(" once")
		o.finish()
		o.expect("only once")
	}
}

// endSourcesCopy does what a reset would that had passed the gate just before the hold.
func (o *office) endSourcesCopy() {
	if !o.isConnected(o.source) {
		o.t.Fatal("the source has no copy")
	}
	labtest.Run(o.t, o.Command(o.source, "ss", "-Kt", "state", "established", "sport", "=", fmt.Sprint(":", clerkPort)))
}
