"""The same service, straight over the worker protocol."""

import random
import sys

from worker import Worker

PORT, STATE = int(sys.argv[1]), random.Random(0).randbytes(int(sys.argv[2]))


class Session:
    def __init__(self, state):
        if state not in (None, STATE):
            sys.exit("a state has arrived damaged")
        self.state = state or bytearray(STATE)

    def save(self):
        return self.state

    def feed(self, data):
        return data, b""


Worker(PORT, Session).run()
