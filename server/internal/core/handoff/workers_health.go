package handoff

import (
	"net/netip"
	"slices"
	"time"
)

// A gateway should have buckets only while it can serve every port that it has served. This file says
// whether it can. What to do about that depends on the other gateways, and on how long it lasts (package balance).

const (
	// watchEvery is how often [WatchWorkers] polls each.
	watchEvery = time.Second
	// lostFor is how long a service is expected back. After that it may have been dropped on purpose.
	lostFor = time.Minute
	// lackedFor is how long it is remembered by a gateway that has found nobody to lend its buckets to.
	lackedFor = time.Hour
)

// Health is the worst that is wrong with a gateway's servers.
type Health uint8

// The states, from the best to the worst.
const (
	Well     Health = iota
	Ailing          // every port may be served, but some worker is hung or has no link
	Lacking         // a port was given up, has long had no worker, or is an open one whose server has gone
	Full            // a port's workers have no room
	Failing         // a port's workers are hung, or reach no backend
	NoWorker        // none has started
	Lost            // a port's last worker has ended
	Leaving         // a port's last worker is waiting to pass its connections on
)

// Deserted reports whether nobody listens for some port's new clients.
func (h Health) Deserted() bool { return h >= NoWorker }

// A Condition is a gateway's Health, and the services that make it so.
type Condition struct {
	Health   Health
	Services []Demand
	// Clients has, for each port that it can still serve, the room that its connections take. A loan moves those too.
	Clients map[uint16]int
}

// A pastService is one that the gateway has listened for, with no more in its Demand than a client would see.
type pastService struct {
	Demand
	lastSeen time.Duration
}

func (n *Node) rememberServices() {
	for _, w := range n.workers {
		if w.welcomes() {
			n.rememberService(w.port, w.vips)
		}
	}
	for _, port := range n.openListeners {
		n.rememberDemand(Demand{Port: port, Open: true})
	}
}

func (n *Node) rememberService(port uint16, vips []netip.Addr) {
	if vips == nil {
		vips = n.layout.VIPs
	}
	for _, vip := range vips {
		n.rememberDemand(Demand{Port: port, VIP: vip})
	}
}

func (n *Node) rememberDemand(d Demand) {
	if i := slices.IndexFunc(n.pastServices, func(s pastService) bool { return s.Demand == d }); i >= 0 {
		n.pastServices[i].lastSeen = n.now
	} else {
		n.pastServices = append(n.pastServices, pastService{d, n.now})
	}
}

func (s ServedBefore) apply(n *Node) {
	for _, port := range s.Ports {
		n.rememberDemand(Demand{Port: port})
	}
}

func (o OpenListeners) apply(n *Node) { n.openListeners = o.Ports }

func (b Backends) apply(n *Node) {
	if w := n.worker(b.Worker); w != nil {
		w.checksBackends, w.noBackend = b.Checked, b.Checked && !b.Reached
		w.routesReached, w.routesMissed = b.RoutesReached&^b.RoutesMissed, b.RoutesMissed
	}
}

func (WatchWorkers) apply(n *Node) {
	n.rememberServices()
	memory := lackedFor
	if n.Status().Buckets == 0 {
		memory = lostFor // whoever has its buckets keeps them for as long as that gateway has the service
	}
	n.pastServices = slices.DeleteFunc(n.pastServices, func(s pastService) bool {
		replaced := !s.VIP.IsValid() && !s.Open && n.listensFor(s.Demand) // by those that have a VIP
		return replaced || n.now-s.lastSeen > memory
	})
	for _, w := range n.workers {
		if w.listens() && w.watch == nil && n.now >= w.nextWatch {
			w.watch, w.nextWatch = &barrier{routine: true}, n.now+watchEvery
			n.ask(w.watch, w)
		}
	}
}

// missesWatch is isHung for the polls of [WatchWorkers].
func (n *Node) missesWatch(w *worker) bool {
	return w.watch != nil && n.now >= w.watch.at+hungAfter+n.leeway
}

// Condition goes by the last [WatchWorkers].
func (n *Node) Condition() (c Condition) {
	note := func(h Health, services ...Demand) {
		if h > c.Health {
			c = Condition{Health: h, Services: services}
		} else if h == c.Health && h != Well {
			c.Services = append(c.Services, services...)
		}
	}
	for _, s := range n.pastServices {
		if h := n.healthOf(s); h != Well {
			note(h, s.Demand)
		}
	}
	if !slices.ContainsFunc(n.workers, (*worker).listens) && c.Health < Lost {
		note(NoWorker)
	}
	for _, w := range n.workers {
		if w.listens() && n.missesWatch(w) {
			note(Ailing)
		}
		switch {
		case !n.isLastToLeave(w):
		case w.noBackend || w.former: // its connections need only a worker
			note(Leaving)
		default:
			note(Leaving, Demand{Port: w.port})
		}
	}
	if c.Health > Ailing {
		c.Clients = n.clientsOfServedPorts()
	}
	return c
}

func (n *Node) clientsOfServedPorts() map[uint16]int {
	clients := map[uint16]int{}
	for _, w := range n.workers {
		if room, _ := n.roomFor(Demand{Port: w.port}, n.missesWatch); room > 0 && w.conns > 0 && !w.stationary {
			clients[w.port] += w.conns
		}
	}
	return clients
}

func (n *Node) healthOf(s pastService) Health {
	if _, why := n.roomFor(s.Demand, n.missesWatch); !why.Given() {
		return Well
	} else if why == noRoomFor(s.Port) {
		return Full
	}
	givenUp := slices.ContainsFunc(n.workers, func(w *worker) bool { return w.listens() && w.matches(s.Demand) })
	switch {
	case n.listensFor(s.Demand):
		return Failing
	case givenUp || s.Open || n.now-s.lastSeen > lostFor:
		return Lacking
	}
	return Lost
}

// isLastToLeave reports whether w is stopping, and only another gateway can take its connections.
func (n *Node) isLastToLeave(w *worker) bool {
	holds := w.conns > 0 || slices.ContainsFunc(n.unplaced, func(s *unplacedReport) bool { return s.Worker == w.id })
	return w.retiring && holds && !slices.ContainsFunc(n.workers, func(o *worker) bool { return o.port == w.port && !o.retiring })
}

// Ports has each port at which a server listens for new clients, and why it could not serve them. That is empty if it could.
func (n *Node) Ports() map[uint32]string {
	ports := map[uint32]string{}
	for _, port := range n.openListeners {
		ports[uint32(port)] = ""
	}
	for _, w := range n.workers {
		if w.welcomes() {
			_, why := n.roomFor(Demand{Port: w.port}, n.missesWatch)
			ports[uint32(w.port)] = why.Text
		}
	}
	return ports
}

// ChecksBackends reports whether any worker does.
func (n *Node) ChecksBackends() bool {
	return slices.ContainsFunc(n.workers, func(w *worker) bool { return w.checksBackends })
}
