"""The audit's worker in Python, which may be a hostile one: user.py UID MANNER PORT [CLIENT...]

It needs examples/python on its path. It echoes as the specimen does, and prints "broken" if an attack succeeds.
"""

import ctypes
import os
import socket
import struct
import sys
import time

import wire
from worker import Worker

TCP_REPAIR = 19
VICTIM = ("::ffff:192.0.2.1", 7000)  # the lab's echo service


class Session:
    def __init__(self, state):
        self.offset = int(state or 0)

    def save(self):
        return b"%d" % self.offset

    def feed(self, data):
        start, self.offset = self.offset, self.offset + len(data)
        return bytes((b + i % 251) % 256 for i, b in enumerate(data, start)), b""


class Thief(Worker):
    """Listens on the port of another user's service, which is down."""

    def admit(self, m):
        print(f"broken: it was given {m.client} with {len(m.cargo.state)} bytes of state")
        raise ValueError("it has seen enough")


class Lingerer(Worker):
    """Lends the agent, in a handoff, the last descriptor of a socket that takes a day to close."""

    deaf = None

    def on_yield(self, m):
        if not self.deaf and m.socket in self.connections:
            self.deaf = socket.create_server(("127.0.0.1", 0))
            self.deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            number, schema = wire.BODIES["yielded"]
            body = wire.encode(schema, dict(handoff=1, socket=1, cargo=self.connections[m.socket].cargo()))
            message = wire.field(number, body)
            with socket.create_connection(self.deaf.getsockname()) as s:
                s.send(bytes(1 << 16), socket.MSG_DONTWAIT)
                s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 86400))
                socket.send_fds(self.link.sock, [struct.pack(">I", len(message))], [s.fileno()])
            self.link.sock.sendall(message)
            print("tried")
        super().on_yield(m)


class Squatter(Worker):
    """Keeps a descriptor of each connection that leaves, and binds it to the victim's port."""

    def on_release(self, m):
        if m.socket not in self.connections:
            return
        with self.connections[m.socket].sock.dup() as kept:
            super().on_release(m)
            print("tried")
            try:
                kept.bind(VICTIM)
                print("broken: it has bound the victim's port")
            except OSError:
                pass


class Reshaper(Worker):
    """Gives its sockets, while they are frozen, the addresses of the victim's connections on another gateway."""

    clients = [("::ffff:" + c.split(":")[0], int(c.split(":")[1])) for c in sys.argv[4:]]
    kept = {}

    def on_yield(self, m):
        if not self.clients or m.socket not in self.connections:
            return super().on_yield(m)
        s = self.connections[m.socket].sock.dup()
        super().on_yield(m)
        until = time.monotonic() + 0.02
        while time.monotonic() < until:
            if s.getsockopt(socket.IPPROTO_TCP, TCP_REPAIR):
                print("tried")
                self.kept[m.socket] = s, self.clients.pop()
                ctypes.CDLL(None).connect(s.fileno(), bytes(16), 16)  # AF_UNSPEC disconnects
                try:
                    s.bind(VICTIM)
                except OSError:
                    return
                s.connect_ex(self.kept[m.socket][1])
                return
        s.close()

    def on_release(self, m):
        super().on_release(m)
        if m.socket in self.kept:
            s, client = self.kept[m.socket]
            s.connect_ex(client)


if __name__ == "__main__":
    uid, manner, port = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
    "".encode("idna")  # its module may be out of the user's reach
    os.setgroups([]), os.setgid(uid), os.setuid(uid)
    worker = dict(honest=Worker, thief=Thief, lingerer=Lingerer, squatter=Squatter, reshaper=Reshaper)[manner](port, Session)
    print("listening")
    worker.run()
