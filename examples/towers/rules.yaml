epsilon: 5ms
topology: [[t1, t2], [t2, t3], [t3, t4], [t4, t1]]
rules:
  - {name: clash, over: neighbours, when: a.channel == b.channel}
