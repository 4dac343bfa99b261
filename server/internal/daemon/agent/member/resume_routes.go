package member

// Only the gate knows how each handoff has ended, and its pins can be removed. So every change to
// its routes is first added to a file. That need not outlast a boot, and is never synced.

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// spareChanges is how far the file may grow before it is written afresh.
const spareChanges = 1 << 16

// A routeChange has one of its fields.
type routeChange struct {
	Bucket *handoff.SetBucket
	Flow   *handoff.SetFlow
	Record *handoff.SetRecord
}

// CopiedRoutes is a gate's Routes, with that file.
type CopiedRoutes struct {
	host.Routes
	buckets uint32
	path    string
	life    lifeNote
	log     *slog.Logger

	file    *os.File // nil after a failure
	pending bytes.Buffer
	encoder *gob.Encoder
	room    int
}

func CopyRoutes(h *host.Host, buckets uint32, log *slog.Logger) *CopiedRoutes {
	c := &CopiedRoutes{Routes: h.Gate, buckets: buckets, path: h.RoutesFile, life: lifeNote{h.Boot, h.Gate.Incarnation()}, log: log}
	c.check(c.rewrite())
	return c
}

func (c *CopiedRoutes) SetBucket(b steering.Bucket, r steering.Route) {
	if c.Bucket(b) == r {
		return // as it is at each question from its owner
	}
	c.add(routeChange{Bucket: &handoff.SetBucket{Bucket: b, Route: r}})
	c.Routes.SetBucket(b, r)
}

func (c *CopiedRoutes) SetFlow(f steering.Flow, r steering.Route) error {
	c.add(routeChange{Flow: &handoff.SetFlow{Flow: f, Route: r}})
	return c.Routes.SetFlow(f, r)
}

func (c *CopiedRoutes) DeleteFlow(f steering.Flow) error {
	c.add(routeChange{Flow: &handoff.SetFlow{Flow: f}})
	return c.Routes.DeleteFlow(f)
}

func (c *CopiedRoutes) SetRecord(s steering.Slot, r steering.Record) {
	c.add(routeChange{Record: &handoff.SetRecord{Slot: s, Record: r}})
	c.Routes.SetRecord(s, r)
}

func (c *CopiedRoutes) SetPhase(s steering.Slot, p steering.Phase) {
	r := c.Record(s)
	r.Phase = p
	c.add(routeChange{Record: &handoff.SetRecord{Slot: s, Record: r}})
	c.Routes.SetPhase(s, p)
}

func (c *CopiedRoutes) add(change routeChange) {
	if c.room--; c.room < 0 {
		c.check(c.rewrite())
	}
	if c.file != nil {
		c.check(c.write(change))
	}
}

// check leaves no file that lacks a change.
func (c *CopiedRoutes) check(err error) {
	if err == nil {
		return
	}
	c.log.Warn("could not copy the gate's routes, so removing its pins in a move would reset its clients", "error", err)
	c.Close()
	_ = os.Remove(c.path) // there may be none
}

func (c *CopiedRoutes) Close() {
	_ = c.file.Close() // each write was checked
	c.file = nil
}

func (c *CopiedRoutes) encode(values ...any) error {
	for _, v := range values {
		if err := c.encoder.Encode(v); err != nil {
			return err
		}
	}
	return nil
}

func (c *CopiedRoutes) write(change routeChange) error {
	defer c.pending.Reset()
	err := c.encode(change)
	if err == nil {
		_, err = c.pending.WriteTo(c.file)
	}
	return err
}

func (c *CopiedRoutes) rewrite() error {
	c.Close()
	c.encoder, c.room = gob.NewEncoder(&c.pending), spareChanges
	r, err := ReadRoutes(c.Routes, c.buckets)
	if err != nil {
		return err
	}
	values := []any{c.life}
	for b, route := range r.Buckets {
		values = append(values, routeChange{Bucket: &handoff.SetBucket{Bucket: b, Route: route}})
	}
	for f, route := range r.Flows {
		values = append(values, routeChange{Flow: &handoff.SetFlow{Flow: f, Route: route}})
	}
	for s, record := range r.Records {
		values = append(values, routeChange{Record: &handoff.SetRecord{Slot: s, Record: record}})
	}
	c.room += len(values)
	defer c.pending.Reset()
	if err = c.encode(values...); err == nil {
		c.file, err = replaceFile(c.path, c.pending.Bytes())
	}
	return err
}

// replaceFile returns the new one, open for more.
func replaceFile(path string, text []byte) (*os.File, error) {
	draft := path + ".draft"
	_ = os.Remove(draft) // a crash may have left one
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(text); err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// openOwn ignores another user's file.
func openOwn(path string) (_ *os.File, found bool) {
	file, err := os.Open(path)
	if err != nil {
		return nil, false
	}
	if info, err := file.Stat(); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		file.Close()
		return nil, false
	}
	return file, true
}

// readCopiedRoutes returns what the gate of that life had.
func readCopiedRoutes(path string, life lifeNote) (_ handoff.Leftovers, found bool) {
	r := noRoutes()
	file, found := openOwn(path)
	if !found {
		return r, false
	}
	defer file.Close()
	var of lifeNote
	decoder := gob.NewDecoder(bufio.NewReader(file))
	if decoder.Decode(&of) != nil || of != life {
		return r, false
	}
	for {
		var c routeChange
		switch err := decoder.Decode(&c); {
		case err != nil: // a change that a crash cut short never reached the gate
			return r, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		case c.Bucket != nil:
			r.Buckets[c.Bucket.Bucket] = c.Bucket.Route
		case c.Record != nil:
			r.Records[c.Record.Slot] = c.Record.Record
		case c.Flow == nil:
			return r, false
		case c.Flow.Route.Kind == steering.Unknown:
			delete(r.Flows, c.Flow.Flow)
		default:
			r.Flows[c.Flow.Flow] = c.Flow.Route
		}
	}
}

func writeRoutes(gate host.Routes, r handoff.Leftovers) error {
	for s, record := range r.Records {
		gate.SetRecord(s, record)
	}
	for f, route := range r.Flows {
		if err := gate.SetFlow(f, route); err != nil {
			return err
		}
	}
	for b, route := range r.Buckets {
		gate.SetBucket(b, route)
	}
	return nil
}

func noRoutes() handoff.Leftovers {
	return handoff.Leftovers{
		Buckets: map[steering.Bucket]steering.Route{}, Flows: map[steering.Flow]steering.Route{}, Records: map[steering.Slot]steering.Record{},
	}
}

func ReadRoutes(gate host.Routes, buckets uint32) (r handoff.Leftovers, err error) {
	r = noRoutes()
	for b := range steering.Bucket(buckets) {
		if route := gate.Bucket(b); route.Kind != steering.Unknown {
			r.Buckets[b] = route
		}
	}
	for slot := range steering.Slot(steering.Slots) {
		if record := gate.Record(slot); record.Phase != steering.Free {
			r.Records[slot] = record
		}
	}
	r.Flows, err = gate.Flows()
	return r, err
}
