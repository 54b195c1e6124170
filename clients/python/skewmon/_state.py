"""Checks names and states, so that a node never has to refuse an event as malformed."""

from __future__ import annotations

import json
from collections.abc import Mapping, Sequence
from collections.abc import Set as AbstractSet
from typing import Any, Union

Items = Union[Sequence[float], Sequence[str], AbstractSet[float], AbstractSet[str]]
Value = Union[bool, int, float, str, Items, None]

MAX_NAME_BYTES = 256
MAX_STATE_BYTES = 16 << 10
MAX_LIST_BYTES = 128 << 10
# A node measures a state in binary, where a short number can take this much more.
_FIELD_OVERHEAD = 8

_encoder = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def to_json(value: object) -> bytes:
    """Raises ValueError for a float that is not finite, or a lone surrogate."""
    return _encoder.encode(value).encode()


def check_name(name: str) -> None:
    if not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
        raise ValueError(f"a process name must have 1 to {MAX_NAME_BYTES} bytes")


def _check_int(name: str, value: int) -> None:
    if not -(1 << 63) <= value < 1 << 63:
        raise ValueError(f"state field {name!r} does not fit 64 bits: send it as a str")


def _list_bytes(name: str, items: Sequence[Any]) -> int:
    """Checks a list, and returns no less than a node will measure for its items."""
    kinds = set(map(type, items))
    if all(issubclass(kind, str) for kind in kinds):
        text = len("".join(items).encode())
        return text + text // 128 + len(items)
    if bool in kinds or not all(issubclass(kind, (int, float)) for kind in kinds):
        raise TypeError(
            f"state field {name!r} is a list, which must hold only numbers or only str"
        )
    whole = [item for item in items if isinstance(item, int)]
    for item in whole:
        _check_int(name, item)
    if len(whole) == len(items):
        return sum(item.bit_length() // 7 + 1 for item in whole)
    if any(float(item) != item for item in whole):
        raise ValueError(f"state field {name!r} mixes floats with too large an int")
    return 8 * len(items)


def encode_state(state: Mapping[str, Value]) -> bytes:
    lists: dict[str, Sequence[Any]] = {}
    for name, value in state.items():
        if not isinstance(name, str):
            raise TypeError(f"state field {name!r} must be named by a str")
        if isinstance(value, int):
            _check_int(name, value)
        elif isinstance(value, (list, tuple)):
            lists[name] = value
        elif isinstance(value, AbstractSet):
            # A steady order keeps the stored differences small.
            lists[name] = sorted(value)
        elif not (value is None or isinstance(value, (float, str))):
            raise TypeError(
                f"state field {name!r} is a {type(value).__name__}, but a state holds"
                " only bool, int, float, str, None, and lists, tuples and sets"
            )
    text = to_json({**state, **dict.fromkeys(lists)})
    size = len(text) + _FIELD_OVERHEAD * len(state)
    if size > MAX_STATE_BYTES:
        raise ValueError(f"state takes {size} bytes; the limit is {MAX_STATE_BYTES}")
    size = sum(_FIELD_OVERHEAD + _list_bytes(*field) for field in lists.items())
    if size > MAX_LIST_BYTES:
        raise ValueError(f"lists take {size} bytes; the limit is {MAX_LIST_BYTES}")
    return to_json({**state, **lists}) if lists else text
