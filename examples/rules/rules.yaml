epsilon: 5ms
topology: [[tower-1, tower-2], [tower-2, tower-3]]
rules:
  - name: shared-channel
    over: neighbours
    when: a.channel == b.channel
  - name: two-leaders
    over: pairs
    processes: [db-*]
    when: a.role == "leader" && b.role == "leader"
