# How many of a monitor's alarms are real, as clocks get better or worse?
name: What clock skew does to monitors
trials: 20
skew_study:
  # First, one predicate over many processes, under a vector-clock monitor.
  processes: 500
  truth: 0.01                 # the chance that a process is true in a tick
  sends: 0.0001               # and that it sends a message
  tick: 10us
  ticks: 100000
  # Then six monitors on the towers below, at each epsilon and message delay,
  # and also with no messages.
  epsilons: [500us, 1ms, 2ms, 5ms, 10ms]
  delays: [200us, 2ms]

program: channels
options: {channels: 64}
hop_rate: 2000
topology: {kind: hexagonal, towers: 600}
duration: 100ms
network: {slow_share: 0.01, slow_delay: 5ms}
clocks: {epsilon: 5ms, spread: 4ms, drift: 0, bounds: 50us}
