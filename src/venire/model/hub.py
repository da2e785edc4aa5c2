"""Configures the Hugging Face client."""

from typing import Final

from huggingface_hub import constants

# epoll takes its timeout as 32-bit milliseconds.
_MAX_TIMEOUT_S: Final = 2**31 // 1000


def limit_hub_timeout() -> None:
    """A larger HF_HUB_ETAG_TIMEOUT makes the client raise OverflowError as it connects."""
    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, _MAX_TIMEOUT_S)
