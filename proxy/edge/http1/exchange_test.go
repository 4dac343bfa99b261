package http1

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/layer"
)

var origin = Origin{Addr: netip.MustParseAddr("192.0.2.7")}

// wire reads | as a line's end, and @ as the fields that the edge adds.
var wire = strings.NewReplacer("|", "\r\n", "@", "X-Forwarded-For: 192.0.2.7\r\nX-Forwarded-Proto: http\r\n").Replace

// feed gives pass the input in pieces of a size, and moves x after each. It returns the output, and the input that is left.
func feed(x *Exchange, in string, size int, pass func(in []byte) ([]byte, int, error)) (sent, left string, _ error) {
	var held []byte
	for piece := range slices.Chunk([]byte(in), size) {
		held = append(held, piece...)
		out, took, err := pass(held)
		if sent, held = sent+string(out), held[took:]; err != nil {
			return sent, "", err
		}
		var e layer.Encoder
		x.Encode(&e)
		*x = Decode(layer.NewDecoder(e))
	}
	return sent, string(held), nil
}

func ask(x *Exchange, in string, size int) (sent, left string, _ error) {
	return feed(x, in, size, func(in []byte) (out []byte, took int, err error) {
		if x.Stage == Idle {
			var r *Request
			if r, took, err = ReadRequest(in); r == nil {
				return nil, took, err
			}
			out = x.Begin(nil, r, origin)
		}
		out, more, err := x.PassRequest(out, in[took:])
		return out, took + more, err
	})
}

const (
	next    = "GET /next HTTP/1.1|Host: a||"
	post    = "POST / HTTP/1.1|Host: a|"
	chunked = post + "Transfer-Encoding: chunked||"
	upgrade = "GET / HTTP/1.1|Host: a|Connection: keep-alive, Upgrade|Upgrade: websocket||"
)

var passed = map[string]string{
	"||GET /a?b HTTP/1.1\nsec-Odd:  x \nhost: a:80\n\n": "GET /a?b HTTP/1.1|Host: a:80|sec-Odd: x|@|",
	"GET http://b/c?d HTTP/1.1|Host: a||":               "GET /c?d HTTP/1.1|Host: b|@|",
	"GET / HTTP/1.0||":                                  "GET / HTTP/1.0|@Connection: close||",
	"GET / HTTP/1.0|Connection: Keep-Alive||":           "GET / HTTP/1.0|@Connection: keep-alive||",
	"OPTIONS * HTTP/1.1|Host: a||":                      "OPTIONS * HTTP/1.1|Host: a|@|",
	post + "x-forwarded-for: 1|X_Forwarded_For: 2|X-Forwarded-Proto: https|Forwarded: for=3|X-Real-Ip: 4||": post + "@|",
	post + "Connection: X-Forwarded-For, content-length, Host, hop|Hop: 1|Content-Length: 4||GET ":          post + "Content-Length: 4|@Connection: close||GET ",
	post + "Content-Length: 04|Content-Length: 04|Transfer_Encoding: chunked||GET ":                         post + "Content-Length: 4|@Connection: close||GET ",
	post + "Content-Length: 0||": post + "Content-Length: 0|@|",
	post + "transfer-encoding: Chunked||01 ;x=\"y\"|0|0|Sum: 1|X-Forwarded-For: 1|Content-Length: 5||": post + "Transfer-Encoding: chunked|@|1|0|0|Sum: 1||",
	"GET / HTTP/1.1|Host: a|Content-Length: 31||" + next:                                               "GET / HTTP/1.1|Host: a|Content-Length: 31|@Connection: close||" + next,
	upgrade: "GET / HTTP/1.1|Host: a|@Upgrade: websocket|Connection: Upgrade||",
	post + "Connection: Upgrade, HTTP2-Settings|Upgrade: H2C, h2c-14, HTTP/2.0|HTTP2-Settings: x||": post + "@|",
	post + "Upgrade: websocket||":                                           post + "@|",
	post + "Connection: Upgrade|Upgrade: websocket|Content-Length: 4||GET ": post + "Content-Length: 4|@Connection: close||GET ",
}

