package backbone

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A log that has gone back may lack messages that nobody saw. But it has also forgotten its later starts, and each client
// saw one of those. So the embedded log lists its starts on its disk, and tells every caller, as the name of its NATS.

const (
	startsPrefix = "fanout-"
	keptStarts   = 32
)

// starts are oldest first. Each is a count, followed by 32 random bits.
type starts []uint64

func parseStarts(name string) (s starts) {
	list, ok := strings.CutPrefix(name, startsPrefix)
	for field := range strings.SplitSeq(list, "-") {
		if start, err := strconv.ParseUint(field, 36, 64); ok && err == nil {
			s = append(s, start)
		}
	}
	return s
}

func (s starts) String() string {
	var fields []string
	for _, start := range s {
		fields = append(fields, strconv.FormatUint(start, 36))
	}
	return startsPrefix + strings.Join(fields, "-")
}

func (s starts) latest() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1]
}

// lacks is false for a start that has been dropped for its age, and for a log that keeps no list.
func (s starts) lacks(start uint64) bool {
	return len(s) > 0 && start>>32 >= s[0]>>32 && !slices.Contains(s, start)
}

// recordStart returns the list as it is on disk. On one that is full, that is without this start.
func (s *Server) recordStart() starts {
	path := filepath.Join(s.dataDir, "starts")
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) { // to begin a new list would end every subscriber
		slog.Warn("cannot read the log's starts", "err", err)
		return nil
	}
	old := parseStarts(string(text))
	list := append(old[max(0, len(old)+1-keptStarts):], (old.latest()>>32+1)<<32|uint64(rand.Uint32()))
	if err := replaceFile(path, func(string) string { return list.String() }); err != nil {
		slog.Warn("cannot record the log's start", "err", err)
		return old
	}
	return list
}

// recognise disowns a log that has forgotten the start that the client last saw. It is called in the client's turn.
func (c *Client) recognise(l *link) error {
	list := parseStarts(l.nc.ConnectedServerName())
	if c.started.log == l.log && list.lacks(c.started.start) && l.embedded {
		l.disown(l.stream.CachedInfo().Config)
		return errOtherLog // if that has failed, the next link tries again
	}
	c.started.log, c.started.start = l.log, list.latest()
	return nil
}
