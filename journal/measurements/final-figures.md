# The final figures, run by run

Every published run of commit 5947345d, in order. It had the old judge, and [docs/performance.md](../../docs/performance.md) has the new one's figures. Each table had a fresh 32-vCPU AMD EPYC virtual machine (family 25, ext4, Go 1.26.8).
Delays are p50 / p99 / worst. Cores are the busiest node's. Lag is the towers' own lateness at p99. "Waited" is how long the machine's CPUs waited for their host, summed over all 32.

## Side by side

`skewmon bench --duration 60s`, and for "network" also `--network --ramp --warmup 8s`. NATS ran `measure --flush 10ms --aligned --window 1 --republish`.
All count, with nothing missed, wrong or refused. The only uncertain time was 0.0017% in 5947345d's second network run, with seed 103773181616760.

| Build | Delay ms | Real / proven % | MB | Cores | B an event | Lag ms | Waited s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 88b8e7a | 26.1/70.1/104 | 87.5/71.9 | 409 | 1.46 | 12.6 | 3.7 | 1.5 |
| ddd3f41 | 19/37.6/61.9 | 90.8/78.7 | 410 | 1.41 | 12.7 | 0.4 | 0.5 |
| 5947345d | 14.3/27.2/63.8 | 92.6/83.2 | 375 | 1.52 | 14.1 | 0.5 | 1.0 |
| NATS | 14.8/32.5/55.2 |  | 245 | 1.43 |  |  | 0.4 |
| ddd3f41, network | 65.2/124/183 | 83.7/47.8 | 421 | 1.45 | 12.6 | 0.1 | 0.5 |
| 5947345d, network | 38.7/58.9/113 | 84.2/48.9 | 378 | 1.53 | 13.8 | 0.3 | 2.1 |
| 88b8e7a | 19.8/45.4/73.2 | 88.7/75.1 | 417 | 1.45 | 13 | 3.6 | 0.7 |
| ddd3f41 | 20.4/43.4/104 | 90.2/77.3 | 431 | 1.29 | 12.6 | 0.3 | 0.4 |
| 5947345d | 13.8/35.6/75.1 | 92.7/83.5 | 399 | 1.54 | 14.1 | 0.4 | 0.9 |
| NATS | 15.8/34.1/54.5 |  | 252 | 1.44 |  |  | 0.7 |
| ddd3f41, network | 68.2/125/195 | 83.6/47.7 | 422 | 1.51 | 12.6 | 0.2 | 0.4 |
| 5947345d, network | 35.1/56.6/126 | 84.2/48.8 | 394 | 1.59 | 14.1 | 0.3 | 0.4 |
| 88b8e7a | 18.6/42.1/71.4 | 88.9/75.6 | 419 | 1.42 | 12.9 | 3.5 | 1.2 |
| ddd3f41 | 22.2/38.6/63.3 | 89.9/76.5 | 440 | 1.33 | 12.4 | 0.5 | 0.3 |
| 5947345d | 14/28.3/80.1 | 92.6/83.2 | 391 | 1.54 | 14.1 | 0.4 | 0.5 |
| NATS | 15.1/32.7/59.3 |  | 244 | 1.42 |  |  | 0.3 |
| ddd3f41, network | 63.1/113/157 | 83.7/47.7 | 405 | 1.49 | 12.6 | 0.1 | 0.4 |
| 5947345d, network | 38.6/62/111 | 84.2/48.9 | 383 | 1.57 | 13.9 | 0.3 | 0.8 |

## Other loads, on a starved host

