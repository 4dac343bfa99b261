#!/usr/bin/env python3
"""What plain sockets do behind an ordinary balancer, with no Relay. Run it as root: plain-linux.py [CASE...]

Each case makes five network namespaces, and runs with its fault and then without. It needs nft, conntrack, tc and haproxy.
"""
import contextlib, ctypes, os, socket, struct, subprocess, sys, tempfile, time

HOSTS = {"client": "10.0.0.1", "lb": "10.0.0.2", "a": "10.0.0.3", "b": "10.0.0.4"}
DIRECT, NAT, PROXY, PORT = "10.9.0.1", "10.9.0.2", HOSTS["lb"], 7000
PREFIX = f"plain-{os.getpid()}-"
libc = ctypes.CDLL(None)


def sh(host, command):
    subprocess.run(["ip", "netns", "exec", PREFIX + host, "sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)


def new_socket(host, *kind):
    with open("/run/netns/" + PREFIX + host) as there, open("/proc/self/ns/net") as here:
        assert libc.setns(there.fileno(), 0) == 0
        s = socket.socket(*kind)
        assert libc.setns(here.fileno(), 0) == 0
    s.settimeout(8)
    return s


@contextlib.contextmanager
def network():
    with contextlib.ExitStack() as undo:
        for host in ["switch", *HOSTS]:
            subprocess.run(["ip", "netns", "add", PREFIX + host], check=True)
            undo.callback(subprocess.run, ["ip", "netns", "del", PREFIX + host])
        sh("switch", "ip link add name sw up type bridge")
        for host, addr in HOSTS.items():
            sh("switch", f"ip link add to-{host} up master sw type veth peer eth0 netns {PREFIX}{host}")
            sh(host, f"ip addr add {addr}/24 dev eth0; ip link set eth0 up; ip link set lo up")
        sh("client", f"ip route add 10.9.0.0/24 via {HOSTS['lb']}")
        sh("lb", "cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >conf/all/send_redirects; echo 0 >conf/eth0/send_redirects")
        for host in "ab":
            sh(host, f"ip addr add {DIRECT}/32 dev lo; echo 2 >/proc/sys/net/ipv4/conf/all/arp_announce")
        steer("a")
        yield undo


def steer(host):
    """The balancer keeps no state, and its backends answer the client directly."""
    sh("lb", f"ip route replace {DIRECT} via {HOSTS[host]}")


def translate(host):
    """The balancer is nftables' NAT, which remembers each flow."""
    sh("lb", f"""nft 'add table ip lb; flush table ip lb
        add chain ip lb pre {{ type nat hook prerouting priority -100; }}; add rule ip lb pre ip daddr {NAT} dnat to {HOSTS[host]}
        add chain ip lb post {{ type nat hook postrouting priority 100; }}; add rule ip lb post ct status dnat masquerade'""")


def haproxy(undo):
    config = undo.enter_context(tempfile.NamedTemporaryFile("w"))
    config.write(f"global\n maxconn 100\nlisten l\n bind :{PORT}\n timeout connect 1s\n timeout client 1m\n timeout server 1m\n"
                 f" retries 3\n option redispatch\n server a {HOSTS['a']}:{PORT}\n server b {HOSTS['b']}:{PORT} backup\n")
    config.flush()
    process = subprocess.Popen(["ip", "netns", "exec", PREFIX + "lb", "haproxy", "-db", "-f", config.name])
    undo.callback(lambda: (process.kill(), process.wait()))
    sh("lb", f"timeout 20 sh -c 'until ss -Hltn | grep -q :{PORT}; do sleep 0.05; done'")


def drop(host, hook, match=""):
    sh(host, f"nft 'add table ip cut; add chain ip cut c {{ type filter hook {hook} priority 0; }}; add rule ip cut c {match} drop'")


def mend(host):
    sh(host, "nft delete table ip cut")


def listen(host):
    s = new_socket(host)
    s.bind(("", PORT))
    s.listen()
    return s


def dial(addr):
    s = new_socket("client")
    s.connect((addr, PORT))
    return s


def connect(addr, listener):
    client, server = dial(addr), listener.accept()[0]
    server.settimeout(8)
    return client, server


def outcome(step):
    try:
        return step() or "a close"
    except OSError as e:
        return "nothing for 8 s" if e.errno is None else e.strerror


def echo(client, server):
    client.send(b"served")
    server.settimeout(1)
    with contextlib.suppress(OSError):
        server.send(server.recv(9))
    return outcome(lambda: client.recv(9).decode())


def count(client):
    total = 0
    def read():
        nonlocal total
        while data := client.recv(1 << 16):
            total += len(data)
    end = outcome(read)
    return f"{total} bytes, then {end}"


def a1(undo, fault):
    client, server = connect(DIRECT, listen("a"))
    server.setblocking(False)
    server.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)  # SO_SNDBUFFORCE
    sent = server.send(bytes(1 << 20))
    server.close()
    if fault:
        client.send(b"a line")
    time.sleep(0.3)
    return f"of {sent}: {count(client)}"


def v5f(undo, fault):
    listener, _spare = listen("a"), listen("b")
    haproxy(undo)
    client = dial(PROXY)
    client.send(b"served")
    listener.settimeout(None)
    if (worker := os.fork()) == 0:  # this process keeps the listener, as another worker would
        server = listener.accept()[0]
        if fault:
            os.kill(os.getpid(), 9)
        server.send(server.recv(9))
        os._exit(0)
    os.waitpid(worker, 0)
    return outcome(lambda: client.recv(9).decode())


def v14(undo, fault):
    listener, _spare = listen("a"), listen("b")
    haproxy(undo)
    client, server = connect(PROXY, listener)
    if fault:  # as a shutdown ends the server's process
        listener.close(), server.close()
        return outcome(lambda: client.recv(9))
    return echo(client, server)


def w10c(undo, fault, moving=True):
    translate("a")
    _spare, (client, server) = listen("b"), connect(NAT, listen("a"))
    if moving:
        translate("b")
    if fault:
        sh("lb", "conntrack -F 2>&1")
    return echo(client, server)


def w10c_at_rest(undo, fault):
    return w10c(undo, fault, moving=False)


def e8b(undo, fault):
    client, server = connect(DIRECT, listen("a"))
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 if fault else 0)
    drop("lb", "forward")
    start = time.time()
    server.send(b"x")
    server.settimeout(3)
    with contextlib.suppress(TimeoutError):
        server.recv(1)
    ended = server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == 7
    return f"{'ended' if ended else 'open'} after {time.time() - start:.1f} s"


