# A refusal for a token's rate counted as silence

**Found by** an independent test of clients and teams.

**How it showed.** One large request put a token in debt for longer than `max_silence`. Its live towers kept resending, and were sealed. Their kept states were then refused as too old, and a clash among them was never reported.

**Cause.** The rate refused before any shard had heard the name. Refusals for overload already told the shard.

**Fix.** Both now take that same path. Over HTTP the names are in the body, so a refused request's first MiB is read, and only names that the token may use count.

**A first fix that failed.** It passed its own test, and not the original case. The Python client greets each node with an empty request, and that was refused too, so it never named its process. An empty request now always passes.

**A relative.** An independent test of the fix restarted a tower during the refusals. Only the run that the shard knew could end its silence, so that run was sealed, and the new one's states were too old. A later run now ends it too, under overload as well.

**An option that lost.** Excusing every process that the token covers needs no reading, but would keep a dead one from ever being sealed while its team is over its rate.

**Cost.** A refused request is parsed. A process that is named only after its first MiB still counts as silent.

**Test.** `TestAProcessThatIsRefusedForItsRateIsNotSealed`.
