package backbone

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALogWaitsForOneThatIsExiting(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		exit, err := lockDir(dir)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, exit)
		unlock, err := lockDir(dir)
		if err != nil {
			t.Fatal(err)
		}
		unlock()
	})
}
