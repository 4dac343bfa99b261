package main

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// A list is a flag with commas between its items. It replaces its default, and then adds to itself if it is repeated.
type list struct {
	items *[]string
	given bool
}

func (l *list) Set(text string) error {
	if !l.given {
		*l.items, l.given = nil, true
	}
	for item := range strings.SplitSeq(text, ",") {
		if item = strings.TrimSpace(item); item != "" {
			*l.items = append(*l.items, item)
		}
	}
	return nil
}

func (l *list) String() string {
	if l.items == nil { // package flag asks a zero list
		return ""
	}
	return strings.Join(*l.items, ",")
}

var (
	// A host's last label has a letter, so that a mistyped IP address is not taken for a name.
	hostName     = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)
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

func isAnyHost(host string) bool  { return host == "" || net.ParseIP(host).IsUnspecified() }
func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
