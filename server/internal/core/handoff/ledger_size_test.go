package handoff

import (
	"testing"
	"unsafe"
)

// The allocator's sizes go 448, 480, 512. Past that the collector marks an object at a time, and not a span.
func TestAnEntryIsSmall(t *testing.T) {
	if size := unsafe.Sizeof(entry{}); size > 512 {
		t.Errorf("an entry takes %d bytes", size)
	}
}
