"""Answers each line with its number, over connections that can move.

    python3 server.py PORT

On SIGTERM it hands its connections to the host's other workers, and exits.
"""

import logging
import signal
import sys

from worker import Worker

MAX_LINE = 1 << 16
STATE_PREFIX = b"v1 "


class Session:
    """All that the application knows about one client."""

    def __init__(self, state):
        """Restores what save returned. An exception leaves the connection on its source."""
        if state is not None and not state.startswith(STATE_PREFIX):
            raise ValueError("unknown version of the state")
        self.lines = 0 if state is None else int(state.removeprefix(STATE_PREFIX))

    def save(self):
        return STATE_PREFIX + b"%d" % self.lines

    def feed(self, data):
        """Returns the reply, and the bytes not yet consumed, or None to close."""
        *lines, rest = data.split(b"\n")
        reply = b"".join(b"%d %s\n" % numbered for numbered in enumerate(lines, self.lines + 1))
        self.lines += len(lines)
        return reply, rest if len(rest) <= MAX_LINE else None


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    worker = Worker(int(sys.argv[1]), Session)
    signal.signal(signal.SIGTERM, lambda *_: setattr(worker, "retiring", True))
    worker.run()
