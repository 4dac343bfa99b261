package main

import (
	"fmt"
	"hash/crc32"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	requests = "LOGIN u\nSUB a\nPUB a x\nPUB a y\nUNSUB a\nPING bye\n"
	replies  = "WELCOME u s\nSUBBED a\nPUBBED a 1\nMSG a 1 x\nPUBBED a 2\nMSG a 2 y\nUNSUBBED a\n"
)

// A sample is a faultless record: an echo client that gw1's drain moved to gw2, one that stayed, and a subscriber.
type sample struct {
	record
	echo, subscriber, bystander *conn
}

func newSample() *sample {
	s := &sample{
		echo:       &conn{port: echoPort, local: netip.MustParseAddrPort("198.19.1.1:1"), timed: true, ended: 60 * sec},
		subscriber: &conn{port: tcpPort, local: netip.MustParseAddrPort("198.19.1.1:2"), ended: 60 * sec},
	}
	s.record = record{
		conns:  []*conn{s.echo, s.subscriber},
		moves:  []span{{"gw1", 2 * sec, 4 * sec}},
		calm:   []span{{"gw1", 2 * sec, 4 * sec}},
		empty:  []span{{"gw1", 4 * sec, forever}},
		logins: 1,
		segments: map[netip.AddrPort][]segment{
			s.echo.local:       {{at: sec, gateway: "gw1", timestamp: 10}, {at: 3 * sec, gateway: "gw2", timestamp: 20}},
			s.subscriber.local: {{at: sec, gateway: "gw3"}},
		},
	}
	s.bystander = &conn{port: echoPort, local: netip.MustParseAddrPort("198.19.1.1:3"), timed: true, ended: 60 * sec}
	s.conns, s.segments[s.bystander.local] = append(s.conns, s.bystander), []segment{{gateway: "gw5"}}
	for _, at := range []instant{0, 3 * sec} { // the control, and the drain
		s.bystander.sent.add(at, []byte("a"))
		s.bystander.got.add(at, []byte("a"))
	}
	s.echo.sent.add(3*sec, []byte("abc"))
	s.echo.got.add(3*sec, []byte("abc"))
	for i, l := range slices.Collect(strings.Lines(requests)) {
		s.subscriber.sent.add(instant(i)*10*sec, []byte(l))
	}
	s.hear("", "")
	return s
}

// hear gives the subscriber the right replies, but for one substitution.
func (s *sample) hear(old, instead string) {
	all := replies + fmt.Sprintf("PONG bye gw3 s %d %08x\n", len(requests), crc32.ChecksumIEEE([]byte(requests)))
	s.subscriber.got = transcript{}
	s.subscriber.got.add(15*sec, []byte(strings.Replace(all, old, instead, 1)))
}

func (s *sample) send(more ...segment) {
	s.segments[s.echo.local] = append(s.segments[s.echo.local], more...)
}

// comeBack lists a rebalance first, which fits the drain's change too, and has it bring the connection back.
func (s *sample) comeBack() {
	s.moves, s.empty = append([]span{{"", 3 * sec, 6 * sec}}, s.moves...), nil
	s.send(segment{at: 7 * sec, gateway: "gw1", timestamp: 20})
}

// alternate adds a move from gw2, and more turns while both commands run.
func (s *sample) alternate(senders ...string) {
	s.moves = append(s.moves, span{"gw2", 2 * sec, 4 * sec})
	for i, g := range senders {
		s.send(segment{at: 3*sec + instant(i+1), gateway: g, timestamp: 20})
	}
}

func (s *sample) reset(losses ...span) { s.echo.err, s.losses = syscall.ECONNRESET, losses }

func (s *sample) resetWithASocketOn(loss span) {
	s.reset(loss)
	s.doomed = map[span]sockets{loss: {s.echo.local: 1}}
}

func (s *sample) waitSteadily(absences ...span) {
	s.calm, s.steady, s.absences = nil, []span{{to: 40 * sec}}, absences
	s.echo.got.marks[0].at += noticeable
	s.echo.sent.add(30*sec, []byte("d"))
	s.echo.got.add(30*sec, []byte("d"))
}

