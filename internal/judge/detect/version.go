package detect

// Version numbers the rules of judging. It must rise in any release that gives other
// verdicts for some log, or gives them in another order. Replicas compare it.
const Version = 4
