# Last events filled all disks, with no refusal

A tester found it, at 29ccf4dc. 700 listed processes each sent 100 states of 1 KB, to volumes of 64 MiB. The disks filled, and events, reads and `retire` got 503.

**Cause.** Last events are charged against only half of the limit, so the shard refused nobody before its ceiling. There it kept trying to expire. That copies a step's last events forward before the step is freed, and a step was larger than the reserve.

**Fix.** Every byte counts towards nine tenths of the ceiling. An expiry rests after copying a 64th of it, so that a checkpoint can free the originals, and does not begin if its copies cannot fit.
What is on its way to the log is bounded by the room that is left, since the shard refuses only once it has applied what fills it.

`TestLastEventsFillNoDisk` shows it. In the tester's case, process 564 now gets 429, and reads and `retire` work.

**Cost.** Refusals begin a tenth sooner. A shard that is mostly last events takes new ones slowly, since it copies them all to free each step.

**What remains.** If the present processes' last events do not fit, everyone is refused until some are retired or there is more room. Those hold states that rules may yet cite.
