package backbone

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/nats-io/nats.go"
)

func TestWhatBreaksALink(t *testing.T) {
	const never = 100
	for name, test := range map[string]struct {
		waits, hears, pongs, renews bool
		want                        int // beats
	}{
		"silence":                          {waits: true, want: linkBeats},
		"a question that is dropped":       {waits: true, hears: true, pongs: true, want: linkBeats + 1},
		"an answer that is still arriving": {waits: true, hears: true, want: never},
		"answers that keep coming":         {waits: true, hears: true, pongs: true, renews: true, want: never},
		"no question":                      {want: never},
	} {
		w := &watch{nc: new(nats.Conn), waits: map[*wait]struct{}{}}
		answer := w.begin(linkBeats)
		if !test.waits {
			answer.end()
		}
		beats := 1
		for ; beats < never; beats++ {
			w.heard.Store(test.hears)
			if broken, _ := w.count(); broken {
				break
			}
			if w.pinged = w.pinged && !test.pongs; test.renews {
				answer.renew()
			}
		}
		if beats != test.want {
			t.Errorf("%s: after %d beats, want %d", name, beats, test.want)
		}
	}
}

func TestOneDialGetsPastMembersThatSayNothing(t *testing.T) {
	t.Parallel()
	s, err := Start(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), DefaultRetention)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var members []string
	for range 2 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
		members = append(members, silent.Addr().String())
	}
	list := strings.Join(append(members, s.Addr().String()), ",")
	if _, err := connectAny(t.Context(), list, []nats.Option{nats.DontRandomize()}); err != nil {
		t.Error(err)
	}
}
