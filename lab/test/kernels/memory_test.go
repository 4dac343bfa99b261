package kernels

import (
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/lab/guest"
	"github.com/tidewater/relay/server/lab/labtest"
)

// Only a guest has TCP's memory to itself.
func TestASlowCrowdLeavesTCPItsMemory(t *testing.T) {
	j := job{"worker", t.Name(), filepath.Join(t.TempDir(), "worker"), filepath.Join(labtest.Root(), "internal/worker")}
	onHost(t, "go", "-C", j.dir, "test", "-c", "-o", j.binary)
	queue := make(chan job, 1)
	queue <- j
	close(queue)
	work(t, &guest.Guest{Dir: t.TempDir()}, fetch(t, oldest), queue)
}
