package labtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/labaccess"
)

// keepLogs copies the whole logs of a failed test's lab to $TEST_LOGS, if that is set.
func keepLogs(t testing.TB, name string) {
	top := os.Getenv("TEST_LOGS")
	if top == "" || !t.Failed() {
		return
	}
	logs, _ := filepath.Glob(filepath.Join(labaccess.Root, name, "nodes", "*", "log"))
	for _, dir := range logs {
		node := filepath.Base(filepath.Dir(dir))
		if err := os.CopyFS(filepath.Join(top, t.Name(), name, node), os.DirFS(dir)); err != nil {
			t.Logf("keep the logs of %s: %v", node, err)
		}
	}
}
