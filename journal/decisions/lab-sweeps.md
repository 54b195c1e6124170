# Sweeping two things at once

## The problem

A scenario could sweep one fault's rate. Users asked where locking wins as two faults vary, or as the fleet grows.

## Options

| Option | Why not |
|---|---|
| A second rate in every schedule, order and result | The number of towers changes the graph, the program and the rules, so it would need another mechanism beside that one. |
| A folder for each value, and a script to join them | `replay` would not cover the whole, and nothing would allow for the number of comparisons. |
| **Each value of the second sweep is a whole scenario,** parsed from the same text | Chosen. Engines and hosts know only a row's number, and a test holds each row equal to the plain scenario with that value. |

The cost is that a higher second rate draws its faults afresh, where the first only adds to them. Trials still share their first states and clocks. The live engine also starts again for each row.

## The heat map

Among 25 points, plain 95% intervals would name about one false winner in each map. So a cell is coloured only if it holds with the risk shared among all points, and the others have a question mark.
That is strict with six trials: in `examples/lab/heatmap.yaml`, 15 of 25 cells of time in violation are coloured and 4 more are marked, while no cell of convergence is coloured.
Locking wins there only with 100 stale reads a second and no perturbations. Each perturbation costs it a round trip for the lock, which outweighs the rare harm of a stale read.

Those 300 runs of 600 towers take 11 s on three cores, against an aim of a minute on eight, so nothing was tuned.