func TestARequestIsWrittenAfreshAndTheNextIsLeft(t *testing.T) {
	for in, want := range passed {
		for _, size := range []int{1, 7, 1000} {
			if sent, left, err := ask(new(Exchange), wire(in+next), size); sent != wire(want) || left != wire(next) || err != nil {
				t.Errorf("%q in pieces of %d: it sent %q and left %q: %v", in, size, sent, left, err)
			}
		}
	}
}

func TestABackendIsToldToReadNoFurtherThanABodyThatMayHideARequest(t *testing.T) {
	for rest, ends := range map[string]bool{
		"0||": false, `7||{"a":1}`: false, "3||a=b" + next: false,
		"31||" + next: true, "5||GET /": true, "5||GET\xa0/": true, "3||ab": true, "3||": true,
		"12||a|x / http/1": true, "8||aaaPUT\ta": true,
	} {
		x := new(Exchange)
		if sent, _, err := ask(x, wire(post+"Content-Length: "+rest), 1000); x.EndsBackend != ends || strings.Contains(sent, "Connection: close") != ends || x.EndsClient || err != nil {
			t.Errorf("%q: it sent %q: %v", rest, sent, err)
		}
	}
}

func TestABodyThatHidesNoRequestEndsItsLegWithoutAWordToTheBackend(t *testing.T) {
	for _, rest := range []string{"Content-Length: 2||a\n", `Content-Length: 29||{"to GETs": "get http://a/b"}`, "Content-Length: 3||\xa0\x00\xff", "Transfer-Encoding: chunked||"} {
		x := new(Exchange)
		if sent, _, err := ask(x, wire(post+rest), 1000); !x.EndsBackend || strings.Contains(sent, "Connection") || x.EndsClient || err != nil {
			t.Errorf("%q: it sent %q: %v", rest, sent, err)
		}
	}
}

// A server may stop reading anywhere, so no part of what it gets may look like a request.
func TestChunksKeepTheirDataAndShowNoRequest(t *testing.T) {
	data := wire("GET /admin||x" + next + "PUT\xa0/ http/1.1|HEAD HTTP/")
	for size := 1; size < 200; size++ {
		sent, _, err := ask(new(Exchange), wire(chunked+fmt.Sprintf("%X|%s|0||", len(data), data)), size)
		_, body, _ := strings.Cut(sent, "\r\n\r\n")
		got, _ := io.ReadAll(httputil.NewChunkedReader(strings.NewReader(body)))
		if string(got) != data || regexp.MustCompile(`(?i)HTTP/|(GET|PUT|HEAD)[^!-~]/`).MatchString(body) || strings.Contains(body, "HEAD ") || err != nil {
			t.Errorf("in pieces of %d it sent %q: %v", size, body, err)
		}
	}
}

