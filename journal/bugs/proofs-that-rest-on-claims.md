# Proofs that rest on a claim

A proof by offsets says `reported`, and one by epsilon in a history says `declared`. Each is false if its claim is. Three such cases had been seen, and had no row in the known issues.
The question was whether a small change ends any of them within the contract. None does. A second reader's ruling is at the end. The first two were [taken up again](../decisions/what-mends-an-offset.md).

## A false offset that a third process shows

a and b claim ±0.1 ms. a's state closes 2 ms after b's opens, by their readings. Earlier, c got a message from a 3 ms before it was sent, and c claims ±0.1 ms too. All of it is saved.

| | a's clock | c's clock | The states | Needed |
|---|---|---|---|---|
| a's offset is false | 4 ms fast | Right | Lay 2 ms apart | No proof |
| c's offset is false | Right | 4 ms slow | Overlapped by 2 ms | A proof |

The events are the same, and so are their arrivals if the paths differ by 4 ms. The message shows that one of two offsets is false, and nothing says which.
The second needs its proof by two sentences of the contract: `proven` rests on offsets, and "each run of a process's events gets its clock once, from that process's own evidence". a's and b's own evidence is that of good clocks.

An earlier reader objected that `possible` is true of both. It is true of every violation, so that argument would forbid any proof by offsets: without c's message the two are still alike.
To withhold only where a third process objects would let any one false offset end the proofs of all who write to it, and the verdict would depend on whether that process's shard had been heard in time.

## A false offset that a chain between the two shows

This one is **no limit** once the chain is saved, since both offsets cannot then be true. See [long-chain-spares-offset](long-chain-spares-offset.md). The contract accepts it: "no chain of messages is searched for skew".

The receiver's own drag holds a trace of any early chain, so I [built](../../experiments/drag-widens-offsets) a proof that must also outlast that drag. It needs no search and no new state.

| 200 generated stories of pairs | Proofs, today / with it | False ones |
|---|---|---|
| One clock claims to be exact, and is not | 3,386 / 2,997 | 431 / 201 |
| All offsets are true | 3,886 / 3,637 | 0 / 0 |

A drag does not say whose clock is ahead, so true offsets lose 6% of their proofs, and the oracle's rule that a pair is proven wherever its evidence shows that fails in 20 of its samples.
The false proofs that stay are those with no early message before them. A change that leaves half of them, and breaks another promise, was not worth it.

## A history that breaks epsilon

Slow clocks that keep running `send FILE` get proofs by epsilon. [The two executions](files-pass-for-a-history.md#why-the-rest-is-a-limit) hold for any number of files.

| | The errors of a and b | Each file is sent | The states | Needed |
|---|---|---|---|---|
| Logs of right clocks, shipped in pieces | 0, 0 | 2.0 and 2.3 s after its last event | Overlapped | A proof |
| Slow clocks | −2.0 s, −2.3 s | At once | Lay 0.1 s apart | None |

Bytes and arrivals are the same. The first needs its proof since a history "is a file given to `check` or `send`", and "that is never guessed". Three guesses from the pace or the number of files were tried before, and each gave false proofs again.

**A history that sent an early message to a third process** is the first case again, with epsilon for the offsets: either the sender is fast, or the receiver slow.
`check` has the whole file before it judges, and withholds the sender's proofs. A cluster may get the receiver's file an hour later, or in another shard, so it cannot. `TestABacktestOrExportGivesWhatTheClusterGave` allows just that difference.

## What was done

[Promises](../../docs/promises.md#what-a-proof-assumes) now has the assumptions under their own heading. A program that wants no proof on a claim can ask for `"basis":"measured"`.

## A second reader's ruling

A false proof needs a row unless it is a limit, or lies outside the model's stated assumptions. The clock model is part of the contract, and its third assumption is: "An `offset` is true unless the process's own bounds contradict it. What rests on it says `basis: reported`."

| Case | Ruling |
|---|---|
| A false offset that a third process shows | Outside that assumption, and a limit too. No row. |
| A false offset that a chain between the two shows | No limit, but outside that assumption. The model names this very case, as "long-chain-spares-offset: Wider. It becomes assumption 3". No row. |
| A history that breaks epsilon | A limit. The two executions have the same bytes and arrivals, and section 4 demands the first one's proof. No row. |
| A history that sent an early message to a third process | A limit, since the receiver may be the slow one. That `check` withholds the proof is safe. No row. |

Each ruling holds only while such a proof says `reported` or `declared`, and while a chain from one state's end to the other's start still overrules it. `TestWhatAProofRestsOn` has the first, and `trial.Lasted` walks before it accepts either basis.
A false proof that says `measured` is excused by nothing here.
