package http1

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

var (
	errBadStatus  = errors.New("the status line is malformed")
	errOldChunks  = errors.New("Transfer-Encoding cannot go with HTTP/1.0")
	errNotOffered = errors.New("it switched to a protocol that was not offered")

	// net/http needs the method to know whether a response has a body.
	toHEAD = &http.Request{Method: http.MethodHead}
)

func (x *Exchange) readResponse(head []byte) (r *http.Response, f fields, err error) {
	r, err = parse(head, func(in *bufio.Reader) (*http.Response, error) {
		if x.isHEAD {
			return http.ReadResponse(in, toHEAD)
		}
		return http.ReadResponse(in, nil)
	})
	if err != nil {
		return nil, "", err
	} else if r.ProtoMajor != 1 || r.StatusCode < http.StatusContinue || !httpguts.ValidHeaderFieldValue(r.Status) {
		return nil, "", errBadStatus
	}
	if f = fieldsOf(head); r.ProtoMinor == 0 && f.has("Transfer-Encoding") {
		return nil, "", errOldChunks // net/http would take the chunks' lines for part of the body
	}
	return r, f, f.check()
}

func (x *Exchange) passResponseHead(out, head []byte) ([]byte, error) {
	r, fields, err := x.readResponse(head) //nolint:bodyclose // it has only the head
	switch {
	case err != nil:
		return out, err
	case r.StatusCode == http.StatusSwitchingProtocols:
		chosen := cmp.Or(r.Header.Get("Upgrade"), x.upgrade) // some leave it unsaid
		if !slices.ContainsFunc(slices.Collect(tokens(x.upgrade)), func(offered string) bool { return strings.EqualFold(offered, chosen) }) {
			return out, errNotOffered
		}
		x.Stage = Upgraded
		return endHead(fields.append(appendStatus(out, r), framing), chosen, false, false), nil
	case r.StatusCode < http.StatusOK && x.isOld:
		return out, nil
	case r.StatusCode < http.StatusOK:
		return endHead(fields.append(appendStatus(out, r), framing), "", false, false), nil
	}
	x.Stage, x.Accepted, out = Answering, r.StatusCode < http.StatusMultipleChoices, appendStatus(out, r)
	if x.isHEAD || r.StatusCode == http.StatusNoContent || r.StatusCode == http.StatusNotModified {
		out = fields.append(out, nil) // its length is that of a body which is not sent
	} else {
		x.response = bodyOf(r.TransferEncoding, r.ContentLength)
		out = x.response.appendFraming(fields.append(out, framing))
	}
	// After an early answer, nobody can be sure whether the rest of the request will be sent, or read.
	x.EndsClient = x.EndsClient || x.Sending() || x.response.part == untilClose
	// A server that refuses an upgrade may have stopped reading HTTP all the same.
	x.EndsBackend = x.EndsBackend || x.EndsClient || r.Close || x.upgrade != ""
	var suggested string
	if r.StatusCode == http.StatusUpgradeRequired && !x.EndsClient {
		suggested = r.Header.Get("Upgrade")
	}
	return endHead(out, suggested, x.EndsClient, x.isOld), nil
}

func appendStatus(out []byte, r *http.Response) []byte {
	code, reason, _ := strings.Cut(r.Status, " ")
	return appendAll(out, "HTTP/1.1 ", code, " ", reason, "\r\n")
}

// A Refusal is the edge's own answer, after which it closes the connection. It quotes nothing that a client or a backend has sent.
type Refusal struct {
	Status int
	Why    string
}

func (r Refusal) Error() string { return r.Why }

// Response returns it whole.
func (r Refusal) Response() []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s\n",
		r.Status, http.StatusText(r.Status), len(r.Why)+1, r.Why)
}
