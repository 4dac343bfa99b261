package adoption_test

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/relaytest"
)

func TestNoExampleExitsWithAClient(t *testing.T) {
	const address, head = "127.0.0.1:0", "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n"
	for dir, args := range map[string][]string{
		"adoption/after": {address},
		"website/after":  {address},
		"echo":           {"-listen", address},
		"chat":           {"-listen", address, "-log", backbonetest.Start(t, backbone.DefaultRetention)},
	} {
		t.Run(dir, func(t *testing.T) {
			t.Parallel()
			program := filepath.Join(t.TempDir(), "server")
			if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "../"+dir).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			f := relaytest.New(t)
			old := f.Start(exec.Command(program, args...))
			client := f.Dial(old)
			replies := bufio.NewReader(client)
			converse := func() {
				check(t, client.SetDeadline(time.Now().Add(time.Minute)))
				_, err := fmt.Fprint(client, head)
				for line := ""; err == nil && strings.TrimLeft(line, "0123456789 ") != "\r\n"; {
					line, err = replies.ReadString('\n')
				}
				check(t, err)
			}
			converse()
			check(t, old.Process.Signal(syscall.SIGTERM))
			f.Start(exec.Command(program, args...))
			check(t, old.Wait())
			converse()
		})
	}
}

func TestTheEchosUnitLetsItWait(t *testing.T) {
	if !strings.Contains(read(t, "../../deploy/systemd/relay-echo@.service"), "\nTimeoutStopSec=infinity\n") {
		t.Error("systemd would kill a worker that still has clients")
	}
}
