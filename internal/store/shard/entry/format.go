package entry

// The items of an entry. Numbers are varints. Text and bytes are a length and
// the data.
//
// A first byte below 0x80 holds a frame's flags. Then come its handle, or its
// process and incarnation if it is named; its seq and count; its measurement;
// its memo, if it starts a chunk that is copied from another shard; and its
// body.
//
// Each named frame that has seq 1 or a memo takes the next number, whatever
// becomes of it. A stream's handle is the number of its first saved frame. It
// lapses when the stream expires, and is never used again: a frame that still
// bears it is answered 503, and resent by name.
//
// A measurement is the offset of its template, seq minus acked, how far the
// first bound's low end lies from the template's, and how much wider it is. If
// the template has them, the arrival time's difference, the estimate's distance
// from the middle, and that of checked from the least reading at the arrival
// follow. The other bounds move with the first. With residue, their further
// differences and the wall offset's follow. With slight, each has one number:
// four times its high end's further difference, plus its low end's, plus one.
// With coarse, the bounds' differences count steps of 1,024 ns.
//
// Any other first byte is a tag:
//
//	0x80  Template: a byte with the number of bounds, and flags for checked
//	      (0x08), an arrival time (0x10) and an estimate (0x20). The wall
//	      offset, any arrival time, and each bound's reference, low end and
//	      width.
//	0x81  Tick: elapsed time, --retain, and the shard's budget.
//	0x82  Rules: version, from, source, placement.
//	0x83  Put: key, value, and the version that the key must have. It serves the
//	      list of members and the alerts.
//	0x84  Compressed rules: the parts of 0x82, and then the least epsilon and
//	      greatest max_drift of any rules that apply until they do, compressed
//	      with DEFLATE.
//	0x85  Steps: how many extra steps a detector that is behind may take.
//	0x86  Silence: process, incarnation, next seq, and a time. It seals the
//	      process if that is still its next event, and it has been silent that
//	      long.
//	0x87  Stall: time in which nothing could be saved. It counts towards waits
//	      for relays, and not towards silence or --retain.
//	0x88  Retire: process and incarnation. It gives up on the process, unless a
//	      later incarnation has begun.
//	0x89  Contest: process, and for how long two live processes are taken to
//	      hold that name.
//	0x8a  Flush: the number of the flush that the entry's frames are their
//	      node's share of.
//	0x8b  Copies: nothing. The frames that follow were saved in another shard
//	      first.
//	0x8c  Split: the new shard's number, its first voters, and the placement
//	      from then on, compressed with DEFLATE.
//	0x8d  Answer: two streams, a seq of each, and the seq with which a chain of
//	      messages leaves the first event's process for the second event, or 0
//	      if there is no chain.
//	0x8e  Decided rules: flags (final, pending, replaces the version before),
//	      the number of the request, the oldest version that some shard may
//	      lack, how far the shards had decided, and then the parts of 0x84.
//	0x8f  Bare hold: a version of the rules. It is a hold that names no rules,
//	      from an earlier release.
//	0x90  Standing: a copied process, its incarnation and next seq, its silence,
//	      whether and when it has left, and the times in which its name was
//	      contested.
//	0x91  Gathered: how many searches over patterns had begun, and each member's
//	      count of events, at a time up to which all other shards have been
//	      copied.
//	0x92  Belie: process, incarnation and seq. A message has contradicted its
//	      reported offsets, from that event on.
//	0x93  Asked: the run number that the sender of the next frame asked for.
//	0x94  Uncopied: for the tick that follows, how long ago every other shard
//	      had copied all that it needs.
//	0x95  Knock: a process of a request that was refused for now. That ends its
//	      silence.
//	0x96  Rejudge: the last verdict that a child shares with its restored
//	      parent, and then a number and three strings that are not read.
//	0x97  Reading: version of the rules, the reading before, and the cluster's
//	      time. Only the third release wrote it.
//	0x98  Loss: another shard, a rule, and a time in which that had members
//	      there whose names are forgotten.
//	0x99  Time: for the tick that follows, the cluster's time.
//	0x9a  Release: the number of a hold, counted in the shard. If that is still
//	      the newest, it ends.
//	0x9b  Room: for the tick that follows: how far the limit is past the budget,
//	      the ceiling, and the first verdict that alerting has yet to read.
//	0x9c  Sighting: process, incarnation, seq, its reading, a time of the
//	      cluster by which that message had left, and whether it was instead
//	      timely.
//	0x9d  Hold: a version of the rules, and the names of those that it leaves
//	      unchanged. Until it has come, or a release, only those are judged, and
//	      only after 2 s.
//	0x9e  Deadline: a stamp that another shard received, the earliest and latest
//	      of the times by which the messages up to it had left, and the most by
//	      which their readings were past those.
//	0x9f  Delivered: process, incarnation, and the number up to which its home
//	      has this shard's deadlines for it.
//	0xa0  Verdicts: the ordinal before the first, their count, the entry up to
//	      which all are then saved, the era that their cursors name, and the
//	      newest handover's entry. Then the newest expired ordinal, the
//	      predicates not yet spelt out in this step of history, and the records
//	      as the verdicts- files have them.
//	0xa1  Totals: for the tick that follows, --retain-totals.
//	0xa2  Handover: a judge's version, the last entry of the checkpoint that it
//	      takes over from, the entry of the handover before, and the newest
//	      with Rules or a Split.
//	0xa3  Admitted: the leader's judge, an entry, and the frames that were
//	      refused up to there: how many entries earlier, and which of that one's
//	      frames.
//	0xa5  Loan: for the tick that follows, the room that the nodes' other shards
//	      can lend to an expiry.
//	0xa6  Due: for the tick that follows, the entry before which history does not
//	      fit some node's budget. Judges before the sixth are never given it.
//	0xa7  Floors: for the Admitted before it, each change of rules up to there:
//	      how many entries earlier, and how far the judge had then decided.
//	0xa8  Answers: what other shards have found of some chains of messages, as
//	      package cause writes it. Judges before the seventh are never given them.
//	0xa9  Seals: for the Admitted before it, the processes that were sealed for want
//	      of room: how many entries earlier, which, and until when. From the eighth
//	      judge on.
