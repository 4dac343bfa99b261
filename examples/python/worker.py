"""A Relay worker on one thread. Between two events every connection is at rest,
so it answers each request from the agent at once. See docs/reference/worker-protocol.md.
"""

import contextlib
import functools
import logging
import os
import resource
import selectors
import socket
import sys
import time

import wire
from connection import Connection

VERSION = 1
SO_COOKIE = 57
TICK = 0.1  # seconds between looks at the agent's socket and at closing connections


def endpoint(address):
    host, port = address[0].removeprefix("::ffff:"), address[1]
    return (f"[{host}]:{port}" if ":" in host else f"{host}:{port}").encode()


class Worker:
    """Serves a port. make_session(state) returns an object with save() and feed(data)."""

    def __init__(self, port, make_session):
        self.make_session = make_session
        self.listener = socket.create_server(
            ("", port), family=socket.AF_INET6, dualstack_ipv6=True, reuse_port=True, backlog=4096
        )
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # clients inherit it
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 7)  # handshakes outlast a cut
        self.listener.setblocking(False)
        self.port = self.listener.getsockname()[1]
        self.name = f"{self.port}/pid-{os.getpid()}-{os.urandom(4).hex()}"
        self.beacon = socket.socket(socket.AF_UNIX)  # shows that we exist, even without a link
        self.beacon.bind("\0relay/worker/" + self.name)
        self.capacity = resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 3 // 4
        self.selector = selectors.DefaultSelector()
        self.connections = {}  # by cookie
        self.link = None
        self.retiring = False  # may be set at any time, by a signal handler too

    def run(self):
        """Returns once the worker has retired and its last connection has gone."""
        while self.listener or self.connections:
            self.tick()
            next_tick = time.monotonic() + TICK
            while (wait := next_tick - time.monotonic()) > 0:
                for key, _ in self.selector.select(wait):
                    key.data()
        self.beacon.close()

    def tick(self):
        if self.link is None:
            self.greet()
        if self.listener and self.retiring:
            self.accept()  # closing would reset what the kernel has queued
            self.watch(self.listener, 0)
            self.listener.shutdown(socket.SHUT_RD)  # the agent may have yet to close its duplicate
            self.listener = self.listener.close()
            self.send("retire")
        elif self.listener:
            self.watch(self.listener, selectors.EVENT_READ, self.accept)
        for c in [c for c in self.connections.values() if c.is_over()]:
            self.advance(c)

    def watch(self, sock, events, callback=None):
        with contextlib.suppress(KeyError):
            self.selector.unregister(sock)
        if events:
            self.selector.register(sock, events, callback)

    def accept(self):
        while len(self.connections) < self.capacity:
            try:
                sock, client = self.listener.accept()
            except BlockingIOError:
                return
            except OSError:
                break
            cookie = int.from_bytes(sock.getsockopt(socket.SOL_SOCKET, SO_COOKIE, 8), sys.byteorder)
            c = Connection(sock, cookie, endpoint(client), endpoint(sock.getsockname()), self.make_session(None))
            self.connections[cookie] = c
            self.report(c)
            self.advance(c)
        self.watch(self.listener, 0)  # until the next tick

    def advance(self, c):
        if c.suspended or self.connections.get(c.cookie) is not c:
            return  # an earlier event of the same batch took it away
        c.advance()
        if c.is_over():
            self.forget(c).end()
            self.send("closed", socket=c.cookie)
        else:
            self.watch(c.sock, c.events(), functools.partial(self.advance, c))

    def forget(self, c):
        self.watch(c.sock, 0)
        return self.connections.pop(c.cookie)

    def send(self, kind, socks=(), **values):
        if self.link:
            self.link.send(kind, socks, **values)
            self.watch_link()

    def watch_link(self):
        events = selectors.EVENT_READ | selectors.EVENT_WRITE * bool(self.link.queue)
        self.selector.modify(self.link.sock, events, self.hear)

    def report(self, c):
        self.send("opened", socket=c.cookie, client=c.client, service=c.service, epoch=c.epoch)

    def greet(self):
        try:
            self.link = wire.Link(os.environ.get("RELAY_AGENT", "/run/relay/agent.sock"))
        except OSError:
            return
        self.watch(self.link.sock, selectors.EVENT_READ, self.hear)
        proof = [self.listener] if self.listener else []
        facts = dict(port=self.port, capacity=self.capacity, listening=len(proof), beacon=self.name.encode())
        self.send("hello", proof, version=VERSION, address=b"::", **facts)
        for c in self.connections.values():
            self.report(c)
        for c in self.connections.values():
            if c.suspended:
                self.send("suspended", [c.sock], handoff=c.handoff, socket=c.cookie, ticket=c.ticket)
        self.send("ready")
        if self.listener is None:
            self.send("retire")
        logging.info("linked to the agent")

    def hear(self):
        try:
            self.link.flush()
            for kind, m in self.link.receive():
                getattr(self, "on_" + kind, self.on_rejected)(m)
            self.watch_link()
        except OSError as e:
            logging.warning("lost the agent: %s", e)
            self.watch(self.link.sock, 0)
            self.link = self.link.close()

    def on_rejected(self, m):
        raise OSError(f"it sent {m}")

    def on_draining(self, m):
        """All our connections can move, so there is nobody to ask to leave."""

    def decline(self, m, reason):
        self.send("declined", handoff=m.handoff, socket=m.socket, reason=str(reason).encode())

    def on_yield(self, m):
        c = self.connections.get(m.socket)
        if c is None or c.suspended:
            self.decline(m, "the worker is not serving this socket")
            return
        c.handoff, c.ticket, c.suspended = m.handoff, b"", True
        self.watch(c.sock, 0)
        self.send("yielded", [c.sock], handoff=m.handoff, socket=m.socket, cargo=c.cargo())

    def on_adopt(self, m):
        try:
            session = self.admit(m)
        except Exception as e:  # whatever is wrong with its state, it concerns this connection alone
            os.close(m.fd)
            self.decline(m, e)
            return
        c = self.connections[m.socket] = Connection(socket.socket(fileno=m.fd), m.socket, m.client, m.service, session)
        c.unread, c.unflushed, c.linger = m.cargo.unread, m.cargo.unflushed, m.cargo.linger
        c.handoff, c.ticket, c.suspended = m.handoff, m.ticket, True
        self.send("adopted", handoff=m.handoff, socket=m.socket)

    def admit(self, m):
        """Returns the session of an offered connection, or None if it is closing."""
        if self.retiring or len(self.connections) >= self.capacity or m.socket in self.connections:
            raise ValueError("the worker has no room for this socket")
        if m.cargo.closed:
            return None
        if m.cargo.write_closed:
            raise ValueError("this worker cannot serve a connection that it may not write to")
        return self.make_session(m.cargo.state if m.cargo.resumed else None)

    def on_resume(self, m):
        if (c := self.connections.get(m.socket)) and c.handoff == m.handoff:
            c.resume(m.epoch)
            self.advance(c)

    def on_release(self, m):
        if (c := self.connections.get(m.socket)) and c.handoff == m.handoff:
            self.forget(c).sock.close()
