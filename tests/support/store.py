"""An in-memory `KeyValueStore`."""


class MemoryStore:
    def __init__(self, items=()):
        self.items = dict(items)

    def get(self, key):
        return self.items.get(key)

    def get_many(self, keys):
        return list(map(self.items.get, keys))

    def scan(self, start, stop):
        if len(start) == len(stop) == 9 and start[0] == stop[0] and start[0] not in b"T6":
            # A range of integer keys, which need not visit the whole store. The keys of those two
            # tables only begin with an integer.
            numbers = range(int.from_bytes(start), int.from_bytes(stop))
            keys = [key for number in numbers if (key := number.to_bytes(9)) in self.items]
        else:
            keys = sorted(key for key in self.items if start <= key < stop)
        return ((key, self.items[key]) for key in keys)

    def write(self, changes):
        for key, value in changes.items():
            if value is None:
                self.items.pop(key, None)
            else:
                self.items[key] = value

    def copy(self):
        return MemoryStore(self.items)
