package hold_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// An uploader is a client that is in the middle of a POST to /up.
type uploader struct {
	*world
	conn    net.Conn
	in      *bufio.Reader
	chunked bool
}

// beginUpload sends a head. The body has size bytes, unless it is chunked.
func (w *world) beginUpload(chunked bool, size int, fields string, backend http.HandlerFunc) uploader {
	w.first.Store(new(func(out http.ResponseWriter, r *http.Request) bool {
		switch r.URL.Path {
		case "/smuggled":
			w.Error("a body was taken for a request")
		case "/up":
			_ = http.NewResponseController(out).EnableFullDuplex()
			backend(out, r)
		}
		return r.URL.Path == "/up"
	}))
	conn := w.fleet.Dial(w.here)
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	length := fmt.Sprint("Content-Length: ", size)
	if chunked {
		length = "Transfer-Encoding: chunked"
	}
	fmt.Fprintf(conn, "POST /up HTTP/1.1\r\nHost: a\r\n%s%s\r\n\r\n", fields, length)
	return uploader{w, conn, bufio.NewReader(conn), chunked}
}

// send ends a chunked body if p is empty. A failure shows in what is read.
func (u uploader) send(p []byte) {
	if u.chunked {
		p = fmt.Appendf(nil, "%x\r\n%s\r\n", len(p), p)
	}
	_, _ = u.conn.Write(p)
}

func (u uploader) head(status int) io.Reader {
	u.Helper()
	for {
		response, err := http.ReadResponse(u.in, nil) //nolint:bodyclose // ends with conn
		if u.check(err); response.StatusCode != http.StatusContinue {
			u.equal(response.StatusCode, status)
			return response.Body
		}
	}
}

func (u uploader) expectRest(body io.Reader, want string) {
	u.Helper()
	got, err := io.ReadAll(body)
	u.check(err)
	u.equal(string(got), want)
}

const nextRequest = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

// expectKeptAlive asks once behind the upload, and once after a move.
func (u uploader) expectKeptAlive() {
	u.Helper()
	for range 2 {
		fmt.Fprint(u.conn, nextRequest)
		u.expectRest(u.head(http.StatusOK), "hello\n")
		u.move()
	}
}

func inBothFramings(t *testing.T, test func(w *world, chunked bool)) {
	for name, chunked := range map[string]bool{"chunked": true, "sized": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newWorld(t, hold.Config{Timeout: patience}), chunked)
		})
	}
}

func numbered(lines int) (body []byte) {
	for i := range lines {
		body = fmt.Appendf(body, "%0999d\n", i)
	}
	return body
}

func TestAnUploadIsWholeThoughItsResponseHasBegun(t *testing.T) {
	for _, lines := range []int{100, 2000} { // less and more than net/http would discard
		t.Run(fmt.Sprint(lines), func(t *testing.T) {
			inBothFramings(t, func(w *world, chunked bool) {
				body, begun := numbered(lines), make(chan struct{})
				u := w.beginUpload(chunked, len(body), "", func(out http.ResponseWriter, r *http.Request) {
					_ = http.NewResponseController(out).Flush()
					close(begun)
					got, err := io.ReadAll(r.Body)
					fmt.Fprint(out, len(got), bytes.Equal(got, body), err)
				})
				u.send(body[:1000])
				<-begun
				for at := 1000; at < len(body); at += 1000 {
					if u.send(body[at : at+1000]); at < 50000 {
						time.Sleep(time.Millisecond) // the head overtakes the body
					}
				}
				u.send(nil)
				u.expectRest(u.head(http.StatusOK), fmt.Sprint(len(body), true, nil))
				if chunked || lines == 100 {
					u.expectKeptAlive()
				}
			})
		})
	}
}

func TestAnUploadMayWaitForTheStartOfItsResponse(t *testing.T) {
	inBothFramings(t, func(w *world, chunked bool) {
		u := w.beginUpload(chunked, 6, "", func(out http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(out).Flush()
			got, _ := io.ReadAll(r.Body)
			_, _ = out.Write(got)
		})
		u.send([]byte("one"))
		body := u.head(http.StatusOK)
		u.send([]byte("two"))
		u.send(nil)
		u.expectRest(body, "onetwo")
		u.expectKeptAlive()
	})
}

