package handoff_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/trace"
)

var rewrite = flag.Bool("rewrite", false, "write what happens into the transcripts, to be reviewed as a diff")

// A transcript is paragraphs of commands, each followed by "----" and all that
// the gateways then do. The commands are:
//
//	open gwN flowN       a worker accepts a connection
//	accept gwN flowN     the same, but its report has yet to come
//	greet gwN flowN      the kernel answers a SYN, and hears no more
//	spend gwN flowN      one with no worker has had its FIN acknowledged
//	end gwN flowN        the worker closes one, which leaves a TIME_WAIT
//	decline gwN flowN    the worker starts, or stops, declining to yield or adopt it
//	move gwN gwN         the first stores its intent, and starts a handoff to the second
//	shut gwN             it refuses buckets
//	deliver N, drop N    the oldest N messages in flight
//	repeat Kind          the first message of that kind is delivered again
//	wait D, tick gwN     time passes; a gateway notices
//	publish gwN          the store takes its holdings
//	restart gwN          its agent does
//	reboot gwN           its host does
//	inherit gwN gwN      the first takes the bucket over, and the second may have connections
//	cede gwN gwN         the first learns from the store that the second has done that
//	dead gwN gwN         the first learns that the second is dead
//	ask gwN gwN          the first asks the second about the connections that it has moved there
//	status gwN
//
// A command that starts with "quietly" shows nothing.
func TestTranscripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no transcripts: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) { playTranscript(t, file) })
	}
}

func playTranscript(t *testing.T, file string) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	s := newStage()
	paragraphs := strings.Split(strings.TrimSpace(string(text)), "\n\n")
	for i, want := range paragraphs {
		commands, _, _ := strings.Cut(want, "\n----")
		got := commands + "\n----\n"
		for line := range strings.Lines(commands) {
			got += s.run(t, line)
		}
		if paragraphs[i] = strings.TrimSpace(got); paragraphs[i] != want && !*rewrite {
			t.Fatalf("got\n%s\nwant\n%s", got, want)
		}
	}
	if *rewrite {
		if err := os.WriteFile(file, []byte(strings.Join(paragraphs, "\n\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func (s *stage) run(t *testing.T, line string) (output string) {
	line, quiet := strings.CutPrefix(line, "quietly ")
	words := strings.Fields(line)
	number := func(i int) (n int) {
		if _, err := fmt.Sscan(strings.TrimLeft(words[i], "gwflo"), &n); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		return n
	}
	gw := func(i int) *gateway { return s.gateways[number(i)-1] }

	s.out.Reset()
	switch words[0] {
	case "#":
	case "open":
		gw(1).open(number(2))
	case "accept":
		gw(1).greet(number(2), handoff.Open)
	case "greet":
		gw(1).greet(number(2), handoff.HalfOpen)
	case "hear":
		gw(1).hearing++
	case "spend":
		gw(1).spent = flow(number(2))
	case "end":
		gw(1).end(number(2))
	case "decline":
		gw(1).stubborn[flow(number(2))] = !gw(1).stubborn[flow(number(2))]
	case "move":
		gw(1).move(gw(2))
	case "shut":
		gw(1).step(handoff.Admission{Closed: reason.NotServing.Because("it is draining")})
	case "deliver":
		for range number(1) {
			s.deliver(s.next())
		}
	case "drop":
		for range number(1) {
			fmt.Fprintf(&s.out, "drop %s\n", trace.Describe(s.next()))
		}
	case "repeat":
		s.deliver(s.sent[slices.IndexFunc(s.sent, func(m handoff.Message) bool { return strings.HasPrefix(trace.Describe(m.Body), words[1]) })])
	case "wait":
		d, err := time.ParseDuration(words[1])
		if s.now += d; err != nil {
			t.Fatal(err)
		}
	case "tick":
		gw(1).step(handoff.Tick{})
	case "publish":
		gw(1).publish()
	case "restart":
		gw(1).restart()
	case "reboot":
		gw(1).boot()
	case "inherit":
		gw(1).step(
			handoff.Inherit{Claims: []steering.Claim{{Epoch: 9}}},
			handoff.Holders{Of: map[steering.Bucket][]steering.Peer{0: {gw(2).self}}})
	case "cede":
		gw(1).step(handoff.Superseded{By: []handoff.Owner{{Claim: steering.Claim{Epoch: 9}, Peer: gw(2).self}}})
	case "dead":
		gw(1).step(handoff.Died{Peers: []steering.Peer{gw(2).self}})
	case "ask":
		audit := &handoff.Audit{Source: gw(1).self.Addr, Questions: gw(1).node.Questions(gw(2).self.Addr)}
		gw(2).step(audit)
		fmt.Fprintf(&s.out, "%s\n", trace.Describe(audit.Statement))
		gw(1).step(handoff.Stated{Target: gw(2).self.Addr, Statement: audit.Statement})
	case "status":
		holdings, _ := gw(1).node.Holdings()
		fmt.Fprintf(&s.out, "%s\n%s\n", trace.Describe(holdings), trace.Describe(gw(1).node.Status()))
	default:
		t.Fatalf("no such command: %q", line)
	}
	if quiet {
		return ""
	}
	return s.out.String()
}

func (s *stage) next() handoff.Message {
	m := s.inFlight[0]
	s.inFlight = s.inFlight[1:]
	return m
}
