epsilon: 5ms
rules:
  - name: two-leaders
    over: pairs
    processes: [db-1, db-2, db-3]
    when: a.role == "leader" && b.role == "leader"
