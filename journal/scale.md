# Measuring on separate machines

The aim was the `scale` profile on 3, 9 and 18 machines of eight cores, and Tidewell with one tower on each of 50 and then 1,000 machines.

## The machines could not be had

| Asked of the VM provider | Answer |
|---|---|
| 18 monitors and 20 load machines, eight cores each | None could be started |
| Ten minutes later: three monitors of two cores and a load machine of four | None could be started |
| Ten minutes later again: seven machines of one core | None could be started |

So [docs/scale.md](../docs/scale.md) has no curve, and the target of 40M intervals/s is neither met nor refuted.

## One machine is no substitute

`scale` with 1,200 towers and 300,000 intervals/s, for 10 s, on 14 cores that other work held at a load average near 100:

| Nodes | Shards | Made by the generator | p99 | Missed or wrong |
|---|---|---|---|---|
| 3 | 2 | 300,000/s | 65 ms | 0 |
| 9 | 6 | 209,000/s | 3.7 s | 0 |
| 18 | 12 | 91,000/s | 10.9 s | 0 |

In the last two, the generator itself ran 3.6 and 10.1 s late, because the nodes took its cores. They show only that 18 nodes form a cluster and
answer rightly. The quieter figures in [cross-shard.md](cross-shard.md) are the best evidence of scaling that there is.

## Packets between towers

Towers on different machines talk by UDP. Each message was sent, and the receiver then drew whether it was lost, so `scale` would have sent ten
times the messages that it uses. The sender now draws, and a worker sends at most every 0.2 ms. This came from reading the code; its effect was not timed.

## Checking a record with no true clock

With one tower to a machine, every pair spans two machines. The benchmark's referee then cannot see a missed violation, a chain through a third tower,
or a false `proven`. So `experiments/audit` reads the saved events back, applies the four tests to every two matching intervals, and compares.

To see that it can fail, a copy of it falsified some verdicts of a 12-tower run as it read them: it dropped some, promoted some to `proven`, and invented
some. It then reported 683 missed, 51 proven without evidence, and failures of each of tests 2, 3 and 4. On the untouched record it agreed with all 5,474 alarms.
