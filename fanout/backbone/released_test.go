package backbone_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// Each sample has the messages 1 to 20, as that release wrote them. The first log was open, the second was
// given its secret, and the third made its own and has no size limit. A mark is that release's, of the last message.
func TestTheLogsOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for release, had := range map[string]struct{ mark, secret string }{
		"10ca791":  {},
		"63ae1b46": {mark: "hhP8nJ3FyH8AAAAAAAAAAQAAAAAAAAAUGPjNPZ0RFYQ"},
		"4c1246d1": {mark: "EzUf8igqYSUAAAAAAAAAAQAAAAAAAAAUGPlgMkG3eqI", secret: "7LFG73P22JJQY63QECUJ7TXOL3"},
	} {
		t.Run(release, func(t *testing.T) {
			sample, err := zip.OpenReader("testdata/log-" + release + ".zip")
			check(t, err)
			defer sample.Close()
			dir := t.TempDir()
			check(t, os.CopyFS(dir, sample))
			check(t, os.RemoveAll(filepath.Join(dir, "jetstream/$G/streams/fanout/seal"))) // or it is a copy, in which no mark holds

			server := backbonetest.StartAt(t, anyPort, dir, 1<<20)
			if had.secret != "" && server.Secret() != had.secret {
				t.Error("the log has another secret")
			}
			client := backbone.NewClient(t.Context(), server.Addr().String())
			if had.mark != "" {
				var mark fanout.Mark
				check(t, mark.UnmarshalText([]byte(had.mark)))
				if held, err := client.Holds(t.Context(), mark); !held {
					t.Error("a subscriber would lose its place:", err)
				}
			}
			publish(t, client, numbered(21, 22)...)
			_, messages := follow(client)
			wantNumbered(t, messages, 22)
		})
	}
}
