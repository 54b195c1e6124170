# A step that a wide epsilon allowed was forgotten

An independent test of the clocks had a client 8 ms away step by 9 ms under an epsilon of 25 ms, which was then lowered to 5 ms. True violations were `clear`.

The next measurement acquitted the step, though it was too wide to show it. Such steps now stay in a sum (`track/unshown.go`) that is set against
the epsilon in force, as in [the bug of small steps](small-steps-add-up.md).

`TestStepsAddUpWhileMeasurementsAreTooWideToShowThem` shows it.
