"""Three processes pass leadership round a ring, and skewmon checks that one leads.

pip install ./clients/python
skewmon up --rules examples/python/rules.yaml --data ./skewmon-data
python examples/python/leaders.py --bug
skewmon watch
"""

from __future__ import annotations

import argparse
import multiprocessing
import time

import skewmon

NAMES = ["db-1", "db-2", "db-3"]
TERM = 0.1


def serve(
    name: str,
    inbox: multiprocessing.Queue[bytes],
    successor: multiprocessing.Queue[bytes],
    rounds: int,
    bug: bool,
) -> None:
    with skewmon.Process(name) as monitor:
        monitor.set(role="follower")
        for _ in range(rounds):
            if handover := inbox.get():
                monitor.receive(skewmon.Stamp.from_bytes(handover))
            monitor.set(role="leader")
            print(f"{name} leads\n", end="", flush=True)
            time.sleep(TERM)
            if bug:
                successor.put(monitor.stamp().to_bytes())
                time.sleep(TERM / 2)
                monitor.set(role="follower")
            else:
                # The stamp shows that this came first, however quick the handover.
                monitor.set(role="follower")
                successor.put(monitor.stamp().to_bytes())


def main() -> int:
    parser = argparse.ArgumentParser(description="Passes leadership round a ring.")
    parser.add_argument("--bug", action="store_true", help="hand over, then step down")
    parser.add_argument("--rounds", type=int, default=5)
    args = parser.parse_args()

    inboxes: list[multiprocessing.Queue[bytes]] = [
        multiprocessing.Queue() for _ in NAMES
    ]
    processes = [
        multiprocessing.Process(target=serve, args=(*ends, args.rounds, args.bug))
        for ends in zip(NAMES, inboxes, inboxes[1:] + inboxes[:1])
    ]
    for process in processes:
        process.start()
    inboxes[0].put(b"")  # The first leader follows nobody.
    for process in processes:
        process.join()
    return any(process.exitcode for process in processes)


if __name__ == "__main__":
    raise SystemExit(main())
