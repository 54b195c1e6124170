# A webhook that was given twice got messages out of order

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** `firing` came after `resolved`.

**Cause.** Two couriers shared one key for their progress.

**Fix.** A repeated URL is one receiver.

**Test.** `TestAURLThatIsGivenTwiceIsOneReceiver`.

**Cost.** None.
