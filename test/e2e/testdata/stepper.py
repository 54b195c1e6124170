"""Two processes, one of whose clocks steps ahead and back. Only channel 9 is shared."""

import time

import skewmon

ahead = 0

a = skewmon.Process("a", clock=lambda: time.time_ns() + ahead)
b = skewmon.Process("b")


def hold(first: int, second: int, seconds: float) -> None:
    a.set(channel=first)
    b.set(channel=second)
    time.sleep(seconds)
    a.flush()
    b.flush()


hold(1, 2, 0.1)
ahead = 400_000_000
hold(1, 2, 0.5)
hold(7, 2, 0.2)
hold(1, 2, 0.1)
hold(1, 7, 0.3)
ahead = 0
hold(1, 2, 0.6)
hold(9, 9, 0.3)
a.close()
b.close()
