//go:build linux

package workerlink

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

var client, service = netip.MustParseAddrPort("192.0.2.1:1234"), netip.MustParseAddrPort("[2001:db8::1]:443")

// samples has every step, and every part of an entry. Each descriptor is standard input.
func samples() []*Batch {
	cargo := &Cargo{State: []byte("state"), Resumed: true, Linger: proto.Int32(0)}
	cargo.ProtoReflect().SetUnknown([]byte{0xa0, 0x06, 1}) // a later worker's field
	leg := Entry{Socket: 9, HasFD: true, Client: service, Service: client, Cargo: cargo, Ticket: []byte("leg")}
	return []*Batch{
		{Step: StepYield, Flags: Patient | Overdue, Handoff: 1, Entries: []Entry{{Socket: 1}, {Socket: 2}}},
		{Step: StepYield, Flags: Unhurried, Handoff: 1, Entries: []Entry{{Socket: 3}}},
		{Step: StepAnswer, Handoff: 1, Entries: []Entry{
			{Socket: 1, HasFD: true, Cargo: cargo, Legs: []Entry{{Socket: 9, HasFD: true, Cargo: cargo}}},
			{Socket: 2, Declined: true, Reason: "no"}, {Socket: 3, Declined: true}, {Socket: 4},
		}},
		{Step: StepAdopt, Handoff: 1 << 63, Entries: []Entry{
			{Socket: 1, HasFD: true, Client: client, Service: service, GroupService: client, Cargo: cargo, Ticket: []byte("t"), Legs: []Entry{leg, leg}},
		}},
		{Step: StepResume, Handoff: 2, Entries: []Entry{{Socket: 1, Epoch: 7}, {Socket: 2}}},
		{Step: StepRelease, Flags: WithReceipt, Handoff: 2, Entries: []Entry{{Socket: 1}}},
		{Step: StepSuspended, Handoff: 3, Entries: []Entry{{Socket: 1, HasFD: true, Ticket: []byte("t"), Legs: []Entry{{Socket: 9, HasFD: true}}}}},
	}
}

// lines describes each socket of b.
func lines(b *Batch) (all []string) {
	for e, leg := range inOrder(b.Entries) {
		cargo, _ := proto.Marshal(e.Cargo)
		all = append(all, fmt.Sprintln(b.Step, b.Flags, b.Handoff, leg, e.Socket, e.HasFD, e.Declined, e.Reason, e.Epoch,
			e.Client, e.Service, e.GroupService, hex.EncodeToString(cargo), hex.EncodeToString(e.Ticket)))
	}
	return all
}

func inBothForms(t *testing.T, test func(t *testing.T, a, b *Link)) {
	for name, flat := range map[string]bool{"frames": true, "messages": false} {
		t.Run(name, func(t *testing.T) {
			a, b := links(t)
			a.flat.Store(flat)
			test(t, a, b)
		})
	}
}

func TestABatchSaysTheSameInEitherForm(t *testing.T) {
	inBothForms(t, func(t *testing.T, a, b *Link) {
		var got, want []string
		for _, batch := range samples() {
			want = append(want, lines(batch)...)
			check(t, a.SendBatch(batch))
		}
		for batch := new(Batch); len(got) < len(want); {
			_, _, err := b.Next(batch)
			check(t, err)
			got = append(got, lines(batch)...)
			closeAll(Descriptors(batch.Entries...))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got\n%vwant\n%v", got, want)
		}
	})
}

func TestEachDescriptorStaysWithItsEntry(t *testing.T) {
	inBothForms(t, func(t *testing.T, a, b *Link) {
		var marks uint64
		marked := func() Entry {
			marks++
			fd, err := unix.Eventfd(uint(marks), 0)
			check(t, err)
			size := map[bool]int{true: 1 << 20}[marks%400 == 1]
			return Entry{Socket: marks, HasFD: true, FD: fd, Cargo: &Cargo{State: make([]byte, size)}}
		}
		sent := &Batch{Step: StepAnswer}
		for i := range maxRights { // frames end in the middle of groups
			e := marked()
			for range i % (MaxLegs + 1) {
				e.Legs = append(e.Legs, marked())
			}
			sent.Entries = append(sent.Entries, e)
		}
		check(t, a.GiveBatch(sent))
		for batch, groups := new(Batch), 0; groups < len(sent.Entries); {
			_, _, err := b.Next(batch)
			check(t, err)
			for _, e := range batch.Entries {
				if groups++; len(e.Legs) != len(sent.Entries[groups-1].Legs) {
					t.Fatalf("group %d has %d legs", groups, len(e.Legs))
				}
			}
			for e := range inOrder(batch.Entries) {
				var mark [8]byte
				_, err = unix.Read(e.FD, mark[:])
				if check(t, errors.Join(err, unix.Close(e.FD))); mark[0] != byte(e.Socket) || mark[1] != byte(e.Socket>>8) {
					t.Fatalf("socket %d came with descriptor %v", e.Socket, mark)
				}
			}
		}
	})
}

