"""Does what ticker.go does, as the process "python"."""

import signal
import time

import skewmon

signals: list[int] = []
signal.signal(signal.SIGINT, lambda number, _: signals.append(number))
p, n = skewmon.Process("python"), 0
while not signals:
    p.set(n=n)
    n += 1
    time.sleep(0.02)
p.close(timeout=None)
print(n)
