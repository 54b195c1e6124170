# Dijkstra's token ring starts with many tokens. How soon is there only one?
# Try program: spanning-tree or independent-set too, on any topology.
name: A token ring
program: token-ring
topology: {kind: ring, towers: 50}

duration: 600ms
hold: 150ms

faults:
  - {kind: perturb, at: [250ms]}
