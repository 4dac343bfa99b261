package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	members "github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

const lockedOut = "a roll may be running its hook"

func (f fleet) wipeStore() {
	f.powerOff("store1")
	f.MustRelay("lab", "fault", "restart", "store1", "--wipe")
	s := f.store()
	eventually(f.t, "the gateways had put their records back", func() bool {
		m, err := s.Members(f.t.Context())
		return err == nil && len(m.Gateways) == f.Options().Gateways && len(m.Missing()) == 0
	})
}

// The roll is paused, which stretches the moment before it puts its record back.
func TestALockoutOutlivesTheStore(t *testing.T) {
	w := newWorkshop(start(t, 2))
	clients := crowd.Gather(t, w.Fleet, 100)
	first := w.launch(w.roll(`until test -e go; do sleep 0.1; done; `+powerOff+`; `+powerOn, "gw1", "--lock-timeout", "10m"))
	w.await("calls")
	check(t, first.Process.Signal(syscall.SIGSTOP))

	w.wipeStore()
	w.fails(1, words("undrain gw1"), lockedOut)
	w.powerOff("gw1")
	w.MustRelay("lab", "fault", "restart", "gw1")
	w.wipeStore()
	w.fails(1, words("undrain gw1"), lockedOut)

	second := w.launch(w.roll("true", "gw2", "--lock-timeout", "10m"))
	time.Sleep(time.Second) // for it to take the lock, if it wrongly would
	w.fails(1, words("undrain gw1"), lockedOut)
	check(t, first.Process.Signal(syscall.SIGCONT))
	if second.Wait() == nil {
		t.Error("a second roll ran")
	}
	w.touch("go")
	check(t, first.Wait())
	w.expectStates("serving serving")
	clients.Check()
}

func TestAStoppedRollThatTheStoreLostCanBeAbandoned(t *testing.T) {
	w := newWorkshop(start(t, 2))
	w.fails(1, w.roll("false", "gw1"), "its hook failed")
	w.wipeStore()
	if said := w.MustRelay("status"); !strings.Contains(said, "lost the record of a roll") {
		t.Errorf("status said %q", said)
	}
	w.fails(1, words("undrain gw1"), "--abandon")
	w.MustRelay("roll", "--abandon")
	w.MustRelay("undrain", "gw1")
}

func TestARollThatIsCutFromTheStoreEndsItsHookAndResumes(t *testing.T) {
	w := newWorkshop(start(t, 2))
	clients := crowd.Gather(t, w.Fleet, 100)
	// The first hook hangs. Later ones fail if it lives.
	args := w.roll(births+`if test -e hook; then test "$(birth $(cat hook))" != "$(cat born)"; else birth $$ > born; echo $$ > hook; exec sleep 600; fi; `+powerOff+`; `+powerOn,
		"--lock-timeout", "10s")
	first := w.launch(args)
	w.await("hook")
	out := w.await("calls")

	w.MustRelay("lab", "fault", "cut", "store1")
	if first.Wait() == nil {
		t.Fatal("the roll succeeded without the store")
	}
	w.MustRelay("lab", "fault", "heal", "store1")
	w.fails(1, []string{"undrain", out}, lockedOut)
	w.MustRelay(append(args, "--lock-timeout", "2m")...)
	if calls := w.read("calls"); !slices.Equal(calls[:2], []string{out, out}) || len(calls) != 3 {
		t.Errorf("hooks ran for %v", calls)
	}
	w.expectStates("serving serving")
	clients.Check()
}

func TestARollTakesNoRebirthForAReboot(t *testing.T) {
	w := newWorkshop(start(t, 2))
	clients := crowd.Gather(t, w.Fleet, 100)
	roll := w.launch(w.roll("true", "gw1", "--reboots", "--lock-timeout", "2m"))
	w.await("calls")
	s := w.store()
	record := func() members.Gateway {
		m, _ := s.Members(t.Context())
		g, _ := m.Named("gw1")
		return g
	}

	w.MustRelay("lab", "fault", "cut", "gw1")
	eventually(t, "gw1 was declared dead", func() bool { return record().Life == members.Dead })
	w.MustRelay("lab", "fault", "heal", "gw1")
	eventually(t, "gw1 was reborn", func() bool { return record().Life == members.Alive })
	// A roll that was deceived needs only to reach the agent again.
	for range 50 {
		if time.Sleep(200 * time.Millisecond); record().Mode == members.Serving {
			t.Fatal("gw1 was undrained before its reboot")
		}
	}

	w.powerOff("gw1")
	w.MustRelay("lab", "fault", "restart", "gw1")
	check(t, roll.Wait())
	w.expectStates("serving serving")
	clients.Check()
}
