package agent

import (
	"strings"
	"testing"
	"unicode/utf8"
	"unsafe"
)

func TestOnlyTheStartOfAWorkersReasonIsKept(t *testing.T) {
	long := strings.Repeat("€", 1<<20)
	for _, text := range []string{long, "ab" + long} { // the second is cut between two characters
		kept := declinedBecause(text).Text
		if len(kept) > 512 || kept[:500] != text[:500] || !utf8.ValidString(kept) || unsafe.StringData(kept) == unsafe.StringData(text) {
			t.Errorf("it holds on to %d bytes, which begin with %.20q", len(kept), kept)
		}
	}
}
