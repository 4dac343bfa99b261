package backbone

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth tells a file from its copies. An inode's number is second best, since it may be used again.
func birth(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &stat) != nil {
		return ""
	} else if stat.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprintln("inode", stat.Ino)
	}
	return fmt.Sprintln("born", stat.Btime.Sec, stat.Btime.Nsec)
}
