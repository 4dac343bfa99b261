//go:build !linux

package fanout

func giveWay() {}
