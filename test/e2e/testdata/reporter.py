"""Reports each line of its input as the state n, and prints what flush makes of it."""

import sys

import skewmon

with skewmon.Process(sys.argv[1]) as p:
    for line in sys.stdin:
        try:
            p.set(n=int(line))
            p.flush(None)
            print("flushed", line.strip(), flush=True)
        except skewmon.Error as error:
            print(repr(error), flush=True)