func (s *sample) waitInARoll(upset span) {
	s.calm, s.bounded, s.upsets = nil, span{to: 40 * sec}, []span{upset}
	s.echo.got.marks[0].at += 5 * sec
}

func (s *sample) hang(gateway string, from, to instant) {
	s.moves, s.unfit = nil, []span{{gateway, from, to}}
}

// leaveHandshakes ends the only move before the echo client's first sender has finished with it.
func (s *sample) leaveHandshakes(n int, move span) {
	s.moves, s.unbegun = []span{move}, slices.Repeat([]span{move}, n)
}

// giveUp adds a client whose TLS handshake on gw1 ends late in a drain of 15 s, which counts one.
func (s *sample) giveUp() *conn {
	c := &conn{port: tlsPort, local: netip.AddrPortFrom(s.echo.local.Addr(), uint16(10+len(s.conns))), ended: 3 * sec, err: syscall.ECONNRESET}
	s.conns, s.segments[c.local] = append(s.conns, c), []segment{{at: sec, gateway: "gw1"}}
	s.givenUp = []givenUp{{[]string{"gw1"}, 15 * sec, -11 * sec, 4 * sec}}
	return c
}

func (s *sample) takeBack(absentFrom instant) {
	s.moves, s.absences = nil, []span{{"gw2", absentFrom, 2 * sec}}
}

// takeBackLate has gw1 send for the client until long after gw2 has returned.
func (s *sample) takeBackLate(impaired ...span) {
	s.takeBack(0)
	s.empty, s.impaired = nil, impaired
	s.segments[s.echo.local][0].at, s.segments[s.echo.local][1].at = 40*sec, 41*sec
}

// backAndOn has the client's bucket go from gw1 back to gw3, which is drained to gw2 and never sends for it.
func (s *sample) backAndOn() {
	s.empty, s.moves, s.absences = nil, []span{{"gw3", 2 * sec, 4 * sec}}, []span{{"gw3", 0, 2 * sec}}
	s.lent = []loan{{"gw3", 0, func(c *conn) bool { return c == s.echo }}}
}

