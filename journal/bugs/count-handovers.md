# Fixed: three wrong answers at a count's handover

A tester showed them, at 29ccf4dc. The search and the Tracker each decide whether a count held through a handover. They were not merged: each lacked one thing.

| Fault | Fix | Test |
|---|---|---|
| Stamps proved an overlap that the labels crossed, and the 3.5 ms between were `clear`. | When a violation ends, the search adds what its closing event had heard of. If that suffices, the time is `uncertain`. | `TestAHandoverThatAMessageShowsUnbrokenIsNotClear` |
| With a dead member, that time was a doubt, which ended the stretch. | Only skew ends a count's stretch from outside. The sweep gives unknown states no weight anyway. | `TestADeadMemberBreaksNoStretchAtAHandover` |
| A break of 15 ms on exact clocks was joined, if two members stopped together and started together. Each end may have held, by the other member. | Some rise must be able to precede some fall. | `TestABreakThatClocksShowPartsACountsStretches` |

The first follows relays too, and waits up to 5 s for one. A crossed handover still starts a proof again.
