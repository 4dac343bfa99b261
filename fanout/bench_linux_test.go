package fanout

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkInputDuringABurst times how long input, such as a handoff's, waits on a worker whose writers never rest.
func BenchmarkInputDuringABurst(b *testing.B) {
	for _, c := range []struct{ processors, writers int }{{1, 1}, {2, 1}, {2, 2}} {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(c.processors))
			timeInput(b, c.writers)
		})
	}
}

func timeInput(b *testing.B, writers int) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	if err != nil {
		b.Fatal(err)
	}
	input := os.NewFile(uintptr(fd), "timer")
	defer input.Close()

	const oneWrite = 25 * time.Microsecond
	var over atomic.Bool
	var writes atomic.Int64
	hub := NewHub(nil, nil)
	for range writers * perWriter {
		var s *Subscriber
		s = hub.NewSubscriber(nil, func() {
			for began := time.Now(); time.Since(began) < oneWrite; {
			}
			if writes.Add(1); !over.Load() {
				s.wake()
			}
		})
		s.wake()
	}
	defer over.Store(true)

	var waited time.Duration
	before := cpuTime()
	for n := 0; b.Loop(); n++ {
		delay := time.Millisecond + time.Duration(n%97)*10*time.Microsecond
		due := time.Now().Add(delay)
		err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
		if err == nil {
			_, err = input.Read(make([]byte, 8))
		}
		if err != nil {
			b.Fatal(err)
		}
		waited += time.Since(due)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(waited.Microseconds())/float64(b.N), "µs-waited")
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(writes.Load()), "cpu-µs/write")
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
