//go:build !go1.25

package relaytls

import "crypto/tls"

// Go 1.24 does not say which curve a handshake used.
func curveOf(tls.ConnectionState) tls.CurveID { return 0 }

func setCurve(*tls.ConnectionState, tls.CurveID) {}
