# `up` could not bring its cluster back after a drain

An independent test of the operator's tools drained one of four nodes, stopped `up`, and ran it again. It printed nothing for five minutes, and failed.
It waited for every address in its folder to be ready, and a node that is no member never is.

For a folder that has been used, `up` now asks the cluster for its roster, and waits for and lists only the members. The drained node still runs, so that
it can be added again. `TestUpComesBackWithoutADrainedNode` shows it. It costs one request at each start.
