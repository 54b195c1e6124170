# What does each kind of fault cost? They strike well apart, so that each recovery
# is one fault's alone. A pause needs something to hold up, so it starts with the run.
name: Recovery from faults
program: channels
options: {channels: 7}
topology: {kind: hexagonal, towers: 200}
towers_per_process: 50
trials: 40
duration: 600ms
hold: 100ms
faults:
  - {kind: pause, at: [500us], for: 30ms}
  - {kind: crash, at: [200ms], for: 40ms}
  - {kind: perturb, at: [350ms, 400ms, 450ms]}
