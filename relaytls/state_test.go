package relaytls

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/layer/layertest"
)

func TestATargetDeclinesStateThatItCannotRead(t *testing.T) {
	p := newPair(t, tls13)
	edited := func(edit func(*saved)) []byte {
		s := p.server.save()
		edit(s)
		return format.Wrap(s.marshal(), nil)
	}
	good := p.server.save().marshal()
	must(t, p.bench.memory.Check(format.Wrap(good, nil)))

	bad := map[string][]byte{
		"trailing byte":   format.Wrap(append(bytes.Clone(good), 0), nil),
		"unknown suite":   edited(func(s *saved) { s.facts.suite = 0x1304 }),
		"short key":       edited(func(s *saved) { s.out.keys.key = s.out.keys.key[1:] }),
		"short IV":        edited(func(s *saved) { s.in.keys.iv = s.in.keys.iv[1:] }),
		"no secret":       edited(func(s *saved) { s.in.keys.secret = nil }),
		"whole KeyUpdate": edited(func(s *saved) { s.keyUpdate = keyUpdate(0) }),
		"bad certificate": edited(func(s *saved) { s.facts.presented = chain{{1, 2, 3}} }),
		"bad issuer": edited(func(s *saved) {
			s.facts.verified = []chain{{layertest.Certificate("a", layertest.NewKey()).Leaf.Raw, {1, 2, 3}}}
		}),
	}
	for size := range good {
		bad[fmt.Sprint("cut to ", size)] = format.Wrap(good[:size], nil)
	}
	for name, state := range bad {
		err := p.bench.memory.Check(state)
		if err == nil {
			t.Fatalf("%s: accepted", name)
		}
		expectNoKeys(t, p.server, err.Error())
	}
}

// A rolling upgrade moves connections between builds, so this must keep passing
// for as long as the version is 1.
func TestVersion1IsStable(t *testing.T) {
	sized := func(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }
	s := &saved{
		facts:     facts{suite: 0xc02b, curve: 29, didResume: true, serverName: "a", protocol: "b", presented: chain{{7}}, verified: []chain{{{7}, {8}}}},
		in:        savedDirection{keys{key: sized(1, 16), iv: sized(2, 4)}, 300},
		out:       savedDirection{keys{key: sized(3, 16), iv: sized(4, 4)}, 5},
		plaintext: []byte("c"), keyUpdate: []byte{24}, updateOwed: true, writeClosed: true,
	}
	want := hex.EncodeToString([]byte("relaytls")) + "01" + "0000004a" +
		"ab8003" + "1d" + "01" + "0161" + "0162" + "010107" + "010201070108" +
		"10" + strings.Repeat("01", 16) + "0402020202" + "00" + "ac02" +
		"10" + strings.Repeat("03", 16) + "0404040404" + "00" + "05" +
		"0163" + "0118" + "010001" + "ff"
	if got := hex.EncodeToString(format.Wrap(s.marshal(), []byte{0xff})); got != want {
		t.Fatalf("the state is\n%s, want\n%s", got, want)
	}
}

func TestPrintingAConnShowsNoKeys(t *testing.T) {
	p := newPair(t, tls13)
	p.move(t)
	type session struct{ conn *Conn } // fmt calls no method of an unexported field
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x", "%d"} {
		for _, value := range []any{p.server, session{p.server}, &session{p.server}, p.server.ConnectionState()} {
			expectNoKeys(t, p.server, fmt.Sprintf(verb, value))
		}
	}
}

func expectNoKeys(t *testing.T, c *Conn, text string) {
	t.Helper()
	for _, secret := range [][]byte{c.in.keys.key, c.in.keys.secret, c.out.keys.key, c.out.keys.secret} {
		for _, verb := range []string{"%s", "%x", "%v", "%q", "%#v"} {
			shown := strings.TrimPrefix(fmt.Sprintf(verb, secret), "[]byte")
			if strings.Contains(text, shown[1:len(shown)-1]) {
				t.Fatalf("a key shows in %q", text)
			}
		}
	}
}
