# Small, slow steps never added up on a slow path

An independent test of the clocks had a client 10 ms away step by 0.9 ms every 10 s. At twice epsilon, true violations were still `clear`.

Each step was acquitted because the clock was near its usual place, and that place then followed it. The steps now also go into a sum (`track/unshown.go`), with the place from before them. It
is dropped by a measurement that is narrow enough to show it, and lowered by one whose outer end shows that less of it stands. A delay moves that end the other way, so it cannot acquit.

Holding the usual place still while steps are outstanding was considered. One tiny step would then have stopped it from following the cluster's drift for good.
A first version lowered the sum only once it had passed epsilon, and never moved its starting place. Random traces of good clocks that undo their drift by steps showed doubt on jittery paths, and for good after
a change of path. The sum is now lowered by every measurement, and starts from a new place after 16 that the steps cannot explain.

`TestStepsAddUpWhileMeasurementsAreTooWideToShowThem` shows it, and `TestStepsThatOnlyUndoDriftDoNotAddUpOnASlowPath` guards the other side. The cost: on a path that is slower than epsilon, a good
clock is in doubt if its steps add up to epsilon and the cluster's time drifts away from it by as much. That leaves the same measurements.
