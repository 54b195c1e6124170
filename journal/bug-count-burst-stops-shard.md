# Fixed: one burst under a count stopped its shard

A tester found it, at 29ccf4dc. Two members made 40,000 changes each at one reading, or 2,000 made one each. Nothing was saved for over 29 s, also after a restart.

Each opener of a moment was tried against all the others, in one turn. The search now stops with its turn, and the checkpoint has how far it came. That alone would leave the count minutes late. But the work went into seeking a proof, and no two states of no length, in which no message came, can be proven to overlap. So if each witness needs two, the first will do. That one witness still tested each two of its intervals, which took 3.7 s for 5,000. An end that is near enough to the latest start is now spared its tests.

A burst whose states each receive a message is still quadratic, and delays only its rule. One witness's tests are not split between turns, so thousands of brief states that HLCs may order still take seconds. Under `for`, the sweep of one moment is not split, though each of its steps now stops at the first event that suffices. `group_bursts_test.go` has the tests.
