package serial

// Seventh is the format of all that a judge saves from the seventh release on: its checkpoints, a shard's part of those,
// and the answers in a log. The sixth release wrote lower numbers. A field that it lacks is visited like this:
//
//	if c.Since(serial.Seventh) {
//		serial.Ints(c, &x.added)
//	} else {
//		x.added = whatIsSafeToAssume
//	}
//
// A flag at the end of a call of Bools needs no such test, and reads as false.
const Seventh = 65
