package hold_test

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestNoTargetLeavesTheBackendsPath(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	requests := w.rawBackend(refusal)
	w.config.Backend = new(*w.config.Backend)
	w.config.Backend.Path = "/public"
	w.here = w.newProxy(w.log)
	for _, more := range []string{"Connection: close\r\n", handshake + "Connection: close\r\n"} {
		ask := func(target string) string {
			return w.exchange("GET " + target + " HTTP/1.1\r\nHost: x\r\n" + more + "\r\n")
		}
		for _, target := range []string{
			"/..", "/../admin", "/a/../../admin", "/%2e%2E/admin", "/..%2fadmin", `/..\admin`, "/..;a/admin", "//../admin", "/./../admin", "/;a/../admin",
			"/a%2fb/../../admin", "/%2f/../admin", "/..#", "http://x/../admin", "x:/admin", "x:admin", "x:http://other/admin", "*",
		} {
			if got := ask(target); !strings.HasPrefix(got, "HTTP/1.1 400") {
				t.Fatalf("%s got %q", target, got)
			}
		}
		for _, target := range []string{"/", "/a/../b", "/a..b/...", "/a?b=/../../c"} {
			ask(target)
			w.equal(strings.Fields(<-requests)[1], "/public"+target)
		}
	}
}

func TestNoPartOfAnAnswerShowsWhatIsForTheProxy(t *testing.T) {
	t.Parallel()
	const private = "Grip-Channel: hidden\r\nset-meta-role: hidden\r\n"
	for _, announced := range []string{"", "Trailer: Grip-Channel, Set-Meta-Role, Z\r\n"} {
		w := newWorld(t, hold.Config{Timeout: patience})
		w.rawBackend("HTTP/1.1 103 Early Hints\r\n" + private + "\r\nHTTP/1.1 200 OK\r\n" + private + announced +
			"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n" + private + "Z: !\r\n\r\n")
		got := strings.ToLower(w.exchange("GET / HTTP/1.1\r\nHost: x\r\n\r\n"))
		if strings.Contains(got, "grip-") || strings.Contains(got, "set-meta-") || !strings.HasSuffix(got, "z: !") {
			t.Errorf("the client got %q", got)
		}
	}
}
