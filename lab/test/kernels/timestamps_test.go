package kernels

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/labtest"
)

func forged(s capture.Segment) bool { return s.HopLimit > 128 }

func dropsForTimestamps(t *testing.T, f *labtest.Fleet) string {
	t.Log(onClient(t, f, "nft", "list", "table", "inet", "copies"))
	return onClient(t, f, "nstat", "--ignore", "--noupdate", "TcpExtPAWS*")
}

// wantNoOldTimestamps fails if a move set a socket's clock back, or changed its unit.
// PAWSOldAck counts bare segments from before the stream's end. One may be a probe with a clock that has gone back,
// but also an ACK that was overtaken, as on any host with two processors. The capture tells them apart.
func wantNoOldTimestamps(t *testing.T, drops string, trace capture.Trace) {
	oldACKs := strings.Count(drops, "PAWSOldAck")
	if strings.Count(drops, "PAWS") > oldACKs || oldACKs > 0 && trace.Dropped > 0 {
		t.Errorf("the clients dropped segments for their timestamps:\n%s", drops)
	}
	for flow, all := range trace.Flows {
		overtaken, others := oldBareSegments(all)
		if len(overtaken) > 0 {
			t.Logf("to %v, these ACKs were overtaken: %+v", flow.Client, overtaken)
		}
		if len(others) > 0 && oldACKs > 0 {
			t.Errorf("to %v, these came with old timestamps: %+v\n%s", flow.Client, others, drops)
		}
	}
}

// oldBareSegments returns those that PAWSOldAck could count. An ACK was overtaken if it lies between
// two segments of data, both in the stream and by the clock. A probe lies one byte short of that.
func oldBareSegments(all []capture.Segment) (overtaken, others []capture.Segment) {
	own := slices.DeleteFunc(slices.Clone(all), func(s capture.Segment) bool { return forged(s) || s.Timestamp == 0 || s.Flags&capture.RST != 0 })
	slices.SortStableFunc(own, func(a, b capture.Segment) int { return cmp.Compare(a.Time, b.Time) })
	before := func(a, b uint32) bool { return int32(a-b) < 0 }
	var newest, end uint32
	for i, s := range own {
		length := s.Length
		if s.Flags&(capture.SYN|capture.FIN) != 0 {
			length++
		}
		if i == 0 || s.Flags&capture.SYN != 0 {
			newest, end = s.Timestamp, s.Seq
		}
		if length == 0 && before(s.Seq, end) && before(s.Timestamp, newest) {
			follows := slices.ContainsFunc(own[:i], func(d capture.Segment) bool {
				return (d.Length > 0 && d.Seq+d.Length == s.Seq || d.Flags&capture.SYN != 0 && d.Seq+1 == s.Seq) && !before(s.Timestamp, d.Timestamp)
			})
			precedes := slices.ContainsFunc(own[:i], func(d capture.Segment) bool {
				return d.Length > 1 && d.Seq == s.Seq && !before(d.Timestamp, s.Timestamp)
			})
			if follows && precedes {
				overtaken = append(overtaken, s)
			} else {
				others = append(others, s)
			}
		}
		if before(newest, s.Timestamp) {
			newest = s.Timestamp
		}
		if before(end, s.Seq+length) {
			end = s.Seq + length
		}
	}
	return overtaken, others
}

func TestAnOldProbeIsToldFromAnOvertakenACK(t *testing.T) {
	data := []capture.Segment{{Time: 1, Seq: 90, Length: 10, Timestamp: 40}, {Time: 2, Seq: 100, Length: 10, Timestamp: 50}, {Time: 3, Seq: 110, Length: 1, Timestamp: 60}}
	for name, c := range map[string]struct {
		seq, timestamp    uint32
		overtaken, others int
	}{
		"an ACK":                      {100, 45, 1, 0},
		"an ACK with an older clock":  {100, 39, 0, 1},
		"a probe":                     {109, 45, 0, 1},
		"a probe after a single byte": {110, 55, 0, 1},
		"a probe that is in time":     {110, 60, 0, 0},
	} {
		overtaken, others := oldBareSegments(append(slices.Clone(data), capture.Segment{Time: 4, Seq: c.seq, Timestamp: c.timestamp}))
		if len(overtaken) != c.overtaken || len(others) != c.others {
			t.Errorf("%s: overtaken: %v; others: %v", name, overtaken, others)
		}
	}
}
