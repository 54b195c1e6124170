epsilon: 5ms
topologies:
  interference: separations.csv
  handover: [[cell-1, cell-2], [cell-2, cell-4]]
rules:
  # Cells that interfere more must keep their channels further apart.
  - name: too-close
    over: neighbours
    topology: interference
    when: math.abs(a.channel - b.channel) < edge.separation
  # A cell cannot tell two of its neighbours apart if they have one identity.
  - name: confusion
    over: neighbours
    topology: handover
    hops: 2
    when: a.pci == b.pci
