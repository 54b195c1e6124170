name: Power levels
program: power
options: {levels: 100}
topology: {kind: ring, towers: 100}
trials: 10
faults:
  - {kind: stale-read, rate: 50, age: 10ms}
