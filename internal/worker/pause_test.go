//go:build linux

package worker_test

import (
	"log"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/relaytest"
)

func serveWebSockets() {
	ln, err := relay.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = relay.Serve(pile{ws: true}.over(ln), echo)
	}
	log.Fatal(err)
}

// After a host has been frozen, its client's next try may be longer in coming than an exit allows a handshake.
func TestADrainAllowsAHandshakeTheTimeThatItsWorkerWasPaused(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(cmd.Environ(), "RELAY_TEST_WEBSOCKETS=1")
	worker := f.Start(cmd)
	tcp := f.Dial(worker)
	check(t, write(tcp, []byte(upgradeRequest[:1]))) // or it would simply move
	eventually(t, "the handshake to begin", func() bool {
		err := f.Ask(worker).Abort()
		return err != nil && strings.Contains(err.Error(), workerlink.InHandshake)
	})
	pile{ws: true}.greet(t, f.Dial(worker)) // so its clock has started too
	check(t, worker.Process.Signal(unix.SIGSTOP))
	time.Sleep(8 * time.Second)
	check(t, worker.Process.Signal(unix.SIGCONT))
	for began := time.Now(); time.Since(began) < 17*time.Second; time.Sleep(200 * time.Millisecond) {
		f.Ask(worker).Withdraw()
	}
	check(t, write(tcp, []byte(upgradeRequest[1:])))
	expect(t, tcp, []byte("HTTP/1.1 101"))
}
