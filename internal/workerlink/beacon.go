//go:build linux

package workerlink

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Beacon shows that a worker's listener exists, with a link or without. It is
// a Unix socket with an abstract name, so the kernel keeps it lit through any
// pause, and puts it out when its process ends.
type Beacon struct {
	Name   string
	socket *os.File
}

const beaconPrefix = "relay/worker/"

// NewBeacon makes a beacon in the caller's network namespace. It is not lit yet.
func NewBeacon(port int) (*Beacon, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	name := fmt.Sprintf("%d/pid-%d-%s", port, os.Getpid(), rand.Text()[:8])
	return &Beacon{name, os.NewFile(uintptr(fd), "beacon")}, nil
}

// Light makes the beacon visible, until Close.
func (b *Beacon) Light() error {
	raw, err := b.socket.SyscallConn()
	if err == nil {
		// It fails only for a beacon that is closed, which has nothing to show.
		_ = raw.Control(func(fd uintptr) {
			err = os.NewSyscallError("bind", unix.Bind(int(fd), &unix.SockaddrUnix{Name: "@" + beaconPrefix + b.Name}))
		})
	}
	return err
}

// Close puts the beacon out.
func (b *Beacon) Close() error { return b.socket.Close() }

var beaconName = regexp.MustCompile(`^([1-9][0-9]{0,4})/[-\w]{1,64}$`)

// ParseBeacon reads the abstract name of a Unix socket, and reports whether it is a beacon's.
func ParseBeacon(abstract string) (name string, port uint16, ok bool) {
	name, ok = strings.CutPrefix(abstract, beaconPrefix)
	if !ok || !beaconName.MatchString(name) {
		return "", 0, false
	}
	number, err := strconv.ParseUint(name[:strings.IndexByte(name, '/')], 10, 16)
	return name, uint16(number), err == nil
}

// IsBeacon reports whether name is fit for a beacon of port.
func IsBeacon(name string, port uint32) bool {
	_, named, ok := ParseBeacon(beaconPrefix + name)
	return ok && uint32(named) == port
}
