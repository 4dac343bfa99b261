package capture

import (
	"testing"
	"time"
)

func TestARepeatedSYNMayBeAnsweredAfreshOnlyInTurn(t *testing.T) {
	const a, b = 100, 5_000_000
	at := func(ms int, gateway uint16, flags uint8, seq, length uint32) Segment {
		return Segment{Time: time.Duration(ms) * time.Millisecond, Gateway: gateway, Flags: flags | ACK, Seq: seq, Length: length, Ack: 1}
	}
	first, prompt, second := at(0, 0, SYN, a, 0), at(600, 1, 0, a, 0), at(1000, 1, SYN, b, 0)
	for name, c := range map[string]struct {
		life []Segment
		kept bool
	}{
		"the client takes the second":        {[]Segment{first, second, at(1100, 1, 0, b+1, 9)}, true},
		"after a keepalive":                  {[]Segment{first, prompt, second, at(1100, 1, 0, b+1, 9)}, true},
		"it takes the first":                 {[]Segment{first, second, at(1100, 1, 0, a+1, 9)}, true},
		"it takes neither":                   {[]Segment{first, second}, true},
		"both answer one SYN":                {[]Segment{first, at(3, 1, SYN, b, 0), at(1100, 1, 0, b+1, 9)}, false},
		"the source repeats its answer":      {[]Segment{first, second, at(1050, 0, SYN, a, 0), at(1100, 1, 0, b+1, 9)}, false},
		"the source had finished it":         {[]Segment{first, at(50, 0, 0, a+1, 0), second}, false},
		"the source finishes it afterwards":  {[]Segment{first, second, at(1050, 0, 0, a+1, 9), at(1100, 1, 0, b+1, 9)}, false},
		"it moves back, and is finished":     {[]Segment{first, second, at(1600, 0, 0, a+1, 9)}, true},
		"it had never left":                  {[]Segment{first, second, at(1050, 0, 0, a+1, 9), at(2000, 1, SYN, b, 0)}, false},
		"the owner finishes both":            {[]Segment{first, second, at(1050, 1, 0, a+1, 9), at(1100, 1, 0, b+1, 9)}, false},
		"the spare is repeated after a byte": {[]Segment{first, second, at(1100, 1, 0, a+1, 9), at(2000, 1, SYN, b, 0)}, false},
		"a byte is skipped":                  {[]Segment{first, second, at(1100, 1, 0, b+2, 9)}, false},
	} {
		summary := Check(Trace{Gateways: []string{"gw1", "gw2"}, Flows: map[Flow][]Segment{flow: c.life}}, Expectations{MaxMoves: 9})
		if kept := len(summary.Breaches) == 0; kept != c.kept {
			t.Errorf("%s: the capture found %+v", name, summary.Breaches)
		}
	}
}

func TestTwoGatewaysMayNotBothKeepUpASpareAnswer(t *testing.T) {
	at := func(ms int, gateway uint16, flags uint8, seq uint32) Segment {
		return Segment{Time: time.Duration(ms) * time.Millisecond, Gateway: gateway, Flags: flags | ACK, Seq: seq, Ack: 1}
	}
	life := []Segment{at(0, 0, SYN, 100), at(600, 1, 0, 100), at(700, 0, SYN, 100), at(1000, 1, SYN, 5000), at(1100, 1, 0, 5001)}
	if summary := Check(Trace{Gateways: []string{"gw1", "gw2"}, Flows: map[Flow][]Segment{flow: life}}, Expectations{MaxMoves: 1}); len(summary.Breaches) == 0 {
		t.Error("the source spoke after its move, and that was excused")
	}
}
