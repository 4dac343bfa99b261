package hold_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// A backend may write each reply as it handles each event, so only a whole answer shows that it has had them all.
func TestAnAnswerThatIsCutShortIsInDoubt(t *testing.T) {
	t.Parallel()
	const chunked, unframed = "Transfer-Encoding: chunked\r\n\r\n", "Connection: close\r\n\r\n"
	chunk := func(text string) string { return fmt.Sprintf("%x\r\n%s\r\n", len(text), text) }
	long := pages(10, 512<<10)
	for name, test := range map[string]struct{ response, doubt string }{
		"between events":                       {chunked + chunk(event("TEXT", "m:one")), "1"},
		"in an event":                          {chunked + chunk("TEXT 5\r\n"), "1"},
		"short of its length":                  {"Content-Length: 99\r\n\r\n", "1"},
		"with no length":                       {unframed + "TEXT 5\r\n", "1"},
		"long":                                 {chunked + chunk(long), "1"},
		"long, with no length":                 {unframed + long + "TEXT 5\r\n", "1"},
		"with no length, between events":       {unframed + event("TEXT", "m:one"), "1"},
		"with no length, before any":           {unframed, "1"},
		"long, with no length, between events": {unframed + long, "1"},
		"whole, but wrong":                     {chunked + chunk("TEXT 5\r\n") + chunk(""), ""},
		"long, whole and wrong":                {chunked + chunk(long+"TEXT 5\r\n") + chunk(""), ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			c, conn := w.dialRaw()
			lost := hold.Failures("the backend may lack a client's messages")
			w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
				w.first.Store(nil)
				_, _ = io.Copy(io.Discard, r.Body)
				c.send("third")
				w.eventually(func() bool { return unacknowledged(conn) == 0 })
				if raw, _, err := http.NewResponseController(out).Hijack(); err == nil {
					_, _ = io.WriteString(raw, "HTTP/1.1 200 OK\r\n"+test.response)
					raw.Close()
				}
				return true
			})
			c.send("second")
			c.expectClose(1011, "the backend")
			w.expectAfterDoubt("third", test.doubt)
			w.expectHeard("DISCONNECT  ada")
			if test.doubt != "" && hold.Failures("the backend may lack a client's messages") == lost {
				t.Error("the loss was not counted")
			}
		})
	}
}