var refused = map[int][]string{
	400: {
		"\x16\x03\x01", "GET /||", "GET  / HTTP/1.1|Host: a||", "GET / HTTP/1.1||", "GET /a#b HTTP/1.1|Host: a||", "GET a:b HTTP/1.1|Host: a||",
		"GET http:/a HTTP/1.1|Host: a||", "GET /%zz HTTP/1.1|Host: a||", "GET / HTTP/1.1|Host: a/b||", "GET / HTTP/1.1|Host: a,b||", post + "Host: b||",
		post + "A: b| X-Forwarded-For: 1||", post + "Content-Length : 1||", post + "A: b\rContent-Length: 1||", post + "A: \x00||", post + "A||",
		post + "Content-Length: 1|Content-Length: 2||", post + "Content-Length: +1||", post + "Content-Length: 1, 1||", post + "Content-Length:||",
		post + "Content-Length: 99999999999999999999||", post + "Content-Length: 1|Transfer-Encoding: chunked||",
		post + "Transfer-Encoding: gzip, chunked||", post + "Transfer-Encoding: identity||", post + "Transfer-Encoding: chunked|Transfer-Encoding: chunked||",
		"POST / HTTP/1.0|Transfer-Encoding: chunked||",
		chunked + "1\nx|", chunked + "1;\nx|", chunked + "1;\rx|", chunked + "0x1|", chunked + "-1|", chunked + " 1|", chunked + "|", chunked + "1|xy|", chunked + "1|x\n0||",
		chunked + "10000000000000000|", chunked + "0|" + next, chunked + "0|A: " + next, chunked + strings.Repeat("0", MaxHead), chunked + "0|A: " + strings.Repeat("a", MaxHead),
	},
	431: {post + "A: " + strings.Repeat("a", MaxHead), strings.Repeat("a", MaxHead)},
	501: {"CONNECT a:1 HTTP/1.1|Host: a:1||"},
	505: {"PRI * HTTP/2.0||SM||", "GET / HTTP/1.2|Host: a||"},
}

func TestARequestThatCouldBeReadInTwoWaysIsRefused(t *testing.T) {
	for status, all := range refused {
		for _, in := range all {
			sent, _, err := ask(new(Exchange), wire(in), 1+len(in)/100)
			if r, _ := errors.AsType[Refusal](err); r.Status != status || strings.Contains(sent, "/next") {
				t.Errorf("%.80q: it sent %.80q, and answered %d %v", in, sent, r.Status, err)
			}
		}
	}
}

func TestAResponseEndsWhereItsRequestSays(t *testing.T) {
	const ok, get, switched = "HTTP/1.1 200 OK|", "GET / HTTP/1.1|Host: a||", "HTTP/1.1 101 Switching|Upgrade: WebSocket|Connection: Upgrade||"
	for _, c := range []struct{ request, response, sent, outcome string }{
		{get, ok + "content-length: 2|Keep-Alive: timeout=5||abX", ok + "Content-Length: 2||ab", "answered, leaving X"},
		{get, "HTTP/1.0 200|Content-Length: 0||", "HTTP/1.1 200 |Content-Length: 0||", "answered, ends backend"},
		{get, ok + "Content-Length: 9|Transfer-Encoding: chunked||1|a|0|B: c||X", ok + "Transfer-Encoding: chunked||1|a|0|B: c||", "answered, leaving X"},
		{get, ok + "|abc", ok + "Connection: close||abc", "answering, ends client, ends backend"},
		{get, "HTTP/1.1 103 Hints||HTTP/1.1 304 Same|Content-Length: 5||X", "HTTP/1.1 103 Hints||HTTP/1.1 304 Same|Content-Length: 5||", "answered, leaving X"},
		{"HEAD / HTTP/1.1|Host: a||", ok + "Content-Length: 5||X", ok + "Content-Length: 5||", "answered, leaving X"},
		{"GET / HTTP/1.0||", "HTTP/1.1 100 Go||" + ok + "Content-Length: 0||", ok + "Content-Length: 0|Connection: close||", "answered, ends client, ends backend"},
		{post + "Content-Length: 1||", "HTTP/1.1 204 None||", "HTTP/1.1 204 None|Connection: close||", "answered, ends client, ends backend"},
		{upgrade, switched + "X", switched + "X", "upgraded"},
		{upgrade, "HTTP/1.1 403 No|Content-Length: 0||", "HTTP/1.1 403 No|Content-Length: 0||", "answered, ends backend"},
		{get, "HTTP/1.1 101 Switching||", "", "asked, fails"},
		{upgrade, "HTTP/1.1 101 Switching||", "HTTP/1.1 101 Switching|Upgrade: websocket|Connection: Upgrade||", "upgraded"},
		{get, switched, "", "asked, fails"},
		{upgrade, "HTTP/1.1 101 Switching|Upgrade: h2c||", "", "asked, fails"},
		{get, ok + "A: b| c||", "", "asked, fails"},
		{get, "SSH-2.0||", "", "asked, fails"},
		{get, ok + "Transfer-Encoding: chunked||z|", ok + "Transfer-Encoding: chunked||", "answering, fails"},
	} {
		for _, size := range []int{1, 1000} {
			x := new(Exchange)
			_, _, _ = ask(x, wire(c.request), 1000)
			sent, left, err := feed(x, wire(c.response), size, func(in []byte) ([]byte, int, error) { return x.PassResponse(nil, in) })
			outcome := [...]string{"idle", "asked", "answering", "answered", "upgraded"}[x.Stage]
			for i, is := range []bool{x.EndsClient, x.EndsBackend, err != nil, left != ""} {
				if is {
					outcome += [...]string{", ends client", ", ends backend", ", fails", ", leaving " + left}[i]
				}
			}
			if sent != wire(c.sent) || outcome != c.outcome {
				t.Errorf("%q in pieces of %d: it sent %q; %s: %v", c.response, size, sent, outcome, err)
			}
		}
	}
}

