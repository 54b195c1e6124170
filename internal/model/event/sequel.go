package event

import "slices"

// BeforeStep returns what a reading vouches for before a step. A clock that was put forward may have been slow until then.
func BeforeStep(reading, step int64) int64 { return max(max(reading, 0)-max(step, 0), 0) }

// SequelBefore returns the Measurement.Sequel of the event before some records, given their notes and their own sequel.
func SequelBefore(records []Record, notes []Note, sequel int64) int64 {
	for i := range slices.Backward(records) {
		sequel = max(sequel, records[i].Time)
		if records[i].Facts&HasNote != 0 {
			last := len(notes) - 1
			sequel, notes = BeforeStep(sequel, notes[last].Step), notes[:last]
		}
	}
	return sequel
}
