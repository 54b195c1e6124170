# A client for controllers in C

## The problem

Tower controllers are written in C. A study that piped their events to `send` proved 0 of 252 real clashes, and raised 101,195 false alarms.
Its hand-written client, with measuring and stamps, proved 252 of 267. That took 7 to 9 µs and 336 bytes a change, and had no TLS, failover or bound on its buffer.

## The decision

`libskewmon` is the Go SDK, built as a C library. Measuring, resending, seals and failover have had many bugs, and now have one copy.

| Option | Why not |
|---|---|
| One C file that speaks HTTP, as the study proposed | 400 MB/s for 600 towers, and a third copy of that logic |
| One C file that speaks the SDK's protocol | The same, with the frames' encoder too |
| A local agent that C writes to | The agent's hop widens the clock's bounds, and it is one more program to run. |

The price is 6 MB, a few threads, a garbage collector, and no use after `fork`.

## What a C program would have met

| Trap | What the library does |
|---|---|
| A pointer that is used after `close` | A process is a number that is never given out twice. |
| A call in a forked child hangs, since Go's threads are gone | A C shim notes the fork, and refuses before Go is entered. |
| Go's threads start before `main`, with no signal blocked. A program that then blocks `SIGTERM` for `sigwait` is killed by it, with its last events unsaved. | Two constructors block all signals around Go's own. With that taken out, the test program dies. The archive holds one object, to fix the constructors' order. |
| The SDK remembers the names of fields, and C may reuse their memory | Names are copied. |
| A bad field leaves the old state standing, which could then be proven | The state becomes unknown, as in Go. |

## Speed

`benchmarks/c/run`: medians in ns, each with one reading of the clock. The two columns took turns, on a host that held the cores back for 6 to 81 s in all during each run.

| `skewmon_set` | Names through `unique.Make` | **The last name of each place, kept in the process** |
|---|---|---|
| 100,000 changes a second | 681, 692, 712 | 611, 641, 461 |
| 2,000 a second | 2,755, 2,735, 2,325 | 2,054, 2,314, 1,773 |

On a calmer host the first column gave 1,443 to 1,694 at 2,000 a second, and on another machine 842.

**The aim of 1 µs is met only in a busy loop.** I had expected the crossing from C to be the cost, but a whole `skewmon_stamp` takes 310 ns. At a tower's rate the same code takes three times as long, probably for cold caches.
One change in ten then begins a frame, which reads the steady clock by system calls and may wake the sender. I take that for the p99 of 23 to 53 µs, but did not trace it.
A ring in C that Go drains would hide both. It is not built: the reading of the clock, the HLC and the stamps would then have to be written in C too.

## Checks

Four C towers print the machine's clock around each change, while each node in turn is killed. In one run 1,091 clashes were certain by that record, and all were reported. Of 1,140 alarms 1,025 were proven, none falsely.

Not run: macOS, arm64, musl, and bindings from Java or Node.
