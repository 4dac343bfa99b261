package machines

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/load/client"
)

// Seen is what one machine's clients saw.
type Seen struct {
	client.Results
	Origin                    time.Time
	Round                     time.Duration
	LoginsBefore, LoginsAfter int // the auth service's count, for all machines
}

// lastHeard is the start of the last round in which a connection got anything.
func (s Seen) lastHeard(c history.Record) time.Time {
	got := 0
	if c.Role == history.Visitor {
		got-- // the step that failed counts as a delivery
	}
	for n, round := range slices.Backward(c.Rounds) {
		if got += round.Got.Deliveries; got > 0 {
			return s.Origin.Add(time.Duration(n) * s.Round)
		}
	}
	return time.Time{}
}

// Write saves it for ReadSeen.
func (s Seen) Write(w io.Writer) error {
	packed := gzip.NewWriter(w)
	return errors.Join(gob.NewEncoder(packed).Encode(s), packed.Close())
}

// ReadSeen reads what Write saved.
func ReadSeen(r io.Reader) (s Seen, err error) {
	packed, err := gzip.NewReader(r)
	if err != nil {
		return s, err
	}
	return s, gob.NewDecoder(packed).Decode(&s)
}

// A PowerLoss is a gateway's own list of the sockets that it took with it.
type PowerLoss struct {
	Gateway string
	At      time.Time
	Back    time.Time // when its workers listened again; zero if they never did
	Sockets map[Socket]bool
}

// A Socket is a connection, whichever VIP it is to.
type Socket struct {
	Client netip.AddrPort
	Port   uint16
}

// ReadPowerLoss reads what the script "node" writes: a line "off GATEWAY TIME", the output
// of "ss -Htan", and perhaps a line "back GATEWAY TIME".
func ReadPowerLoss(r io.Reader) (PowerLoss, error) {
	text, err := io.ReadAll(r)
	p := PowerLoss{Sockets: map[Socket]bool{}}
	for line := range strings.Lines(string(text)) {
		switch f := strings.Fields(line); {
		case len(f) == 3 && f[0] == "off":
			p.Gateway, p.At = f[1], unixTime(f[2])
		case len(f) == 3 && f[0] == "back":
			p.Back = unixTime(f[2])
		case len(f) >= 5:
			p.Sockets[Socket{endpoint(f[4]), endpoint(f[3]).Port()}] = true
		}
	}
	if err == nil && p.At.IsZero() {
		err = fmt.Errorf("no line says when the power was lost: %.40q", text)
	}
	return p, err
}

func unixTime(text string) time.Time {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(int64(seconds * 1000))
}

// endpoint returns zero for what is no address, such as a listener's peer, or the local end of a socket that has moved away.
func endpoint(text string) netip.AddrPort {
	a, _ := netip.ParseAddrPort(text)
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
