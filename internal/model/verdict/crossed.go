package verdict

// Crossed is the Message of a Skew span that blames no clock: they differ by less than epsilon.
const Crossed = "the condition held through changes that came in another order than their times, so no one violation covers this time"
