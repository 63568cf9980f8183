# security-2008: any write token could take, fence or delete another's named producer

**Fixed. Found by** a tester, a model.

**How it showed.** A second token took a feed's name and fenced the feed, or deleted the name, and with it the feed's place.

**Cause.** The metadata kept no owner.

**Fix.** From format 6, `ProducerName` has one: the token that registers the name, or next takes an older one. Others are refused, also [when they append](security-2121.md). A token with `operate` may use any name, which keeps its owner, and may assign it. `load` moves on to a numbered name if its own is another token's.

**Cost.** A feed that changes its token's name needs an assignment. A load that another token reruns starts over, unless that has `operate`. A name is open to all until it is first taken under format 6.

**Tests.** `ProducerOwnersTest`, and `ResumedLoadTest.anotherTokenLoadsTheFileButCannotWriteAsTheFirstOnesProducer`.
