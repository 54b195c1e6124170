# A lead that had gone still excused partners

An independent test of the clocks began one plain sender 300 ms fast and slewed it right. Its partner then became 400 ms fast, and states that lay
300 ms apart were `proven`.

A partner was allowed twice the best lead that a sender had ever had. It is now allowed twice the lead that still stands. Within that allowance, a proof by epsilon must
also clear the difference between the two leads (`Start.Precedes` in `track/gate.go`), which the shortcut for crowds uses too.

`TestOnlyALeadThatStandsExcusesAPartner` shows it. The cost falls on plain senders at a cluster whose time is over epsilon slow. If one's path slows for good by
over half of that error, its pairs are `uncertain`, since a clock that was set right beside one that was not looks the same. When such a cluster is set right, they are in doubt for
eight frames of the slower sender.
