package sockdiag

import (
	"encoding/binary"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// An Abstract is a Unix socket with an abstract name, which anybody may bind.
type Abstract struct {
	Name string // without its leading zero byte
	UID  uint32 // who made the socket
}

// From linux/unix_diag.h.
const (
	showName, showUID = 0x01, 0x40
	nameAttribute     = 0
	uidAttribute      = 7
	unixReplySize     = 16
)

// Abstracts lists them. One whose neighbour closes meanwhile may be missed.
func (c *Conn) Abstracts() (all []Abstract, err error) {
	err = c.exchangeRaw(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, unixRequest(), func(reply []byte) bool {
		if a, ok := parseAbstract(reply); ok {
			all = append(all, a)
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("listing Unix sockets (the kernel needs CONFIG_UNIX_DIAG): %w", err)
	}
	return all, nil
}

func unixRequest() []byte {
	message, _ := binary.Append(nil, binary.NativeEndian, struct {
		Family, _, _, _     uint8
		States, Inode, Show uint32
		Cookie              [2]uint32
	}{Family: unix.AF_UNIX, States: ^uint32(0), Show: showName | showUID})
	return message
}

func parseAbstract(reply []byte) (a Abstract, ok bool) {
	attributes, _ := nl.ParseRouteAttr(reply[min(unixReplySize, len(reply)):]) // the kernel's are well formed
	for _, attribute := range attributes {
		switch kind, value := attribute.Attr.Type, attribute.Value; {
		case kind == nameAttribute && len(value) > 0 && value[0] == 0:
			a.Name, ok = string(value[1:]), true
		case kind == uidAttribute && len(value) == 4:
			a.UID = binary.NativeEndian.Uint32(value)
		}
	}
	return a, ok
}
