# A founder on another cluster's folder could wait forever

**Found by** `StartingIT.onlyInitFoundsAClusterAndItsNodesTakeNoFolderOfAnother`, on cores that were two or three times as crowded as in CI.

**How it showed.** The manual says that such a node exits with 78. This one started, refused both of its peers as of another cluster, and still ran five minutes later.

**The cause.** A founder asked the others only once, as it started. If none that was confirmed answered within 2 s, nothing looked again, since peers of different clusters never get as far as to compare maps. The log doesn't say why there was no such answer in that run. But the enquiry is the first request of a cold JVM, which a crowded core can't finish in 2 s. A node that starts before its peers met the same end.

The same 2 s decided whether a founder notices that its number is in use, and whether `up` sees the running nodes' maps and sends them edited keys. Each of those takes silence for a node that is down.

**The fix.** Until it is confirmed, a founder asks again every 5 s, and exits with 78 if a confirmed founder is of another cluster. An enquiry waits 10 s for its answer.

**It costs** time where all who are asked are frozen: 10 s for each enquiry instead of 2 s, or 3 s if their machines take no connection. A port that refuses costs nothing, as before.

**A node that joined** had the same wait, which was found by reading. It knows the founders only from its folder, and their machines may serve another cluster by now. So it goes on asking the members that `--join` names, whose word would have stopped it at its start too.

**The tests** are that one, which now also starts a founder and a node that joined while their peers are frozen, and `JoinClientTest`.
