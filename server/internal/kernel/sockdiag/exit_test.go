package sockdiag_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/testkit/socklock"
)

// The child stands for an agent, which makes its calls on a worker's socket from its own threads.
func TestAProcessCanBeEndedWhileItWaitsForASocketsLock(t *testing.T) {
	const variable = "RELAY_TEST_WAITS"
	if os.Getenv(variable) != "" {
		fmt.Println("calling")
		_, _ = unix.GetsockoptTCPInfo(3, unix.SOL_TCP, unix.TCP_INFO)
		return
	}
	inEachFamily(t, func(h *host) { killWhileItWaits(h, "^"+t.Name()+"$", variable) })
}

func killWhileItWaits(h *host, test, variable string) {
	conn, _ := h.dial()
	lent, err := conn.(*net.TCPConn).File()
	h.must(err)
	defer lent.Close()
	release := socklock.Hold(h.T, func(page []byte) { _, _ = conn.Write(page) })
	defer release()
	bug := testkit.KnownBug(h, "S7b")

	child := exec.Command("/proc/self/exe", "-test.run", test)
	child.Env, child.ExtraFiles = append(os.Environ(), variable+"=1"), []*os.File{lent}
	said, err := child.StdoutPipe()
	h.must(err)
	h.must(child.Start())
	_, err = bufio.NewReader(said).ReadString('\n')
	h.must(err)
	for end := time.Now().Add(time.Minute); !waitsForALock(child.Process.Pid) && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	h.must(child.Process.Kill())
	timer := time.AfterFunc(time.Second, release)
	if _ = child.Wait(); !timer.Stop() {
		bug.Errorf("it outlived SIGKILL until the lock was released")
	}
}

// waitsForALock looks for a thread that is asleep in getsockopt.
func waitsForALock(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		var call int
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/syscall", pid, thread.Name()))
		if _, err := fmt.Sscan(string(text), &call); err == nil && call == unix.SYS_GETSOCKOPT {
			return true
		}
	}
	return false
}
