# The towers never rest: each wants a new channel 2,000 times a second. Lock-free
# keeps that pace and is never free of conflict for long. Locking is, at a lower pace.
name: Continuous hopping
program: channels
options: {channels: 64}
hop_rate: 2000
topology: {kind: hexagonal, towers: 600}
trials: 6
duration: 150ms
network: {delay: 200us, slow_share: 0.01, slow_delay: 5ms}
