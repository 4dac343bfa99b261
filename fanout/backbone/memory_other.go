//go:build !linux

package backbone

const hasMemory = false

func newMemory() *memory { return nil }

func openMemory(string) *memory { return nil }
