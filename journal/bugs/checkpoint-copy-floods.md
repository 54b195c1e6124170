# A wiped node never came back over a slow link

An independent test of the core limited a wiped node's links to 12 Mbit/s. It was sent over four times its folder, and began 15 copies without ending one. The borrower asked
again for a piece of 1 MiB every half second, and each request was answered. Once a piece took longer than that, the repeats piled up until the copy timed out.

The borrower now names a size. It starts at 32 KiB, doubles while pieces arrive within 50 ms, and halves when they take over 100 ms. A repeat always asks for the least.
`TestACheckpointCrossesASlowLinkAtItsPace` shows it. A copy takes five more round trips to reach full size, and stays slow where a round trip is over 50 ms.
