package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestATicketAndASettingsFileMayHaveBeenThroughWindows(t *testing.T) {
	windows := func(text string) []byte {
		saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
		return []byte(saved)
	}
	if ticket, err := ParseTicket(windows(`{"Name": "a", "Hosts": {"a": "10.0.0.1"}}` + "\n")); err != nil || ticket.Name != "a" {
		t.Errorf("the ticket is for %q: %v", ticket.Name, err)
	}
	path := filepath.Join(t.TempDir(), "relay.yaml")
	if err := os.WriteFile(path, windows(heading("a: 1\n")+"a: 2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := checkReplaceable(path); err != nil {
		t.Error(err)
	}
}
