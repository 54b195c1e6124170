# 600 towers start on arbitrary channels. Which gets every neighbour onto a
# different one sooner: acting on views that may be stale, or locking first?
name: Tidewell, lock-free against locking
program: channels
options: {channels: 7}        # one more than a tower has neighbours, the fewest that always do
topology: {kind: hexagonal, towers: 600}
towers_per_process: 50

trials: 50
duration: 200ms
hold: 80ms                    # how long a legitimate state must last, if left alone
reaction: 500us               # mean time from seeing a conflict to acting on it

network: {delay: 200us, slow_share: 0.01, slow_delay: 5ms}
clocks: {epsilon: 5ms, spread: 4ms, drift: 0.0001, bounds: 50us}

faults:
  - kind: stale-read
    age: 5ms
    rate: 10                  # a second per tower: the rate that the answer is about
    sweep: [0, 1, 3, 30, 100] # and others, to look for a crossover
