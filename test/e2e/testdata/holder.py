"""Takes a lock when it is asked over HTTP, and gives it up before it answers.

After /keep it goes on holding it.
"""

import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import skewmon

HEADER = "Skewmon-Stamp"
process = skewmon.Process("python: ü")


class Holder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        process.receive(skewmon.Stamp.from_text(self.headers[HEADER]))
        process.set(holds=True)
        if self.path != "/keep":
            process.set(holds=False)
        self.send_response_only(204)
        self.send_header(HEADER, process.stamp().to_text())
        self.end_headers()


process.set(holds=False)
process.flush()
server = HTTPServer(("127.0.0.1", 0), Holder)
threading.Thread(target=server.serve_forever, daemon=True).start()
print(server.server_port, flush=True)
sys.stdin.read()
process.close(timeout=60)
