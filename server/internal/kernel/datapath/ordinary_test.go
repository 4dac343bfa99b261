package datapath

import (
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// ordinary is a segment that takes the short way of bpf/gate/ordinary.h, if its flow has a connection.
func ordinary(f steering.Flow) []byte {
	return segment(f.Client, f.Service, layers.TCP{ACK: true, PSH: true, Window: 100}, []byte("hello"))
}

// fateOn runs the gate where it can see the host's sockets, and returns its verdict and the frame.
func (f *fleet) fateOn(in []byte) (v verdict, out []byte) {
	f.gateway.Do(func() (err error) {
		v, out, err = run(f.gate.objects.GateIngress, in)
		return err
	})
	return v, out
}

func TestAnOpenConnectionsSegmentIsDeliveredOnlyByItsRoute(t *testing.T) {
	f := newFleet(t)
	f.connectMany(flow4, 1)
	f.connectMany(flow6, 1)
	fromStranger := fromFront
	fromStranger.from = client4
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		for name, c := range map[string]struct {
			setting
			tunnel
			want verdict
		}{
			"local":              {setting{bucket: local}, fromFront, pass},
			"quiet":              {setting{bucket: inherited}, fromFront, pass},
			"from a stranger":    {setting{bucket: local}, fromStranger, drop},
			"from a later epoch": {setting{bucket: stale}, fromFront, drop},
			"its bucket left":    {setting{bucket: forward}, fromFront, redirect},
			"it left":            {setting{bucket: local, flow: &forward}, fromFront, redirect},
			"frozen":             {handoffIn(steering.Frozen), fromFront, redirect},
		} {
			c.apply(t, f.gate, flow)
			got, out := f.fateOn(arriving(c.around(ordinary(flow))))
			if got != c.want || got == pass && string(out) != string(arriving(ordinary(flow))) {
				t.Errorf("%s: verdict %d, want %d; frame %x", name, got, c.want, out)
			}
		}
	})
}
