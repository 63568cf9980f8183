# loss-2005: `promote --accept-loss` gave up writes that were listed late

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes and a mock of S3.

**How it showed.** The mirror's bucket listed keys after 55 s, which the manual allows. The promoted cluster had 100 of 200 documents.

**Cause.** The audit gave up after 30 looks, a second apart, and only a listing leads to a pack.

**Fix.** Nothing counts as lost before an audit that begins 65 s after the fence, with the fence listed. If it is still not listed after five minutes, the promotion fails and can be repeated.

**Cost.** A promotion of a mirror that has really lost something takes 65 s, not 30.

**Tests.** `MirrorTest.aPromotionGivesUpNothingThatIsListedLate`.
