# Slow clocks that kept sending files proved what never happened

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** Two clocks, 2.0 and 2.3 s slow, ran `send FILE` four times a second. All 6 pairs of states that lay 100 ms apart were proven, and none at 29ccf4dc.

**Cause.** [The fix for slow clocks](slow-clocks-pass-for-a-history.md) took every file for a history, and deleted the test of pace that had caught these senders.

**Fix.** Only the file that an incarnation begins with is a history. Its first request gives its greatest reading, by `sequel`. A later reading makes the process live for good.

| Weighed | Why not |
|---|---|
| Ask for a flag, or for `--seal` | A single recent trace would lose the proofs that released versions give it. |
| Have `send` mark only files that begin at `seq` 1 | A growing file that is sent again and again always does. |
| Bring back the test of pace | It gave false proofs for a second, and for good at over a minute. |

**Tests.** `TestASenderThatKeepsSendingFilesIsLive`. The file of `TestRecentEventsAreJudgedByEpsilonAloneOnlyFromAFile` now has the sequels that `send` gives. Without them it was this very bug.

**Cost.** A recent trace that is cut into several files keeps its proofs only in the first.

**What remains.** Right clocks whose trace is sent 2 s after its end, and clocks 2 s slow that send their first file at once, leave the same bytes at the same time.

**What failed.** `check` took the first file of an export by time for the incarnation's first, and 56 of 120 such exports gave false proofs. Their `doubt` now has `live`. See `TestAnExportAmidALiveSendersFilesIsNoHistory`.

**Second opinion.** Not a limit: the evidence is the same, but `possible` is true of both and still reports the violation, so the false proof is the price of a choice.

## A future reading in the first file

A tester of the fixes, at 9858b999, put one reading an hour ahead in each first file. That became the file's end, which no later reading passed, so 6 of 6 false proofs were back.

**Fix.** A file's end is capped by its arrival: one that goes further is no history. Merely cutting the end down to the arrival would leave false proofs for as long as the clocks are slow by.

**Test.** `TestAFutureReadingInTheFirstFileMakesNoHistoryOfLaterOnes`.

**Cost.** A recent trace with such a reading is judged as live throughout.

## A leap that stops short of the present

Another tester's clocks were 60 s slow, and one reading of each first file was 50 s ahead. That was before its arrival, so it became the file's end, and 6 of 6 false proofs were back.

**Fix.** A later request belongs to the file only if it tells of the same end. See `TestALeapInTheFirstFileMakesNoHistoryOfLaterOnes`.

**Cost.** A long file whose greatest reading is not near its end may be live from the next request on.

## Tried and undone

I marked a first file live once its sender had gone on, as late as ever. A tester showed that certainty then depends on the order of the sends, for right clocks too.
`TestAFirstFileKeepsItsProofsInAnyOrderOfSending` now guards that.

## Why the rest is a limit

| | Right clocks | Slow clocks |
|---|---|---|
| The errors of a and b | 0, 0 | −2.0 s, −2.3 s |
| a truly holds the channel | 0.4 to 0.6 s | 2.4 to 2.6 s |
| b truly holds it | 0.4 to 0.6 s | 2.7 to 2.9 s |
| Both files read | 0.4 to 0.6 s | 0.4 to 0.6 s |
| Both arrive at | 3.001 s | 3.001 s |

Nothing follows. `send FILE` is required to prove the first, as `check` does, and the second must not be proven. The second's clocks break the declared epsilon.
A tester agreed, against the second opinion above: `possible` for both is true, but is not an answer that is allowed.

I built the other choice: `send` marked a history only with a new flag. It passed its tests, and was taken out, because it breaks that requirement for every recent trace.
To mark only files of several processes would leave the fault for hosts that run two.

## On the new judge

SPEC.md, section 12, says that a history "is a file given to `check` or `send`, or a post with `?history=true`. That is never guessed." So the rule about an incarnation's first file is gone.
Slow clocks that keep running `send FILE` break the epsilon that a history is taken to keep, and get these proofs again. Such a sender must post its events, or pipe them to `send`. The test is now `TestAnExportIsAHistoryOnlyIfItsEventsWere`.
