package pass

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// uploadTimeout is the longest that a client may pause in a request's body.
const uploadTimeout = 5 * time.Minute

// What the backend has left of an upload is discarded, so that the connection can be used again, within these limits.
const (
	maxDiscard   = 256 << 10 // as in net/http
	discardPause = 5 * time.Second
)

var errCut = errors.New("the upload has outlasted its response")

// An upload is a request's body, which may go on while the response does. It has one reader at a time:
// first the transport, and then whatever discards the rest. The transport never gets it back, so the backend sees no hole.
type upload struct {
	w        http.ResponseWriter
	r        *http.Request
	trailer  http.Header // for the backend; filled in at the end
	patience time.Duration
	sending  *awake.Stall
	taken    atomic.Int64
	awaited  atomic.Bool // the transport is waiting for the client
	broken   atomic.Bool // the client has failed it
	whole    atomic.Bool // its end has been read
	cut      atomic.Bool // the transport gets no more

	reading sync.Mutex
	err     error // net/http may follow a failure with a clean end
}

func newUpload(w http.ResponseWriter, r *http.Request, patience time.Duration) *upload {
	c := clientOf(r)
	u := &upload{w: w, r: r, trailer: http.Header{}, patience: patience, sending: awake.NewStall(c.traffic, c.cutStalled)}
	_ = u.takeTrailer() // so far, only names
	u.whole.Store(r.ContentLength == 0)
	// Or net/http would discard some of the body as it sent the response's head.
	_ = http.NewResponseController(w).EnableFullDuplex()
	return u
}

// Read is the transport's, which may call it even after the handler has returned.
func (u *upload) Read(p []byte) (int, error) {
	u.reading.Lock()
	defer u.reading.Unlock()
	if u.cut.Load() {
		return 0, errCut
	}
	u.sending.Start(u.patience)
	defer u.sending.Stop()
	u.awaited.Store(true)
	defer u.awaited.Store(false)
	n, err := u.read(p)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(u.takeTrailer(), err)
	} else if err != nil && u.r.Context().Err() != nil {
		u.broken.Store(true)
	}
	return n, err
}

// progress keeps changing while the client is awaited, since that time is not the backend's.
func (u *upload) progress() uint64 {
	if u.awaited.Load() {
		return uint64(time.Now().UnixNano())
	}
	return uint64(u.taken.Load())
}

func (u *upload) takeTrailer() error {
	maps.Copy(u.trailer, u.r.Trailer)
	return filterFields(u.trailer)
}

func (u *upload) Close() error { return nil }

// read is called with reading held.
func (u *upload) read(p []byte) (n int, err error) {
	if u.err == nil {
		n, u.err = u.r.Body.Read(p)
		u.taken.Add(int64(n))
		u.whole.Store(errors.Is(u.err, io.EOF))
	}
	return n, u.err
}

// isLong reports whether more is known to be left than would be discarded.
func (u *upload) isLong() bool { return u.r.ContentLength-u.taken.Load() > maxDiscard }

// abandon is for a connection that will have no other request.
func (u *upload) abandon() {
	if !u.cut.Swap(true) && !u.whole.Load() {
		u.interrupt()
	}
}

// interrupt returns once no Read is under way. Left to net/http, that would also lift the deadline.
func (u *upload) interrupt() {
	u.setDeadline(time.Unix(1, 0))
	u.reading.Lock()
	defer u.reading.Unlock()
	u.err = errCut
}

func (u *upload) setDeadline(t time.Time) { _ = http.NewResponseController(u.w).SetReadDeadline(t) }

// finish reads the body to its end, or has the connection closed after the response. In full duplex,
// net/http would panic if it came to that end itself, and would look for a request in a body that had failed.
func (u *upload) finish() {
	if u.cut.Swap(true) || u.whole.Load() {
		return
	}
	// A client that expects 100 Continue may never send its body.
	if u.r.Header.Get("Expect") == "" && !u.isLong() && u.discard() {
		return
	}
	u.interrupt()
	u.setDeadline(time.Now().Add(discardPause)) // net/http reads on for a little, so that no reset overtakes the response
	// Only a limit that is exceeded makes net/http close after a response whose head has gone.
	_, _ = http.MaxBytesReader(u.w, io.NopCloser(strings.NewReader("x")), 0).Read(make([]byte, 1))
}

// discard reports whether it has come to the end.
func (u *upload) discard() bool {
	paused := awake.AfterFunc(discardPause, func() { u.setDeadline(time.Unix(1, 0)) })
	u.reading.Lock()
	defer u.reading.Unlock()
	for p, limit := make([]byte, 4<<10), u.taken.Load()+maxDiscard; u.err == nil && u.taken.Load() <= limit; {
		paused.Reset(discardPause)
		_, _ = u.read(p)
	}
	return paused.Stop() && u.whole.Load()
}
