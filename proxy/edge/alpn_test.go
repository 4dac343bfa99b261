package edge

import (
	"crypto/tls"
	"testing"
)

func TestAClientOfHTTP10ReachesABackendThatNamesOnly11(t *testing.T) {
	w := newWorld(t, kind{tls.VersionTLS13, tls.VersionTLS13})
	w.route.TLS.NextProtos = []string{"http/1.1", "http/1.0"}
	w.cert.Server.NextProtos, w.cert.Client.NextProtos = []string{"h2", "http/1.1"}, []string{"http/1.0"}
	carries(t, w.start().dial(), w.accept())
}
