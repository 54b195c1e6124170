# Run with: skewmon rules test examples/rules/rules_test.yaml
rules: rules.yaml
tests:
  - name: neighbours on one channel clash
    events:
      - {process: tower-1, state: {channel: 7}}
      - {process: tower-2, state: {channel: 7}}
    expect: {shared-channel: proven}

  - name: towers that are not neighbours may share
    events:
      - {process: tower-1, state: {channel: 7}}
      - {process: tower-2, state: {channel: 8}}
      - {process: tower-3, state: {channel: 7}}
    expect: {shared-channel: clear}

  - name: a missing field is never clear
    events:
      - {process: tower-1, state: {channel: 7}}
      - {process: tower-2, state: {chanel: 7}}
    expect: {shared-channel: uncertain}

  - name: a takeover within epsilon may have overlapped
    events:
      - {at: 0ms, process: db-1, state: {role: leader}}
      - {at: 0ms, process: db-2, state: {role: follower}}
      - {at: 100ms, process: db-1, state: {role: follower}}
      - {at: 102ms, process: db-2, state: {role: leader}}
    expect: {two-leaders: possible}

  - name: a handover by message did not
    events:
      - {at: 0ms, process: db-1, state: {role: leader}}
      - {at: 0ms, process: db-2, state: {role: follower}}
      - {at: 100ms, process: db-1, state: {role: follower}}
      - {at: 102ms, process: db-2, state: {role: leader}, heard: [db-1]}
    expect: {two-leaders: clear}
