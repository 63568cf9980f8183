# wrong-1333: health stayed green halfway through a change of authority

**Fixed** in 0.7.0, and in no release before it. **Found by** a tester, a model, on real processes.

**How it showed.** The manual says to take the next step after `wait`, and that step cuts off a node that is behind. Health was green although only one node trusted the new authority, if that one had begun before the old, as a company's has. It was also green although only one node had a new certificate, if the new authority had the old one's name.

**Cause.** Nodes compared only when their youngest authority began. And a node looked for its issuer by name alone.

**Fix.** Nodes also report a digest of all that they trust, and an issuer must have signed the certificate. In step 2 towards an authority that began earlier, health is yellow, but names the nodes that are ahead.

**Test.** `RotationTest.anAddedAuthorityCountsAlthoughItBeganEarlier`, and `KeyringTest.anAuthorityOfTheSameNameWithAnotherKeyIsNotItsOwn`.