This machine's host was starved throughout, so the runs cannot tell a slower build from a slower host. They were not repeated on a better one, and time ran out early in the third turn.
`idle`'s memory and `churn`'s delay are well above [the second release's](second-release-figures.md), and deserve a run beside that build.

`uneven`, `peak`, skew and the surges had the machine alone. The rest ran two at a time, on 16 cores each and one disk.
Runs lasted 8 s, but `peak` and `locks` 6, `idle` 10 after 10, `paused` 10 in each phase, `churn` 15 and `failover` 24. `peak` had `--ramp --warmup 6s`, and other network runs `--ramp --warmup 8s`.
Skew is `--towers 1000 --rate 1200 --channels 4096 --spread 14ms --network`. Nothing was wrong or refused. "Missed" means no verdict within 10 s, and a star marks a run that does not count.
The share of time waited covers its row and those down to the next.

| Waited | Load | Delay ms | Real / proven % | MB | Cores | Lag ms | Also |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20% | uneven, network * | 7647/10019/10371 | 62/18 | 467 | 1.24 | 1722 | Made 1.04M/s |
|  | peak 2000 * | 7627/9601/9961 | 51/22 | 514 | 1.1 | 970 | Made 3M/s |
|  | peak 2500 * | 10994/15376/15786 | 47/16 | 643 | 0.95 | 1738 | 69,213 missed, 112,134 unchecked |
|  | peak 3000 * | 12313/14541/14901 | 54/25 | 713 | 0.92 | 3033 | 82,235 missed, 97,207 unchecked |
|  | peak 1500, network * | 2632/3672/3871 | 21/0.4 | 467 | 1.21 | 24 |  |
|  | skew * | 10019/10109/10158 | 91/62 | 468 | 1.45 | 51 | 1,433 missed; 36% uncertain |
| 28% | failover * | 10019/10535/10838 | 84/50 | 459 | 0.92 | 416 | 445,966 missed. Worst killed 4923, 5116, 10273; frozen 10494, 10838, 10584 |
|  | storm * | 1532/4063/4280 | 96/91 | 425 | 1.14 | 165 |  |
|  | http |  | 71/55 | 386 | 1.72 |  | 0.52M/s |
|  | paused * | 8905/10191/10355 | 84/51 | 446 | 1.08 | 745 | 137,086 missed; caught up in 10.7 s |
|  | no-messages, network * | 10076/10314/10387 | 28/1 | 434 | 1.21 | 234 | 591,939 missed, 73,486 folded, 43,843 unchecked; likely 86% real, 15% found |
| 15% | recovery: down, relay, clock * | 11960/32096/32932 | 86/58 | 476 | 1.16 | 304 | Late 24.4, 2.1, 0.2 s; current after 95.8, 2.1, 0 |
|  | recovery-uneven: those and hub * |  |  |  |  |  | Stopped at 230 s, 9 s behind, with none missed or wrong so far |
| 14% | recovery: surge * | 7774/14967/15131 | 81/55 | 465 | 1.62 | 40 | Late 15.0 s; current after 30.1 |
|  | recovery-uneven: surge | 3607/11756/11903 | 58/21 | 472 | 1.56 | 5984 | Late 7.2 s; current after 9.3 |
| 7% | channel | 34.2/58.8/88.6 | 89/73 | 387 | 1.35 | 3.0 | 12.6 B |
|  | edges | 36.9/66.3/105 | 87/74 | 376 | 1.47 | 3.2 | 13.4 B |
|  | lists | 46.1/93.2/141 | 84/68 | 471 | 1.43 | 3.2 | 20.7 B |
|  | at-least | 29.9/52.7/56.2 | 59/34 | 334 | 1.29 | 4.8 | `likely_found_share` 1.22 |
|  | idle |  |  | 1318 | 0.98 |  |  |
|  | lasting | 39.2/83.2/124 | 60/37 | 402 | 1.36 | 2.7 | Likely 61% real |
|  | string | 51/405/490 | 87/66 | 431 | 1.41 | 4.6 | 23.8 B |
|  | sum | 46.6/80.2/92.1 | 49/20 | 398 | 1.25 | 8.7 | `likely_found_share` 1.32 |
|  | locks | 12.9/30.4/35.6 | 100/100 | 266 | 0.99 | 2.7 | 609 B |
|  | churn | 45.1/498/982 | 100/100 | 821 | 1.34 | 5.2 | 553, 722, 821 MB by thirds |
|  | check |  | 71/55 | 754 | 6.2 |  | 1.54M/s |
|  | `Set` |  |  |  |  |  | 194 ns |
| 5% | uneven, network | 54.9/96.4/120 | 66/17 | 395 | 1.53 | 3.2 |  |
|  | peak 2000 | 1057/1240/1304 | 67/37 | 563 | 1.62 | 1.4 |  |
|  | peak 2500 | 2859/3332/3367 | 62/31 | 661 | 1.64 | 2.3 |  |
|  | peak 3000 | 4674/5591/5669 | 61/29 | 741 | 1.62 | 8.2 |  |
|  | peak 1500, network * | 60.2/173/193 | 21/0.4 | 465 | 1.46 | 0.2 | Packets 2.5 ms late |
|  | skew | 515/799/1028 | 90/63 | 474 | 1.74 | 2.0 | 41% uncertain |
| 9% | failover | 42.7/166/302 | 89/72 | 377 | 1.17 | 3.2 | Worst killed 118, 302, 140; frozen 196, 208, 193 |
|  | storm | 88.5/170/234 | 94/88 | 446 | 1.38 | 3.1 |  |
|  | http |  | 72/55 | 364 | 1.69 |  | 0.70M/s |
|  | paused | 36.4/82.6/128 | 89/72 | 421 | 1.39 | 2.9 | p99 86, 78, 76 and 410, 406, 421 MB by phase; caught up in 1.0 s |
|  | no-messages, network * | 1434/1860/2130 | 47/0.2 | 431 | 1.75 | 1.2 | Packets 2.3 ms late; likely 95% real, 95% found |
| 5% | channel | 24.9/55.1/74.8 | 90/76 | 393 | 1.39 | 2.9 | 13.5 B |
|  | edges | 31.3/66.6/110 | 87/72 | 403 | 1.39 | 2.0 | 14.4 B |
|  | lists | 384/574/649 | 79/59 | 440 | 1.44 | 3.0 | 22.1 B |
|  | at-least | 25/50.8/60.5 | 60/34 | 335 | 1.27 | 5.7 | `likely_found_share` 1.20 |
|  | idle |  |  | 1304 | 1.02 |  |  |
|  | lasting | 27.1/59.6/85.1 | 65/43 | 391 | 1.38 | 1.9 | Likely 66% real |
|  | string | 34.8/142/212 | 88/69 | 431 | 1.42 | 2.1 | 21.9 B |
|  | sum | 46.1/92.5/125 | 48/22 | 393 | 1.28 | 6.2 | `likely_found_share` 1.34 |
|  | locks | 10.2/17/19.4 | 100/100 | 270 | 1.04 | 1.7 | 594 B |
|  | churn | 38.2/303/903 | 100/100 | 793 | 1.33 | 6.6 | 567, 722, 766 MB by thirds |
|  | check |  | 71/55 | 771 | 6.25 |  | 1.53M/s |
|  | `Set` |  |  |  |  |  | 209 ns |
| 4% | uneven, network | 51.4/81.2/98.7 | 67/19 | 385 | 1.56 | 3.2 |  |
|  | peak 2000 | 238/939/1010 | 74/51 | 545 | 1.59 | 1.1 |  |

## What the docs drew from them

The median p99 was 0.73 of ddd3f41's, and 0.87 of NATS's. Of likely alarms, over 99.9% were real over loopback, and 98% on the network (aim 95%). A node took 1.5 TB of disk a day, at 17 MB/s.

### Loads that were not held

Nodes of two cores did not hold these:

- The model load after all nodes were down for 30 s, or a hub was cut off as long. They caught up in time after about 15 s down.
- Five times that load for 10 s.
- `no-messages --network`, which was 1 to 2 s behind.
- The model load on a host that withheld a quarter of the CPU time.

[Earlier builds](second-release-figures.md#loads-that-are-not-held) also did not hold the model load with `--rule pairs`, or with `at-least` or `sum` on a network, nor `churn --network`.
