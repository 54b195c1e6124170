# A well-measured clock's small steps never added up

The oracle found this by drawing faults independently: a clock on a quick path steps three times by 4 ms, and its partner is 40 ms away. Their time stayed `clear`, where one step of 12 ms gave `uncertain`.

[The sum of small steps](small-steps-add-up.md) was dropped by any measurement narrow enough to show it, on the ground that the measurement then speaks for itself.
It does so only against a partner that is measured as well. This one's range allowed for the clock's new place.

The sum now stands until the clock is back, or a narrow measurement puts it at the cluster's time. Two clocks whose bounds confirm epsilon are judged as before.
`TestAFineClocksSmallStepsAddUpAgainstAPartnerThatIsMeasuredRoughly` shows it.

The cost: if the cluster's time is wrong, a clock that is set right in small steps is in doubt against roughly measured partners.
