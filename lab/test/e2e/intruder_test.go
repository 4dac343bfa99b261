package e2e

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/prototext"

	wl "github.com/tidewater/relay/internal/workerlink"
)

// Two users of a gateway. Neither runs the lab's services.
const alice, mallory = 40001, 40002

// as calls fn on a node, as a user. The raw call changes this thread alone.
func (f fleet) as(uid int, node string, fn func() error) {
	f.t.Helper()
	const unchanged = ^uintptr(0)
	check(f.t, f.Enter(node, func() error {
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, uintptr(uid), unchanged); errno != 0 {
			return errno
		}
		defer unix.RawSyscall(unix.SYS_SETRESUID, unchanged, 0, unchanged) //nolint:errcheck // root is still its real user
		return fn()
	}))
}

// listenAndSend listens as a user, and sends the socket down its standard input.
const listenAndSend = `import os, socket, sys
host, port = sys.argv[2], int(sys.argv[3])
os.setuid(int(sys.argv[1]))
ln = socket.socket(socket.AF_INET if "." in host else socket.AF_INET6, socket.SOCK_STREAM, int(sys.argv[4]))
ln.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
ln.bind((host, port))
ln.listen(socket.SOMAXCONN)
socket.send_fds(socket.socket(fileno=0), [b"."], [ln.fileno()])`

func (f fleet) listenAs(uid int, node, address string) *net.TCPListener {
	f.t.Helper()
	return f.listenWith(unix.IPPROTO_TCP, uid, node, address)
}

// listenWith has a process of the node make the socket, since the agent refuses one from outside its cgroup.
func (f fleet) listenWith(protocol, uid int, node, address string) *net.TCPListener {
	f.t.Helper()
	host, port, err := net.SplitHostPort(address)
	check(f.t, err)
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "pair")
	defer theirs.Close()
	maker := f.Command(node, "python3", "-c", listenAndSend, strconv.Itoa(uid), host, port, strconv.Itoa(protocol))
	maker.Stdin = theirs
	if said, err := maker.CombinedOutput(); err != nil {
		f.t.Fatalf("listen at %s: %v\n%s", address, err, said)
	}
	rights := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err = unix.Recvmsg(pair[0], make([]byte, 1), rights, unix.MSG_CMSG_CLOEXEC)
	check(f.t, err)
	socket := os.NewFile(uintptr(must(unix.ParseUnixRights(&must(unix.ParseSocketControlMessage(rights))[0]))[0]), "listener")
	defer socket.Close()
	ln := must(net.FileListener(socket)).(*net.TCPListener)
	f.t.Cleanup(func() { ln.Close() })
	return ln
}

func (f fleet) acceptAs(uid int, ln *net.TCPListener) (conn *net.TCPConn) {
	f.as(uid, "gw1", func() (err error) { conn, err = ln.AcceptTCP(); return err })
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

// descriptor is valid for as long as c is open.
func descriptor(c syscall.Conn) (fd int) {
	raw, _ := c.SyscallConn()
	_ = raw.Control(func(number uintptr) { fd = int(number) })
	return fd
}

func cookie(c syscall.Conn) uint64 {
	cookie, _ := unix.GetsockoptUint64(descriptor(c), unix.SOL_SOCKET, unix.SO_COOKIE)
	return cookie
}

// An intruder says what it likes to an agent, by default gw1's.
type intruder struct {
	fleet
	*wl.Link
}

func (f fleet) intrude(uid int) intruder { return f.intrudeOn("gw1", uid) }

func (f fleet) intrudeOn(gateway string, uid int) intruder {
	path, err := f.AgentSocket(gateway)
	check(f.t, err)
	var conn *net.UnixConn
	f.as(uid, gateway, func() (err error) { conn, err = net.DialUnix("unix", nil, &net.UnixAddr{Name: path}); return err })
	check(f.t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	link := wl.New(conn)
	f.t.Cleanup(func() { link.Close() })
	return intruder{f, link}
}

func (i intruder) say(with syscall.Conn, format string, args ...any) intruder {
	m, fd := new(wl.Message), wl.NoFD
	check(i.t, prototext.Unmarshal(fmt.Appendf(nil, format, args...), m))
	if with != nil {
		fd = descriptor(with)
	}
	_ = i.Send(m, fd) // it may have been thrown out already
	return i
}

func (i intruder) hello(port int, proof syscall.Conn) intruder {
	return i.say(proof, "hello {version: 1, port: %d, capacity: 100000, listening: %t}", port, proof != nil)
}

// isRejected expects nothing from the agent but the end, and the reason for it.
func (i intruder) isRejected(reason string) {
	i.t.Helper()
	if m, _, err := i.Receive(); !strings.Contains(m.GetRejected().GetReason(), reason) {
		i.t.Fatalf("got %v, %v; want a rejection that says %q", m, err, reason)
	}
}

// wasHeard reports whether the agent has read all that was said, and was content with it.
// It ends the link with a message that only an agent may send.
func (i intruder) wasHeard() bool {
	m, _, _ := i.say(nil, "resume {}").Receive()
	return strings.Contains(m.GetRejected().GetReason(), "may not send")
}
