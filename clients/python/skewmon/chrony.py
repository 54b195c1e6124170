"""Reads the error bounds of the system clock from chrony.

skewmon.Process("db-1", offsets=skewmon.chrony.offset)
"""

from __future__ import annotations

import math
import re
import subprocess

from ._errors import Error

# The ID that chrony shows while it serves its own free-running clock.
_LOCAL_REFERENCE = "7F7F0101"
# The least at which a server customarily offers its free-running clock. Its clients
# show nothing else of that, and paths from real sources are shorter.
_LOCAL_STRATUM = 8
_SYNCHRONISED = ("Normal", "Insert second", "Delete second")
# The last two are what the dispersion grows by in the 1.5 s that a reading is used for.
_SHARES = (
    ("System time", "seconds", 1),
    ("Root dispersion", "seconds", 1),
    ("Root delay", "seconds", 0.5),
    ("Skew", "ppm", 1.5e-6),
    ("Residual freq", "ppm", 1.5e-6),
)


def offset() -> tuple[int, int] | None:
    """Runs `chronyc tracking`, and returns what parse makes of it."""
    command = ["chronyc", "-n", "tracking"]
    try:
        done = subprocess.run(
            command, capture_output=True, text=True, timeout=5, check=False
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise Error(f"chronyc tracking: {error}") from error
    if done.returncode != 0:
        raise Error(f"chronyc tracking: {(done.stdout + done.stderr).strip()!r}")
    return parse(done.stdout)


def parse(tracking: str) -> tuple[int, int] | None:
    """Bounds the clock minus true time, in ns, from what `chronyc tracking` printed.

    An unsynchronised chrony shows an offset of zero, which says nothing: the
    result is then None.
    """
    rows = (line.partition(":") for line in tracking.splitlines())
    values = {name.strip(): value.strip() for name, _, value in rows}
    seconds = 0.0
    for name, unit, share in _SHARES:
        number = re.match(rf"[-+]?(\d+\.\d+) {unit}", values.get(name, ""))
        if number is None:
            raise ValueError(f"chronyc tracking gave no {unit} for its {name}")
        seconds += float(number[1]) * share
    if (
        values.get("Leap status") not in _SYNCHRONISED
        or not values.get("Stratum", "").isdecimal()
        or not 0 < int(values["Stratum"]) <= _LOCAL_STRATUM
        or values.get("Reference ID", "").startswith(_LOCAL_REFERENCE)
    ):
        return None
    bound = math.ceil(seconds * 1e9)
    return -bound, bound
