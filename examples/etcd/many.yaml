epsilon: 5ms
rules:
  - name: double-owner
    over: pairs
    processes: [worker-*]
    when: sets.intersects(a.locks, b.locks)
