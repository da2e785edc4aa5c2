"""A Hypothesis strategy that corrupts a valid document."""

from hypothesis import strategies as st

_TOKENS = [b"null", b"-1", b"1e999", b"9" * 30, b"[", b"{", b'"', b",", b"\\ud800", b"\n", b"\xff"]


@st.composite
def mutate_bytes(draw, data):
    for _ in range(draw(st.integers(1, 2))):
        start, size = draw(st.integers(0, len(data))), draw(st.integers(0, 6))
        replacement = draw(st.binary(max_size=4) | st.sampled_from(_TOKENS))
        data = data[:start] + replacement + data[start + size :]
    return data