func TestOnlyAPeerThatKnowsFramesIsSentThem(t *testing.T) {
	for _, knows := range []bool{false, true} {
		agent, worker := links(t)
		check(t, worker.Send(&Message{Body: &Message_Hello{&Hello{Batches: knows}}}, NoFD))
		_, _, err := agent.Receive()
		check(t, errors.Join(err, agent.SendBatch(samples()[0])))
		if m, _, err := worker.Receive(); errors.Is(err, ErrMalformed) != knows { // as one of 0.2.0 reads
			t.Errorf("with batches %t: got %v, %v", knows, m, err)
		}
	}
}

func TestAnswersLeaveTogetherUnlessOneIsSlow(t *testing.T) {
	for answered, patience := range map[int]time.Duration{2: time.Hour, 1: maxGathering} {
		agent, worker := links(t)
		agent.flat.Store(true)
		worker.maxGathering = patience
		var b Batch
		check(t, agent.SendBatch(samples()[0]))
		_, _, err := worker.Next(&b)
		check(t, err)
		for i := range answered {
			check(t, worker.GiveBatch(&Batch{Step: StepAnswer, Handoff: b.Handoff, Entries: b.Entries[i : i+1]}))
			if i+1 < answered {
				time.Sleep(time.Millisecond) // time for the writer, had it been woken
			}
		}
		if _, _, err = agent.Next(&b); err != nil || len(b.Entries) != answered {
			t.Errorf("got %d answers and %v, want %d", len(b.Entries), err, answered)
		}
	}
}

func flatten(t testing.TB, b *Batch) []byte {
	var q queue
	check(t, q.addFlat(b))
	return q.bytes
}

func TestAMalformedFrameEndsTheLinkAndLeaksNothing(t *testing.T) {
	lent := Entry{Socket: 1, HasFD: true}
	good := flatten(t, &Batch{Step: StepAnswer, Entries: []Entry{lent, {Socket: 2, Declined: true, Reason: "no"}}})
	changed := func(at int, to byte) []byte {
		p := slices.Clone(good)
		p[at] = to
		return p
	}
	for name, input := range map[string][]byte{
		"too large":            changed(0, 0xff),
		"an unknown step":      changed(4, 99),
		"the wrong step":       changed(4, byte(StepResume)),
		"no entries":           changed(7, 0),
		"more than it says":    changed(7, 1),
		"fewer than it says":   changed(7, 3),
		"socket 0":             changed(23, 0),
		"an unknown part":      changed(24, 1),
		"a reason too long":    changed(len(good)-3, 3),
		"a reason not in text": changed(len(good)-1, 0xff),
		"too few descriptors":  flatten(t, &Batch{Step: StepAnswer, Entries: slices.Repeat([]Entry{lent}, 21)}),
		"too many legs":        flatten(t, &Batch{Step: StepAnswer, Entries: []Entry{{Socket: 1, HasFD: true, Legs: slices.Repeat([]Entry{lent}, MaxLegs+1)}}}),
	} {
		t.Run(name, func(t *testing.T) {
			link, peer := pair(t)
			_, _, err := peer.WriteMsgUnix(input, unix.UnixRights(make([]int, 20)...), nil)
			check(t, err)
			var b Batch
			if _, _, err := link.Next(&b); !errors.Is(err, ErrMalformed) || len(b.Entries) > 0 {
				t.Fatalf("got %v, %v", lines(&b), err)
			}
		})
	}
}

