# hang-1005: the handshake admitted a Java client of 0.5.0, whose writes then failed

**Fixed. Found by** a model.

**How it showed.** A program built on the client of 0.5.0 connected to 0.6.0, and each of its writes was refused as malformed.

**Cause.** `Handshake` kept a lower protocol number for clients than for nodes, while their messages changed too. Its test checked only the welcome, and sent no write.

**Fix.** Nodes and clients share one number, now 5. Every earlier one is refused at the handshake, with the name of its release and the remedy.

**Cost.** Java programs must be built again for 0.7.0. Admitting the client of 0.6.0 would need a test that runs it against each later change of a message.

**Test.** `SocketNetworkTest.aNodeOrClientOfAnEarlierProtocolIsRefusedByName` has a node and a client of each release. It replaces `aClientOfTheLastReleaseIsWelcome`, which pinned the bug.

**Tried.** A tester, a model, ran a program on the real client of 0.6.0, which was refused by name. A node of 0.6.0 was not tried.
