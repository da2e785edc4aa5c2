"""How the ordered log is stored: as the revision history of one etcd key.

A record's position is the key's version, which counts its writes. The `1` in each key is the
format version.
"""

from typing import Final

RECORD_KEY: Final = b"venire/1/record"
# Followed by a writer ID. The version of such a key is the writer's next sequence number.
WRITER_KEY_PREFIX: Final = b"venire/1/writer/"
# An empty store has revision 1 and each append adds one, so a record's revision is its position
# plus this. Foreign writes make that a lower bound: subscribers then skip some known records, and
# a trim retains some more.
REVISION_OFFSET: Final = 1
