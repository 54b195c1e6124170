"""Reports one state as the process "a", and ends once it has a new incarnation."""

import time

import skewmon

p = skewmon.Process("a")
p.set(channel=7)
p.flush(timeout=None)
first = p.status().incarnation
print("saved", flush=True)
while p.status().incarnation == first:
    time.sleep(0.01)
p.close(timeout=None)
