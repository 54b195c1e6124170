# Where does locking win? Stale reads and perturbations are swept together,
# and the report has a heat map for each figure.
name: Stale reads against perturbations
program: channels
topology: {kind: hexagonal, towers: 600}   # or sweep one fault and the towers: add sweep: [100, 300, 1000]

trials: 6
duration: 200ms
hold: 80ms

faults:
  - {kind: stale-read, age: 5ms, rate: 10, sweep: [0, 3, 30, 100]}
  - {kind: perturb, rate: 1, sweep: [0, 0.1, 0.3, 3]}
