package shard

import (
	"fmt"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// coreVersion begins the judge's part of a checkpoint. The sixth release wrote oldestCore, and those before it less.
const oldestCore, coreVersion = 64, serial.Seventh

// storedVersion is a version of the rules that the engine still refers to. The machine keeps only the newest for sure.
type storedVersion struct {
	number uint64
	source []byte
}

func (j *coreJudge) visit(c *serial.Codec, older *[]storedVersion) {
	j.senders.Visit(c)
	serial.Ints(c, &j.lost)
	serial.Ints(c, &j.reached, &j.closed, (*int64)(&j.patrolled))
	j.limits.visit(c)
	c.Bools(&j.behind)
	j.expiry.visit(c)
	j.restored.visit(c)
	j.m.history.VisitMove(c)
	serial.Slice(c, older, func(v *storedVersion) {
		serial.Ints(c, &v.number)
		c.Blob(&v.source)
	})
	serial.Slice(c, (*[]event.Range)(&j.slews), func(r *event.Range) { serial.Ints(c, &r.Lo, &r.Hi) })
}

func (j *coreJudge) checkpoint(b []byte) []byte {
	used, newest := j.engine.Progress().Versions, j.m.Rules().Version
	maps.DeleteFunc(j.versions, func(number uint64, _ ruleVersion) bool { return number != newest && !slices.Contains(used, number) })
	var older []storedVersion
	for _, number := range used {
		if number != newest {
			older = append(older, storedVersion{number, j.versions[number].source})
		}
	}
	c := serial.Writer(coreVersion, b)
	j.visit(c, &older)
	c.AppendBlob(j.engine.Checkpoint)
	return c.Bytes()
}

func (j *coreJudge) restore(config core.Config, checkpoint []byte) (err error) {
	var older []storedVersion
	var engine []byte
	c := serial.Reader(oldestCore, coreVersion, checkpoint)
	j.visit(c, &older)
	c.Blob(&engine)
	if err := c.Close(); err != nil {
		return fmt.Errorf("reading the judge's state: %w", err)
	}
	config.Versions = map[uint64]*rules.Set{}
	for _, v := range older {
		set, err := parseRules(entry.Rules{Version: v.number, Source: v.source})
		if err != nil {
			return err
		}
		config.Versions[v.number], j.versions[v.number] = set, ruleVersion{slices.Clone(v.source), set}
	}
	if j.engine, err = core.Restore(config, engine); err == nil && j.closed != 0 && checkpoint[0] < serial.Seventh {
		j.engine.Close(j.closed)
	}
	return err
}
