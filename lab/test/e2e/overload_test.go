package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// limited makes cmd, and what it starts, run with few descriptors.
func limited(cmd *exec.Cmd, descriptors int) *exec.Cmd {
	cmd.Path = must(exec.LookPath("prlimit"))
	cmd.Args = append([]string{cmd.Path, fmt.Sprint("--nofile=", descriptors)}, cmd.Args...)
	return cmd
}

func descriptorsOf(pid int) int { return len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)))) }

// starveAgent leaves an agent two more descriptors. It does not know that.
func (f fleet) starveAgent(gateway string) {
	for _, p := range f.MustStatus().Node(gateway).Processes {
		if p.Role == "agent" {
			limit := uint64(descriptorsOf(p.PID) + 2)
			check(f.t, unix.Prlimit(p.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		}
	}
}

// useSmallWorker replaces a gateway's echo workers with one that may have 256
// descriptors, and has spent some of them on other things. left counts the rest,
// and declined the loans for which it has logged that it had none.
func (f fleet) useSmallWorker(gateway string, spent int) (left, declined func() int) {
	before := f.gateway(gateway).Listeners
	f.signalEcho(gateway, syscall.SIGKILL)
	eventually(f.t, "the agent missed its workers", func() bool { return f.gateway(gateway).Listeners == before-2 })
	small := limited(f.Command(gateway, "env", "RELAY_AGENT="+must(f.AgentSocket(gateway)), filepath.Join(f.Options().BinDir, "echo")), 256)
	null := must(os.Open(os.DevNull))
	defer null.Close()
	small.ExtraFiles = slices.Repeat([]*os.File{null}, spent)
	log := must(os.Create(filepath.Join(f.t.TempDir(), "log")))
	defer log.Close()
	small.Stderr = log
	check(f.t, small.Start())
	f.t.Cleanup(func() { _, _ = small.Process.Kill(), small.Wait() })
	eventually(f.t, "the small worker linked", func() bool { return f.gateway(gateway).Listeners == before-1 })
	return func() int { return 256 - descriptorsOf(small.Process.Pid) },
		func() int { return len(noDescriptorToLend.FindAll(must(os.ReadFile(log.Name())), -1)) }
}

var noDescriptorToLend = regexp.MustCompile(`a connection cannot move.*too many open files`)

// holdsAll waits until the gateways' workers hold exactly n connections between them.
func (f fleet) holdsAll(n int) {
	f.t.Helper()
	eventually(f.t, "every connection had one worker", func() bool {
		return f.gateway("gw1").Connections+f.gateway("gw2").Connections == n
	})
}

func TestATargetRefusesWhatItsWorkersHaveNoRoomFor(t *testing.T) {
	f := startOnOne(t)
	f.useSmallWorker("gw2", 0)
	clients := crowd.Gather(t, f.Fleet, 300)
	f.fails(1, words("drain gw1 --within 4s"), "its workers for port 7000 are out of descriptors")
	if g := f.gateway("gw2"); g.Connections == 0 || g.Connections > 128 || g.Counters["offers_declined"] == 0 {
		t.Fatalf("gw2 should have taken up to 128, and counted its refusals: %+v", g)
	}
	clients.Check()
}

func TestRunningOutOfDescriptorsUnawaresLosesNothing(t *testing.T) {
	for _, who := range []string{"gw1 worker", "gw2 worker", "gw1 agent", "gw2 agent"} {
		t.Run(who, func(t *testing.T) {
			f, n := startWithBuckets(t, 16), 100
			if strings.HasPrefix(who, "gw1") {
				f.restartAgentWithoutBTF("gw1") // or its quiet sockets would need no descriptors
			}
			f.MustRelay("drain", "gw2")
			f.MustRelay("undrain", "gw2")
			switch who {
			case "gw1 worker":
				f.drainAFullWorker()
				return
			case "gw2 worker":
				f.useSmallWorker("gw2", 200)
			}
			clients := crowd.Gather(t, f.Fleet, n)
			if gateway, ok := strings.CutSuffix(who, " agent"); ok {
				f.starveAgent(gateway)
			}

			f.Relay("drain", "gw1", "--within", "3s") // it may or may not get through
			if c := f.gateway("gw1").Counters; c["connections_stayed"]+c["handoffs_aborted"] == 0 {
				t.Errorf("nothing ran out, or nothing was counted: %v", c)
			}
			clients.Check()
			f.holdsAll(n)
		})
	}
}

// restartAgentWithoutBTF leaves an agent that cannot read sockets in place, as on a kernel that was built without that.
func (f fleet) restartAgentWithoutBTF(gateway string) {
	listeners := f.gateway(gateway).Listeners
	f.MustRelay("lab", "fault", "kill-agent", gateway)
	restart := f.RelayCommand("lab", "fault", "restart-agent", gateway)
	restart.Args = append([]string{"unshare", "--mount", "sh", "-c", `mount --bind /dev/null /sys/kernel/btf/vmlinux && exec "$@"`, "-", restart.Path}, restart.Args[1:]...)
	restart.Path = must(exec.LookPath("unshare"))
	expectFailure(f.t, labtest.Run(f.t, restart), 0)
	eventually(f.t, "its workers had linked", func() bool { return f.gateway(gateway).Listeners == listeners })
}

// Most of its sockets need no descriptor, and those that have left are closed as soon as one is missed.
func TestAWorkerThatHasRunOutOfDescriptorsIsDrainedInPlace(t *testing.T) {
	f := startWithBuckets(t, 16)
	f.MustRelay("drain", "gw2")
	left, _ := f.useSmallWorker("gw1", 140)
	f.MustRelay("undrain", "gw2")
	room := left()
	clients := crowd.Gather(t, f.Fleet, room)
	f.MustRelay("drain", "gw1")
	if c := f.gateway("gw1").Counters; c["connections_read_in_place"] == 0 {
		t.Errorf("none was read in place: %v", c)
	}
	eventually(t, "it had its descriptors back", func() bool { return left() >= room })
	f.powerOff("gw1")
	clients.Check()
}

// Whether or not its drain gets through, which depends on what else it needs them for.
func TestAnAgentThatHasRunOutOfDescriptorsLosesNothingThatItReadsInPlace(t *testing.T) {
	f := startWithBuckets(t, 16)
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	clients := crowd.Gather(t, f.Fleet, 100)
	f.starveAgent("gw1")
	f.Relay("drain", "gw1", "--within", "3s")
	if c := f.gateway("gw1").Counters; c["connections_read_in_place"] == 0 {
		t.Errorf("none was read in place: %v", c)
	}
	clients.Check()
	f.holdsAll(100)
}

// A full source lends with its spares, and if each is sent on before the last is taken, nothing runs out.
// Such a drain must be flawless, and proves nothing about a decline, so the worker is filled again.
func (f fleet) drainAFullWorker() {
	f.MustRelay("drain", "gw2") // or gw1 might lend it its buckets meanwhile
	left, declined := f.useSmallWorker("gw1", 140)
	f.MustRelay("undrain", "gw2")
	room := left()
	for round := 1; !f.t.Failed(); round++ {
		f.t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			f := fleet{f.Fleet, t}
			clients, before := crowd.Gather(t, f.Fleet, room), f.gateway("gw1").Counters
			drain := f.Relay("drain", "gw1", "--within", "3s") // it may or may not get through
			after := f.gateway("gw1").Counters
			added := func(name string) int { return int(after[name] - before[name]) }
			if declined() > 0 && added("connections_stayed")+added("handoffs_aborted") == 0 {
				t.Errorf("%d loans were declined, and nothing was counted: %v", declined(), after)
			} else if declined() == 0 && (drain.Code != 0 || added("connections_moved") != room) {
				t.Errorf("no loan was declined, and yet not all moved: %v", after)
			}
			clients.Check()
			f.holdsAll(room)
		})
		if declined() > 0 {
			return
		} else if round == 8 {
			f.t.Fatal("nothing ran out")
		}
		f.holdsAll(0)
		f.MustRelay("undrain", "gw1")
		f.MustRelay("drain", "gw2")
		f.MustRelay("undrain", "gw2")
	}
}

