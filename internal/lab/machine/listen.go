package machine

import (
	"bufio"
	"os"
	"strconv"
	"strings"
)

// Listeners are a machine's listening TCP sockets: their ports, by the name
// that /proc gives to a descriptor for each.
type Listeners map[string]uint16

// Listeners lists the machine's listening sockets.
func (m Machine) Listeners() (Listeners, error) {
	found := Listeners{}
	return found, m.Enter(func() error {
		if err := found.read("/proc/thread-self/net/tcp"); err != nil {
			return err
		}
		return found.read("/proc/thread-self/net/tcp6")
	})
}

func (l Listeners) read(table string) error {
	const local, state, inode, listening = 1, 3, 9, "0A"
	f, err := os.Open(table)
	if err != nil {
		return err
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	lines.Scan() // the heading
	for lines.Scan() {
		fields := strings.Fields(lines.Text())
		if len(fields) <= inode || fields[state] != listening {
			break // listeners come first
		}
		_, hex, _ := strings.Cut(fields[local], ":")
		port, _ := strconv.ParseUint(hex, 16, 16)
		l["socket:["+fields[inode]+"]"] = uint16(port)
	}
	return lines.Err()
}

// Ports returns the ports on which p listens.
func (l Listeners) Ports(p Process) map[uint16]bool {
	ports := map[uint16]bool{}
	fds, _ := os.ReadDir(procFile(p.PID, "fd"))
	for _, fd := range fds {
		name, _ := os.Readlink(procFile(p.PID, "fd/"+fd.Name()))
		if port, ok := l[name]; ok {
			ports[port] = true
		}
	}
	return ports
}
