//go:build !linux

package loopback

import "net"

func KnowsUsers(net.Addr) bool { return false }

func CheckCaller(_, _ net.Addr) error { return nil }

func CheckListener(net.Conn) error { return nil }

func Alias() string { return "" }
