package hook

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

type process struct{ pid, parent, group, session int }

// lookUp finds a process that has not ended.
func lookUp(pid int) (p process, ok bool) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	var state string
	_, err := fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &p.parent, &p.group, &p.session)
	p.pid = pid
	return p, err == nil && state != "Z"
}

func processes() (all []process) {
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			if p, ok := lookUp(pid); ok {
				all = append(all, p)
			}
		}
	}
	return all
}

// jobs returns the processes in a guard's session, whatever their group, but for the guard.
func jobs(guard int) (found []process) {
	for _, p := range processes() {
		if p.session == guard && p.pid != guard {
			found = append(found, p)
		}
	}
	return found
}

// descendants returns a guard's jobs, and the daemons that they have started. A daemon with a
// network of its own is left out: it is a container, or a lab's node, that the hook has brought back.
func descendants(guard int) (found []process) {
	children := map[int][]process{}
	for _, p := range processes() {
		children[p.parent] = append(children[p.parent], p)
	}
	for next := children[guard]; len(next) > 0; next = next[1:] {
		if p := next[0]; p.session == guard || network(p.pid) == network(guard) {
			found, next = append(found, p), append(next, children[p.pid]...)
			delete(children, p.pid)
		}
	}
	return found
}

func network(pid int) string {
	namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid))
	return namespace
}

func signalAll(all []process, signal syscall.Signal) {
	for _, p := range all {
		_ = syscall.Kill(p.pid, signal)
	}
}
