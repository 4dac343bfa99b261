package setup

import (
	"embed"
	"net/netip"
	"slices"
	"strings"
	"text/template"

	"github.com/tidewater/relay/server/internal/core/steering"
)

//go:embed templates
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "templates/*"))

// A Network is how one front meets the network: by BGP if it has routers, and otherwise by VRRP.
type Network struct {
	Addr   netip.Addr
	Link   string
	VIPs   []netip.Addr
	Egress []netip.Prefix `json:",omitempty"`

	Routers       []netip.Addr
	AS, RoutersAS uint32
	VRID          uint8 // no other VRRP group on the subnet may have it
}

var routingFiles = map[string]string{"bird": "/etc/bird/bird.conf", "keepalived": "/etc/keepalived/keepalived.conf"}

// routing names the daemon that it needs.
func (n Network) routing() string {
	if len(n.Routers) > 0 {
		return "bird"
	}
	return "keepalived"
}

// HasIPv6 reports whether any VIP or egress address is IPv6.
func (n Network) HasIPv6() bool {
	return slices.ContainsFunc(n.layout().Prefixes(), func(p netip.Prefix) bool { return p.Addr().Is6() })
}

// Untracked returns the addresses that a firewall must not track.
func (n Network) Untracked() []netip.Prefix { return n.layout().Prefixes() }

// Shared returns the addresses that keepalived's master has.
func (n Network) Shared() []netip.Addr { return n.layout().Singles() }

func (n Network) layout() steering.Layout { return steering.Layout{VIPs: n.VIPs, Egress: n.Egress} }

// BIRD returns the front's bird.conf.
func (n Network) BIRD() string { return render("bird.conf", n) }

// Keepalived returns the front's keepalived.conf.
func (n Network) Keepalived() string { return render("keepalived.conf", n) }

func render(name string, data any) string {
	var text strings.Builder
	if err := templates.ExecuteTemplate(&text, name, data); err != nil {
		panic(err) // the templates and their data are this package's own
	}
	return text.String()
}
