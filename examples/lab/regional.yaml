# Tidewell slowed down ten times, as between sites. The machine's own delays then
# hardly count, and the two engines should agree.
name: Tidewell over a regional network
program: channels
options: {channels: 7}
topology: {kind: hexagonal, towers: 600}
trials: 20
duration: 250ms
hold: 80ms
reaction: 5ms
refresh: 250ms
network: {delay: 2ms, slow_share: 0.01, slow_delay: 50ms}
faults:
  - {kind: stale-read, age: 50ms, rate: 1}
