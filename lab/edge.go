package lab

import (
	"context"
	"fmt"
	"net/netip"
	"os"

	"github.com/tidewater/relay/server/internal/control/pki"
)

const (
	edgeName = "relay-edge"
	// The first goes to the same port on the backbone's machine, with the PROXY header. The others go to Tidewater's there.
	edgeHeaderPort, edgePort, edgeTLSPort = 7020, 7021, 7022
)

const edgeSettings = `listeners:
  - {listen: ":%d", backend: "%v", proxy-protocol: true}
  - {listen: ":%d", backend: "%v"}
  - {listen: ":%d", backend: "%v", cert: %q, key: %q, alpn: h2}
`

func (l *Lab) edgeFile() string { return l.serviceFile("edge.yaml") }

func (l *Lab) writeEdgeSettings(context.Context) error {
	if !l.options.Edge {
		return nil
	}
	overIPv6 := netip.AddrPortFrom(l.backbone.port.Addrs()[1], tidewaterPort)
	settings := fmt.Appendf(nil, edgeSettings, edgeHeaderPort, l.onBackbone(edgeHeaderPort), edgePort, l.onBackbone(tidewaterPort),
		edgeTLSPort, overIPv6, l.serviceFile(pki.CertFile), l.serviceFile(pki.KeyFile))
	if err := os.WriteFile(l.edgeFile(), settings, 0o644); err != nil {
		return err
	}
	return os.Chmod(l.edgeFile(), 0o644) // whatever the umask, since workers are not root
}
