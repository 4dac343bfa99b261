package edges

// On a veth, one system call runs the router, the front and the far end too, and its caller is charged for them all.
// So a comparison gives each link that matters a kernel thread of its own, which does what a card's interrupts would.
// A host's CPU time is then that of its processes and of its link's thread.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/cores"
)

const router = "router"

// fitCards returns the threads that receive for these hosts. Each gets packets of a wire's size, and merges them.
func (t *trial) fitCards(hosts ...lab.NodeStatus) (threads []int, _ error) {
	for _, host := range hosts {
		// A veth gives a thread's link only what it might merge, unless that forwards UDP in batches.
		if _, err := t.addThread(router, host.Name, "tso off rx-udp-gro-forwarding on"); err != nil {
			return nil, err
		}
		own, err := t.addThread(host.Name, host.Link, "")
		if err != nil {
			return nil, err
		}
		threads = append(threads, own)
	}
	return threads, nil
}

func (t *trial) addThread(node, link, offloads string) (pid int, _ error) {
	before := threadsOf(link)
	script := fmt.Sprintf("ethtool -K %s gro on %s && echo 1 >/sys/class/net/%[1]s/threaded", link, offloads)
	if said, err := t.fleet.Exec(node, "sh", "-c", script).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("give %s of %s a thread (is ethtool installed?): %w: %s", link, node, err, said)
	}
	t.threaded = append(t.threaded, t.fleet.Exec(node, "sh", "-c", "echo 0 >/sys/class/net/"+link+"/threaded"))
	added := slices.DeleteFunc(threadsOf(link), func(pid int) bool { return slices.Contains(before, pid) })
	if len(added) != 1 {
		return 0, fmt.Errorf("%s of %s should have one new thread in /proc, and has %d", link, node, len(added))
	}
	// It must run at once, as an interrupt does: a veth drops what does not fit its ring of 256.
	if err := unix.SchedSetAttr(added[0], &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		return 0, fmt.Errorf("give the thread of %s of %s priority: %w", link, node, err)
	}
	return added[0], cores.Confine(added, t.cores[min(1, len(t.cores)-1):])
}

// endThreads comes before the drain. A burst outruns a thread, and the drops would be taken for the drain's stall.
func (t *trial) endThreads() (err error) {
	for _, undo := range t.threaded {
		err = errors.Join(err, undo.Run())
	}
	return err
}

// threadsOf returns those of every link of that name, in any namespace.
func threadsOf(link string) (pids []int) {
	names, _ := filepath.Glob("/proc/[0-9]*/comm")
	for _, path := range names {
		if name, _ := os.ReadFile(path); bytes.HasPrefix(name, []byte("napi/"+link+"-")) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}