// decodeAll returns the batches that input begins with. Their descriptors are only numbers, and each must be in one place.
func decodeAll(t *testing.T, input []byte) (all []*Batch) {
	fds := make([]int, len(input))
	for i := range fds {
		fds[i] = i
	}
	l := &Link{frames: bufio.NewReaderSize(bytes.NewReader(input), 64), rights: rightsReader{fds: fds}, maxGathering: time.Hour}
	defer func() {
		if l.gathering.timer != nil {
			l.gathering.timer.Stop()
		}
	}()
	for seen := 0; ; {
		b := new(Batch)
		m, fd, err := l.next(b)
		if seen += len(Descriptors(b.Entries...)); fd != NoFD {
			seen++
		}
		if seen+len(l.joiner.Legs)+len(l.rights.fds) != len(fds) {
			t.Fatal("a descriptor was lost, or is in two places")
		}
		if err != nil {
			return all
		} else if m == nil {
			all = append(all, b)
		}
	}
}

func FuzzBatches(f *testing.F) {
	for _, b := range samples() {
		var q queue
		check(f, q.addMessages(b))
		if f.Add(q.bytes); b.Step != StepSuspended {
			f.Add(flatten(f, b))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, b := range decodeAll(t, input) {
			var q queue
			if q.addFlat(b) != nil || needsMessages(b) {
				continue
			}
			var got []string
			for _, again := range decodeAll(t, q.bytes) {
				got = append(got, lines(again)...)
			}
			if !slices.Equal(got, lines(b)) {
				t.Fatalf("%v came back as %v", lines(b), got)
			}
		}
	})
}

// needsMessages reports whether b has what no frame can say.
func needsMessages(b *Batch) bool {
	for e := range inOrder(b.Entries) {
		if e.Socket == 0 || e.Client.Addr().Zone()+e.Service.Addr().Zone()+e.GroupService.Addr().Zone() != "" {
			return true
		}
	}
	return false
}

// BenchmarkMove times all that the links carry for one connection, at both of their ends, in handoffs of 32.
func BenchmarkMove(b *testing.B) {
	for name, flat := range map[string]bool{"frames": true, "messages": false} {
		b.Run(name, func(b *testing.B) {
			const size = 32
			from, to := links(b)
			from.flat.Store(flat)
			cargo := &Cargo{State: make([]byte, 400), Resumed: true, Untouched: true}
			steps := []struct {
				Step
				Entry
			}{
				{StepYield, Entry{}}, {StepAnswer, Entry{HasFD: true, Cargo: cargo}},
				{StepAdopt, Entry{HasFD: true, Cargo: cargo, Client: client, Service: service, Ticket: make([]byte, 200)}}, {StepAnswer, Entry{}},
				{StepResume, Entry{Epoch: 1}}, {StepRelease, Entry{}},
			}
			var sent, got Batch
			b.ReportAllocs()
			for i := 0; i < b.N; i += size {
				for _, s := range steps {
					s.Socket, sent.Step, sent.Entries = 1, s.Step, sent.Entries[:0]
					for range size {
						sent.Entries = append(sent.Entries, s.Entry)
					}
					check(b, from.SendBatch(&sent))
					for n := 0; n < size; n += len(got.Entries) {
						if _, _, err := to.Next(&got); err != nil {
							b.Fatal(err)
						}
						for j := range got.Entries {
							if got.Entries[j].HasFD {
								_ = unix.Close(got.Entries[j].FD)
							}
						}
					}
				}
			}
		})
	}
}

func TestAGroupIsInPlaceAllOrNone(t *testing.T) {
	cargo := &Cargo{Untouched: true}
	for _, leg := range []Entry{{Socket: 9, InPlace: true, Cargo: cargo}, {Socket: 9, HasFD: true, Cargo: cargo}} {
		a, b := links(t)
		a.flat.Store(true)
		check(t, a.SendBatch(&Batch{Step: StepAnswer, Entries: []Entry{{Socket: 1, InPlace: true, KeepAlive: true, Cargo: cargo, Legs: []Entry{leg}}}}))
		var got Batch
		if _, _, err := b.Next(&got); leg.HasFD {
			if !errors.Is(err, ErrMalformed) {
				t.Errorf("a group that is partly in place gave %v", err)
			}
		} else if check(t, err); !got.Entries[0].InPlace || !got.Entries[0].KeepAlive || !got.Entries[0].Legs[0].InPlace || got.Entries[0].Legs[0].KeepAlive {
			t.Errorf("got %+v", got.Entries)
		}
	}
}
