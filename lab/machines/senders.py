"""Checks on a client's link that each connection has one sender at a time: senders.py UNTIL

With no routers, a frame's source says which gateway sent it. Two gateways' frames can overtake each other on the way,
so the order is that of their TCP timestamps, which run on through a move.
"""

import json
import socket
import struct
import sys
import time

ALL_FRAMES, PACKET_STATISTICS, SOL_PACKET, SO_RCVBUFFORCE = 3, 6, 263, 33


def parse(frame):
    """Returns a TCP segment's connection and timestamp, or nothing."""
    if frame[12:14] == b"\x08\x00" and frame[23] == socket.IPPROTO_TCP:
        client, tcp = frame[30:34], frame[34:]
    elif frame[12:14] == b"\x86\xdd" and frame[20] == socket.IPPROTO_TCP:
        client, tcp = frame[38:54], frame[54:]
    else:
        return None
    return (client + tcp[:4], int.from_bytes(tcp[24:28], "big")) if tcp[20:24] == b"\x01\x01\x08\x0a" else None


def main(until):
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_FRAMES))
    link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    link.bind(("eth0", 0))
    spans, segments = {}, 0  # by connection: its first timestamp, and each sender's least and greatest since
    while time.time() < until:
        frame, source = link.recvfrom(96)
        if source[2] == socket.PACKET_HOST and (parsed := parse(frame)):
            origin, senders = spans.setdefault(parsed[0], (parsed[1], {}))
            at = (parsed[1] - origin + 2**31) % 2**32
            first, last = senders.get(frame[6:12], (at, at))
            senders[frame[6:12]], segments = (min(first, at), max(last, at)), segments + 1
    moved = [sorted(senders.values()) for _, senders in spans.values() if len(senders) > 1]
    overlaps = sum(any(earlier[1] > later[0] for earlier, later in zip(turns, turns[1:])) for turns in moved)
    _, dropped = struct.unpack("II", link.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    print(json.dumps({"segments": segments, "dropped": dropped, "connections": len(spans), "changed_sender": len(moved), "overlaps": overlaps}))
    sys.exit(overlaps > 0)


main(int(sys.argv[1]))
