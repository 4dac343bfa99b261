package crash

import (
	"bytes"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// On a kernel that has births, the other tests here are of sockets that were born. This shows that they are, and tries repair too.
func TestAnAbortIsUnseenWhicheverWayItsSocketsWereMade(t *testing.T) {
	t.Parallel()
	kernel, _ := os.ReadFile("/sys/kernel/btf/vmlinux") // without it there are none
	for name, syncookies := range map[string]string{"birth": "1", "repair": "0"} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 2)
			s.MustRelay("lab", "exec", s.target, "--", "sysctl", "-w", "net.ipv4.tcp_syncookies="+syncookies)
			s.gather()
			trap := s.set(s.target, sabotage.Order{Lose: "vote", At: "after-destroy", Hang: true})
			if !sprung(trap, s.inBackground(s.startDrain)) {
				t.Fatal("no handoff was aborted after its sockets were made")
			}
			trap.Lift()
			s.turn()
			s.checkClients()
			born, wanted := s.Gateway(s.source).Counters["connections_born"], syncookies == "1" && bytes.Contains(kernel, []byte("bpf_sk_assign_tcp_reqsk"))
			if born > 0 != wanted {
				t.Errorf("%d sockets were born", born)
			}
			s.Do("kill", s.target)
			s.checkClients()
		})
	}
}
