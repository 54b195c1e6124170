# Two live holders of one name

## The problem

A new incarnation seals the old one. If the old process lived on, its events were refused, it fell quiet, and the monitor judged the new one alone.
An old `db-1` led beside `db-2` for 2 s, all of it `clear`, and `status` showed nothing.

The judge's part is small: `Contest` turns clear time into a gap. The hard part is to know that the old process lives, since the frames of one that
has crashed can also arrive after its successor's.

## Options

Only the chosen ones were built. The rest were set aside on the reasons given.

| Sign of life | Why, or why not |
|---|---|
| Any refused frame of an older incarnation | Every crash with a quick restart would cause doubt. |
| A refused frame dated after the successor's first event | It trusts two clocks just where one is often wrong: a restart with the clock set back. And most frames do not decode on their own. |
| A second refusal, some time after the first | The time must outlast a queue or a proxy, and until then the answer is wrong. **Chosen for plain HTTP senders**, which tell us nothing else, at 0.5 s. |
| The process says so, after it has read the refusal | Nothing in flight can say that, so there is no wait. **Chosen for the SDK and Python.** |
| Let the old process take the name back | The two would seal each other for ever. |

A sign lasts 2 s and is renewed through the log every half second, so a process that exits needs to say nothing. A plain sender's sign lasts twice the time
between its requests, since it may send only now and then. At first all signs did, which would have made a second takeover 20 s after the first cost 40 s of doubt.

The 2 s were first counted only in the events' time. With all nodes down for 2 s, they ran out inside the backlog, and 1 s was `clear` over a real double leader.
They now also count in the shard's own time, which stops in an outage, and every frame that is saved meanwhile is covered.

## Before the first sign

The old process learns of the takeover only from a refusal. With Python's 50 ms heartbeat, on a loaded machine, 63 ms after the takeover were still `clear` in one run.
Doubting that time after every restart would be needless after nearly all. So the new incarnation's events *wait* for 0.5 s, as coarse frames do, and a sign that comes by then counts from its first event.
A holder that lives has just sent something, so a restart after a longer silence, or after `last`, does not wait.

## What is left

No wait is enough for a process that is frozen or cut off, and this one is too short for a plain sender or a rare heartbeat.

Two plain senders that share an incarnation get `conflict`, and cause no doubt: that refusal is also what a wrong file gets when it is sent twice.
