"""The roster and policy of each epoch, rebuilt from published differences."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, lru_cache
from hashlib import sha256
from itertools import compress, count, repeat, starmap, zip_longest
from operator import ne
from typing import Annotated, Final, NamedTuple

from msgspec import Meta

from venire.protocol import bls
from venire.protocol.committee import encode_bitmap
from venire.protocol.encoding import Record, Uint, encode_fields, encode_tag, hash_fields
from venire.protocol.errors import MissingEpochError, VerificationError
from venire.protocol.header import Header
from venire.protocol.limits import MAX_REFERENCE_SIZE
from venire.protocol.manifest import ModelManifest
from venire.protocol.policy import Policy
from venire.protocol.quorum import compute_dishonest_count

# The record of an epoch whose number is a multiple of this lists the whole roster and the
# policy, which bounds the records needed to rebuild any epoch.
CHECKPOINT_INTERVAL: Final = 256
# Consecutive rosters are compared and encoded in chunks, most of which are equal.
_CHUNK_SIZE: Final = 64
_CACHED_CHUNK_COUNT: Final = 2048
_CACHED_EPOCH_COUNT: Final = 512
# Fewer epochs of a large roster are cached: each takes up to 80 bytes per index.
_CACHED_INDEX_COUNT: Final = 2**19
_MIN_CACHED_EPOCH_COUNT: Final = 4


def list_required_epochs(epoch: int) -> range:
    """Return the numbers of the records from which `epoch` is rebuilt."""
    return range(epoch - epoch % CHECKPOINT_INTERVAL, epoch + 1)


def compare_rosters(
    *, old: tuple[bytes, ...], new: tuple[bytes, ...]
) -> tuple[tuple[bytes, ...], tuple[bytes, ...]]:
    """Return the added and the removed keys. Both arguments and both results are sorted."""
    added_keys, removed_keys = [], []
    old_index = new_index = 0
    while old_index < len(old) and new_index < len(new):
        if old[old_index] < new[new_index]:
            removed_keys.append(old[old_index])
            old_index += 1
        elif old[old_index] > new[new_index]:
            added_keys.append(new[new_index])
            new_index += 1
        else:
            chunk = old[old_index : old_index + _CHUNK_SIZE]
            step = len(chunk) if chunk == new[new_index : new_index + len(chunk)] else 1
            old_index += step
            new_index += step
    return (*added_keys, *new[new_index:]), (*removed_keys, *old[old_index:])


class EpochRecord(Record, frozen=True, omit_defaults=True):
    epoch: Uint
    added_keys: tuple[bls.PublicKey, ...]
    removed_keys: tuple[bls.PublicKey, ...]
    policy: Policy | None  # None if unchanged
    # From version 2, the invite index of each added key. A key whose index changes is added again.
    added_indices: tuple[Annotated[int, Meta(ge=0, lt=MAX_REFERENCE_SIZE)], ...] = ()
    reference_size: Annotated[int, Meta(ge=0, le=MAX_REFERENCE_SIZE)] = 0

    def __post_init__(self) -> None:
        if self.added_indices and len(self.added_indices) != len(self.added_keys):
            raise ValueError("added_keys and added_indices differ in length")


class Epoch:
    """A policy and a roster. Under version 1, a member's index is its rank in key order."""

    def __init__(self, number: int, keys_by_index: Iterable[bytes], policy: Policy) -> None:
        """`keys_by_index` has a key, or no bytes, for each index below the reference size.

        Under version 1, it is the roster in any order.
        """
        self.number = number
        self.policy = policy
        self.policy_hash, self.manifests = _describe_policy(policy)
        if policy.rules_version == 1:
            self.roster = self.keys_by_index = tuple(sorted(keys_by_index))
            self.reference_size = 0
        else:
            self.keys_by_index = tuple(keys_by_index)
            self.reference_size = len(self.keys_by_index)
            self.roster = tuple(filter(None, self.keys_by_index))

    @cached_property
    def _chunks(self) -> list["_Chunk"]:
        return list(map(_describe_chunk, _split_indices(self.keys_by_index)))

    @cached_property
    def member_bits(self) -> int:
        if self.policy.rules_version == 1:
            return (1 << len(self.roster)) - 1
        return int.from_bytes(b"".join([chunk.bitmap for chunk in self._chunks]), "little")

    @cached_property
    def roster_root(self) -> bytes:
        """Catch-up passes through most epochs without needing this."""
        if self.policy.rules_version == 1:
            return hash_fields("roster", b"".join(self.roster))
        # Equal to `hash_fields`, without copying the roster.
        size_bytes = sum([len(chunk.keys) for chunk in self._chunks])
        hasher = sha256(encode_tag("roster") + size_bytes.to_bytes(4))
        for chunk in self._chunks:
            hasher.update(chunk.keys)
        bitmap = b"".join([chunk.bitmap for chunk in self._chunks])
        hasher.update(encode_fields(bitmap, self.reference_size))
        return hasher.digest()

    @cached_property
    def indices(self) -> dict[bytes, int]:
        """The index of each member, by its key. Read-only for callers."""
        indices = dict(zip(self.keys_by_index, count()))
        indices.pop(b"", None)
        return indices

    def find_changed_keys(self, previous: "Epoch") -> set[bytes]:
        """Return the keys that only one of the rosters has. This also derives `indices` cheaply."""
        old, new = previous.keys_by_index, self.keys_by_index
        changed_indices = _list_changed_indices(old, new)
        removed_keys = set(_select_members(old, changed_indices))
        added = _select_members(new, changed_indices)
        if "indices" not in vars(self):
            self.indices = previous.indices.copy()
            for public_key in removed_keys:
                del self.indices[public_key]
            self.indices.update(added)
        return removed_keys.symmetric_difference(added)

    def encode_excluded(self, public_keys: Iterable[bytes]) -> bytes:
        """Return the bitmap that excludes the members among `public_keys` from a draw."""
        if self.policy.rules_version == 1:
            return b""
        indices = self.indices
        return encode_bitmap([indices[key] for key in public_keys if key in indices])

    def build_record(self, previous: "Epoch | None") -> EpochRecord:
        if self.number % CHECKPOINT_INTERVAL == 0:
            previous = None
        policy = None if previous and previous.policy == self.policy else self.policy
        old, new = previous.keys_by_index if previous else (), self.keys_by_index
        if self.policy.rules_version == 1:
            return EpochRecord(self.number, *compare_rosters(old=old, new=new), policy)
        changed_indices: Sequence[int] = range(max(len(old), len(new)))
        if previous and previous.policy.rules_version > 1:
            changed_indices = _list_changed_indices(old, new)
        added = _select_members(new, changed_indices)
        removed_keys = tuple(
            key for key in _select_members(old, changed_indices) if key not in added
        )
        return EpochRecord(
            self.number,
            tuple(added),
            removed_keys,
            policy,
            tuple(added.values()),
            self.reference_size,
        )


