package survey

import (
	"fmt"
	"strings"

	"github.com/tidewater/relay/internal/sockets"
)

// WithoutUnplugged drops from what ss has printed the sockets whose connections have moved away.
// A worker closes those later, and until then ss lists them as established, on a device that does not exist.
func WithoutUnplugged(listed string) string {
	nowhere := fmt.Sprintf("%%if%d:", sockets.Nowhere)
	var kept strings.Builder
	for line := range strings.Lines(listed) {
		if !strings.Contains(line, nowhere) {
			kept.WriteString(line)
		}
	}
	return kept.String()
}
