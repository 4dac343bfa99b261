//go:build !unix

package backbone

import "os"

func lockDir(dir string) (unlock func(), err error) { return func() {}, os.MkdirAll(dir, 0o700) }
