// Package scenario reads the judge's test stories, which are text, and writes their transcripts.
//
// The files in testdata are in the form of github.com/cockroachdb/datadriven: a command, its input, a line
// of dashes, and the expected output. `go test -rewrite` writes the output anew. Read its diff: a transcript
// records what the judge does, and only the comment above a story says what it should.
//
//	story       starts a judge. The input is a rules file.
//	change at=T changes the rules from a time on. The input is a rules file.
//	play        has lines of the kinds below. The output is what they caused to be published.
//
// All times are in milliseconds, and readings count from Origin.
//
//	a,b 100 WORD... {"ch":1}   an event of each process, with its reading and any state
//	pass 5000                  time goes by
//	seal a 200                 the cluster gives up on the process, whose state is unknown up to that time
//	leave a 200                the same, and it leaves its groups then
//	contest a 100 200          two live processes held the name
//	finish                     the trace ends
//	repeat 20 100 ... end      the lines between, 20 times, with readings 100 later each time
//
// An event gets the next seq, and the HLC that its reading and stamps give. Its words are:
//
//	gap, last, step=D, offset=LO..HI   as in a file
//	run=N, seq=N, hlc=L:C, hlc=none    another incarnation, seq or HLC
//	heard=b, heard=b/3                 the stamp of that process's newest event, or of an earlier one
//	heard=b:RUN:SEQ:TIME:L:C           any stamp, such as that of an event which is saved later
//	untimed                            its stamps have no time or HLC, as the SDK sends them
//	bounds=LO..HI, bounds=LO..HI@REF   measured bounds on its clock less a reference, which is 1 unless given
//	estimate=D, wall=D                 as in event.Measurement
//	delay=D                            it arrives so long after its reading
//	history                            it is sent from a file. So is any event with no bounds and no delay.
//	more                               it shares a frame with the next, whose measurement counts
//
// A transcript has each predicate's verdicts together, with spans joined where they touch:
//
//	clash a,b 0..100 clear
//	clash a,b 100 proven a/2 b/1
package scenario
