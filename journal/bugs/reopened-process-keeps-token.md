# A C process that was opened again kept a removed token

**Found by** two independent tests, of clients and from public bug reports.

**How it showed.** A program's token was replaced in its folder, and it closed and opened its processes one at a time. Each open succeeded, and once the old token was removed nothing was saved.

**Cause.** Processes shared a connection by the folder's path, so the folder was not read again while any of them was open. A connection that the nodes
refused, or that had met another cluster, was shared too.

**Fix.** Each open reads the folder, and shares by the token and authority in it. A connection that is turned away takes no new process, so the open dials, and fails with the cause.
Dialling and closing moved out of the table's lock on the way, since with frozen nodes one thread's open had held up the others' for 12 s.

**Test.** `TestLibskewmon/a_replaced_token`.
