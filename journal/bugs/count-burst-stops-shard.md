# Fixed: one burst under a count stopped its shard

A tester found it, at 29ccf4dc. Two members made 40,000 changes each at one reading, or 2,000 made one each. Nothing was saved for over 29 s, also after a restart.

Each opener of a moment was tried against all the others, in one turn. The search now stops with its turn, and the checkpoint has how far it came. That alone would leave the count minutes late. But the work went into seeking a proof, and no two states of no length, in which no message came, can be proven to overlap. So if each witness needs two, the first will do. That one witness still tested each two of its intervals, which took 3.7 s for 5,000. An end that is near enough to the latest start is now spared its tests.

A burst whose states each receive a message is still quadratic, and delays only its rule. One witness's tests are not split between turns, so thousands of brief states that HLCs may order still take seconds. Under `for`, the sweep of one moment is not split, though each of its steps now stops at the first event that suffices. `group_bursts_test.go` has the tests.

## On the new judge

It came back before any release: unrelated senders saved nothing for 28.7 of 30 s. A profile put 94% in `antichain.Pairwise`, the search for a proof.
That tested each state of one burst against each of the other, with a walk that scans the burst: a million walks for 2,000 changes each. A shorter window cannot help, since all have one label.

A proof is now sought among 16 of a member's states that came and went at one label, and all its others (`thinBursts`). The search for a `possible` witness has them all, so no time becomes `clear`.
The price is a proof that only one of the rest could give. With 40,000 changes each, as a count or a sum, others wait 0.2 s to save. `counts/burst_test.go` counts the work.
[A burst of close readings](dense-burst-stops-shard.md) has its own entry, whose cure replaced this one.
