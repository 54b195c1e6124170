# Fixed: a slow chain ended the doubt of an early one

The stories against true time found it, and then left such chains out. With them, 19 of 1,500 seeds had a false `clear` or a false alarm.

**Cause.** Any later chain that was not early ended the dispute, even one that had lain in a relay for seconds.

**Fix.** A search adds up how long a chain lay in each relay, by the relay's own clock less its known moves, and counts its hops. A chain answers only if it is not early without those waits. If it has more hops than the shortest early one, it must also seem to have spent under epsilon on the way. Waits begin no dispute, and on good clocks no wait makes a chain early.

| Tried | Seeds that fail |
|---|---|
| An answer must be timely without its waits | 2 of 1,500 |
| And an early chain's waits add to what moves must explain | 6 of 8,000 |
| And more hops are no answer, unless they are quick | 0 of 8,000 |

**Cost.** A search does a few more sums for each receipt, and a checkpoint has two more numbers for each dispute. An unmeasured clock that is slewed right stays in doubt if only longer and slow chains reach it afterwards.

**What is left.** A message, or a chain of no more hops, whose time in the network exceeds the skew still ends the doubt of unmeasured clocks. So does a longer chain whose time there equals the skew. A clock that was slewed right leaves the same events.

`TestOnlyAChainThatIsNoSlowerEndsTheDoubtOfAnEarlyOne` and `TestVerdictsOnBadClocksAgreeWithTrueTime` show it.

**Second opinion.** What is left is a limit: the clock that was set right is owed its violations, and the other is owed doubt. Where frames have times of arrival, the twin also needs a path that changed by as much.
To trust is the unsafe side of that choice. The safe side would keep such a pair in doubt for good.

## What a tester found in that fix

| Fault | Cause | Now |
|---|---|---|
| With the relay in another shard, or posting late, 4 to 8 of 8 pairs were `clear` for good | The relay's last saved event stood in for its sending, so a wait of 2,000 ms counted as 644. | Such a route answers nothing, and is followed again when the sending is saved. |
| A backtest, an export or a shard that began to copy the receiver took a chain of more hops for an answer | They were given the early chain without its route. | They get its hops, up to seven, and its waits as part of its lead. |

To take the wait from the stamp's own reading would miss a step of the relay, and the Go SDK's stamps have none.
**Cost.** A chain whose relay never saves its sending ends no doubt. The next one does.
See `TestAChainAnswersOnlyOnceItsRelaysSendingShowsHowLongItWaited` and `TestAJudgeThatJoinsLateKnowsTheHopsOfAnEarlyChain`.
