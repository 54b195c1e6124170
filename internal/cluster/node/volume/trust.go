package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// To trust a disk is safe only for the disk that the operator has looked at. So the order is a file that one start
// uses up. A backup may have caught it, so it also names the file's own birth, the machine's boot and the time.

const (
	trustFile = "trust"
	// TrustLasts is how soon the node must start, and for how long the order then holds.
	TrustLasts = replica.TrustLasts
)

// TrustOnce has the next start on a folder trust its disk.
func TrustOnce(fsys vfs.FS, dir string) error {
	name := path.Join(dir, trustFile)
	// A file that is renamed into place could not hold its own time of birth.
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(fmt.Appendln(nil, vfs.Birth(fsys, name), refclock.Boot(), time.Now().UnixNano()), 0)
	return errors.Join(err, f.Close())
}

// UseTrust deletes the order of TrustOnce, and reports whether it was in force.
func UseTrust(fsys vfs.FS, dir string, log *slog.Logger) (trusted bool, _ error) {
	name := path.Join(dir, trustFile)
	text, err := vfs.ReadFile(fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("run `skewmon trust-disk` as the node's own user: %w", err)
	}
	if inForce(fsys, name, text) {
		log.Warn("this start trusts the disk, as `skewmon trust-disk` asked")
		trusted = true
	} else {
		log.Warn("an order of `skewmon trust-disk` has lapsed or is from a backup, and is ignored")
	}
	return trusted, errors.Join(fsys.Remove(name), fsys.SyncDir(dir))
}

// HasTrust reports whether an order of TrustOnce is in force, and leaves it for the start that uses it.
func HasTrust(fsys vfs.FS, dir string) bool {
	name := path.Join(dir, trustFile)
	text, err := vfs.ReadFile(fsys, name)
	return err == nil && inForce(fsys, name, text)
}

func inForce(fsys vfs.FS, name string, text []byte) bool {
	var born, given int64
	var boot uint64
	_, err := fmt.Sscan(string(text), &born, &boot, &given)
	age := time.Since(time.Unix(0, given))
	return err == nil && born == vfs.Birth(fsys, name) && boot == refclock.Boot() && age.Abs() < TrustLasts
}
