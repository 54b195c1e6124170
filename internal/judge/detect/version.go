package detect

// Version numbers its rules of judging. See shard.CoreJudge.
const Version = 6
