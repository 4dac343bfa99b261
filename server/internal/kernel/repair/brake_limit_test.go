package repair

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// It runs alone, since it lowers the limit of the whole process.
func TestBrakesLeaveAnAgentWithFewDescriptorsRoomForItsHandoffs(t *testing.T) {
	const limit = 1024
	var was unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &was); err != nil {
		t.Fatal(err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: was.Max}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &was) }()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	var b brakes
	defer b.releaseAll()
	for range limit {
		b.releaseLater(fd, time.Minute)
	}
	// Handoffs may take three quarters, and an idle agent up to 128.
	if kept := b.count(); kept == 0 || kept > limit/4-128 {
		t.Errorf("they keep %d descriptors of %d", kept, limit)
	}
}
