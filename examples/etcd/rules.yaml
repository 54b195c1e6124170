epsilon: 5ms
rules:
  - name: double-holder
    over: pairs
    processes: [worker-1, worker-2, worker-3]
    when: a.holds && b.holds
