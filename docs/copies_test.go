package docs

import (
	"bytes"
	"os"
	"testing"
)

func TestFanoutsLobbyIsACopyOfTheLibrarys(t *testing.T) {
	for _, file := range []string{"internal/lobby/lobby.go", "internal/lobby/handshake.go"} {
		original, err := os.ReadFile("../" + file)
		if copied, _ := os.ReadFile("../fanout/" + file); err != nil || !bytes.Equal(original, copied) {
			t.Errorf("copy %s to fanout/%[1]s (%v)", file, err)
		}
	}
}
