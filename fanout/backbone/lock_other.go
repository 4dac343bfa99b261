//go:build !linux

package backbone

func lockDir(string) (unlock func(), err error) { return func() {}, nil }
