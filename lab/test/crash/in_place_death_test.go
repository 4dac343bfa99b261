package crash

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// A socket that was read in place is not in repair mode, so its worker's death closes it with a FIN that is just the one its
// client expects. That FIN is repeated for minutes. It must stay in, though the agent dies too and the bucket comes back.
func TestTheFINOfADeadWorkersOldSocketNeverLeaves(t *testing.T) {
	o := newOffice(t, thorough)
	for _, c := range []struct {
		name      string
		order     sabotage.Order
		agentDies bool
	}{
		{"at the commit", sabotage.Order{At: "after-commit", Hang: true}, false},
		{"before its verdict", sabotage.Order{Begin: "commit", At: "before-release", Hang: true}, false},
		{"with its agent, at the commit", sabotage.Order{At: "after-commit"}, true},
		{"with its agent, before its verdict", sabotage.Order{Begin: "commit", At: "before-release"}, true},
	} {
		t.Log("it dies", c.name)
		listeners := o.Gateway(o.source).Listeners
		trap := o.interrupt(c.name, o.source, c.order)
		o.clerks[o.source].kill()
		o.Eventually("its socket had a FIN to send", func() bool { return o.sockets(o.source, "fin-wait-1") != "" })
		if trap.Lift(); c.agentDies {
			o.Do("restart-agent", o.source)
		}
		o.Eventually("the agent had only the others", func() bool { return o.Gateway(o.source).Listeners == listeners-1 })
		o.employ(o.source, thorough)
		o.turn()
		o.turn() // so its bucket has been back
		if left := o.sockets(o.source, "fin-wait-1"); left != "" {
			t.Fatalf("the old socket is still there: %s", left)
		}
		if state := o.clientState(); state != unix.BPF_TCP_ESTABLISHED {
			t.Fatalf("the client's socket is in state %d", state)
		}
		o.send(" once")
		o.finish()
		o.expect(c.name + " once")
	}
}

func (o *office) clientState() (state uint8) {
	raw, _ := o.conn.SyscallConn()
	o.Check(raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
		o.Check(err)
		state = info.State
	}))
	return state
}
