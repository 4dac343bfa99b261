package doctor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const sysctlRoot = "/proc/sys/"

type sysctl struct {
	name string
	good []string // the first is the one to suggest
	or   string   // what happens otherwise
}

var roleSysctls = map[Role][]sysctl{
	Gateway: {
		{"net/ipv4/tcp_timestamps", []string{"1", "2"}, "a connection that has moved forgets its round trip"},
		{"net/ipv4/tcp_shrink_window", []string{"0"}, "a target may take back a window that the source promised"},
		{"net/ipv4/tcp_migrate_req", []string{"1"}, "a worker that retires resets its unfinished handshakes"},
		{"net/ipv4/conf/all/arp_ignore", []string{"1", "2", "8"}, "it answers ARP for the VIPs, and may draw packets past the fronts"},
	},
}

func (e *exam) checkSysctls() Finding {
	var faults, settings []string
	for _, s := range roleSysctls[e.Role] {
		// One that is absent belongs to a feature that this kernel does not have.
		if value, err := readSysctl(s.name); err == nil && !slices.Contains(s.good, value) {
			name := strings.NewReplacer("/", ".", ".", "/").Replace(s.name)
			faults = append(faults, fmt.Sprintf("%s is %s, so %s", name, value, s.or))
			settings = append(settings, name+"="+s.good[0])
		}
	}
	if len(faults) > 0 {
		return fail(strings.Join(faults, "; "), "sysctl -w "+strings.Join(settings, " ")+", and the same in /etc/sysctl.d")
	}
	if most := sendBufferLimit(); most < leastSendBuffer {
		return warn(fmt.Sprintf("net.core.wmem_max is %d, so a worker that crashes may lose what it has written to a slow client", most),
			"sysctl -w net.core.wmem_max=33554432, and the same in /etc/sysctl.d; then restart the workers")
	}
	return ok("they are as a %s needs them", e.Role)
}

// leastSendBuffer, which Linux doubles, has room for a full socket and the library's largest backlog.
const leastSendBuffer = 8 << 20

// sendBufferLimit has no fault to find outside the first network namespace, which alone can change it.
func sendBufferLimit() int {
	const name = "net/core/wmem_max"
	value, _ := readSysctl(name)
	most, err := strconv.Atoi(value)
	if info, statErr := os.Stat(filepath.Join(sysctlRoot, name)); err != nil || statErr != nil || info.Mode()&0o200 == 0 {
		return leastSendBuffer
	}
	return most
}

func readSysctl(name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(sysctlRoot, name))
	return strings.TrimSpace(string(text)), err
}
