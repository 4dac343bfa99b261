// Flags fails if the processor's CMPXCHG16B changes a flag that it must leave alone.
package main

import (
	"fmt"
	"os"
	"unsafe"
)

const (
	cx16      = 1 << 13 // in CPUID's leaf 1
	zero      = 1 << 6  // the one flag that the instruction sets
	direction = 1 << 10
)

func features() uint32

// add returns the flags after adding n to zero, and swap those after doing that and then CMPXCHG16B.
func add(n uint64) uint64
func swap(n uint64, aligned uintptr) uint64

var cells [4]uint64

func main() {
	if features()&cx16 == 0 {
		return // and so Linux will not use it
	}
	aligned := (uintptr(unsafe.Pointer(&cells)) + 15) &^ 15
	const pointer = 0xffff8f1d95ac0000 | direction
	if want, got := add(pointer)&^zero, swap(pointer, aligned)&^zero; got != want {
		fmt.Printf("the flags are %#x after CMPXCHG16B, and were %#x\n", got, want)
		os.Exit(1)
	}
}
