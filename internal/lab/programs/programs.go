// Package programs registers the lab's own programs, one to a file.
package programs

import "github.com/skewmon/skewmon/lab"

// id is the first variable of a state whose conflict must tell towers apart. It never changes.
const id = 0

// nobody stands for no tower.
const nobody = -1

// anyNeighbour returns a random neighbour, or nobody.
func anyNeighbour(t *lab.Tower) int32 {
	if i := t.Rand.IntN(len(t.Neighbours) + 1); i < len(t.Neighbours) {
		return int32(t.Neighbours[i])
	}
	return nobody
}
