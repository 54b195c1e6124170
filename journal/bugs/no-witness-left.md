# A founder with a refused roster was not stopped once the newcomers were gone (fixed)

**Found** while mending [a stall with the same cause](../decisions/lineage.md#a-refusal-removes-its-own-witnesses).

**What happened.** Three founders are restored from before two were replaced, and two of them save events. The third meets the newcomers alone, takes their roster, and goes down before it has their copy of the shard.
The two then refuse that roster, which stops the newcomers. When the third returns, the roster is ruled on again. Only the newcomers were witnesses, so the ruling is put off for good.
The third waits for the newcomers, and its fellows, if they have restarted, for the third. Nothing is lost, and emptying the third's folder ends it.

`TestAFounderWithTheNewerRosterStopsThoughItWasDownWhenTheNewcomersDid` showed it in nearly every run. It now also cuts the power of the two after their refusal, and passed 20 runs of 20.

## Options

| Option | Why not |
|---|---|
| Remember the refusal in memory, or repeat it until each member has heard | A restart forgets it. It also outlives its reason, if the operator empties the copies that were apart. |
| Save the refusal beside the copy that is apart | The node that refuses need not have such a copy: it counts its fellows' too. And a file outlives the copy if an archive is unpacked over the folder. |
| **Save the witnesses' lineages, and rule again** (chosen) | |
| Take silent witnesses for a fork | That stops healthy nodes whose fellows are only away. |

## The fix

Before a node refuses a roster, it writes `refused-N`: that roster, and the lineages that the witnesses gave for shard N. The refusal stops them, so those stay true.
If a later ruling is put off and no witness answers, it is made again with the saved lineages, against the holders' copies as they are then. The roster must have the same newcomers and splits, but may be another version.

Saved lineages can only turn a wait into a refusal, which deletes nothing. To give up a copy still takes a witness that answers.
`TestARefusalDoesNotOutliveTheCopiesThatWereApart` puts the founders back to before their events and leaves the file, and the newer roster then runs.
If the file cannot be written or is damaged, the stall and its remedy are as before.
