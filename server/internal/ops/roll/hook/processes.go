package hook

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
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

// descendants returns a guard's jobs, and the daemons that they have started.
func descendants(guard int) []process {
	return family(guard, func(p process) bool { return p.isOf(guard) })
}

// family leaves out a descendant that does not count, with all of its own.
func family(guard int, counts func(process) bool) (found []process) {
	children := map[int][]process{}
	for _, p := range processes() {
		children[p.parent] = append(children[p.parent], p)
	}
	for next := children[guard]; len(next) > 0; next = next[1:] {
		if p := next[0]; counts(p) {
			found, next = append(found, p), append(next, children[p.pid]...)
			delete(children, p.pid)
		}
	}
	return found
}

// isOf leaves out a daemon with a network of its own: it is a container, or a lab's node, that the hook has brought back.
func (p process) isOf(guard int) bool {
	return p.session == guard || network(p.pid) == network(guard)
}

var forwards = regexp.MustCompile(`\x00-W\x00[^\x00]+:\d+\x00`)

// onlyListens knows the daemons that ssh leaves behind. They never end, and do nothing unasked.
func (p process) onlyListens(guard int) bool {
	switch p.read("comm") {
	case "ssh-agent", "gpg-agent":
		return p.session != guard
	case "ssh": // a master, or its way through a jump host
		args := p.read("cmdline")
		return p.session != guard && strings.Contains(args, " [mux]") || p.parent == guard && forwards.MatchString(args)
	}
	return false
}

func (p process) read(file string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.pid, file))
	return strings.TrimSpace(string(text))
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
