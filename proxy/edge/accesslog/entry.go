package accesslog

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidewater/relay/internal/layer"
)

// An Entry is one line. Package json keeps whatever a client has sent inside its string.
type Entry struct {
	Time    time.Time `json:"time"`
	Listen  string    `json:"listen"`
	Client  string    `json:"client"`
	Called  string    `json:"called,omitempty"`
	Backend string    `json:"backend,omitempty"`

	TLS        string `json:"tls,omitempty"`
	ServerName string `json:"sni,omitempty"`
	Protocol   string `json:"alpn,omitempty"`
	ClientName string `json:"client_name,omitempty"`

	Seconds     float64 `json:"seconds"`
	FromClient  uint64  `json:"bytes_from_client"`
	FromBackend uint64  `json:"bytes_from_backend"`
	Moves       uint64  `json:"moves"`
	Partial     bool    `json:"partial,omitempty"`

	End   string `json:"end"`
	Error string `json:"error,omitempty"`
}

// A Tally is what a connection's line needs of its past. It travels with the connection.
type Tally struct {
	FromClient, FromBackend uint64
	ServerName              string // if its TLS is passed through

	began   int64 // in Unix milliseconds
	moves   uint64
	partial bool // it began before the tally did
}

// process tells a move from one that was called off.
var process = uint64(rand.Uint32())

// Begin starts the tally of a connection, which may have had none so far.
func Begin(partial bool) *Tally { return &Tally{began: time.Now().UnixMilli(), partial: partial} }

// Fill gives e its totals.
func (t *Tally) Fill(e *Entry) {
	e.Seconds = float64(max(0, time.Now().UnixMilli()-t.began)) / 1000 // it may have begun by another host's clock
	e.FromClient, e.FromBackend, e.Moves, e.Partial = t.FromClient, t.FromBackend, t.moves, t.partial
}

// Encode is for a move.
func (t *Tally) Encode() []byte {
	e := make(layer.Encoder, 0, 32+len(t.ServerName))
	for _, n := range [...]uint64{process, uint64(t.began), t.moves, t.FromClient, t.FromBackend} {
		e.Uint(n)
	}
	e.Bool(t.partial)
	e.Bytes([]byte(t.ServerName))
	return e
}

// Decode undoes Encode, and counts the move. It ignores what a later release may add, since a log is no reason to refuse one.
func Decode(saved []byte) *Tally {
	d := layer.NewDecoder(saved)
	number := func() uint64 { return d.Uint(math.MaxInt64) }
	from := number()
	t := &Tally{began: int64(number()), moves: number(), FromClient: number(), FromBackend: number(), partial: d.Bool(), ServerName: string(d.Bytes())}
	if from != process {
		t.moves++
	}
	return t
}
