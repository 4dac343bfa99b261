// Package header makes the PROXY protocol's header, with which a connection to a backend may begin.
package header

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"unicode"
)

// The PROXY protocol, version 2: a signature, a command, a family, and the length of all that follows.
const (
	signature = "\r\n\r\n\x00\r\nQUIT\n"
	// Local begins a connection of the proxy's own.
	Local = signature + "\x20\x00\x00\x00"
	tcp4  = signature + "\x21\x11\x00\x00"
	tcp6  = signature + "\x21\x21\x00\x00"
)

// The types of the fields that follow the addresses, and the flags of typeTLS.
const (
	typeProtocol   = 0x01 // PP2_TYPE_ALPN
	typeServerName = 0x02 // PP2_TYPE_AUTHORITY
	typeTLS        = 0x20 // PP2_TYPE_SSL, which holds the next two
	typeVersion    = 0x21
	typeClientName = 0x22

	usedTLS, showedCertificate, hasCertificate = 1, 2, 4

	// maxText keeps a header within the 4 KiB that nginx reads.
	maxText = 1024
)

// TLS is what a client's handshake has settled. If that is passed through, only the ServerName is known.
type TLS struct {
	Version              uint16 // zero unless the edge has ended it
	ServerName, Protocol string
	Verified, Resumed    bool // it has a certificate; it showed that in an earlier session
	ClientName           string
}

// For tells a backend who the client is, and which address it called.
func For(client net.Conn, secure TLS) []byte {
	from, to := client.RemoteAddr().(*net.TCPAddr), client.LocalAddr().(*net.TCPAddr)
	header := slices.Concat([]byte(tcp4), from.IP.To4(), to.IP.To4())
	if from.IP.To4() == nil {
		header = slices.Concat([]byte(tcp6), from.IP, to.IP)
	}
	header = binary.BigEndian.AppendUint16(header, uint16(from.Port))
	header = binary.BigEndian.AppendUint16(header, uint16(to.Port))
	header = appendText(appendText(header, typeProtocol, secure.Protocol), typeServerName, secure.ServerName)
	if secure.Version != 0 {
		header = appendField(header, typeTLS, secure.encode())
	}
	binary.BigEndian.PutUint16(header[len(Local)-2:], uint16(len(header)-len(Local)))
	return header
}

// VersionName spells the version as OpenSSL does, such as TLSv1.3.
func (t TLS) VersionName() string {
	if t.Version == 0 {
		return ""
	}
	return strings.Replace(tls.VersionName(t.Version), " ", "v", 1)
}

func (t TLS) encode() []byte {
	var flags, unverified byte = usedTLS, 1
	if t.Verified {
		if flags, unverified = flags|hasCertificate, 0; !t.Resumed {
			flags |= showedCertificate
		}
	}
	return appendText(appendText([]byte{flags, 0, 0, 0, unverified}, typeVersion, t.VersionName()), typeClientName, t.ClientName)
}

// appendText leaves out what a backend might cut short, and so take for somebody else's name.
func appendText(to []byte, kind byte, text string) []byte {
	if text == "" || len(text) > maxText || strings.ContainsFunc(text, unicode.IsControl) {
		return to
	}
	return appendField(to, kind, []byte(text))
}

func appendField(to []byte, kind byte, value []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(to, kind), uint16(len(value))), value...)
}
