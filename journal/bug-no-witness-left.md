# A founder with a refused roster is not stopped once the newcomers are gone (open)

**Found** while mending [a stall with the same cause](lineage.md#a-refusal-removes-its-own-witnesses).

**What happens.** Three founders are restored from before two were replaced, and two of them save events. The third meets the newcomers alone, takes their roster, and goes down before it has their copy of the shard.
The two then refuse that roster, which stops the newcomers. When the third returns, the roster is ruled on again. Only the newcomers were witnesses, so the ruling is put off for good.
The third waits for the newcomers, and its fellows, if they have restarted, for the third. Nothing is lost, and emptying the third's folder ends it.

`TestAFounderWithTheNewerRosterStopsThoughItWasDownWhenTheNewcomersDid` shows it in nearly every run, and checks that remedy.

## Options

| Option | Why not |
|---|---|
| Remember the refusal in memory, or repeat it until each member has heard | A restart forgets it. It also outlives its reason, if the operator empties the copies that were apart. |
| Save the refusal beside the copy that is apart | That should mend it, and would go when the copy does. It needs a new file in the folder. Not built. |
| Take silent witnesses for a fork | That stops healthy nodes whose fellows are only away. |
