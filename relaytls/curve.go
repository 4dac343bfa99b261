//go:build go1.25

package relaytls

import "crypto/tls"

func curveOf(state tls.ConnectionState) tls.CurveID { return state.CurveID }

func setCurve(state *tls.ConnectionState, curve tls.CurveID) { state.CurveID = curve }
