# A handover took one violation of a group for another, and one for two

Found by a tester's record of a rolling upgrade on three shards, which is checked against true time, once [the holes](handover-leaves-hole.md) were mended. None had a row.

A group's violation has many witnesses, so the fence matched them by time: within an epsilon of a saved violation, and one for each.

| What the record showed | Cause | Fix |
|---|---|---|
| **A true violation of a count, 22 ms long, was never reported.** It lay in the old judge's `gap` for a late member. The run had three such. | It began 1.4 ms after a saved one ended, and so passed for that. | A witness must share time with the saved violation. Only one that still stands has an epsilon of slack. |
| **Another, of 92 ms, was never reported,** in 1 of the next 12 runs | It began at the very date of a saved near miss. | Nor may a witness outlast the saved violation, and those that follow it at once, by over epsilon. |
| A count's witness came again under `via/handover-N`, as `possible`, up to 10 times in a run | The new judge cites more witnesses of one violation, since it proves fewer. The first had used the saved one up. | A group's saved violation covers all witnesses in its time, until the new judge has passed the saved verdicts. |
| A sum's witness came again, in 1 of the next 4 runs | It stood at the checkpoint. The new judge cited another first, which used it up, and then that one. This was inferred from the record, and shown on the fence alone. | Only its own witness uses a saved violation up. |
| A standing violation was ended at the handover, and reported again | The new judge had broken its group off 5 s earlier, for a member's restart, where the old one had not. The fence moved that end up to the handover. | Such an end is dropped. `Settle` already ends a group that the new judge no longer has. |
| A pair's stretch under `for` came twice, and its report gave a least above its most | The two judges cited different intervals of its first moment, and pairs were matched only by those. | A stretch is matched by time too. |

**The price.** A violation that is shorter than the judges' dates differ, and that they cite differently, may be reported twice. Both witnesses are true, and a loss is the worse fault.

**Left as it is.** After the handover, a count may cite a saved witness again when that takes over from another. It is then the group's true witness, under its own name.

**Why no test had shown them.** The takeover stories had exact clocks, and changes that are many epsilons apart, "so that both judges order them alike". `verify` does not look for repeats of counts under late names.
`TestOnlyNewsPassesTheFence` now has each case.
