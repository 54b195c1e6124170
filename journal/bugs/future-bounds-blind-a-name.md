# One posted event hid a name's violations until 2116

A tester posted an event with a `time` in 2116 and a `measured` field, as exports have. The real process of that name then saved its events, but none of its violations was reported, even after `retire`.

**Cause.** Bounds say more than an arrival, so the judge compares a measured frame with no arrival. It believed that the event happened in 2116. The next incarnation thus overlapped it, and all the time between was contested.

**Fix.** A node drops posted bounds that date their event over a second after its own time. True bounds rest on the event's first arrival, and cannot do that. The event is saved as an unmeasured one from the future, which was doubted already. A refusal was weighed, but would stop the replay of an export from a cluster whose time was fast.

**Test.** `TestPostedBoundsThatDateAnEventInTheFutureAreDropped`.

**Cost.** Such an export loses its bounds for as long as it is ahead. Events that bring no bounds, as on the main path, pay one comparison.
