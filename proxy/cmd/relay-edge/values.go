package main

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// A clearable is a flag that takes several items. It replaces its default, and then adds to itself if it is repeated.
type clearable interface{ clear() }

// A list is a clearable with commas between its items.
type list struct {
	items *[]string
	empty *bool // if not nil, says whether it was given a text with no item
	given bool
}

func (l *list) clear() {
	if *l.items, l.given = nil, true; l.empty != nil {
		*l.empty = false
	}
}

func (l *list) Set(text string) error {
	if !l.given {
		l.clear()
	}
	if *l.items = append(*l.items, splitList(text)...); l.empty != nil {
		*l.empty = len(*l.items) == 0
	}
	return nil
}

func splitList(text string) (items []string) {
	for item := range strings.SplitSeq(text, ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

func (l *list) String() string {
	if l.items == nil { // package flag asks a zero list
		return ""
	}
	return strings.Join(*l.items, ",")
}

// A fileName is a flag that notes whether it was given an empty text, other than to undo a value.
type fileName struct {
	name  *string
	empty *bool
}

func (f fileName) Set(text string) error {
	*f.name, *f.empty = text, text == "" && (*f.name == "" || *f.empty)
	return nil
}

func (f fileName) String() string {
	if f.name == nil {
		return ""
	}
	return *f.name
}

var (
	// A host's last label has a letter, so that a mistyped IP address is not taken for a name.
	hostName     = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)
	urlPath      = regexp.MustCompile(`^/([\w!$&'()*+,./:;=?@~-]|%[[:xdigit:]]{2})*$`)
	protocolName = regexp.MustCompile(`^[[:graph:]]{1,255}$`)
)

// splitAddress allows an empty host.
func splitAddress(address string) (host string, port uint16, _ error) {
	host, digits, err := net.SplitHostPort(address)
	if err != nil || strings.Contains(address, "/") {
		return "", 0, fmt.Errorf("%q is not an address such as :443, 10.0.0.5:8080 or [fd00::5]:8080", address)
	}
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || number == 0 {
		return "", 0, fmt.Errorf("%q needs a port from 1 to 65535", address)
	}
	if host != "" && net.ParseIP(host) == nil && !hostName.MatchString(host) {
		return "", 0, fmt.Errorf("%q has neither an IP address nor a host's name", address)
	}
	return host, uint16(number), nil
}

// mayClash reports whether two listeners might have the very same address, and so share its clients.
func mayClash(one, other string) bool {
	host, port, _ := splitAddress(one)
	otherHost, otherPort, _ := splitAddress(other)
	if isAnyHost(host) || isAnyHost(otherHost) {
		return port == otherPort && isAnyHost(host) == isAnyHost(otherHost)
	}
	return port == otherPort && (!isIP(host) || !isIP(otherHost) || net.ParseIP(host).Equal(net.ParseIP(otherHost)))
}

func isIP(host string) bool       { return net.ParseIP(host) != nil }
func isAnyHost(host string) bool  { return host == "" || net.ParseIP(host).IsUnspecified() }
func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
