# A forked copy was overwritten when its partition healed

**Found by** reading, as a lead in [bugs/restored-apart.md](restored-apart.md). A tester did not see it in 15 rounds at 29ccf4dc, and it was thought that lineages had closed it.

They had not. A leader is cut off with acknowledged entries. One peer loses its disk, and goes on by trust with the third until its log has expired. If that third leads when the partition heals,
it sends a snapshot, and the old leader drops its log. The simulation showed that at its first seed. The tester's logs had not expired, so no snapshot was sent.

**Cause.** Two replicas compare lineages after either has started, and these two never restarted. Appended entries are also checked against what is committed, but a snapshot has none to check.

**Fix.** A snapshot is taken only from a member whose report reached that far, so that the comparison covers it. Otherwise the replica asks for a report. A copied checkpoint's own lineage is compared too.
`TestAForkIsNotOverwrittenWhenAPartitionHeals` shows it.

To compare again after any silence was rejected, since a frozen process sees none.

**Cost.** A replica that has fallen behind the log is refilled one heartbeat later.
