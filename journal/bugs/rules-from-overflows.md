# A change of rules that was dated in 9999 applied at once

A tester found it at 29ccf4dc. The date overflowed 64 bits of nanoseconds, and became one in 1815. Such a time is now refused, which costs nothing.
The other parser of times, that of events and ranges, checked this already.

`TestATimeThatNanosecondsCannotHoldIsRefused` shows it.
