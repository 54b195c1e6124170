"""Stamps, in the same text and bytes as the Go SDK's, so that the two can exchange them."""

from __future__ import annotations

import io
import re
from dataclasses import dataclass
from urllib.parse import quote, unquote

from ._state import check_name

MAX_TIME = (1 << 62) - 1

_VERSION = 1
# Asks a Go receiver to record the time and HLC, and not only the seq.
_RECORD_WHOLE = 2
_TEXT = re.compile(
    r"((?:[\w.~!*'()/-]|%[0-9A-Fa-f]{2}){1,256})" + r":(\d{1,20})" * 5, re.ASCII
)


@dataclass(frozen=True)
class Stamp:
    """Travels with a message, and names the sender's last event before it left."""

    process: str
    incarnation: int
    seq: int
    time: int
    hlc: tuple[int, int]

    def __post_init__(self) -> None:
        # A stamp out of range would make the receiver's own events unacceptable.
        check_name(self.process)
        # JSON has no tuples.
        object.__setattr__(self, "hlc", tuple(self.hlc))
        numbers = self.incarnation, self.seq, self.time, *self.hlc
        if [type(n) for n in numbers] != [int] * 5:
            raise ValueError("a stamp's numbers are ints, and its hlc has two")
        if not (
            1 <= self.incarnation < 1 << 64
            and 1 <= self.seq <= MAX_TIME
            and all(0 <= n <= MAX_TIME for n in (self.time, *self.hlc))
        ):
            raise ValueError("a number in the stamp is out of range")

    def to_text(self) -> str:
        """Returns the form that is safe in a header, and that every client reads."""
        numbers = self.incarnation, self.seq, self.time, *self.hlc
        return ":".join([quote(self.process, safe=""), *map(str, numbers)])

    @classmethod
    def from_text(cls, text: str) -> Stamp:
        """Raises ValueError unless text is exactly one stamp."""
        match = _TEXT.fullmatch(text)
        if not match:
            raise ValueError(
                "a stamp as text is PROCESS:INCARNATION:SEQ:TIME:L:C,"
                " with the process percent-encoded"
            )
        incarnation, seq, time, logical, count = map(int, match.groups()[1:])
        name = unquote(match[1], errors="strict")
        return cls(name, incarnation, seq, time, (logical, count))

    def to_bytes(self) -> bytes:
        name = self.process.encode()
        lead = self.hlc[0] - self.time
        numbers = self.incarnation, self.seq, self.hlc[1], _zig(self.time), _zig(lead)
        head = bytes([_VERSION, _RECORD_WHOLE]) + _varint(len(name)) + name
        return head + b"".join(map(_varint, numbers))

    @classmethod
    def from_bytes(cls, data: bytes) -> Stamp:
        """Raises ValueError unless data is exactly one stamp."""
        source = io.BytesIO(data)
        if source.read(2)[:1] != bytes([_VERSION]):
            raise ValueError("not a stamp, or one of an unknown version")
        name = source.read(min(_read_varint(source), len(data))).decode()
        incarnation, seq, count, time, lead = (_read_varint(source) for _ in range(5))
        if source.read(1):
            raise ValueError("the stamp has bytes after its end")
        time = _zag(time)
        return cls(name, incarnation, seq, time, (time + _zag(lead), count))


def _zig(n: int) -> int:
    return (n << 1) ^ (n >> 63)


def _zag(n: int) -> int:
    return (n >> 1) ^ -(n & 1)


def _varint(n: int) -> bytes:
    out = bytearray()
    while n > 0x7F:
        out.append(n & 0x7F | 0x80)
        n >>= 7
    return bytes([*out, n])


def _read_varint(source: io.BytesIO) -> int:
    n = 0
    for shift in range(0, 64, 7):
        byte = source.read(1)
        if not byte:
            raise ValueError("the stamp is cut short")
        n |= (byte[0] & 0x7F) << shift
        if byte[0] < 0x80:
            return n
    raise ValueError("a number in the stamp is too long")
