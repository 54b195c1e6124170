package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Each of rosterFiles holds the node's own address on a line, and then the roster. A node
// that is alone has nobody to ask if one of them is damaged.
var rosterFiles = []string{"roster", "roster.spare"}

// Found is what a folder says of its node's cluster.
type Found struct {
	// Roster may be nil. Intact says that each of its files has it.
	Roster *placement.Roster
	Intact bool
	// Used says that the node has been in a cluster, whether or not it has a roster.
	Used bool
}

// ReadRoster refuses the folder of a node with another address. It writes nothing.
func ReadRoster(fsys vfs.FS, dir, address string, log *slog.Logger) (f Found, err error) {
	var copies [][]byte
	for _, name := range rosterFiles {
		switch data, err := vfs.ReadSealed(fsys, path.Join(dir, name)); {
		case err == nil:
			copies = append(copies, data)
		case errors.Is(err, vfs.ErrDamaged):
			log.Warn("a stored roster is damaged", "file", name)
			f.Used = true
		case !errors.Is(err, fs.ErrNotExist):
			return f, err
		}
	}
	if len(copies) == 0 {
		return f, nil
	}
	owner, stored, _ := bytes.Cut(copies[0], []byte("\n"))
	if string(owner) != address {
		return f, fmt.Errorf("%s is the data of node %s, not of %s; to change a node's address, start it on an empty folder and run `skewmon cluster replace`",
			dir, owner, address)
	}
	f.Used, f.Intact = true, len(copies) == len(rosterFiles) && bytes.Equal(copies[0], copies[1])
	f.Roster, err = placement.ParseRoster(stored)
	return f, err
}

// StoreRoster writes the roster of the node with an address.
func StoreRoster(fsys vfs.FS, dir, address string, roster *placement.Roster) error {
	data := vfs.Seal(append([]byte(address+"\n"), roster.Marshal()...))
	names := rosterFiles
	if roster.Unstarted {
		// Without its spare, any release stores the roster again as it starts. The fourth thereby drops Unstarted, which it does not know.
		if err := vfs.RemoveIfExists(fsys, path.Join(dir, names[1])); err != nil {
			return err
		}
		names = names[:1]
	}
	for _, name := range names {
		if err := vfs.WriteFile(fsys, path.Join(dir, name), data); err != nil {
			return err
		}
	}
	return nil
}

// HasJoined reports whether a folder is that of a node that has been in a cluster.
func HasJoined(dir string) bool {
	return slices.ContainsFunc(rosterFiles, func(name string) bool {
		_, err := vfs.ReadFile(vfs.OS{}, path.Join(dir, name))
		return err == nil
	})
}
