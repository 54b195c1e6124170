"""Reports one state as "a", and ends after a new incarnation and its input."""

import sys
import time

import skewmon

p = skewmon.Process("a")
p.set(channel=7)
p.flush(timeout=None)
first = p.status().incarnation
print("saved", flush=True)
while p.status().incarnation == first:
    time.sleep(0.01)
sys.stdin.read()
p.close(timeout=None)
