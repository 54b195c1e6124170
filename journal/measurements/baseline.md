# The baseline

Commit `88b8e7a385f915adf8ff51d4cb10f686dd8cb2d9` is the first that held `tidewell` for 60 s with every
answer right. Later versions are measured against it, with `skewmon bench --binary` or from their own checkouts.

`taskset -c 14-31 skewmon bench --profile tidewell --json`, seed 34210831925957, on a 32-vCPU AMD EPYC virtual machine
whose other cores were busy with builds and tests. One run.

| Figure | Value |
|---|---|
| Load | 1,199,924 intervals/s, none refused |
| Delay | p50 17.0 ms, p99 31.4 ms, p99.9 37.5 ms, worst 56.9 ms |
| Answers | 2,146,611 true violations; 0 missed, 0 wrong |
| Alarms | 2,343,086: 91.6% real, 80.9% proven; no uncertain time |
| Nodes | 1.22, 1.23 and 1.35 of their 2 cores; 406 MB; 12.6 B an interval on disk |
| Clock bounds | 80 µs wide at the median, 118 µs at p99 |
| Stage means | flush 12.2 ms, commit 6.8, wait 5.2, detect 0.9, deliver 0.7 |

It had little room. On another machine of the same kind, while the towers themselves stalled for 0.5 s, it fell behind
within 8 s and did not recover; so did an 18 s `failover` run. The versions before it are in [latency.md](latency.md).
