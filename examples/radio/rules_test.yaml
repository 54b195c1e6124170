# Run with: skewmon rules test examples/radio/rules_test.yaml
rules: rules.yaml
tests:
  - name: two channels apart is too close on one edge
    events:
      - {process: cell-1, state: {channel: 10, pci: 1}}
      - {process: cell-2, state: {channel: 12, pci: 2}}
    expect: {too-close: proven}

  - name: and far enough on another
    events:
      - {process: cell-2, state: {channel: 10, pci: 1}}
      - {process: cell-3, state: {channel: 12, pci: 2}}
    expect: {too-close: clear}

  - name: two neighbours of one cell share an identity
    events:
      - {process: cell-1, state: {channel: 10, pci: 7}}
      - {process: cell-4, state: {channel: 10, pci: 7}}
    expect: {confusion: proven}