func TestJudges(t *testing.T) {
	for _, tc := range []struct {
		name, want string
		spoil      func(*sample)
	}{
		{"nothing wrong", "", func(*sample) {}},
		{"a wrong byte", "P1", func(s *sample) { s.echo.got.bytes[1] = 'x' }},
		{"a repeated byte", "P1", func(s *sample) { s.echo.got.add(4*sec, []byte("c")) }},
		{"an early FIN", "P1", func(s *sample) { s.echo.sent.add(9*sec, []byte("d")) }},
		{"two senders", "P2", func(s *sample) { s.send(segment{at: 3*sec + 1, gateway: "gw1", timestamp: 20}) }},
		{"a stale sender", "P2", func(s *sample) { s.segments[s.echo.local][0].ack, s.segments[s.echo.local][1].ack = 8, 7 }},
		{"taken twice by one move", "", func(s *sample) { s.alternate("gw1", "gw2") }},
		{"two senders during two moves", "P2", func(s *sample) { s.alternate("gw1", "gw2", "gw1") }},
		{"there and back, by two commands", "", (*sample).comeBack},
		{"the same, by one", "P2", func(s *sample) { s.comeBack(); s.moves = s.moves[:1] }},
		{"a move that nobody asked for", "P2", func(s *sample) { s.moves = nil }},
		{"a handshake that follows its bucket after the move", "", func(s *sample) { s.leaveHandshakes(1, span{"gw1", 0, sec / 2}) }},
		{"the same, uncounted", "P2", func(s *sample) { s.leaveHandshakes(0, span{"gw1", 0, sec / 2}) }},
		{"the same, after another gateway's move", "P2", func(s *sample) { s.leaveHandshakes(1, span{"gw3", 0, sec / 2}) }},
		{"the same, for a client that came later", "P2", func(s *sample) { s.leaveHandshakes(1, span{"gw1", -2 * sec, -sec}) }},
		{"the same, for a client that had been answered", "P2", func(s *sample) {
			s.leaveHandshakes(1, span{"gw1", sec / 4, sec / 2})
			s.echo.got.marks[0].at, s.echo.sent.marks[0].at = 0, 0
			s.echo.sent.add(3*sec, []byte("d"))
			s.echo.got.add(3*sec, []byte("d"))
		}},
		{"the same, much later", "P2", func(s *sample) {
			s.leaveHandshakes(1, span{"gw1", -time.Minute, -40 * sec})
			s.echo.dialed = -time.Minute
		}},
		{"the same, for more than it counted", "P2", func(s *sample) {
			s.leaveHandshakes(1, span{"gw1", 0, sec / 2})
			s.segments[s.subscriber.local] = []segment{{at: sec, gateway: "gw1"}, {at: 2 * sec, gateway: "gw3"}}
		}},
		{"the same, with two senders", "P2", func(s *sample) { s.alternate("gw1", "gw2"); s.leaveHandshakes(3, span{"", 0, sec / 2}) }},
		{"a handshake that a drain gives up at its limit", "", func(s *sample) { s.giveUp() }},
		{"the same, uncounted", "P4", func(s *sample) { s.giveUp(); s.givenUp = nil }},
		{"the same, for more than it counted", "P4", func(s *sample) { s.giveUp(); s.giveUp() }},
		{"the same, too soon", "P4", func(s *sample) { s.giveUp(); s.givenUp[0].from = -5 * sec }},
		{"the same, on another gateway", "P4", func(s *sample) { s.giveUp(); s.givenUp[0].hosts = []string{"gw2"} }},
		{"the same, after the drain", "P4", func(s *sample) { s.giveUp(); s.givenUp[0].to = 0 }},
		{"the same, with no TLS", "P4", func(s *sample) { s.giveUp().port = tcpPort }},
		{"the same, once it had finished", "P4", func(s *sample) { s.giveUp().sent.add(sec, []byte("LOG")) }},
		{"a loan by a gateway whose workers hang", "", func(s *sample) { s.hang("gw1", -9*sec, forever) }},
		{"the same, too soon", "P2", func(s *sample) { s.hang("gw1", 0, forever) }},
		{"the same, by another gateway", "P2", func(s *sample) { s.hang("gw3", -9*sec, forever) }},
		{"the same, to a gateway whose workers hang", "P2", func(s *sample) { s.hang("gw2", -9*sec, forever) }},
		{"a loan that is taken back", "", func(s *sample) { s.hang("gw2", -9*sec, sec) }},
		{"the same, much later", "P2", func(s *sample) { s.hang("gw2", -99*sec, -60*sec) }},
		{"two senders during a loan", "P2", func(s *sample) { s.alternate("gw1", "gw2"); s.hang("gw1", -9*sec, sec) }},
		{"a drained sender", "D2", func(s *sample) { s.empty[0].from = 0 }},
		{"a falling timestamp", "P6", func(s *sample) { s.segments[s.echo.local][1].timestamp = 9 }},
		{"a long stall", "P5", func(s *sample) { s.echo.got.marks[0].at += 2 * sec }},
		{"a stall of 200 ms", "P5", func(s *sample) { s.echo.got.marks[0].at += promisedStall }},
		{"a stall of 199 ms", "", func(s *sample) { s.echo.got.marks[0].at += promisedStall - time.Millisecond }},
		{"a stall of 200 ms in the control too", "busy", func(s *sample) {
			s.bystander.got.marks[0].at += promisedStall
			s.echo.got.marks[0].at += promisedStall
		}},
		{"no control", "P5", func(s *sample) { s.control = span{from: sec, to: sec} }},
		{"nobody moved", "P5", func(s *sample) { s.echo.timed = false }},
		{"nobody stayed", "P5", func(s *sample) { s.bystander.sent.marks[1].at = 5 * sec }},
		{"a long stall before its gateway died", "P5", func(s *sample) { s.echo.got.marks[0].at += sec; s.reset(span{"gw2", 5 * sec, 6 * sec}) }},
		{"a reset when a target died that never had it", "P4", func(s *sample) {
			s.moves = append(s.moves, span{"gw2", 4 * sec, 9 * sec})
			s.reset(span{"gw3", 5 * sec, 6 * sec})
		}},
		{"a reset though its source had kept it", "P4", func(s *sample) {
			s.resetWithASocketOn(span{"gw3", 5 * sec, 6 * sec})
			s.spared = map[span]sockets{s.losses[0]: {s.echo.local: elsewhere}}
		}},
		{"a late end", "F1", func(s *sample) { s.dueToEnd, s.echo.ended, s.echo.lossy = 60*sec, 61*sec, true }},
		{"a late end behind the WAN, after an absence", "", func(s *sample) {
			s.dueToEnd, s.echo.ended, s.echo.lossy, s.absences = 60*sec, 61*sec, true, []span{{"gw2", 5 * sec, 30 * sec}}
		}},
		{"a late end behind the WAN, long after a short absence", "F1", func(s *sample) {
			s.dueToEnd, s.echo.ended, s.echo.lossy, s.absences = 60*sec, 61*sec, true, []span{{"gw2", 5 * sec, 7 * sec}}
		}},
		{"a wait with no fault near", "R8", func(s *sample) { s.waitInARoll(span{from: 20 * sec, to: 25 * sec}) }},
		{"a wait for a fault", "", func(s *sample) { s.waitInARoll(span{from: 2 * sec, to: 5 * sec}) }},
		{"a wait that outlasts its fault", "R8", func(s *sample) { s.waitInARoll(span{from: 2 * sec, to: 3 * sec}) }},
		{"a reset when another worker crashed", "P4", func(s *sample) {
			s.reset(span{"gw2", 3 * sec, 6 * sec})
			s.spared = map[span]sockets{s.losses[0]: {s.echo.local: 1}}
		}},
		{"a reset", "P4", func(s *sample) { s.reset() }},
		{"an ignored reset", "P4", func(s *sample) {
			s.send(segment{at: 5 * sec, gateway: "gw2", rst: true}, segment{at: 6 * sec, gateway: "gw2"})
		}},
		{"a reset when its gateway died", "", func(s *sample) { s.reset(span{"gw2", 5 * sec, 6 * sec}) }},
		{"a reset when another died", "P4", func(s *sample) { s.reset(span{"gw1", 5 * sec, 6 * sec}) }},
		{"a reset when it had moved there in silence", "", func(s *sample) { s.resetWithASocketOn(span{"gw3", 5 * sec, 6 * sec}) }},
		{"a reset after it had lived on elsewhere", "P4", func(s *sample) { s.resetWithASocketOn(span{"gw3", sec, 2*sec - 1}) }},
		{"a hang", "F1", func(s *sample) { s.echo.err = os.ErrDeadlineExceeded }},
		{"no successor", "F2", func(s *sample) { s.losses, s.echo.dialed, s.echo.open = []span{{}}, 16*sec, 20*sec }},
		{"a wait in a steady span", "F6", func(s *sample) { s.waitSteadily() }},
		{"a wait for its own gateway", "", func(s *sample) { s.waitSteadily(span{"gw2", 2 * sec, 9 * sec}) }},
		{"a wait for another gateway", "F6", func(s *sample) { s.waitSteadily(span{"gw4", 2 * sec, 9 * sec}) }},
		{"a wait long after its gateway returned", "F6", func(s *sample) { s.waitSteadily(span{"gw2", 0, sec / 2}) }},
		{"a late push", "F6", func(s *sample) {
			s.steady, s.subscriber.timed = []span{{"", 15 * sec, 18 * sec}}, true
			s.subscriber.got.marks = []mark{{15 * sec, strings.Index(replies, "MSG a 2")}, {18 * sec, len(s.subscriber.got.bytes)}}
		}},
		{"a slow handshake in a steady span", "F7", func(s *sample) { s.steady, s.echo.open = []span{{to: 9 * sec}}, 3*sec }},
		{"a reset within the grace period", "F4", func(s *sample) {
			s.reset(span{"gw2", 5 * sec, 6 * sec})
			s.unproven = []span{{"gw2", 6 * sec, 65 * sec}}
		}},
		{"no reset after the proof", "F5", func(s *sample) { s.proven = []span{{"gw2", 6 * sec, 65 * sec}} }},
		{"a new connection that follows its bucket back", "", func(s *sample) { s.takeBack(0) }},
		{"an old connection that does", "P2", func(s *sample) { s.takeBack(sec) }},
		{"a new one that does so much later", "P2", func(s *sample) { s.takeBackLate() }},
		{"the same, once the store is back", "", func(s *sample) { s.takeBackLate(span{"store1", sec, 20 * sec}) }},
		{"the same, once some third gateway is", "P2", func(s *sample) { s.takeBackLate(span{"gw3", sec, 20 * sec}) }},
		{"one that follows its bucket back and on", "", (*sample).backAndOn},
		{"the same, in a bucket that was not lent", "P2", func(s *sample) { s.backAndOn(); s.lent[0].has = func(*conn) bool { return false } }},
		{"the same, but older than the absence", "P2", func(s *sample) { s.backAndOn(); s.absences[0].from, s.lent[0].from = sec, sec }},
		{"the same, before the return", "P2", func(s *sample) { s.backAndOn(); s.absences[0].to = 4 * sec }},
		{"the same, before the command", "P2", func(s *sample) { s.backAndOn(); s.moves[0].from = 3*sec + 1 }},
		{"the same, by a command that ended before the return", "P2", func(s *sample) { s.backAndOn(); s.moves[0] = span{"gw3", 0, sec} }},
		{"the same, by another gateway's command", "P2", func(s *sample) { s.backAndOn(); s.moves[0].gateway = "gw4" }},
		{"the same, and then the old sender again", "P2", func(s *sample) { s.backAndOn(); s.send(segment{at: 3*sec + 1, gateway: "gw1", timestamp: 20}) }},
		{"the same, much later", "P2", func(s *sample) {
			s.backAndOn()
			s.calm, s.moves[0].to = nil, 50*sec
			s.segments[s.echo.local][0].at, s.segments[s.echo.local][1].at = 40*sec, 41*sec
		}},
		{"a blind capture", "audit", func(s *sample) { s.calm = nil; delete(s.segments, s.echo.local) }},
		{"a missing reply", "T1", func(s *sample) { s.hear("UNSUBBED a\n", "") }},
		{"a lost session", "T2", func(s *sample) { s.hear("gw3 s", "gw3 t") }},
		{"a missing first message", "T3", func(s *sample) { s.hear("MSG a 1 x\n", "") }},
		{"a missing last message", "T3", func(s *sample) { s.hear("MSG a 2 y\n", "") }},
		{"a repeated message", "T3", func(s *sample) { s.hear("MSG a 2 y\n", "MSG a 2 y\nMSG a 2 y\n") }},
		{"a message after UNSUBBED", "T3", func(s *sample) { s.hear("MSG a 2 y\nUNSUBBED a\n", "UNSUBBED a\nMSG a 2 y\n") }},
		{"a PUB sequenced twice", "T4", func(s *sample) { s.hear("MSG a 2 y\n", "MSG a 2 y\nMSG a 3 y\n") }},
		{"a second login", "T5", func(s *sample) { s.logins++ }},
		{"a needless ERR slow", "T6", func(s *sample) { s.hear("UNSUBBED a\n", "ERR slow\n") }},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := newSample()
			tc.spoil(s)
			var v verdict
			v.judge(&s.record)
			v.expect("busy", !v.tooBusy, "")
			if got := strings.Join(slices.Sorted(maps.Keys(v.violations)), " "); got != tc.want {
				t.Errorf("violated %q, want %q\n%s", got, tc.want, v.list(3, 300))
			}
		})
	}
}
