package examples

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

var powerSeed = flag.Uint64("power-seed", 0, "of the power losses; by default, a new one")

// Publishers record what was confirmed, and subscribers what came. The log's disk loses power at random, while clients move.
// Nobody may notice. Then the disk is replaced by an older one, and everybody must be told.
func TestPublicationsOutliveTheLogsPowerLosses(t *testing.T) {
	t.Parallel()
	seed := *powerSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("-power-seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	fleet := labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 2})
	status, began := fleet.MustStatus(), time.Now()
	log := takeOverLog(t, fleet, status)

	dial := func(i int) *lineClient {
		c := dialLines(t, fleet, status.VIP4, i%2 == 0)
		c.exchange("LOGIN ann\n", "WELCOME ann ")
		return c
	}
	var subscribers []*lineClient
	for i := range 16 {
		subscribers = append(subscribers, dial(i))
		subscribers[i].exchange("SUB t0\nSUB t1\n", "SUBBED t0\n", "SUBBED t1\n")
	}
	var running sync.WaitGroup
	record := &confirmations{t: t, lines: map[uint64]string{}}
	defer running.Wait()
	defer record.enough.Store(true)
	for i := range 4 {
		c := dial(i)
		running.Go(func() { record.publish(c, i, rand.New(rand.NewPCG(seed, uint64(i+1)))) })
	}

	gateways := []string{"gw1", "gw2"}
	move := func() {
		fleet.MustRelay("undrain", gateways[1])
		fleet.MustRelay("drain", gateways[0])
		slices.Reverse(gateways)
	}
	var older string
	for round := range 6 {
		record.awaitMore(20 + random.IntN(200))
		time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
		if random.IntN(3) == 0 { // what it has written stays in the host's memory, for the next round to lose
			log.crash()
			record.awaitMore(1)
		}
		if log.losePower(); round == 0 {
			older = log.copyDisk()
		}
		if random.IntN(2) == 0 {
			move()
		}
		if log.boot(); random.IntN(2) == 0 {
			move()
		}
	}
	record.awaitMore(20)
	record.enough.Store(true)
	running.Wait()
	for _, seq := range slices.Sorted(maps.Keys(record.lines)) {
		for _, c := range subscribers {
			c.exchange("", record.lines[seq])
		}
	}
	t.Logf("%d confirmed messages reached each subscriber once, in order, in %v", len(record.lines), time.Since(began).Round(time.Second))

	log.losePower()
	log.disk, log.last = older, ""
	move()
	log.boot()
	publisher := dial(0)
	for range 10 {
		publisher.exchange("PUB t0 after\n", "PUBBED t0 ")
	}
	for _, c := range subscribers {
		c.exchange("", "ERR messages lost\n")
	}
	if log.how != "loop" {
		t.Skip("all else held, but no unsynced write was dropped, since a loop device cannot be mounted")
	} else if log.dropped == 0 {
		t.Error("every unsynced write outlived the power")
	}
}

// confirmations are the MSG lines that publishers have been promised, by number.
type confirmations struct {
	t      *testing.T
	enough atomic.Bool
	mu     sync.Mutex
	lines  map[uint64]string
}

func (r *confirmations) publish(c *lineClient, name int, random *rand.Rand) {
	var last uint64
	for n := 0; !r.enough.Load(); time.Sleep(20 * time.Millisecond) {
		var requests []string
		for range 1 + random.IntN(8) {
			n++
			requests = append(requests, fmt.Sprintf("PUB t%d %d-%d\n", random.IntN(2), name, n))
		}
		_ = c.conn.SetDeadline(time.Now().Add(3 * time.Minute))
		_, _ = c.conn.Write([]byte(strings.Join(requests, ""))) // a failure shows as a missing answer
		for _, request := range requests {
			words, seq := strings.Fields(request), uint64(0)
			answer, err := c.lines.ReadString('\n')
			_, _ = fmt.Sscanf(answer, "PUBBED "+words[1]+" %d\n", &seq)
			r.mu.Lock()
			earlier := r.lines[seq]
			r.lines[seq] = fmt.Sprintf("MSG %s %d %s\n", words[1], seq, words[2])
			r.mu.Unlock()
			if seq <= last || earlier != "" {
				r.t.Errorf("%q got %q (%v), after number %d; that number had been given to %q", request, answer, err, last, earlier)
				return
			}
			last = seq
		}
	}
}

func (r *confirmations) awaitMore(more int) {
	count := func() int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.lines)
	}
	for want := count() + more; count() < want; time.Sleep(time.Millisecond) {
		if r.t.Failed() { // at the latest, by a publisher's deadline
			r.t.FailNow()
		}
	}
}

