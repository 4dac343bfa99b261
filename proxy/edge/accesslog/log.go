// Package accesslog writes a line of JSON for each connection that has ended. Nobody who adds one waits for the disk.
package accesslog

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/edge/metric"
)

const (
	// maxWaiting bounds the lines that wait for a slow or full disk. It holds about 100,000, as when a backend with that many clients dies.
	maxWaiting = 32 << 20
	// gather lets a crowd's lines leave in one write.
	gather = 10 * time.Millisecond
	// retry is the wait after a write has failed.
	retry = time.Second
)

var droppedTotal = metric.Counter("access_log_dropped_total", "Lines of the access log that were dropped, because too many were waiting to be written.").WithLabelValues()

// A Log is off until it is given a path.
type Log struct {
	path       atomic.Pointer[string] // nil if it is off
	complaints rate.Sometimes

	mu      sync.Mutex
	queue   []byte
	waiting int           // the queue's bytes, and those that are being written
	idle    chan struct{} // nil unless the writer runs; it is closed when that ends

	file file // the writer's
}

// Use has lines go to a file, or to stdout if the path is "-", or nowhere if it is empty.
func (l *Log) Use(path string) {
	if path == "" {
		l.path.Store(nil)
		return
	}
	l.path.Store(&path)
	l.add(nil) // so that the file is there, or the operator hears why not
}

// IsOn reports whether lines are wanted.
func (l *Log) IsOn() bool { return l.path.Load() != nil }

// Add writes a line soon, with the present time.
func (l *Log) Add(e Entry) {
	e.Time = time.Now().UTC()
	line, _ := json.Marshal(&e) // it has nothing that could fail
	if !l.add(append(line, '\n')) {
		droppedTotal.Inc()
	}
}

func (l *Log) add(line []byte) (added bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting+len(line) > maxWaiting {
		return false
	}
	if l.queue, l.waiting = append(l.queue, line...), l.waiting+len(line); l.idle == nil {
		l.idle = make(chan struct{})
		go l.write()
	}
	return true
}

// write runs for as long as lines wait.
func (l *Log) write() {
	var lines []byte
	for written := 0; ; {
		time.Sleep(gather)
		l.mu.Lock()
		lines, l.queue = append(lines[written:], l.queue...), nil
		l.mu.Unlock()

		var err error
		if path := l.path.Load(); path == nil {
			written = len(lines)
		} else if written, err = l.file.write(*path, lines); err != nil {
			l.complaints.Interval = time.Minute
			l.complaints.Do(func() { slog.Error("cannot write the access log; its lines wait, and then are dropped", "error", err) })
		}
		if l.settle(written) {
			return
		} else if err != nil {
			time.Sleep(retry)
		}
	}
}

func (l *Log) settle(written int) (done bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting -= written; l.waiting > 0 {
		return false
	}
	close(l.idle)
	l.idle = nil
	return true
}

// Flush waits until no line does, or ctx ends.
func (l *Log) Flush(ctx context.Context) error {
	l.mu.Lock()
	idle := l.idle
	l.mu.Unlock()
	if idle == nil {
		return nil
	}
	select {
	case <-idle:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// wholeLines returns how many of the first bytes of p are that.
func wholeLines(p []byte) int { return bytes.LastIndexByte(p, '\n') + 1 }
