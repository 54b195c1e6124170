package replica

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// forsaken is a Machine whose checkpoint needs an entry that the log has let go.
type forsaken struct{ Machine }

func (forsaken) Open(Store, Checkpoint) error { return fmt.Errorf("entry 7: %w", wal.ErrDropped) }

// A member that was away for longer than its leader's log is told to empty its own, perhaps while its Machine opens.
func TestACheckpointIsCalledUnreadableOnlyIfItsLogWasNotEmptiedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		disk, logged := vfs.NewMem(1), new(bytes.Buffer)
		log, err := wal.Open(disk, logDir, wal.Options{})
		if err != nil {
			t.Fatal(err)
		}
		c := &Core{cfg: Config{FS: disk, Machine: forsaken{}, Logger: slog.New(slog.NewTextHandler(logged, nil))}, log: log}
		if _, err := c.shelf().load(); err != nil {
			t.Fatal(err)
		}
		job := c.openJob()
		c.applier.mustClose = emptied
		job.done(job.run())
		if complains := c.applier.err != nil || logged.Len() > 0; complains == emptied || c.applier.open {
			t.Errorf("emptied: %t; the error is %v, and it logged %q", emptied, c.applier.err, logged)
		}
	}
}
