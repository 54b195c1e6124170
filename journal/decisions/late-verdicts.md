# One way to publish what comes late

## The problem

A predicate's verdicts are in order and never withdrawn, yet whatever is saved must be judged. The old judge had seven spellings of `RULE/via/...`, with retrials, extensions and merged queues to keep each in order.
That was about 2,800 lines, and five known issues, such as `late-stretch-cut-short` and `contest-out-of-order`. Nothing but its name told a reader that a verdict was late.

## Options

| Option | Why not |
|---|---|
| One late name for each rule, with its queues merged in order | A relay that never comes holds up those that have. |
| A table of each late name's newest date, and a new name when one goes back | It grows without bound. |
| Judge the whole range again, and let readers drop repeats | Every reader would need to. |
| **A name for each cause that has an order by construction** | Chosen. The rest of the name is not promised, and `"late":true` says what it is. |

| Cause | Name | Why it is in order |
|---|---|---|
| A relay's event came after 5 s | `RULE/via/C` | Candidates leave its queue as they entered. |
| Then a second relay was missing | `RULE/via/C/via/D` | They come from the first queue. |
| A count went on without a member | `RULE/via/MEMBER/N` | Each pass over such time has its own number. |
| A stretch was proven after its verdict | `RULE/via/proof` | One that would go back is dropped. |
| A newer version of an `all` rule stopped waiting | `RULE/via/earlier-rules` | It is the rest of one timeline. |
| A name was contested | `RULE/via/NAME/contest-SHARD-N` | Each has its own number. |

Later versions of a rule add `/vN`, except to `proof`, which readers know by name. `late` follows from the name, so no stored format changed.

## No late violation lies in clear time

The timeline that gives up waiting covers the candidate's time as `uncertain`, for as long as its intervals last. A count goes on only with the silent member as doubtful. A member that nobody knew of makes another predicate.

A late stretch broke this in two ways, which a check of every late verdict against every clear span found in 2 of 150 generated histories, and then in 2 of 100.

| Fault | Now |
|---|---|
| It began in time that was rightly `clear`, since it was short without the late member | It is dated by its first witness that needs that member, and `Since` has its start. |
| Its extent ran over a break of under epsilon, which the main timeline had called `clear` | The extent stops at the first break by labels. |

It cites the witness that dates it. That may lie just past the stretch's true end, and the oracle called 12 of 600 such stories "proven but did not last".
Citing the stretch's first intervals mended that, but then a verdict's date and its intervals disagreed. Now a late stretch is proven only by a chain that reaches past its date.

A contest is the exception. It is learnt only afterwards, and a `gap` over time that was `clear` is better than silence.

## No wait is over 5 s

The prototype waited without end for an open interval that was too short so far, on the ground that a silent member holds up its pairs anyway. But violations behind it in the queue were complete, and were held too.
Such a candidate now times out like one that lacks a relay, under the member's name. All waits count from when a candidate is found, so they do not add up. A stretch's wait for its proof counts the time for which its line was held up.

Three delays come before a candidate is found: 5 s for what begins just after a partner's last event, 5 s for a group's unknown or silent member, and the wait of a rule's old version. With the candidate's own wait they passed 10 s.
To date each label by when it was saved would take a queue for each process. Instead a rule notes the label up to which it has been held, and a candidate before that waits 3 s. The price is a few more `relay` doubts in a backlog.

A held candidate pins its members' history. It is dropped after `max_silence`, since a relay that never began can never be sealed.
