package accesslog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) (entries []Entry) {
	text, err := os.ReadFile(path)
	check(t, err)
	for line := range bytes.Lines(text) {
		entries = append(entries, Entry{})
		check(t, json.Unmarshal(line, &entries[len(entries)-1]))
	}
	return entries
}

func TestAClientsTextStaysInItsString(t *testing.T) {
	const name = "a\",\"end\":\"b\"}\n{\r\x1b[2J\x00\u2028"
	l, path := new(Log), filepath.Join(t.TempDir(), "log")
	l.Use(path)
	l.Add(Entry{ServerName: name + "\xff", End: "closed"})
	check(t, l.Flush(t.Context()))
	if got := read(t, path); len(got) != 1 || got[0].ServerName != name+"\ufffd" || got[0].End != "closed" {
		t.Errorf("%+v", got)
	}
}

func TestEachWayOfRotatingWorks(t *testing.T) {
	l, path := new(Log), filepath.Join(t.TempDir(), "log")
	l.Use(path)
	for i, rotate := range []func() error{
		func() error { return nil },
		func() error { return os.Rename(path, path+".1") },
		func() error { return os.Truncate(path, 0) },
		func() error { return os.Remove(path) },
	} {
		check(t, rotate())
		l.Add(Entry{Moves: uint64(i)})
		check(t, l.Flush(t.Context()))
		if got := read(t, path); len(got) != 1 || got[0].Moves != uint64(i) {
			t.Errorf("after way %d: %+v", i, got)
		}
	}
}

func TestWorkersShareAFile(t *testing.T) {
	const workers, lines = 4, 5000
	path := filepath.Join(t.TempDir(), "log")
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			l := new(Log)
			l.Use(path)
			for range lines {
				l.Add(Entry{})
			}
			_ = l.Flush(t.Context())
		})
	}
	if all.Wait(); len(read(t, path)) != workers*lines {
		t.Errorf("it has %d lines", len(read(t, path)))
	}
}

func TestAStuckReaderHoldsUpNobodyAndWhatIsDroppedIsCounted(t *testing.T) {
	l, path := new(Log), filepath.Join(t.TempDir(), "pipe")
	check(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer reader.Close()
	l.Use(path)
	const lines = maxWaiting/3000 + 1000
	before := testutil.ToFloat64(droppedTotal)
	for range lines {
		l.Add(Entry{Error: strings.Repeat("x", 3000)})
	}
	dropped := int(testutil.ToFloat64(droppedTotal) - before)
	if dropped == 0 {
		t.Fatal("the queue has no bound")
	}
	for i, lines := lines-dropped, bufio.NewScanner(reader); i > 0; i-- {
		if !lines.Scan() || !json.Valid(lines.Bytes()) {
			t.Fatalf("%.100q, %v", lines.Text(), lines.Err())
		}
	}
	check(t, l.Flush(t.Context()))
}

func TestLinesWaitOutAFullDisk(t *testing.T) {
	l, path := new(Log), filepath.Join(t.TempDir(), "log")
	check(t, os.Symlink("/dev/full", path))
	complaints, stderr := io.Pipe()
	log.SetOutput(stderr)
	defer log.SetOutput(os.Stderr)
	l.Use(path)
	l.Add(Entry{})
	if said, _ := bufio.NewReader(complaints).ReadString('\n'); !strings.Contains(said, "no space left") {
		t.Error(said)
	}
	l.Add(Entry{})
	check(t, os.Remove(path))
	if check(t, l.Flush(t.Context())); len(read(t, path)) != 2 {
		t.Errorf("%+v", read(t, path))
	}
}

func TestOnlyAMoveToAnotherProcessCounts(t *testing.T) {
	want := Tally{FromClient: 1 << 40, FromBackend: 2, ServerName: "a.test", began: 3, moves: 4, partial: true}
	saved := want.Encode()
	if got := Decode(saved); *got != want {
		t.Errorf("%+v", got)
	}
	process++
	if want.moves++; *Decode(append(saved, "more"...)) != want {
		t.Errorf("%+v", Decode(saved))
	}
}

func BenchmarkAdd(b *testing.B) {
	l := new(Log)
	l.Use(filepath.Join(b.TempDir(), "log"))
	for b.Loop() {
		l.Add(Entry{Listen: ":443", Client: "203.0.113.7:51234", Called: "192.0.2.1:443", Backend: "10.0.1.5:8080", TLS: "TLSv1.3", ServerName: "mqtt.example.com", End: "closed"})
	}
	check(b, l.Flush(b.Context()))
}