// A logHost runs the lab's backbone on an ext4 disk, which is mounted where only it can see.
// With no loop devices the disk is a directory, which keeps unsynced writes, and the test ends as skipped. TestTheLogSyncsEachMessage stands in for that part.
type logHost struct {
	t           *testing.T
	fleet       *labtest.Fleet
	disk, mount string
	how         string    // mount's option
	shell       *exec.Cmd // restarts the backbone whenever that ends
	last        string    // was written, and not synced, just before the power went
	pids        *bufio.Reader
	pid         int
	dropped     int // power losses that are known to have taken an unsynced write
}

func takeOverLog(t *testing.T, fleet *labtest.Fleet, status lab.Status) *logHost {
	h := &logHost{t: t, fleet: fleet, disk: filepath.Join(t.TempDir(), "disk"), mount: t.TempDir(), how: "loop"}
	check(t, exec.Command("mkfs.ext4", "-q", h.disk, "64M").Run())
	if said, err := exec.Command("unshare", "--mount", "mount", "-o", h.how, h.copyDisk(), h.mount).CombinedOutput(); err != nil {
		t.Logf("no unsynced write will be dropped, since a loop device cannot be mounted: %s", said)
		h.disk, h.how = t.TempDir(), "bind"
	}
	for _, pid := range status.BackbonePIDs {
		check(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	h.awaitSilence()
	h.boot()
	t.Cleanup(h.powerOff)
	return h
}

func (h *logHost) boot() {
	const script = `mount -o "$4" "$1" "$2" && mount -t tmpfs memory "$RUNTIME_DIRECTORY" || exit; while :; do "$3" backbone --addr 198.18.3.1 --data-dir "$2/log" 2>/dev/null >&2 & echo $!; wait; done`
	h.shell = h.fleet.Command("backbone", "unshare", "--mount", "sh", "-c", script, "sh", h.disk, h.mount, filepath.Join(labtest.BinDir(h.t), "tidewater"), h.how)
	h.shell.Env = append(h.shell.Environ(), "RUNTIME_DIRECTORY="+h.t.TempDir()) // a power loss takes the log's note too
	h.shell.Stderr = os.Stderr
	out, err := h.shell.StdoutPipe()
	check(h.t, err)
	check(h.t, h.shell.Start())
	h.pids = bufio.NewReader(out)
	h.started()
	if text, _ := os.ReadFile(h.inside("unsynced")); h.last != "" && string(text) != h.last {
		h.dropped++
	}
	h.last = ""
}

// inside returns a path on the disk that is mounted.
func (h *logHost) inside(name string) string {
	return fmt.Sprintf("/proc/%d/root%s/%s", h.shell.Process.Pid, h.mount, name)
}

// started waits for the auth service, which listens last.
func (h *logHost) started() {
	_, err := fmt.Fscanln(h.pids, &h.pid)
	check(h.t, err)
	h.await(func() bool { return h.answers("8080") })
}

func (h *logHost) answers(port string) bool {
	conn, err := h.fleet.Dial(h.t.Context(), "198.18.3.1:"+port)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (h *logHost) await(done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatal("the backbone has not started, or not stopped")
		}
	}
}

func (h *logHost) awaitSilence() {
	h.await(func() bool { return !h.answers("4222") && !h.answers("8080") })
}

func (h *logHost) crash() {
	check(h.t, syscall.Kill(h.pid, syscall.SIGKILL))
	h.started()
}

func (h *logHost) powerOff() {
	if h.shell != nil {
		_ = h.shell.Process.Kill()
		_ = syscall.Kill(h.pid, syscall.SIGKILL)
		_ = h.shell.Wait()
		h.shell = nil
	}
}

// losePower stops the disk with nothing flushed. The next boot has a copy, since the old mount may linger.
func (h *logHost) losePower() {
	if h.how != "loop" {
		h.powerOff()
		h.awaitSilence()
		return
	}
	const shutDown, flushNothing = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN
	root, err := os.Open(h.inside(""))
	check(h.t, err)
	// A host without power says nothing more, whatever its last write returns.
	check(h.t, syscall.Kill(h.pid, syscall.SIGSTOP))
	h.await(func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", h.pid))
		return strings.Contains(string(stat), ") T ")
	})
	h.last = time.Now().String()
	_ = os.Remove(h.inside("unsynced")) // ext4 flushes a file that is overwritten
	check(h.t, os.WriteFile(h.inside("unsynced"), []byte(h.last), 0o600))
	check(h.t, unix.IoctlSetPointerInt(int(root.Fd()), shutDown, flushNothing))
	root.Close()
	h.powerOff()
	h.awaitSilence()
	h.disk = h.copyDisk()
}

func (h *logHost) copyDisk() string {
	copied := filepath.Join(h.t.TempDir(), "disk")
	check(h.t, exec.Command("cp", "-r", "--sparse=always", h.disk, copied).Run())
	return copied
}
