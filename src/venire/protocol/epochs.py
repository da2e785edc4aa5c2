"""The roster and policy of each epoch, rebuilt from published differences."""

from collections.abc import Callable, Iterable
from typing import Final

from venire.protocol import bls
from venire.protocol.encoding import Record, Uint, hash_fields
from venire.protocol.errors import MissingEpochError, VerificationError
from venire.protocol.header import Header
from venire.protocol.policy import Policy
from venire.protocol.quorum import compute_dishonest_count

# The record of an epoch whose number is a multiple of this lists the whole roster and the
# policy, which bounds the records needed to rebuild any epoch.
CHECKPOINT_INTERVAL: Final = 256
_COMPARISON_CHUNK_SIZE: Final = 32
_CACHED_EPOCH_COUNT: Final = 512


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
            chunk = old[old_index : old_index + _COMPARISON_CHUNK_SIZE]
            step = len(chunk) if chunk == new[new_index : new_index + len(chunk)] else 1
            old_index += step
            new_index += step
    return (*added_keys, *new[new_index:]), (*removed_keys, *old[old_index:])


class EpochRecord(Record, frozen=True):
    epoch: Uint
    added_keys: tuple[bls.PublicKey, ...]
    removed_keys: tuple[bls.PublicKey, ...]
    policy: Policy | None  # None if unchanged


class Epoch:
    def __init__(self, number: int, public_keys: Iterable[bytes], policy: Policy) -> None:
        self.number = number
        self.roster = tuple(sorted(public_keys))
        self.roster_root = hash_fields("roster", b"".join(self.roster))
        self.policy = policy
        self.policy_hash = policy.compute_hash()
        self.manifests = {manifest.compute_model_id(): manifest for manifest in policy.models}

    def build_record(self, previous: "Epoch | None") -> EpochRecord:
        if previous is None or self.number % CHECKPOINT_INTERVAL == 0:
            return EpochRecord(self.number, self.roster, (), self.policy)
        added_keys, removed_keys = compare_rosters(old=previous.roster, new=self.roster)
        return EpochRecord(
            self.number,
            added_keys=added_keys,
            removed_keys=removed_keys,
            policy=None if self.policy == previous.policy else self.policy,
        )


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
        if len(self._epochs) > _CACHED_EPOCH_COUNT:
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
        if header.dishonest_count < compute_dishonest_count(header.roster_size):
            raise VerificationError(
                f"dishonest_count={header.dishonest_count} is below a fifth of "
                f"roster_size={header.roster_size}"
            )
        return epoch

    def _build_epoch(self, number: int) -> Epoch:
        numbers = list_required_epochs(number)
        base = next(filter(None, map(self._epochs.get, reversed(numbers))), None)
        # A dict keeps the keys almost sorted, so that sorting them again takes linear time.
        keys = dict.fromkeys(base.roster if base else ())
        policy = base.policy if base else None
        for record_number in range(base.number + 1, number + 1) if base else numbers:
            record = self._load_record(record_number)
            if record is None:
                raise MissingEpochError(record_number)
            for public_key in record.removed_keys:
                keys.pop(public_key, None)
            keys.update(dict.fromkeys(record.added_keys))
            policy = record.policy or policy
        if policy is None:
            raise MissingEpochError(numbers.start)
        return Epoch(number, keys, policy)