// refuseAtOnce sends its head at once, and does not wait for the body.
func refuseAtOnce(out http.ResponseWriter, _ *http.Request) {
	out.WriteHeader(http.StatusUnauthorized)
	fmt.Fprint(out, "no")
	_ = http.NewResponseController(out).Flush()
}

const smuggled = "GET /smuggled HTTP/1.1\r\nHost: a\r\n\r\n"

func TestTheRestOfARefusedUploadIsNoRequest(t *testing.T) {
	inBothFramings(t, func(w *world, chunked bool) {
		const count = 5000 // more than the transport takes in its last read
		u := w.beginUpload(chunked, 1+count*len(smuggled), "", refuseAtOnce)
		u.send([]byte("x"))
		body := u.head(http.StatusUnauthorized)
		time.Sleep(200 * time.Millisecond) // for the proxy to be done with the backend
		u.send([]byte(strings.Repeat(smuggled, count)))
		u.send(nil)
		u.expectRest(body, "no")
		u.expectKeptAlive()
	})
}

// Or it would hold up a drain.
func TestARefusedUploadThatNeverEndsIsClosed(t *testing.T) {
	for name, fields := range map[string]string{"plain": "", "expecting": "Expect: 100-continue\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inBothFramings(t, func(w *world, chunked bool) {
				u := w.beginUpload(chunked, 1000, fields, refuseAtOnce)
				if fields == "" {
					u.send([]byte(smuggled))
				}
				u.expectRest(u.head(http.StatusUnauthorized), "no")
				u.expectRest(u.in, "")
			})
		})
	}
}

func TestAResponseThatBreaksEndsItsUpload(t *testing.T) {
	inBothFramings(t, func(w *world, chunked bool) {
		u := w.beginUpload(chunked, 1000, "", func(out http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(out).Flush()
			<-w.gate
			conn, _, _ := http.NewResponseController(out).Hijack()
			_ = conn.Close()
		})
		body := u.head(http.StatusOK)
		close(w.gate)
		_, err := io.ReadAll(body)
		w.equal(err, io.ErrUnexpectedEOF)
	})
}

func TestAStreamThatAnswersAnUnfinishedUploadMoves(t *testing.T) {
	inBothFramings(t, func(w *world, chunked bool) {
		u := w.beginUpload(chunked, 1<<20, "", func(out http.ResponseWriter, _ *http.Request) {
			out.Header().Set("Grip-Hold", "stream")
			out.Header().Set("Grip-Channel", "news")
		})
		u.send([]byte("x"))
		lines := bufio.NewReader(u.head(http.StatusOK))
		u.send(numbered(100))
		w.move()
		w.publish("news", "one")
		line, err := lines.ReadString('\n')
		w.check(err)
		w.equal(line, "one\n")
	})
}

// The end of a response, or all of an empty one, is sent only after the rest of the upload.
func TestAnEarlyAnswerOutlastsASlowUpload(t *testing.T) {
	t.Parallel()
	const stall, parts = 3 * time.Second, 40
	for name, answer := range map[string]string{"chunked": "no", "empty": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			w.proxies[0].SetStall(stall)
			u := w.beginUpload(false, parts, "", func(out http.ResponseWriter, _ *http.Request) {
				defer close(w.gate)
				if answer == "" {
					out.Header().Set("Content-Length", "0")
				}
				out.WriteHeader(http.StatusUnauthorized)
				fmt.Fprint(out, answer)
				_ = http.NewResponseController(out).Flush()
			})
			<-w.gate
			for range parts {
				time.Sleep(stall * 3 / 2 / parts)
				u.send([]byte("x"))
			}
			u.expectRest(u.head(http.StatusUnauthorized), answer)
			u.expectKeptAlive()
		})
	}
}
