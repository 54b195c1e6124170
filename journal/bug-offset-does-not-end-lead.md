# True offsets did not end the doubt at a slow cluster

An independent test of the clocks set the nodes 50 ms slow. Two plain senders gave true offsets, and one's requests took 35 ms. The pair stayed `uncertain`, though the docs said that offsets end that.

The quick sender's lead was set against twice the slow one's, whatever they reported. If both report offsets, and both overrun them, then either both lie or the cluster is slow. The slower is now allowed eight times its
overrun, and the gate still withholds proofs by as much as the two differ.

Believing offsets outright would make a false one `clear` beside an honest, prompt partner, which today is caught. So the doubt remains where the partner's frames show under an eighth
of the lead, and the docs now say so.

`TestTrueOffsetsAreBelievedOnceBothShowThatTheClusterIsSlow` shows it. The cost: at a slow cluster, a false offset hides a lead of up to seven times that cluster's error, where it hid as much as that error before.
