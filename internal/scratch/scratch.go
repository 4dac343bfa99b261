// Package scratch lends the buffers that a large state passes through. Fresh memory costs several times as much as the copy into it.
package scratch

import (
	"math/bits"
	"sync"
)

// small buffers are cheaper to make than to keep.
const small = 8 << 10

// pools are by the power of two that is their buffers' size.
var pools [bits.UintSize]sync.Pool

// Get returns an empty buffer with room for n bytes. It need not be put back.
func Get(n int) []byte {
	if n <= small {
		return make([]byte, 0, n)
	}
	class := bits.Len(uint(n - 1))
	if p, ok := pools[class].Get().(*[]byte); ok {
		return *p
	}
	return make([]byte, 0, 1<<class)
}

// Clone is bytes.Clone, into such a buffer.
func Clone(p []byte) []byte {
	if p == nil {
		return nil
	}
	return append(Get(len(p)), p...)
}

// Put takes a buffer that nothing refers to any more.
func Put(p []byte) {
	if cap(p) > small {
		empty := p[:0]
		pools[bits.Len(uint(cap(p)))-1].Put(&empty)
	}
}