def w42d(undo, fault):
    _spare, listener = listen("b"), listen("a")
    client, server = connect(DIRECT, listener)
    drop("a", "output", f"ip daddr {HOSTS['lb']}")
    if fault:  # a balancer that has booted has only its health check to go by
        check = new_socket("lb")
        check.settimeout(2)
        steer("b" if check.connect_ex((HOSTS["a"], PORT)) else "a")
    return echo(client, server)


def lose_last_ack(cookies):
    sh("a", f"echo {2 if cookies else 1} >/proc/sys/net/ipv4/tcp_syncookies")
    listeners = listen("a"), listen("b")
    drop("a", "input", "tcp flags == ack")
    return listeners, dial(DIRECT)


def s15b(undo, fault):
    (a, _spare), client = lose_last_ack(cookies=True)
    if fault:
        steer("b")
    mend("a")
    client.send(b"served")
    a.settimeout(1)
    with contextlib.suppress(TimeoutError):
        return a.accept()[0].recv(9).decode()
    return outcome(lambda: client.recv(9))


def greet(listener, client):
    listener.settimeout(5)
    with contextlib.suppress(TimeoutError):
        listener.accept()[0].send(b"greeted")
    return outcome(lambda: client.recv(9).decode())


def v40_dead(undo, fault):
    (a, _spare), client = lose_last_ack(cookies=False)
    if fault:
        sh("a", "ip link set eth0 down")
        steer("b")
    mend("a")
    return greet(a, client)


def v40_cut(undo, fault):
    (a, _spare), client = lose_last_ack(cookies=False)
    if fault:
        drop("client", "input")
        steer("b")
        time.sleep(4)
        steer("a")
        mend("client")
    mend("a")
    return greet(a, client)


def v40b(undo, fault):
    (a, _spare), client = lose_last_ack(cookies=False)
    if fault:
        steer("b")
    mend("a")
    return greet(a, client)


def k15e(undo, fault):
    _spare, (client, server) = listen("b"), connect(DIRECT, listen("a"))
    tap = new_socket("client", socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800))
    if fault:
        sh("a", "tc qdisc add dev eth0 root tbf rate 40kbit burst 1600 limit 100000")
    server.send(bytes(10000))
    server.close()
    steer("b")
    client.send(b"x")
    tap.settimeout(1)
    reset, late = None, []
    with contextlib.suppress(TimeoutError):
        for _ in range(40):
            frame = tap.recv(1 << 16)
            if frame[47] & 4:
                reset = reset or time.time()
            elif reset and struct.unpack("!H", frame[16:18])[0] > 100:
                late.append(time.time() - reset)
    return f"{len(late)} of a's segments came after b's answer, the last by {max(late, default=0):.1f} s"


def k27(undo, fault):
    client, server = connect(DIRECT, listen("a"))
    if fault:  # each segment also reaches the client from a second host
        sh("b", "cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >conf/eth0/send_redirects; ip addr del " + DIRECT + "/32 dev lo")
        sh("a", f"nft 'add table ip t; add chain ip t c {{ type filter hook output priority 0; }}; add rule ip t c tcp sport {PORT} dup to {HOSTS['b']}'")
    tap = new_socket("client", socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800))
    tap.settimeout(0.5)
    server.send(bytes(1000))
    senders = set()
    with contextlib.suppress(TimeoutError):
        for _ in range(40):
            if len(frame := tap.recv(1 << 16)) > 1000:
                senders.add(frame[6:12])
    server.close()
    return f"from {len(senders)} hosts: {count(client)}"


CASES = [a1, v5f, v14, w10c, w10c_at_rest, e8b, w42d, s15b, v40_dead, v40_cut, v40b, k15e, k27]
for case in CASES:
    if case.__name__ in sys.argv[1:] or len(sys.argv) == 1:
        results = []
        for fault in (True, False):
            with network() as undo:
                results.append(case(undo, fault))
        print(f"{case.__name__}: {results[0]} | control: {results[1]}", flush=True)
