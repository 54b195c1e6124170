# Fixed: a group's last 5 s were clear over a violation

A tester found it, at 29ccf4dc. Under `for` and a pattern, all members closed, and a violation of 5.5 s was `clear`.

The search runs 5 s behind, for unknown members. Once all had ended, each turn stopped the stretch, and each piece was too short. It no longer stops while it is held back.

Behind that, the Tracker made violated time clear and trusted a stretch to cover it. Now such time is `uncertain` unless an event has shown the stretch to be over. A short stretch whose members are all sealed gets that verdict too, where it had none. `TestAGroupsVerdictsAgreeWithTrueTime` shows both.
