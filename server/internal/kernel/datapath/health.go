package datapath

import (
	"fmt"

	"github.com/tidewater/relay/server/internal/core/routing"
)

// The TCP ports of a front's health check, which its datapath answers. See bpf/routers/health.h.
const (
	HealthPort          = 7403 // open while it is announced, and not leaving
	PreferredHealthPort = 7404 // open while it is preferred
)

// Announcement returns what SetAnnouncement last set, in this process or an earlier one.
func (f *Front) Announcement() (a routing.Announcement) {
	_ = f.objects.Announcement.Lookup(uint32(0), &a) // an array always has it
	return a
}

// SetAnnouncement decides how health checks are answered.
func (f *Front) SetAnnouncement(a routing.Announcement) error {
	if err := f.objects.Announcement.Put(uint32(0), a); err != nil {
		return fmt.Errorf("set the health check to %v: %w", a, err)
	}
	return nil
}
