# A test's node joined another cluster

A run of all the node tests found it, once. `TestRelaysOnOtherShardsAreAskedAboutAndNotCopied` got events that it had not sent.

Its lone node had drawn a free port at which another cluster on the machine had a member that was down. That cluster dialled, and the empty node rejoined it, as a wiped member should.
The other cluster had consecutive ports, so it was no test's, and had not reserved them. Nothing in the tests can prevent that: keep other clusters off ports 10000 to 29999 while they run.

The search found two ways in which tests could disturb each other:

- A test's nodes stop in turn, and each gave its port up while its fellows still dialled it. The port is now kept for another minute.
- `local.Reserve` tried the TCP port before it took the lock. For that moment the port's holder could not listen. It now takes the lock first.
  `TestAskingForAReservedPortDoesNotKeepItsUserFromListening` shows it.
