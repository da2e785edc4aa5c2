"""A replacement for `socket.getaddrinfo` that sends no query."""

import socket
import threading
from collections import Counter


class FakeDns:
    def __init__(self):
        self.lookup_counts = Counter()
        self.silent_names = set()
        self.error_number = None
        self.address = "127.0.0.1"
        self.reply_event = threading.Event()
        self._getaddrinfo = socket.getaddrinfo

    def getaddrinfo(self, host, port, family=0, type=0, proto=0, flags=0):
        if not flags & socket.AI_NUMERICHOST:
            self.lookup_counts[host] += 1
            if host in self.silent_names:
                self.reply_event.wait()
            if self.error_number:
                raise socket.gaierror(self.error_number, "lookup failed")
            host = self.address
        return self._getaddrinfo(host, port, family, type, proto, socket.AI_NUMERICHOST)
