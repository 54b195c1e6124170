package shard

import (
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// firstTracedFormat is that of the entries of the first release that kept a replica.Lineage.
const firstTracedFormat = 5

// Appraise is a replica.Config's. Events, rules and retirements are data, and so is whatever cannot be read.
func Appraise(data []byte) replica.Worth {
	if data[0] < firstTracedFormat {
		return replica.OldData
	}
	d := entry.Decoder{Skims: true}
	if d.Open(data) != nil {
		return replica.Data
	}
	for item := d.Next(); item != nil; item = d.Next() {
		switch item := item.(type) {
		case *entry.Frame, *entry.Rules, *entry.Retire:
			return replica.Data
		case *entry.Admitted:
			// Earlier releases cannot read these, and all replicas must agree. Floors also complete a change of rules.
			if len(item.Floors)+len(item.Seals) > 0 {
				return replica.Data
			}
		}
	}
	if d.Err() != nil {
		return replica.Data
	}
	return replica.Housekeeping
}

// Date is a replica.Config's. Copies do not count, since they may be made long after their events arrived.
func Date(data []byte) (latest int64) {
	d := entry.Decoder{Skims: true}
	if d.Open(data) != nil {
		return 0
	}
	for item := d.Next(); item != nil; item = d.Next() {
		if f, is := item.(*entry.Frame); is && !d.Copies {
			latest = max(latest, f.Measured.Arrived)
		}
	}
	return latest
}
