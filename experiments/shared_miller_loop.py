"""Times the two checks of a `Certify` with pyblst, and with blst's shared Miller loop.

pip install ckzg==2.1.8
python -m experiments.shared_miller_loop

The ckzg wheel exports blst's C functions, but not as part of its interface. See
journal/operator-cost.md.
"""

import ctypes
import time
from ctypes import c_char_p, c_size_t, create_string_buffer
from functools import cache
from importlib.util import find_spec

from venire.protocol import bls

MESSAGES = [bytes([index]) * 32 for index in range(6)]


@cache
def load_blst():
    return ctypes.PyDLL(find_spec("ckzg").origin)


def call_blst(name, size_bytes, *arguments):
    getattr(load_blst(), name)(result := create_string_buffer(size_bytes), *arguments)
    return result.raw


def build_array(points):
    """A null second pointer tells blst that the points are contiguous."""
    return (c_char_p * 2)(b"".join(points), None)


def verify_with_shared_loop(key_groups, signature, negated_generator):
    domain, keys, points = bls.SIGNATURE_DOMAIN, [negated_generator], []
    for group, message in zip(key_groups, MESSAGES, strict=True):
        total = call_blst("blst_p2s_add", 288, build_array(group), c_size_t(len(group)))
        keys.append(call_blst("blst_p2_to_affine", 192, total))
        arguments = (message, c_size_t(32), domain, c_size_t(len(domain)), None, c_size_t(0))
        points.append(call_blst("blst_hash_to_g1", 144, *arguments))
    total = call_blst("blst_p1_uncompress", 96, signature)
    affine = call_blst("blst_p1s_to_affine", 6 * 96, build_array(points), c_size_t(6))
    arrays = build_array(keys), build_array([total, affine])
    product = call_blst("blst_miller_loop_n", 576, *arrays, c_size_t(7))
    is_one = load_blst().blst_fp12_is_one(call_blst("blst_final_exp", 576, product))
    return bool(is_one & 1 and load_blst().blst_p1_affine_in_g1(total) & 1)


def time_check(function, *arguments):
    durations_s = []
    for _ in range(50):
        start_s = time.thread_time()
        assert function(*arguments)
        durations_s.append(time.thread_time() - start_s)
    return f"{1000 * min(durations_s):.2f} ms"


def main():
    negated = call_blst("blst_p2_uncompress", 192, bls.derive_public_key(bls.GROUP_ORDER - 1))
    for label, key_count in (("committees", 33), ("workers", 1)):
        secret_groups = [range(100 * index + 1, 100 * index + 1 + key_count) for index in range(6)]
        key_groups = [list(map(bls.derive_public_key, group)) for group in secret_groups]
        signature = bls.sum_signatures(map(bls.sign_message, map(sum, secret_groups), MESSAGES))
        signatures = [signature, *[bls.sum_signatures(())] * 5]
        statements = list(zip(key_groups, MESSAGES, signatures, strict=True))
        point_groups = [
            [call_blst("blst_p2_uncompress", 192, key) for key in group] for group in key_groups
        ]
        print(
            f"{label}: pyblst {time_check(bls.verify_statements, statements)}, "
            f"shared loop {time_check(verify_with_shared_loop, point_groups, signature, negated)}"
        )


if __name__ == "__main__":
    main()
