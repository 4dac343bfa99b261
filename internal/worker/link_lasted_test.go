//go:build linux

package worker

import (
	"io"
	"net"
	"path/filepath"
	"testing"
)

// Otherwise a starved worker warns of each refusal, and tries again at once, which starves it further.
func TestASlowRefusalIsNoLinkThatLasted(t *testing.T) {
	_, refused := net.Dial("unix", filepath.Join(t.TempDir(), "absent"))
	if linkLasted(refused, 2*maxRedial) || linkLasted(io.EOF, maxRedial/2) {
		t.Error("a failure to make a link passes for a link")
	}
	if !linkLasted(io.EOF, 2*maxRedial) || !linkLasted(&net.OpError{Op: "read", Err: io.EOF}, 2*maxRedial) {
		t.Error("a link that lasted passes for a failure to make one")
	}
}
