# Skew is kept with the predicate

**The problem.** Skew is a fact about two clocks, but it was remembered only as each clock's place against the cluster's time. Two bugs came of that, each with a false `clear`:
a path that [slowed gradually](../bugs/gradual-slowing-ends-doubt.md) blurred a place, and [nodes that drifted](../bugs/drifting-nodes-slow-path.md) moved one place while a slow path hid the other.
Three earlier fixes had tried to keep the places right, and each left a case open.

**The design.** A pair keeps the range that showed the skew, and the narrowest width that has (`track.Shown`). That only adds doubt to the beliefs' own. It ends with:

- a measurement that is about as narrow, and shows no skew;
- a range that rules the kept one out;
- moves of either clock that undo it, once the beliefs agree too.

A move counts if it is a step, or quicker than 1,000 ppm. A slower one of the better measured clock counts only as far as the other's bears it out, since it may be the nodes' drift.

| Predicate | How it keeps it |
|---|---|
| A pair | It looks at each event of a skew window. A later version of its rule inherits it. |
| An `all` rule | Skylines do not say whose clocks they sum up. In a window each member is compared with the two furthest, at most every 0.2 ms times their number. |
| A large group | A pair in doubt is raised already, and is not dissolved. |
| One that begins later | A clock that was finely measured far out, and coarsely since, says when that was. The pair reads its two events of that time. If they are not kept, the partner is taken to have been as near to the cluster's time as it ever was. |

**Cost.** In three alternate runs of `BenchmarkTowers` on a busy machine, `tidewell` took 248 to 358 ns an interval before and 182 to 296 after, and `network` 388 to 532 and 394 to 624. That is within the noise. In `skewed`, where most pairs are in doubt, keeping the skew is 0.8% of the profile.

## Options

| Option | Result |
|---|---|
| Keep only the width, and drop it at any step | Both false `clear`s went, for pairs. Two tests then had needless doubt after a clock was put right. An unrelated step would also have ended the doubt. |
| Count only moves towards the cluster's time | Not built. Nodes that drift towards a bad clock look just like that. It is used for a rule that begins later, which does not know how quick a move was. |
| Take a clock's place as its belief gives it | A path that slowed one way was `clear`: the blurred place, counted by its middle, passed for a move. |
| Begin again from each place that has blurred | The oracle found needless doubt in 1 of 200 runs on a slow network: a slew was lost in the blurring. The narrowest place is now kept, and moved by what both ends show. |
| Let a group take up any skew that two members' ranges show | `TestABoundThatOpensNoWindowCutsNoIntervalOfAGroup` failed. A group only keeps what began a window. |
| Keep it in the track, for all predicates | Not built. Predicates run side by side, and each changes only itself. |

## What could not be deleted

The hope was that the beliefs could then be simpler. Each part was switched off alone, and the tests of measured clocks were run.

| Without | What fails |
|---|---|
| `accountsFor` | Nothing that existed. But a rule that begins later calls a clock `clear` that was 6 ms fast before its path slowed. That is now tested. |
| Following drift (`drift.go`) | Good clocks are doubted on any slowed path under drifting nodes, and a step that undoes a drift ends no doubt: 2 tests. |
| `slower.go` | A fault never ends on a slowed path while the cluster's time is off: 2 tests. |

The last two end doubt, which kept skew never does.

**Found later.** [A new rule could trust skew](../bugs/new-rule-trusts-skew.md) that a running one doubted.

## An independent test

**On real nodes,** 24 skewed pairs stayed `uncertain` for all of 16 s, through a split, a move of the new shard to three new nodes, a `kill -9` and a change of rules. Twelve good pairs stayed `clear`.
New rules across the shards doubted the clocks whose paths had slowed both ways, on one shard and on two.

**Instructions,** by cachegrind, for one more pass over 0.3 s of `BenchmarkTowers`:

| Load | Third release | Then | Change |
|---|---|---|---|
| `tidewell` | 1,084M | 1,084M | None |
| `network` | 1,417M | 1,421M | 0.3% |
| `skewed` | 12,045M | 15,175M | 26% |

So the rise in `skewed` was real, but kept skew is under a tenth of it. The rest is the exact accounting of early messages, whose disputes are larger and stay open longer.
Each receipt copied all its process's open chains, which was 11% of the time, and unpacked its stamps again for each. Without those the rise is 14%.
In three runs side by side, an interval took 9.8 to 11.3 µs in the release, 12.1 to 14.2 before and 10.2 to 12.0 after.

**A doubt that came back.** In one run of `test/blackbox` (`-rate 500 -seed 3`), a rule's new version began while a partner's frames were carried, and two pairs were `uncertain` for 29 ms in all, on clocks that had been good for 32 s.
No skew was kept. A dispute that a later message had answered was recalled without asking whether measurements had ended it before the backlog, as an unanswered one does. It now asks.
`TestAPredicateThatBeginsInABacklogRevivesNoAnsweredDoubt` showed that for an `all` rule, and not for a pair, so it is only the likely cause of that run's doubt.
