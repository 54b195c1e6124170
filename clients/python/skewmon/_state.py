"""Checks names and states, so that a node never has to refuse an event as malformed."""

from __future__ import annotations

import json
from collections.abc import Mapping
from typing import Union

Value = Union[bool, int, float, str, None]

MAX_NAME_BYTES = 256
MAX_STATE_BYTES = 16 << 10
# A node measures a state in binary, where a short number can take this much more.
_FIELD_OVERHEAD = 8

_encoder = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def to_json(value: object) -> bytes:
    """Raises ValueError for a float that is not finite, or a lone surrogate."""
    return _encoder.encode(value).encode()


def check_name(name: str) -> None:
    if not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
        raise ValueError(f"a process name must have 1 to {MAX_NAME_BYTES} bytes")


def encode_state(state: Mapping[str, Value]) -> bytes:
    for name, value in state.items():
        if not isinstance(name, str):
            raise TypeError(f"state field {name!r} must be named by a str")
        if not (value is None or isinstance(value, (int, float, str))):
            raise TypeError(
                f"state field {name!r} is a {type(value).__name__}, but a state holds"
                " only bool, int, float, str and None"
            )
        if isinstance(value, int) and not -(1 << 63) <= value < 1 << 63:
            raise ValueError(
                f"state field {name!r} does not fit 64 bits: send it as a str"
            )
    text = to_json(state)
    size = len(text) + _FIELD_OVERHEAD * len(state)
    if size > MAX_STATE_BYTES:
        raise ValueError(f"state takes {size} bytes; the limit is {MAX_STATE_BYTES}")
    return text
