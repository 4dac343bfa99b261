package repair

import "testing"

func TestOnlyASearchShrinksTheSegmentsOfAClientWithoutTimestamps(t *testing.T) {
	const limit = 1400
	for shown, want := range map[uint32]uint32{limit: limit, limit - timestampOptionSize: limit, 1024: 1024} {
		var i info
		i.Snd_mss, i.Pmtu, i.Total_retrans = shown, 1500, 1
		if got := provenMSS(&Snapshot{Negotiated: Negotiated{Mss: limit}}, &i, windows{maxSend: 1 << 16}); got != want {
			t.Errorf("a socket that shows %d moves with %d, want %d", shown, got, want)
		}
	}
}