def build_genesis_epoch(policy: Policy) -> Epoch:
    return Epoch(0, (b"",) * policy.planned_size if policy.rules_version > 1 else (), policy)


class _Chunk(NamedTuple):
    keys: bytes  # Concatenated.
    bitmap: bytes


def _split_indices(keys_by_index: tuple[bytes, ...]) -> Iterator[tuple[bytes, ...]]:
    starts = range(0, len(keys_by_index), _CHUNK_SIZE)
    return (keys_by_index[start : start + _CHUNK_SIZE] for start in starts)


def _select_members(keys: tuple[bytes, ...], indices: Iterable[int]) -> dict[bytes, int]:
    return {keys[index]: index for index in indices if index < len(keys) and keys[index]}


def _list_changed_indices(old: tuple[bytes, ...], new: tuple[bytes, ...]) -> list[int]:
    pairs = zip_longest(_split_indices(old), _split_indices(new), fillvalue=())
    return [
        index
        for start, pair in zip(count(0, _CHUNK_SIZE), pairs)
        if pair[0] != pair[1]
        for index in compress(count(start), starmap(ne, zip_longest(*pair)))
    ]


@lru_cache(maxsize=_CACHED_CHUNK_COUNT)
def _describe_chunk(keys_by_index: tuple[bytes, ...]) -> _Chunk:
    bitmap = encode_bitmap(compress(count(), keys_by_index))
    return _Chunk(b"".join(keys_by_index), bitmap.ljust((len(keys_by_index) + 7) // 8, b"\0"))


@lru_cache(maxsize=8)
def _describe_policy(policy: Policy) -> tuple[bytes, dict[bytes, ModelManifest]]:
    manifests = {manifest.compute_model_id(): manifest for manifest in policy.models}
    return policy.compute_hash(), manifests


class EpochHistory:
    """Rebuilds epochs on demand. Untrusted records must be read through `get_pinned_epoch`."""

    def __init__(self, load_record: Callable[[int], EpochRecord | None]) -> None:
        self._load_record = load_record
        self._epochs: dict[int, Epoch] = {}

    def get_epoch(self, number: int) -> Epoch:
        """Raise MissingEpochError with the first record that `load_record` lacks."""
        if number not in self._epochs:
            self.add_epoch(self._build_epoch(number))
        return self._epochs[number]

    def add_epoch(self, epoch: Epoch) -> None:
        """Cache `epoch`, which must equal the epoch that its records describe."""
        self._epochs[epoch.number] = epoch
        capacity = min(_CACHED_INDEX_COUNT // (len(epoch.keys_by_index) + 1), _CACHED_EPOCH_COUNT)
        while len(self._epochs) > max(capacity, _MIN_CACHED_EPOCH_COUNT):
            del self._epochs[next(iter(self._epochs))]

    def get_pinned_epoch(self, header: Header) -> Epoch:
        epoch = self.get_epoch(header.epoch)
        if (epoch.roster_root, len(epoch.roster)) != (header.roster_root, header.roster_size):
            raise VerificationError(
                f"the public log's roster of epoch {header.epoch} is not the signed roster"
            )
        if epoch.policy_hash != header.policy_hash:
            raise VerificationError(
                f"the public log's policy of epoch {header.epoch} is not the signed policy"
            )
        if header.rules_version != epoch.policy.rules_version:
            raise VerificationError(
                f"the header has rules_version={header.rules_version}, "
                f"but its policy has {epoch.policy.rules_version}"
            )
        size = max(header.roster_size, epoch.reference_size)
        if header.dishonest_count < compute_dishonest_count(size):
            raise VerificationError(
                f"dishonest_count={header.dishonest_count} is below a fifth of "
                f"roster_size={header.roster_size} or reference_size={epoch.reference_size}"
            )
        return epoch

    def _build_epoch(self, number: int) -> Epoch:
        numbers = list_required_epochs(number)
        base = next(filter(None, map(self._epochs.get, reversed(numbers))), None)
        keys = base.indices.copy() if base else {}
        policy, reference_size = base.policy if base else None, 0
        for record_number in range(base.number + 1, number + 1) if base else numbers:
            record = self._load_record(record_number)
            if record is None:
                raise MissingEpochError(record_number)
            for public_key in record.removed_keys:
                keys.pop(public_key, None)
            keys.update(zip(record.added_keys, record.added_indices or repeat(0), strict=False))
            policy, reference_size = record.policy or policy, record.reference_size
        if policy is None:
            raise MissingEpochError(numbers.start)
        if policy.rules_version == 1:
            return Epoch(number, keys, policy)
        if max(keys.values(), default=0) >= reference_size:
            raise VerificationError(f"epoch {number} has an index beyond its {reference_size=}")
        keys_by_index = [b""] * reference_size
        for public_key, index in keys.items():
            keys_by_index[index] = public_key
        epoch = Epoch(number, keys_by_index, policy)
        if len(epoch.roster) < len(keys):
            raise VerificationError(f"epoch {number} has two keys at one index")
        return epoch