// Whatever a client sends, a backend finds one request in what it gets, for the same place and with only the edge's word on who sent it.
func FuzzABackendReadsWhatTheEdgeDid(f *testing.F) {
	for in := range passed {
		f.Add(wire(in))
	}
	for _, in := range refused[400][:30] {
		f.Add(wire(in))
	}
	f.Fuzz(func(t *testing.T, in string) {
		x := new(Exchange)
		sent, _, err := ask(x, in, 1+len(in))
		if err != nil || x.Stage == Idle || x.Sending() {
			return
		}
		read, _, _ := ReadRequest([]byte(in))
		backend := bufio.NewReaderSize(strings.NewReader(sent), 4*MaxHead)
		got, err := http.ReadRequest(backend)
		if err == nil {
			_, err = io.Copy(io.Discard, got.Body)
		}
		if rest, _ := io.ReadAll(backend); err != nil || len(rest) > 0 || got.Host != read.parsed.Host ||
			strings.TrimPrefix(got.URL.Path, "/") != strings.TrimPrefix(read.parsed.URL.Path, "/") ||
			!slices.Equal(got.Header.Values("X-Forwarded-For"), []string{"192.0.2.7"}) || got.Trailer.Get("X-Forwarded-For") != "" {
			t.Fatalf("it sent %q: %v", sent, err)
		}
	})
}

func BenchmarkExchange(b *testing.B) {
	fields := "Host: chat.example.com|User-Agent: Mozilla/5.0 (X11; Linux x86_64)|Accept: */*|Accept-Encoding: gzip, br|Cookie: session=0123456789abcdef|"
	for _, size := range []int{100, 1 << 20} {
		request := []byte(wire("GET /api/items?page=2 HTTP/1.1|" + fields + "|"))
		response := append([]byte(wire(fmt.Sprintf("HTTP/1.1 200 OK|Content-Type: text/plain|Content-Length: %d||", size))), bytes.Repeat([]byte("a"), size)...)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			out := make([]byte, 0, 128<<10)
			for b.Loop() {
				var x Exchange
				r, _, _ := ReadRequest(request)
				x.Begin(out, r, origin)
				for piece := range slices.Chunk(response, 64<<10) {
					_, _, _ = x.PassResponse(out, piece)
				}
			}
		})
	}
}

func BenchmarkChunkedUpload(b *testing.B) {
	data := make([]byte, 60<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var x Exchange
	_, _, _ = ask(&x, wire(chunked), 1000)
	in, out := fmt.Appendf(nil, "%x\r\n%s\r\n", len(data), data), make([]byte, 0, 64<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, _, _ = x.PassRequest(out, in)
	}
}
