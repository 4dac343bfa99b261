// Package header makes the PROXY protocol's header, with which a connection to a backend may begin.
package header

import (
	"encoding/binary"
	"net"
	"slices"
)

// The PROXY protocol, version 2: a signature, a command, a family, and the length of the addresses that follow.
const (
	signature = "\r\n\r\n\x00\r\nQUIT\n"
	// Local begins a connection of the proxy's own.
	Local = signature + "\x20\x00\x00\x00"
	tcp4  = signature + "\x21\x11\x00\x0c"
	tcp6  = signature + "\x21\x21\x00\x24"
)

// For tells a backend who the client is, and which address it called.
func For(client net.Conn) []byte {
	from, to := client.RemoteAddr().(*net.TCPAddr), client.LocalAddr().(*net.TCPAddr)
	header := slices.Concat([]byte(tcp4), from.IP.To4(), to.IP.To4())
	if from.IP.To4() == nil {
		header = slices.Concat([]byte(tcp6), from.IP, to.IP)
	}
	header = binary.BigEndian.AppendUint16(header, uint16(from.Port))
	return binary.BigEndian.AppendUint16(header, uint16(to.Port))
}
