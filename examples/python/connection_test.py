"""Closing connections, on a clock that the tests move. server_test.go runs these."""

import contextlib
import fcntl
import select
import socket
import struct
import termios
import time
import types
import unittest
from unittest import mock

import connection
from worker import Worker


class Closing(unittest.TestCase):
    def setUp(self):
        self.now = 0
        clock = mock.patch.object(connection, "time", types.SimpleNamespace(monotonic=lambda: self.now))
        clock.start()
        self.addCleanup(clock.stop)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.client = socket.socket()
            self.client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            self.client.connect(listener.getsockname())
            sock, _ = listener.accept()
        self.addCleanup(self.client.close)
        self.addCleanup(sock.close)
        self.client.settimeout(60)
        self.c = connection.Connection(sock, 1, b"", b"", None)
        with contextlib.suppress(BlockingIOError):
            while True:  # so the kernel has all that the client is owed
                sock.send(bytes(4096))
        self.c.advance()
        self.assertFalse(self.c.is_over())

    def queued(self):
        return fcntl.ioctl(self.c.sock, termios.TIOCOUTQ, bytes(4))

    def test_a_client_that_takes_bytes_is_kept(self):
        for _ in range(3):
            before = self.queued()
            while self.queued() == before:
                self.assertTrue(self.client.recv(4096))
            self.now += connection.LINGER + 1
            self.assertFalse(self.c.is_over())

    def test_a_client_that_takes_nothing_is_not(self):
        for _ in range(1000):
            self.now += connection.LINGER + 1
            if self.c.is_over():
                return
            time.sleep(0.01)
        self.fail("it is kept for ever")

    def test_a_slow_reader_has_minutes(self):
        for _ in range(20):
            self.now += 30
            self.assertFalse(self.c.is_over())

    def test_input_that_nobody_reads_ends_it_once_the_output_has_arrived(self):
        self.client.sendall(b"an order")
        select.select([self.c.sock], [], [], 60)
        self.c.advance()
        self.assertFalse(self.c.is_over())
        while self.client.recv(1 << 16):
            pass
        for _ in range(3000):
            if self.c.is_over():
                return
            time.sleep(0.01)
        self.fail("its client is never told")

    def test_a_suspension_is_not_held_against_the_client(self):
        worker = Worker(0, None)
        for resource in (worker.listener, worker.beacon, worker.selector):
            self.addCleanup(resource.close)
        worker.connections[1] = self.c
        m = types.SimpleNamespace(socket=1, handoff=1, epoch=1)
        for _ in range(3):
            worker.on_yield(m)
            self.now += connection.LINGER + 1
            worker.on_resume(m)
            self.assertIn(1, worker.connections)
            time.sleep(0.1)  # lets the queue settle, since a change in it would hide the fault


class Departed(unittest.TestCase):
    def test_a_client_that_has_gone_is_read_to_the_end(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            client = socket.create_connection(listener.getsockname())
            sock, _ = listener.accept()
        self.addCleanup(sock.close)
        heard = []
        session = types.SimpleNamespace(feed=lambda data: (heard.append(data) or data, b""))
        c = connection.Connection(sock, 1, b"", b"", session)
        c.unflushed = b"reply"
        client.sendall(b"last words")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
        hung_up = select.poll()
        hung_up.register(sock, 0)
        hung_up.poll(60_000)
        for _ in range(10):
            if not c.is_over():
                c.advance()
        self.assertEqual((b"".join(heard), c.is_over()), (b"last words", True))
