package backbonetest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
)

const (
	memberVariable = "BACKBONETEST_MEMBER"
	patience       = 2 * time.Minute
	clientPort     = 14222
	routePort      = 16222
)

// A Cluster is stock NATS servers that hold the log, each in a process of its own so that it can be killed. It has no router.
type Cluster struct {
	t        testing.TB
	hosts    []string
	settings map[string]member
	members  map[string]*exec.Cmd
}

type member struct {
	Host, Dir string
	Hosts     []string
	Buffered  int
}

// StartCluster needs a TestMain that calls [ServeIfMember]. If buffered is not zero, a server drops publications once that many are waiting.
func StartCluster(t testing.TB, size, buffered int) *Cluster {
	t.Helper()
	c := &Cluster{t: t, settings: map[string]member{}, members: map[string]*exec.Cmd{}}
	// The members must know one another's ports in advance, so they get addresses that nobody else has.
	for subnet := fmt.Sprintf("127.%d.%d.", 100+rand.N(100), rand.N(256)); len(c.hosts) < size; {
		c.hosts = append(c.hosts, fmt.Sprint(subnet, len(c.hosts)+1))
	}
	for _, host := range c.hosts {
		c.settings[host] = member{host, t.TempDir(), c.hosts, buffered}
		c.Start(host)
		t.Cleanup(func() { c.Kill(host) })
	}
	c.await(func(ctx context.Context, nc *nats.Conn) error {
		return backbone.CreateStream(ctx, nc, 1<<28, size)
	})
	return c
}

// Start starts a member that is not running, on whatever is in its [Cluster.Dir].
func (c *Cluster) Start(host string) {
	settings, _ := json.Marshal(c.settings[host])
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), memberVariable+"="+string(settings)), os.Stderr
	if _, err := cmd.StdinPipe(); err != nil {
		c.t.Fatal(err)
	} else if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.members[host] = cmd
}

// Dir is a member's disk.
func (c *Cluster) Dir(host string) string { return c.settings[host].Dir }

// ServeIfMember returns at once, except in a process that StartCluster has started. That ends with its parent.
func ServeIfMember() {
	var m member
	if json.Unmarshal([]byte(os.Getenv(memberVariable)), &m) != nil {
		return
	}
	options := &server.Options{
		ServerName: m.Host, Host: m.Host, Port: clientPort, StreamMaxBufferedMsgs: m.Buffered,
		HTTPHost: m.Host, HTTPPort: backbone.MonitorPort, SyncAlways: true,
		JetStream: true, StoreDir: m.Dir, JetStreamMaxStore: 1 << 32, JetStreamMaxMemory: 1 << 20,
	}
	if len(m.Hosts) > 1 {
		options.Cluster = server.ClusterOpts{Name: "test", Host: m.Host, Port: routePort}
		options.Routes = server.RoutesFromStr(list(m.Hosts, routePort))
	}
	s, err := server.NewServer(options)
	if err != nil {
		log.Fatal(err)
	}
	s.Start()
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

func list(hosts []string, port int) string {
	var urls []string
	for _, host := range hosts {
		urls = append(urls, fmt.Sprintf("nats://%s:%d", host, port))
	}
	return strings.Join(urls, ",")
}

// Addr lists all the members.
func (c *Cluster) Addr() string { return list(c.hosts, clientPort) }

// Roles waits until a member is numbering the messages.
func (c *Cluster) Roles() (leader string, followers []string) {
	c.await(func(ctx context.Context, nc *nats.Conn) error {
		var info struct{ Cluster struct{ Leader string } }
		if reply, err := nc.RequestWithContext(ctx, "$JS.API.STREAM.INFO.fanout", nil); err != nil {
			return err
		} else if json.Unmarshal(reply.Data, &info) != nil || c.members[info.Cluster.Leader] == nil {
			return fmt.Errorf("no leader in %s", reply.Data)
		}
		leader = info.Cluster.Leader
		return nil
	})
	return leader, slices.DeleteFunc(slices.Clone(c.hosts), func(host string) bool { return host == leader })
}

// KillLeader sends SIGKILL to the member that is numbering the messages.
func (c *Cluster) KillLeader() {
	leader, _ := c.Roles()
	c.Kill(leader)
}

// Kill sends SIGKILL to a member, and waits for it to end.
func (c *Cluster) Kill(host string) {
	_ = c.members[host].Process.Kill() // it may be dead already
	_ = c.members[host].Wait()
}

func (c *Cluster) await(op func(context.Context, *nats.Conn) error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		nc, err := nats.Connect(c.Addr())
		if err == nil {
			ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
			err = op(ctx, nc)
			cancel()
			nc.Close()
		}
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			c.t.Fatal("the cluster is not ready:", err)
		}
	}
}
