"""Reports n = 0, 1, 2… as the process "counter", until its input ends.

The first line of input is a stamp in hex, which it receives, and answers with its
own. It answers each later line with n, once that is saved.
"""

import select
import sys

import skewmon

p = skewmon.Process("counter")
p.receive(skewmon.Stamp.from_bytes(bytes.fromhex(input())))
p.set(n=(n := 0))
print(p.stamp().to_bytes().hex(), flush=True)
while True:
    p.set(n=(n := n + 1))
    if select.select([sys.stdin], [], [], 0.001)[0]:
        if not sys.stdin.readline():
            break
        p.flush(timeout=None)
        print(n, flush=True)
p.close(timeout=None)
print(n)
