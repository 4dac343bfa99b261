package backbone_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
)

// alone reports whether this process may be stopped. If not, it runs t in one that may.
func alone(t *testing.T) bool {
	if os.Getenv("RELAY_TEST_ALONE") != "" {
		return true
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env, child.SysProcAttr = append(os.Environ(), "RELAY_TEST_ALONE=yes"), &syscall.SysProcAttr{Setsid: true}
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

func TestAPauseIsNotTimeInWhichTheStreamWasMissing(t *testing.T) {
	if !alone(t) {
		return
	}
	client := backbone.NewClient(t.Context(), runServer(t, stock(t, true)).ClientURL())
	ask := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := client.Created(ctx)
		return err
	}
	_ = ask(time.Second)
	check(t, exec.Command("sh", "-c", "kill -STOP $PPID; sleep 11; kill -CONT $PPID").Run())
	if errors.Is(ask(2*time.Second), backbone.ErrNoStream) {
		t.Error("it has given the stream up after asking for 3 s")
	}
	if err := ask(2 * time.Minute); !errors.Is(err, backbone.ErrNoStream) {
		t.Errorf("a stream that stays missing gave %v", err)
	}
}
