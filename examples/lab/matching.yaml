# Maximal matching on an uneven network, through every kind of fault.
name: Matching in bad weather
program: matching
topology: {kind: geometric, towers: 200, degree: 6, hubs: 2, hub_degree: 30}
towers_per_process: 25
trials: 10
duration: 600ms
hold: 150ms
network: {delay: 500us, loss: 0.001}
faults:
  - {kind: perturb, rate: 1, sweep: [0, 5, 20], until: 200ms}
  - {kind: stale-read, rate: 5, age: 10ms}
  - {kind: pause, at: [20ms], for: 40ms}
  - {kind: delay, at: [50ms], by: 3ms, for: 20ms}
  - {kind: loss, at: [80ms], share: 0.3, for: 20ms}
  - {kind: clock-step, at: [90ms], by: 8ms, for: 30ms}
  - {kind: crash, at: [100ms], for: 100ms}
  - {kind: partition, at: [180ms], share: 0.3, for: 50ms}