// startWithBuckets starts two gateways. The fewer the buckets, the more connections move at once.
func startWithBuckets(t *testing.T, buckets int) fleet {
	t.Parallel()
	return fleet{labtest.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 2, Buckets: buckets}), t}
}

func TestAgentsWithFewDescriptorsTakeTurns(t *testing.T) { drainWithFewDescriptors(t, "gw1", "gw2") }

func TestATargetWithFewerDescriptorsThanItsSourceIsFilled(t *testing.T) {
	drainWithFewDescriptors(t, "gw2")
}

func drainWithFewDescriptors(t *testing.T, short ...string) {
	f := startWithBuckets(t, 64)
	clients := crowd.Gather(t, f.Fleet, 1000)
	for _, gateway := range short {
		f.MustRelay("lab", "fault", "kill-agent", gateway)
		expectFailure(t, labtest.Run(t, limited(f.RelayCommand("lab", "fault", "restart-agent", gateway), 256)), 0)
	}
	f.holdsAll(1000)
	f.MustRelay("drain", "gw1")
	for _, name := range []string{"gw1", "gw2"} {
		if g := f.gateway(name); g.Counters["drop_links"] != 0 {
			t.Errorf("an agent ran out: %+v", g)
		}
	}
	f.powerOff("gw1")
	clients.Check()
}

