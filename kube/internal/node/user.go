package node

import (
	"cmp"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// BecomeUser runs this program again as that user, who may then bind any port and no more. It returns only if this is not root, or if it fails.
// Kubernetes can give a capability to root alone.
func BecomeUser(uid int) error {
	if os.Geteuid() != 0 {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // each call changes this thread alone, and it is the one that goes on
	if err = unix.Prctl(unix.PR_SET_KEEPCAPS, 1, 0, 0, 0); err == nil {
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(uid), uintptr(uid), uintptr(uid)); errno != 0 {
			err = errno
		}
	}
	const bind = 1 << unix.CAP_NET_BIND_SERVICE
	caps := [2]unix.CapUserData{{Effective: bind, Permitted: bind, Inheritable: bind}}
	if err == nil {
		err = cmp.Or(
			unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &caps[0]),
			unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, unix.CAP_NET_BIND_SERVICE, 0, 0))
	}
	if err == nil {
		err = unix.Exec(self, os.Args, os.Environ())
	}
	return fmt.Errorf("become user %d: %w", uid, err)
}
