// Takes a lock when it is asked over HTTP, gives it up, and lends it to the next
// holder before it answers. It uses no client: only what docs/events.md says.
import { once } from "node:events";
import { createServer } from "node:http";

const [cluster, next] = process.argv.slice(2);
const name = "node (1)";
const origin = BigInt(Math.round(performance.timeOrigin * 1e3)) * 1000n;
const unsent = [];
let seq = 0;
let time = 0n;
let [l, c] = [0n, 0n];

function record(fields, stamp) {
  if (stamp) {
    const [theirL, theirC] = stamp.split(":").slice(4).map(BigInt);
    if (theirL > l || (theirL === l && theirC > c)) [l, c] = [theirL, theirC];
  }
  time = origin + BigInt(Math.round(performance.now() * 1e6));
  [l, c] = time > l ? [time, 0n] : [l, c + 1n];
  const event = { process: name, seq: ++seq, time: `${time}`, hlc: [`${l}`, `${c}`], received: stamp && [stamp] };
  unsent.push(JSON.stringify({ ...event, ...fields }) + "\n");
}

const header = () => ({ "Skewmon-Stamp": [encodeURIComponent(name), 1, seq, time, l, c].join(":") });

async function send() {
  const count = unsent.length;
  const answer = await fetch(`http://${cluster}/v1/events`, { method: "POST", body: unsent.join("") });
  const text = await answer.text();
  if (answer.ok) unsent.splice(0, count);
  else if (answer.status !== 429 && answer.status !== 503) throw new Error(text);
}

const server = createServer(async (request, response) => {
  record({ state: { holds: true } }, request.headers["skewmon-stamp"]);
  record({ state: { holds: false } });
  const answer = await fetch(next + request.url, { headers: header() });
  record({}, answer.headers.get("skewmon-stamp"));
  response.writeHead(204, header()).end();
});

record({ state: { holds: false } });
await send();
await once(server.listen(0, "127.0.0.1"), "listening");
console.log(server.address().port);
process.stdin.resume().on("end", () => record({ last: true }));
while (!process.stdin.readableEnded || unsent.length > 0) {
  await new Promise((resolve) => setTimeout(resolve, 20));
  await send();
}
process.exit();