func TestSevenGatewaysDrainIntoOne(t *testing.T) {
	f := start(t, 8)
	clients := crowd.Gather(t, f.Fleet, 1000)
	var drains sync.WaitGroup
	for i := 2; i <= 8; i++ {
		drains.Go(func() { expectFailure(t, f.Relay("drain", fmt.Sprint("gw", i)), 0) })
	}
	drains.Wait()
	for i := 2; i <= 8; i++ {
		f.powerOff(fmt.Sprint("gw", i))
	}
	if g := f.gateway("gw1"); g.Connections != 1000 {
		t.Fatalf("after the drains: %+v", g)
	}
	clients.Check()
}

// The flood's ports are below those of real clients.
const ignoreSynAcks = `table inet flood {
	chain in {
		type filter hook input priority 0
		tcp dport < 32768 drop
	}
}`

// flood sends SYNs from client1, some 8,000 a second, until the test ends or the ports run out.
func (f fleet) flood(to netip.AddrPort) {
	f.run("client1", ignoreSynAcks, "nft", "-f", "-")
	var sources []net.Conn
	for _, addr := range slices.DeleteFunc(f.MustStatus().Node("client1").Addrs, netip.Addr.Is6) {
		check(f.t, f.Enter("client1", func() error {
			conn, err := net.DialIP("ip4:tcp", &net.IPAddr{IP: addr.AsSlice()}, &net.IPAddr{IP: to.Addr().AsSlice()})
			sources = append(sources, conn)
			return err
		}))
	}
	var flooding sync.WaitGroup
	f.t.Cleanup(flooding.Wait)
	for _, conn := range sources {
		flooding.Go(func() {
			defer conn.Close()
			from := netip.MustParseAddr(conn.LocalAddr().String())
			for port := uint16(1024); port < 32768 && f.t.Context().Err() == nil; port++ {
				_, _ = conn.Write(syn(netip.AddrPortFrom(from, port), to))
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
}

func syn(from, to netip.AddrPort) []byte {
	be := binary.BigEndian
	segment := append(be.AppendUint16(be.AppendUint16(nil, from.Port()), to.Port()), 0, 0, 0, 1, 0, 0, 0, 0, 5<<4, 2, 0xff, 0xff, 0, 0, 0, 0)
	sum := unix.IPPROTO_TCP + len(segment)
	for word := range slices.Chunk(slices.Concat(from.Addr().AsSlice(), to.Addr().AsSlice(), segment), 2) {
		sum += int(be.Uint16(word))
	}
	be.PutUint16(segment[16:], ^uint16(sum%0xffff))
	return segment
}

func TestADrainEndsInSpiteOfASYNFlood(t *testing.T) {
	for name, cookies := range map[string]string{"request sockets": "1", "SYN cookies": "2"} {
		t.Run(name, func(t *testing.T) {
			f := startWithBuckets(t, 256)
			check(t, f.Enter("gw1", func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte(cookies), 0) }))
			clients := crowd.Gather(t, f.Fleet, 100)
			f.flood(crowd.EchoAddrs(f.Fleet)[0])
			eventually(t, "the flood had set in", func() bool { return f.gateway("gw1").Counters["handshakes_noted"] > 5000 })
			t.Logf("%+v", f.operate("drain", "gw1", "--evict", "1"))
			f.powerOff("gw1")
			clients.Check()
		})
	}
}
