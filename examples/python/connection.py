"""One client's socket, and the cargo that travels with it."""

import fcntl
import selectors
import socket
import struct
import termios
import time

LINGER = 900  # seconds for which a closing connection waits for a client that seems to take nothing
LAST_WAIT = 60  # and for one that has had everything, or is still sending
TCP_CLOSE = 7


class Connection:
    def __init__(self, sock, cookie, client, service, session):
        sock.setblocking(False)
        self.sock, self.cookie, self.client, self.service = sock, cookie, client, service
        self.session = session  # None once the application is done
        self.unread = self.unflushed = b""
        self.at_eof = self.failed = self.guarded = self.discarded = False
        self.progressed = time.monotonic()
        self.linger = None  # the SO_LINGER that an application has set, on another worker
        self.queued = None  # what the client had yet to acknowledge, at the last look
        self.handoff, self.epoch, self.ticket, self.suspended = 0, 0, b"", False

    def cargo(self):
        closed = self.session is None
        return dict(
            state=b"" if closed else self.session.save(),
            unread=self.unread,
            unflushed=self.unflushed,
            resumed=True,
            write_closed=closed,
            closed=closed,
            linger=self.linger,
        )

    def resume(self, epoch):
        self.epoch, self.suspended = epoch, False
        self.progressed = time.monotonic()  # the wait was not the client's doing

    def events(self):
        """Returns what to wait for. A client that takes no replies is not read."""
        if self.suspended:
            return 0
        reading = not self.at_eof and not (self.session and self.unflushed)
        return selectors.EVENT_READ * reading | selectors.EVENT_WRITE * bool(self.unflushed)

    def advance(self):
        """Does what can be done without waiting."""
        for step in (self.read, self.write):
            try:
                step()
            except BlockingIOError:
                pass
            except OSError:
                self.failed = True

    def read(self):
        self.consume(b"")  # the cargo's unread bytes come first
        if self.events() & selectors.EVENT_READ:
            data = self.sock.recv(1 << 16)
            self.consume(data)
            if not data:
                self.at_eof, self.session = True, None

    def consume(self, data):
        if self.session is None:
            self.discarded = self.discarded or bool(data)
            return
        reply, rest = self.session.feed(self.unread + data)
        self.unflushed += reply
        self.unread = rest or b""
        self.progressed = time.monotonic()
        if rest is None:
            self.session = None

    def guard(self):
        """While there is output that only this process has, its exit must reset the client."""
        if self.guarded != bool(self.unflushed):
            self.guarded = not self.guarded
            linger = (1, 0) if self.guarded else (self.linger is not None, self.linger or 0)
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("iI", linger[0], linger[1] & 0xFFFFFFFF))

    def write(self):
        self.guard()
        if self.unflushed:
            try:
                self.unflushed = self.unflushed[self.sock.send(self.unflushed) :]
            except (ConnectionError, TimeoutError):
                self.unflushed = b""  # the client has gone, and its last input is still to be read
            self.progressed = time.monotonic()
        self.guard()
        if self.session is None and not self.unflushed:
            self.sock.shutdown(socket.SHUT_WR)

    def is_over(self):
        """A closing socket is kept until its FIN exchange ends, so that it can still move."""
        if self.suspended or self.session and not self.failed:
            return False
        state, _, retransmits, probes = self.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
        (queued,) = struct.unpack("i", fcntl.ioctl(self.sock, termios.TIOCOUTQ, bytes(4)))
        silent = retransmits or probes  # it may be this host that is cut off, and TCP has its own timeout
        if silent or queued != self.queued:
            self.queued, self.progressed = queued, time.monotonic()
        if self.failed or state == TCP_CLOSE or self.discarded and not queued:  # a reset says that it was not read
            return True
        return time.monotonic() - self.progressed > (LINGER if queued and not self.discarded else LAST_WAIT)

    def end(self):
        """Closes with a reset, which does nothing to a connection that has ended."""
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.sock.close()
