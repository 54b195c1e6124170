# A restart of the good process ended the doubt about its partner

An independent test of the clocks had one clock measured 20 ms slow. Its partner's path slowed, and the partner then restarted. From there on true violations were `clear`.

The doubt lay only in the two clocks' places, and a restart forgot the place of a clock that was not faulty itself. The place is now inherited. It can accuse
a partner, but does not make the clock `sharp`, since the new incarnation may run elsewhere. The first measurement that is as narrow, or that contradicts it, replaces it.

`TestARestartOfTheGoodClockEndsNoDoubtAboutItsPartner` shows it. No cost is known.
