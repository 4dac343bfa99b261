package grip

import (
	"cmp"
	"strings"
	"testing"
)

// An outcome is what a client of relay-proxy sees. Behind Pushpin it sees the same, unless that is given.
type outcome struct{ ours, pushpin string }

func (o outcome) expected() outcome { return outcome{o.ours, cmp.Or(o.pushpin, o.ours)} }

func same(seen string) outcome { return outcome{ours: seen} }

// How relay-proxy refuses.
const (
	badGateway = "502 Bad Gateway"
	badItem    = "publish 400"
	closed     = "close 1011"
)

// varies stands for a result of Pushpin's that depends on timing.
const varies = "varies"

const held = "Grip-Hold: stream\nGrip-Channel: $\n"

var stop = event("TEXT", "m:.")

func control(json string) string { return event("TEXT", "c:"+json) }

func keepAlive(fields string) string {
	return control(`{"type":"keep-alive","timeout":1,` + fields + `}`)
}

func message(fields string) string { return `"formats":{"ws-message":{` + fields + `}}` }

func chunk(fields string) string { return `"formats":{"http-stream":{` + fields + `}}` }

var x = chunk(`"content":"x"`)

var cases = map[string]interface {
	run(*testing.T, site) []string
	expected() outcome
}{
	"status":                  request{headers: "Grip-Status: 404", outcome: same(`404 Not Found, "hi"`)},
	"status 304":              request{headers: "Grip-Status: 304", outcome: same(`304 Not Modified, ""`)},
	"status of a stream":      request{held + "Grip-Status: 201 Here Goes", x, same(`201 Here Goes, "hix."`)},
	"bad status":              request{headers: "Grip-Status: soon", outcome: same(badGateway)},
	"exposed headers":         request{headers: "Grip-Expose-Headers: a\nA: 1\nB: 2", outcome: same(`200 OK, A: 1, "hi"`)},
	"exposed by a stream":     request{held + "Grip-Expose-Headers: b, c\nA: 1\nB: 2", x, same(`200 OK, B: 2, "hix."`)},
	"a socket's header":       request{headers: "Set-Meta-A: 1", outcome: outcome{`200 OK, "hi"`, `200 OK, Set-Meta-A: 1, "hi"`}},
	"a channel with no hold":  request{headers: "Grip-Channel: $; prev-id=1", outcome: same(`200 OK, "hi"`)},
	"headers with no effect":  request{held + "Grip-Timeout: 1\nGrip-Set-Meta: user=a\nGrip-Session-Id: s\nGrip-Last: a; last-id=1", x, same(`200 OK, "hix."`)},
	"a list of channels":      request{"Grip-Hold: stream\nGrip-Channel: a; note=\",b;filter=c\", $", x, same(`200 OK, "hix."`)},
	"unknown hold":            request{headers: "Grip-Hold: tight", outcome: same(badGateway)},
	"empty hold":              request{headers: "Grip-Hold:", outcome: same(badGateway)},
	"long poll":               request{headers: "Grip-Hold: response\nGrip-Channel: $\nGrip-Timeout: 0", outcome: outcome{badGateway, `200 OK, "hi"`}},
	"instructions in a body":  request{headers: "Content-Type: application/grip-instruct", outcome: same(badGateway)},
	"next link":               request{headers: "Grip-Link: </nothing>; rel=next", outcome: outcome{badGateway, `200 OK, "hi"`}},
	"filter":                  request{"Grip-Hold: stream\nGrip-Channel: $; filter=skip-self; filter=", x, outcome{badGateway, `200 OK, "hix."`}},
	"a channel's prev-id":     request{headers: "Grip-Hold: stream\nGrip-Channel: $; prev-id=1", outcome: outcome{badGateway, `200 OK, "hi"`}},
	"raw keep-alive":          request{headers: held + `Grip-Keep-Alive: a\n.; timeout=1`, outcome: same(`200 OK, "hia\\n."`)},
	"cstring keep-alive":      request{headers: held + `Grip-Keep-Alive: \x3a\\n\xff\r\n.; format=cstring; timeout=1`, outcome: same(`200 OK, "hi:\\n\xff\r\n."`)},
	"tab in a keep-alive":     request{headers: held + `Grip-Keep-Alive: \t.; format=cstring; timeout=1`, outcome: outcome{`200 OK, "hi\t."`, `200 OK, "hi."`}},
	"unknown escape":          request{headers: held + `Grip-Keep-Alive: \q.; format=cstring; timeout=1`, outcome: outcome{badGateway, `200 OK, "hi."`}},
	"short escape":            request{headers: held + `Grip-Keep-Alive: \x3; format=cstring`, outcome: same(badGateway)},
	"base64 keep-alive":       request{headers: held + `Grip-Keep-Alive: YS4=; format="base64"; timeout=1; mode=interval`, outcome: same(`200 OK, "hia."`)},
	"unknown keep-alive mode": request{headers: held + `Grip-Keep-Alive: a; mode=often`, outcome: same(badGateway)},
	"bad keep-alive timeout":  request{headers: held + `Grip-Keep-Alive: a; timeout=1s`, outcome: same(badGateway)},
	"binary chunk":            request{held, chunk(`"content-bin":"/w==","type":"ping"`), same(`200 OK, "hi\xff."`)},
	"close of a stream":       request{held, chunk(`"action":"close","code":4000,"reason":"bye"`), same(`200 OK, "hi"`)},
	"hint to a stream":        request{held, chunk(`"action":"hint"`), outcome{`200 OK, ` + badItem + `, "hi."`, varies}},

	"binary like a control":    socket{extension: `grip; message-prefix=""`, answer: event("BINARY", "c:{") + event("TEXT", "."), outcome: same(`binary "c:{"`)},
	"binary like a detach":     socket{answer: event("BINARY", `c:{"type":"detach"}`) + event("TEXT", "m:who"), outcome: same(`text "user="`)},
	"prefixes":                 socket{answer: event("BINARY", "m:m:a") + event("TEXT", "b") + event("BINARY", "c") + stop, outcome: same(`binary "m:a"`)},
	"quoted prefix":            socket{extension: `grip; message-prefix="a;,\"b"`, answer: event("TEXT", `a;,"bc`) + event("TEXT", `a;,"b.`), outcome: same(`text "c"`)},
	"ping and pong":            socket{answer: event("PONG", "a") + "PONG\r\n" + event("PING", "b") + stop, outcome: same(`pong "a", pong "", ping "b"`)},
	"unknown event":            socket{answer: event("OTHER", "m:a") + stop, outcome: same("nothing")},
	"second open":              socket{answer: "OPEN\r\n" + stop, outcome: outcome{closed, "cut"}},
	"close":                    socket{answer: event("TEXT", "m:a") + event("CLOSE", "\x0f\xa1bye") + stop, outcome: same(`text "a", close 4001 bye`)},
	"bare close":               socket{answer: "CLOSE\r\n", outcome: same("close 1000")},
	"disconnect":               socket{answer: "DISCONNECT\r\n", outcome: outcome{"close 1001", "cut"}},
	"answer to a close":        socket{closes: true, answer: event("TEXT", "m:a") + event("CLOSE", "\x0f\xa1later"), outcome: same(`text "a", close 4001 later`)},
	"no answer to a close":     socket{closes: true, outcome: outcome{"close 4000", "cut"}},
	"metadata":                 socket{headers: "Set-Meta-User: a\nSet-Meta-User: b", answer: event("TEXT", "m:who"), outcome: same(`text "user=b"`)},
	"set-meta":                 socket{answer: control(`{"type":"set-meta","name":"user","value":"a"}`) + event("TEXT", "m:who"), outcome: same(`text "user="`)},
	"session":                  socket{answer: control(`{"type":"session","id":"a"}`) + stop, outcome: same("nothing")},
	"detach":                   socket{answer: stop + control(`{"type":"detach"}`), awaits: "CLOSE", outcome: same(`backend CLOSE`)},
	"send-delayed":             socket{answer: control(`{"type":"send-delayed","content":"tick","timeout":1}`), outcome: outcome{closed, `text "tick"`}},
	"flush-delayed":            socket{answer: control(`{"type":"flush-delayed"}`) + stop, outcome: outcome{closed, "nothing"}},
	"unknown control":          socket{answer: control(`{"type":"subscibe"}`) + stop, outcome: outcome{closed, "nothing"}},
	"filters":                  socket{answer: control(`{"type":"subscribe","channel":"a","filters":["skip-self"]}`) + stop, outcome: outcome{closed, "nothing"}},
	"all bytes accepted":       socket{headers: "Content-Bytes-Accepted: 2", answer: stop, outcome: same("nothing")},
	"some bytes accepted":      socket{headers: "Content-Bytes-Accepted: 1", answer: stop, outcome: outcome{closed, "nothing"}}, // a later Pushpin sends the rest again
	"keep-alive":               socket{answer: keepAlive(`"content-bin":"dGljaw=="`), outcome: same(`text "tick"`)},
	"binary keep-alive":        socket{answer: keepAlive(`"content":"tick","message-type":"binary","mode":"interval"`), outcome: same(`binary "tick"`)},
	"ping keep-alive":          socket{answer: keepAlive(`"content":"tick","message-type":"ping"`), outcome: same(`ping "tick"`)},
	"pong keep-alive":          socket{answer: keepAlive(`"content":"tick","message-type":"pong"`), outcome: same(`pong "tick"`)},
	"unknown keep-alive type":  socket{answer: keepAlive(`"content":"tick","message-type":"other"`) + stop, outcome: outcome{closed, "nothing"}},
	"published ping":           socket{item: message(`"type":"ping","content":"a"`), outcome: same(`ping "a"`)},
	"published pong":           socket{item: message(`"type":"pong","content":"a"`), outcome: same(`pong "a"`)},
	"published empty ping":     socket{item: message(`"type":"ping"`), outcome: outcome{`ping ""`, "nothing"}},
	"published binary":         socket{item: message(`"type":"binary","content":"a"`), outcome: same(`binary "a"`)},
	"published text":           socket{item: message(`"type":"text","content-bin":"YQ=="`), outcome: same(`text "a"`)},
	"published both contents":  socket{item: message(`"content":"b","content-bin":"YQ=="`), outcome: same(`binary "a"`)},
	"published like a control": socket{item: message(`"content":"c:{"`), outcome: same(`text "c:{"`)},
	"published unknown type":   socket{item: message(`"type":"other","content":"a"`), outcome: same(badItem)},
	"published close":          socket{item: message(`"action":"close","code":4001,"reason":"bye"`), outcome: same(`close 4001 bye`)},
	"published bare close":     socket{item: message(`"action":"close"`), outcome: same(`close 1000`)},
	"published reserved code":  socket{item: message(`"action":"close","code":1006`), outcome: outcome{badItem, "close 1006"}},
	"published refresh":        socket{item: message(`"action":"refresh"`), outcome: same(badItem)},
	"published hint":           socket{item: message(`"action":"hint"`), outcome: outcome{badItem, "nothing"}},
	"content filters":          socket{item: message(`"content":"a","content-filters":["var-subst"]`), outcome: outcome{badItem, "nothing"}},
	"an item's prev-id":        socket{item: `"id":"2","prev-id":"1",` + message(`"content":"a"`), outcome: outcome{badItem, `text "a"`}},
	"a long poll's prev-id":    socket{item: `"id":"2","prev-id":"1","formats":{"http-response":{"body":"a"}}`, outcome: same("nothing")},
	"fields with no effect":    socket{item: `"meta":{"sender":"a"},"size":1,"prev-id":"1","no-seq":true,` + message(`"content":"a"`), outcome: same(`text "a"`)},
	"formats in both places":   socket{item: `"ws-message":{"content":"a"},` + x, outcome: same("nothing")},
	"not UTF-8":                socket{item: message("\"content\":\"\xff\""), outcome: same(badItem)},
}

func TestEachInstructionDoesWhatPushpinDoesOrIsRefused(t *testing.T) {
	relay, pushpin := startSites(t)
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for s, want := range map[*site]string{&relay: c.expected().ours, &pushpin: c.expected().pushpin} {
				if want == varies {
					continue
				}
				t.Run(s.name, func(t *testing.T) {
					var got string
					for try := 0; try < s.tries && got != want; try++ {
						got = cmp.Or(strings.Join(c.run(t, *s), ", "), "nothing")
					}
					if got != want {
						t.Errorf("got %s, want %s", got, want)
					}
				})
			}
		})
	}
}
