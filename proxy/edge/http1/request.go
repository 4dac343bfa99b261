package http1

import (
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A Request is a head that has been read, and can be passed on.
type Request struct {
	parsed *http.Request
	fields fields
	target string // with no scheme or host

	headSize int
	missing  bool // some of a body that has a length
	risk     risk
}

// ReadRequest returns the request at the start of in, or nil if its head is not whole yet, and how much of in it took. Its error is a Refusal.
func ReadRequest(in []byte) (r *Request, took int, err error) {
	head := bytes.TrimLeft(in, "\r\n") // some clients end a body with an empty line
	took = len(in) - len(head)
	size, err := headSize(head)
	switch {
	case len(head) > 0 && !httpguts.IsTokenRune(rune(head[0])):
		return nil, took, badRequest("this is not HTTP")
	case err != nil:
		return nil, took, Refusal{http.StatusRequestHeaderFieldsTooLarge, err.Error()}
	case size == 0:
		return nil, took, nil
	}
	r = &Request{fields: fieldsOf(head[:size])}
	if r.parsed, err = parse(head[:size], http.ReadRequest); err != nil {
		return nil, took, badRequest("the request's first line, a header or the body's length is malformed")
	}
	if r.target = r.parsed.RequestURI; r.parsed.URL.Host != "" {
		r.target = r.parsed.URL.RequestURI()
	}
	if err := r.check(); err != nil {
		return nil, took, err
	}
	r.headSize, r.missing, r.risk = size, r.parsed.ContentLength > int64(len(head)-size), riskOf(r.body(), head[size:])
	return r, took + size, nil
}

func badRequest(why string) error { return Refusal{http.StatusBadRequest, why} }

func (r *Request) check() error {
	switch p := r.parsed; {
	case p.ProtoMajor != 1 || p.ProtoMinor > 1:
		return Refusal{http.StatusHTTPVersionNotSupported, "only HTTP/1.1 and HTTP/1.0 are spoken here"}
	case strings.EqualFold(p.Method, http.MethodConnect):
		return Refusal{http.StatusNotImplemented, "CONNECT is not served"}
	case r.fields.check() != nil:
		return badRequest(errBadField.Error())
	case (p.ProtoMinor == 0 || r.fields.has("Content-Length")) && r.fields.has("Transfer-Encoding"):
		return badRequest("Transfer-Encoding cannot go with Content-Length, or with HTTP/1.0")
	case p.Host == "" && p.ProtoMinor == 1, !httpguts.ValidHostHeader(p.Host), strings.Contains(p.Host, ","):
		return badRequest("Host is missing or malformed")
	case strings.Contains(r.target, "#"), r.target[0] != '/' && r.target != "*", p.URL.Scheme != "" && p.URL.Host == "":
		return badRequest("the request's target is malformed")
	}
	return nil
}

// Host returns the name that the request is for, with no port.
func (r *Request) Host() string { return (&url.URL{Host: r.parsed.Host}).Hostname() }

func (r *Request) body() body {
	return bodyOf(r.parsed.TransferEncoding, r.parsed.ContentLength)
}

// IsArriving reports whether the rest of the request is on its way, and would bring it to at most size bytes. It is then worth a wait, as hidden.go explains.
func (r *Request) IsArriving(size int) bool {
	return r.missing && r.parsed.ContentLength <= int64(size-r.headSize) && !r.fields.has("Expect")
}

// carryRequests are protocols, besides h2c and its drafts, through which requests would reach a backend unread.
var carryRequests = []string{"http", "spdy", "tls"}

// upgrade returns the protocols that the backend is offered. A client must bear with a server that ignores its offer.
func (r *Request) upgrade() string {
	header := r.parsed.Header
	if r.parsed.ProtoMinor == 0 || r.body().part != done || !httpguts.HeaderValuesContainsToken(header["Connection"], "Upgrade") {
		return ""
	}
	offered := slices.DeleteFunc(slices.Collect(tokens(strings.Join(header["Upgrade"], ","))), func(protocol string) bool {
		name, _, _ := strings.Cut(protocol, "/")
		return isAmong(name, carryRequests) || strings.HasPrefix(strings.ToLower(name), "h2")
	})
	return strings.Join(offered, ", ")
}

func (r *Request) append(out []byte, x *Exchange, from Origin) []byte {
	out = appendAll(out, r.parsed.Method, " ", r.target, " ", r.parsed.Proto, "\r\n")
	if r.parsed.Host != "" {
		out = appendField(out, "Host", r.parsed.Host)
	}
	out = r.fields.append(out, ofRequest)
	if x.Sending() || r.parsed.Header["Content-Length"] != nil {
		out = x.request.appendFraming(out)
	}
	out = append(from.Addr.AppendTo(append(out, "X-Forwarded-For: "...)), "\r\nX-Forwarded-Proto: http"...)
	if from.Secure {
		out = append(out, 's')
	}
	return endHead(append(out, "\r\n"...), x.upgrade, x.EndsClient || r.risk == hidesRequest, x.isOld)
}
