# Earlier runs under faults

The manual once gave these figures. They are of earlier builds, so they are kept here. [The closing check](first-five-checks.md) has the method, and the runs before them.

## Long runs of verify

**`verify` found no promise broken in these runs,** which are of builds before the [second release](../../internal/upgrade/README.md#releases). "Slowest" is the longest that a violation took, from when it began or its processes were reachable again.
Five seconds of that is the wait for a relay that is cut off.

```sh
skewmon verify --seed SEED --duration 2m --keep-going --towers 200 --rate 1500 --history-mb 0 --node-arg=--disk=2GiB
```

Commit e16924c. Each run's nodes, load and checker shared 12 cores of a 32-core AMD EPYC virtual machine, which was busy with other work.
The second had 600 towers at 2,000 changes a second, and `--no-uneven`.

| Seed | Changes made a second | Faults | Violations checked | Slowest |
|---|---|---|---|---|
| 80353 | 290,000, uneven | 32 | 2.7M | 5.4 s |
| 80354 | 1,188,000 | 23 | 9.5M | 5.4 s |

- `verify` sends no false `offset`. The oracle and the judge's own tests do.
- **The promises are not confirmed for long at 1.2M changes a second,** where [a long outage breaks P3](#recovery-times).

### On separate machines

```sh
skewmon verify --cluster a:7411,b:7411,c:7411 --replace-rules --slack 100ms --seed 70340 --duration 3m --keep-going \
  --towers 300 --rate 2000 --no-uneven --per-connection 10 --history-mb 0
```

Each node had a virtual machine of 4 cores. Beside `verify`'s own faults, the first run had two power cuts of all nodes and one of a single node, which dropped unsynced writes, and three partitions, for 3 or 4 s each.
The second had 600 towers, and only faults of the clients.

| Seed | Commit | Changes a second | Faults | Violations checked | Slowest |
|---|---|---|---|---|---|
| 70340 | f8e0fd8 | 578,000 | 41 | 5.3M | 5.3 s |
| 70341 | f8e0fd8 | 1,129,000 | 38 | 11.2M | 5.5 s |

## Recovery times

| Case | Result |
|---|---|
| All nodes down for 30 s at 1.2M changes a second, before the second release | Verdicts were about 20 s late. |
| A hub cut off for as long (`skewmon bench --profile recovery-uneven --faults hub`, at 7cd04e9) | Up to 22 s late |
| 50 of 1,000 towers away for 80 s, on four nearly full cores | 11 to 16 s to catch up |
| Shards cut apart for 30 s, with six nodes and their load on four cores | 7 to 9 s to catch up |
| A restart of an idle node of two cores, with 7 GiB of history | Under half a second |
| The first upgraded replica, which rehearses the log before a handover | About 40% more work than judging |
