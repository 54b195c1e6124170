epsilon: 5ms
rules:
  - name: lost-quorum
    over: all
    processes: [etcd-1, etcd-2, etcd-3]
    at_least: 2
    when: '!p.up'
