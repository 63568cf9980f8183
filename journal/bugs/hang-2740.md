# hang-2740: after a short overload, the Java client refused most of each burst for a minute or more

**Fixed** in 0.8.0, and in no release before. **Found by** a tester, a model, on real processes, while trying the fix of [hang-2010](hang-2010.md).

**How it showed.** A client sent 300 cheap searches every 3 s, and all were served. Then the cluster refused a few of a burst of costly ones. The client refused 270 of a later 300 itself, and 24 s later still 242, beside an idle cluster.

**Cause.** Its own refusals prolonged the limit, and each burst raised that by only a tenth.

**Fix.** The limit ends once the cluster has refused nothing for 10 s and half of the limit is free. A flood that it holds back keeps it full, so that still prolongs it.

**Cost.** Bursts that really are too large reach the cluster whole once in 10 s. **Left.** Within those 10 s, a burst may still be refused that the cluster could serve.

**Test.** `ReadWindowTest.burstsThatItRefusesDoNotProlongTheLimit`.
