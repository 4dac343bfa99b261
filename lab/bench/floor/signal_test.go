package floor

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASignalDoesNotEndARead(t *testing.T) {
	pairs, err := connect(1)
	defer closeAll(pairs)
	if err != nil || patient(pairs[0].client) != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	go func(thread int) {
		for range 4 {
			time.Sleep(10 * time.Millisecond)
			_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGURG)
			time.Sleep(10 * time.Millisecond)
			_, _ = unix.Write(pairs[0].server, []byte{1})
		}
	}(unix.Gettid())
	if err := readFull(pairs[0].client, make([]byte, 4)); err != nil {
		t.Error(err)
	}
}
