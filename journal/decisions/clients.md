# The Python client, the etcd example, and a new user's first hour

## Python speaks HTTP, not the SDK's protocol

The binary protocol would give Python measured clock bounds, but it would mean a second frame encoder and a second copy of the bound
arithmetic, where a mistake gives a false `proven`. HTTP needs only the standard library, and the node checks every line. The binary
form was not built. The price is that Python's verdicts rest on the declared epsilon unless chrony gives bounds.
One run on a busy machine: 50,000 `set` calls took 8.6 µs each, and all were saved 0.44 s after the first.

- Stamps do share the Go SDK's bytes, since otherwise a program in both languages could not pass them.
- Every event carries an `offset`, where Go renews one every 250 ms. That costs some bytes, and needs no allowance for the future.
- A step is found by reading the wall clock between two monotonic readings. Losing the interpreter's lock there widens the
  bracket, and so cannot look like a step.
- No heartbeats are made during an outage. They would fill the buffer and turn an idle process's state into a gap.
- The first failover test killed and then froze each node in turn, and passed in 0.96 s, which is less than the client's timeout.
  The client had always just left the node that was frozen. It now freezes all three in a second pass, and takes 6 to 8 s.

## etcd handovers carry a stamp

A handover can be quicker than epsilon, so a clean one would be `possible` whenever the measured bounds were too wide to refute it. A
holder therefore leaves a stamp in etcd before it releases. Each has a key of its own: with one shared key, a holder that woke from
a freeze could overwrite a newer stamp. Workers hold the lock until told to release it, so the freeze cannot miss the hold.

## What trying it as a new user found

| Found | Outcome |
|---|---|
| A topology row that began with `#N/A` was dropped as a comment, and `1.01E+02` became a name | Refused, with the cause |
| A tab or a no-break space in a rules file gave YAML's own obscure message | The cause is named |
| `explain` said of an unsynchronised chrony that the other clock might be 320,255 hours ahead | It names the process that has no bounds |
| `explain` gave "no such key" without saying whose state lacked it | It names the process and the event |
| `pip install` needs a package index for its build backend | The docs give `PYTHONPATH` as the way without one |
