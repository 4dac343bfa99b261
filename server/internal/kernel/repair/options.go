package repair

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// A socketOption is a setting of the application's that reads back as it was set.
type socketOption struct {
	sockopt
	size int
	// A deadly option can end a connection that hears nothing, so a dormant
	// socket goes without it.
	deadly bool
	// An option that only tunes is dropped by a kernel that lacks it or its value.
	tunes bool
	// A heritable one passes from a listener to its sockets, on every kernel and whatever its settings.
	heritable bool
}

const maxOptionSize = 16

func intOption(level, name int, label string) socketOption {
	return socketOption{sockopt: sockopt{level, name, label}, size: 4}
}

func heritableOption(level, name int, label string) socketOption {
	return socketOption{sockopt: sockopt{level, name, label}, size: 4, heritable: true}
}

func tuningOption(name int, label string) socketOption {
	return socketOption{sockopt: sockopt{unix.SOL_TCP, name, label}, size: 4, tunes: true}
}

// socketOptions are applied in this order. IP_TOS resets SO_PRIORITY, so it goes first.
var socketOptions = []socketOption{
	intOption(unix.SOL_IP, unix.IP_TOS, "IP_TOS"),
	intOption(unix.SOL_IP, unix.IP_TTL, "IP_TTL"),
	intOption(unix.SOL_IP, unix.IP_MINTTL, "IP_MINTTL"),
	intOption(unix.SOL_IP, unix.IP_MTU_DISCOVER, "IP_MTU_DISCOVER"),
	intOption(unix.SOL_IP, unix.IP_RECVERR, "IP_RECVERR"),

	intOption(unix.SOL_IPV6, unix.IPV6_TCLASS, "IPV6_TCLASS"),
	intOption(unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS, "IPV6_UNICAST_HOPS"),
	intOption(unix.SOL_IPV6, unix.IPV6_MINHOPCOUNT, "IPV6_MINHOPCOUNT"),
	intOption(unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, "IPV6_MTU_DISCOVER"),
	intOption(unix.SOL_IPV6, unix.IPV6_RECVERR, "IPV6_RECVERR"),
	intOption(unix.SOL_IPV6, unix.IPV6_AUTOFLOWLABEL, "IPV6_AUTOFLOWLABEL"),

	intOption(unix.SOL_SOCKET, unix.SO_PRIORITY, "SO_PRIORITY"),
	intOption(unix.SOL_SOCKET, unix.SO_MARK, "SO_MARK"),
	intOption(unix.SOL_SOCKET, unix.SO_RCVLOWAT, "SO_RCVLOWAT"),
	intOption(unix.SOL_SOCKET, unix.SO_OOBINLINE, "SO_OOBINLINE"),
	heritableOption(unix.SOL_SOCKET, unix.SO_REUSEPORT, "SO_REUSEPORT"),
	intOption(unix.SOL_SOCKET, unix.SO_ZEROCOPY, "SO_ZEROCOPY"),
	{sockopt: soPeekOff, size: 4},
	{sockopt: soBufLock, size: 4},
	{sockopt: soLinger, size: 8},
	{sockopt: soMaxPacingRate, size: 8},
	{sockopt: sockopt{unix.SOL_SOCKET, unix.SO_RCVTIMEO_NEW, "SO_RCVTIMEO"}, size: 16},
	{sockopt: sockopt{unix.SOL_SOCKET, unix.SO_SNDTIMEO_NEW, "SO_SNDTIMEO"}, size: 16},

	heritableOption(unix.SOL_TCP, unix.TCP_NODELAY, "TCP_NODELAY"),
	heritableOption(unix.SOL_TCP, unix.TCP_KEEPIDLE, "TCP_KEEPIDLE"),
	heritableOption(unix.SOL_TCP, unix.TCP_KEEPINTVL, "TCP_KEEPINTVL"),
	heritableOption(unix.SOL_TCP, unix.TCP_KEEPCNT, "TCP_KEEPCNT"),
	intOption(unix.SOL_TCP, unix.TCP_LINGER2, "TCP_LINGER2"),
	intOption(unix.SOL_TCP, unix.TCP_INQ, "TCP_INQ"),
	tuningOption(unix.TCP_THIN_LINEAR_TIMEOUTS, "TCP_THIN_LINEAR_TIMEOUTS"),
	tuningOption(44, "TCP_RTO_MAX_MS"),
	tuningOption(45, "TCP_RTO_MIN_US"),
	tuningOption(46, "TCP_DELACK_MAX_US"),
	{sockopt: tcpCork, size: 4},
	{sockopt: tcpNotSentLowat, size: 4},

	{sockopt: soKeepAlive, size: 4, deadly: true},
	{sockopt: tcpUserTimeout, size: 4, deadly: true},
}

// An optionDefault is an option's value on a new socket.
type optionDefault struct {
	sockopt
	value []byte
}

// readDefaults returns the options that this kernel has for a family.
func readDefaults(domain int) ([]optionDefault, error) {
	s := newSocket(domain)
	if s.err != nil {
		return nil, s.err
	}
	defer unix.Close(s.fd)
	foreign := unix.SOL_IP
	if domain == unix.AF_INET {
		foreign = unix.SOL_IPV6
	}
	var defaults []optionDefault
	for _, o := range socketOptions {
		if o.level != foreign && s.has(o.sockopt) {
			defaults = append(defaults, optionDefault{o.sockopt, s.read(o.sockopt, make([]byte, o.size))})
		}
	}
	return defaults, s.err
}

func (s *socket) changedOptions(defaults []optionDefault) []Option {
	if s.err != nil {
		return nil
	}
	var changed []Option
	var buf [maxOptionSize]byte
	for _, d := range defaults {
		value := s.read(d.sockopt, buf[:len(d.value)])
		if unsupported(s.err) { // a dual-stack socket may lack an option of IPv4's
			s.err = nil
		} else if s.err == nil && !bytes.Equal(value, d.value) {
			changed = append(changed, Option{Level: uint8(d.level), Name: uint8(d.name), Value: bytes.Clone(value)})
		}
	}
	return changed
}

// applyOptions sets all but the deadly ones, and those that a socket has if it was born.
func (s *socket) applyOptions(options []Option, born bool) {
	for _, o := range options {
		switch known := o.known(); {
		case known.deadly, known.heritable && born:
		case known.tunes:
			s.tryWrite(known.sockopt, o.Value)
		default:
			s.write(known.sockopt, o.Value)
		}
	}
}

// optionsNamed has the few options of each name, which differ in their levels.
var optionsNamed = func() (named [256][]*socketOption) {
	for i, o := range socketOptions {
		named[o.name] = append(named[o.name], &socketOptions[i])
	}
	return named
}()

// known returns nil unless o is one of socketOptions.
func (o Option) known() *socketOption {
	for _, known := range optionsNamed[o.Name] {
		if known.level == int(o.Level) && known.size == len(o.Value) {
			return known
		}
	}
	return nil
}

func (o Option) is(s sockopt) bool { return int(o.Level) == s.level && int(o.Name) == s.name }

func (o Option) equals(p Option) bool {
	return o.Level == p.Level && o.Name == p.Name && bytes.Equal(o.Value, p.Value)
}

func (o Option) unknown() bool { return o.known() == nil }
