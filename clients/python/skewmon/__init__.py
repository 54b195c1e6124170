"""Reports a program's state to a skewmon cluster.

For example:

    with skewmon.Process("db-1") as p:
        p.set(role="leader", term=7)  # the whole state, each time it changes
        data = p.stamp().to_bytes()  # send this with a message
        p.receive(skewmon.Stamp.from_bytes(data))  # at the receiver
        p.flush()  # wait until all of that is saved
"""

from . import chrony
from ._clock import OffsetSource
from ._errors import (
    ClosedError,
    Error,
    NotSavedError,
    OverloadedError,
    SealedError,
    SupersededError,
)
from ._process import Process, Status
from ._stamp import Stamp
from ._state import Value

__all__ = [
    "ClosedError",
    "Error",
    "NotSavedError",
    "OffsetSource",
    "OverloadedError",
    "Process",
    "SealedError",
    "Stamp",
    "Status",
    "SupersededError",
    "Value",
    "chrony",
]
