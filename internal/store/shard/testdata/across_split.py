"""Writes second/across-split.zip: python3 across_split.py SKEWMON, with the second release's binary.

It holds the folders of three nodes from before a split, and those of three that were added from after it.
Eight towers in a ring take a new channel together each second. The older folders have 4 events of each, and the newer 24.
The folders later-N are those of the first three from after the split.
"""

import json
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ORIGIN = 1_790_000_000 * 10**9
RULES = {
    "epsilon": "5ms",
    "topology": [[f"t{i}", f"t{(i + 1) % 8}"] for i in range(8)],
    "rules": [
        {"name": "shared", "over": "neighbours", "when": "a.channel == b.channel"}
    ],
}


def make(binary: str, work: Path) -> None:
    ports = [socket.create_server(("127.0.0.1", 0)) for _ in range(6)]
    addresses = [f"127.0.0.1:{port.getsockname()[1]}" for port in ports]
    for port in ports:
        port.close()
    (work / "rules.yaml").write_text(json.dumps(RULES))
    nodes: list[subprocess.Popen[bytes]] = []

    def start(count: int) -> None:
        for i in range(len(nodes), count):
            peers = ",".join(addresses[:count])
            flags = f"--listen {addresses[i]} --peers {peers} --data node-{i} --rules rules.yaml --disk 32MiB"
            nodes.append(subprocess.Popen([binary, "node", *flags.split()], cwd=work))
        time.sleep(5)

    def stop() -> None:
        for node in nodes:
            node.terminate()
        while nodes:
            nodes.pop().wait()

    def archive(*numbers: int, name: str = "node") -> None:
        stop()
        for i in numbers:
            shutil.copytree(work / f"node-{i}", work / "archive" / f"{name}-{i}")

    def command(*words: str, text: str = "") -> None:
        line = [binary, *words, "--cluster", addresses[0]]
        subprocess.run(line, input=text.encode(), check=True)
        time.sleep(3)

    def send(first: int, last: int) -> None:
        events = [
            {
                "process": f"t{i}",
                "seq": seq,
                "time": ORIGIN + seq * 10**9,
                "state": {"channel": seq},
            }
            for seq in range(first, last + 1)
            for i in range(8)
        ]
        command("send", "-", text="".join(json.dumps(e) + "\n" for e in events))

    try:
        start(3)
        send(1, 4)
        archive(0, 1, 2)
        start(3)
        send(5, 20)
        start(6)
        command("cluster", "add", *addresses[3:])
        send(21, 24)
        archive(3, 4, 5)
        archive(0, 1, 2, name="later")
    finally:
        stop()
    name = Path(__file__).parent / "second" / "across-split"
    shutil.make_archive(str(name), "zip", work / "archive")


with tempfile.TemporaryDirectory() as folder:
    make(str(Path(sys.argv[1]).resolve()), Path(folder))
