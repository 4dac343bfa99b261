//go:build !linux

package backbone

func newMemory() (*memory, error) { return nil, nil }

func openMemory(string) *memory { return nil }
