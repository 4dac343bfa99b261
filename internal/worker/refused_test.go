//go:build linux

package worker_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

// Where the kernel refuses a backlog, only the listener's wait keeps it from being lost.
func TestAnOrderlyExitLosesNothingThoughTheKernelRefusesTheBacklog(t *testing.T) {
	t.Setenv(hostEnv, narrowHost)
	for _, move := range []string{"aborted", "moved"} {
		t.Run(move, func(t *testing.T) {
			f, server := relaytest.New(t), orderlyServer{}
			p := server.start(t, f)
			client, first := beginDownload(t, f.Dial(p), pile{})
			if move == "aborted" {
				f.Abort(p)
				p.line(t)
			} else {
				source := p
				p = server.start(t, f)
				f.Move(source, p)
				check(t, errors.Join(source.stop(), source.Wait()))
			}
			p.line(t)
			expectWholeDownload(t, p, client, first)
		})
	}
	t.Run("parked", func(t *testing.T) {
		_, process, client, step := startLeaver(t, "closed backlog")
		check(t, client.tcp.SetReadBuffer(128<<10))
		step()
		want := download()
		expect(t, client, want[:1])
		exited := background(process.Wait)
		notYet(t, exited)
		if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, want[1:]) {
			t.Fatalf("the client got %d bytes of %d, and %v", len(got)+1, len(want), err)
		}
		check(t, <-exited)
	})
}
