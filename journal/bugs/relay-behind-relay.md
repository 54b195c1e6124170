# A violation waited behind another pair's dead relay

An independent check of clients' records found that a violation whose relay had returned was not reported, since an earlier one in the same queue needed a second relay that had crashed.

`RULE/via/C` waited at the head of its queue for any relay, for up to `max_silence`.

A pair that lacks another relay, and has others behind it, now moves to that relay's queue with its date and deadline. `TestAPairThatLacksASecondRelayHoldsUpNoOther` shows it. Such a violation is published under the second relay's name.
