package routing

// An Announcement is what a front tells the network. Routers use the highest that any front makes.
type Announcement uint32

// The announcements, as in bpf/routers/health.h.
const (
	Withdrawn Announcement = iota // no route
	Leaving                       // it is being drained: a route of last resort, and no health
	Standby                       // it does worse than other fronts: a route of last resort
	Preferred
)

func (a Announcement) String() string {
	if a > Preferred {
		return "unknown"
	}
	return [...]string{"withdrawn", "leaving", "standby", "preferred"}[a]
}

// Relieves reports whether a keepalived master that announces a takes the VIPs from one that announces other.
func (a Announcement) Relieves(other Announcement) bool { return a > Leaving && other == Leaving }
