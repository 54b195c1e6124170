# `send` gave up on a cluster that was saving, if two listed nodes in a row were silent

An independent test of the clients found it on six nodes. Each silent node cost 8 s of the default 15.

**Fix.** Every upload now asks for the members each second, which passes a silent node in 3 s. A request that fails goes on from the node that was last found to answer.
`TestAnUploadPassesTwoSilentNodesInTime` shows it. Three silent nodes in a row still need a longer `--timeout`.
