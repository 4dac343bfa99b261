package relaytls

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/tidewater/relay/internal/layer/layertest"
)

// dataHeader finds the length of each record that OpenSSL's trace says it has received.
var dataHeader = regexp.MustCompile(`<<<.*RecordHeader.*\n\s*17 03 03 (..) (..)`)

func TestAClientThatAsksForSmallRecordsGetsThemWhereverItMoves(t *testing.T) {
	for _, version := range []string{"-tls1_2", "-tls1_3"} {
		t.Run(version, func(t *testing.T) {
			server, _ := layertest.Configs()
			b, trace := newBench(t, server), filepath.Join(t.TempDir(), "trace")
			client := startOpenSSL(t, b, version, "-maxfraglen", "512", "-msg", "-msgfile", trace)
			c, data := b.accept(t), layertest.Random(100_000)
			for range 2 {
				sent := make(chan error, 1)
				go func() { _, err := c.Write(data); sent <- err }()
				expect(t, client.stdout, data)
				must(t, <-sent)
				must(t, c.Handoff(nil))
				c = b.accept(t)
			}
			must(t, c.Close())
			_, _ = new(bytes.Buffer).ReadFrom(client.stdout) // until it has exited, and the trace is whole
			text, err := os.ReadFile(trace)
			must(t, err)
			headers := dataHeader.FindAllSubmatch(text, -1)
			const fewest = 2 * 100_000 / 512
			if len(headers) < fewest {
				t.Fatalf("only %d records came", len(headers))
			}
			for _, header := range headers[len(headers)-fewest:] {
				if size, _ := strconv.ParseUint(string(header[1])+string(header[2]), 16, 16); size > 512+overhead-headerSize {
					t.Fatalf("a record has %d bytes", size)
				}
			}
		})
	}
}
