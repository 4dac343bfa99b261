"""The link to the agent: messages, their framing and their descriptors.

The protocol uses only protobuf's varint and length-delimited fields, so a table
and two short functions stand in for generated code. See docs/reference/worker-protocol.md.
"""

import collections
import os
import socket
import struct
import types

MAX_MESSAGE = 32 << 20
MAX_RIGHTS = 253
MAX_QUEUED = 256 << 20  # bytes that may wait for an agent that is not reading

# Each message's fields, in the order of their numbers, which start at 1.
CARGO = dict(state=bytes, unread=bytes, unflushed=bytes, resumed=int, write_closed=int, closed=int)
CARGO.update(untouched=int, patience=int, linger=type(None))  # an absent linger is not zero
MORE_HELLO = dict(stationary=int, wants_vips=int, groups=int, address=bytes)
NAMES = dict(handoff=int, socket=int)
BODIES = {
    "hello": (1, dict(version=int, port=int, capacity=int, listening=int, beacon=bytes, **MORE_HELLO)),
    "opened": (2, dict(socket=int, client=bytes, service=bytes, epoch=int)),
    "closed": (3, dict(socket=int)),
    "suspended": (4, dict(NAMES, ticket=bytes)),
    "ready": (5, {}),
    "yielded": (6, dict(NAMES, cargo=CARGO)),
    "adopted": (7, NAMES),
    "declined": (8, dict(NAMES, reason=bytes)),
    "retire": (9, {}),
    "rejected": (16, dict(reason=bytes)),
    "yield": (17, NAMES),
    "adopt": (18, dict(NAMES, client=bytes, service=bytes, cargo=CARGO, ticket=bytes)),
    "resume": (19, dict(NAMES, epoch=int)),
    "release": (20, NAMES),
    "draining": (21, {}),
}


def varint(n):
    return bytes([n]) if n < 0x80 else bytes([n & 0x7F | 0x80]) + varint(n >> 7)


def read_varint(data, at):
    n = shift = 0
    while True:
        n |= (data[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 0x80:
            return n, at


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def split(data):
    """Returns a message's fields by number."""
    fields, at = {}, 0
    while at < len(data):
        key, at = read_varint(data, at)
        value, at = read_varint(data, at)
        if key & 7 == 2:
            value, at = bytes(data[at : at + value]), at + value
        fields[key >> 3] = value
    return fields


def encode(schema, values):
    return b"".join(
        field(number, encode(kind, values[name]) if isinstance(kind, dict) else values[name])
        for number, (name, kind) in enumerate(schema.items(), 1)
        if values.get(name) is not None
    )


def decode(schema, data):
    fields, values = split(data), {}
    for number, (name, kind) in enumerate(schema.items(), 1):
        if isinstance(kind, dict):
            values[name] = decode(kind, fields.get(number, b""))
        else:
            values[name] = fields.get(number, kind())
    return types.SimpleNamespace(**values)


class Link:
    """One connection to the agent. It never waits. After any failure, receive raises OSError."""

    def __init__(self, path):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.setblocking(False)
        self.queue = collections.deque()  # of frames, each with its files
        self.queued = 0  # bytes
        self.pending = bytearray()
        self.fds = collections.deque()
        try:
            self.sock.connect(path)
        except OSError:
            self.sock.close()
            raise

    def send(self, kind, socks=(), **values):
        number, schema = BODIES[kind]
        message = field(number, encode(schema, values))
        frame = struct.pack(">I", len(message)) + message
        # A file keeps its socket's descriptor open until its turn, and needs none of its own.
        self.queue.append((memoryview(frame), [sock.makefile("rb", 0) for sock in socks]))
        self.queued += len(frame)
        self.flush()

    def flush(self):
        """Sends what there is room for. While the queue is not empty, call it when there is more."""
        try:
            while self.queue:
                frame, files = self.queue[0]
                fds = [file.fileno() for file in files]
                sent = socket.send_fds(self.sock, [frame], fds) if fds else self.sock.send(frame)
                self.queued -= sent
                self.pop()
                if sent < len(frame):
                    self.queue.appendleft((frame[sent:], []))
        except BlockingIOError:
            if self.queued > MAX_QUEUED:
                self.fail()
        except OSError:
            self.fail()

    def pop(self):
        for file in self.queue.popleft()[1]:
            file.close()

    def fail(self):
        """An agent that has missed one message can trust none that follow."""
        self.sock.shutdown(socket.SHUT_RDWR)
        while self.queue:
            self.pop()

    def receive(self):
        """Reads once, and yields the kind and the body of each whole message."""
        try:
            data, fds, flags, _ = socket.recv_fds(self.sock, 1 << 16, MAX_RIGHTS)
        except BlockingIOError:
            return
        self.fds.extend(fds)
        if not data or flags & socket.MSG_CTRUNC:
            raise OSError("the link has ended, or lost a descriptor")
        self.pending += data
        while len(self.pending) >= 4:
            (size,) = struct.unpack_from(">I", self.pending)
            if size > MAX_MESSAGE:
                raise OSError(f"a message of {size} bytes")
            if len(self.pending) < 4 + size:
                return
            message = self.pending[4 : 4 + size]
            del self.pending[: 4 + size]
            yield self.parse(message)

    def parse(self, message):
        try:
            fields = split(message)
            kind = next(kind for kind, (number, _) in BODIES.items() if number in fields)
            number, schema = BODIES[kind]
            body = decode(schema, fields[number])
            body.fd = self.fds.popleft() if kind == "adopt" else None
        except (IndexError, StopIteration, TypeError) as e:
            raise OSError("a malformed message") from e
        return kind, body

    def close(self):
        self.fail()
        self.sock.close()
        while self.fds:
            os.close(self.fds.pop())
