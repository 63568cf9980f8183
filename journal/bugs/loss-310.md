# loss-310: a second nested field undid writes to one that 0.5.0 overlooked

**Fixed** in 0.6.0. **Found by** the tester of [loss-200](loss-200.md)'s fix, a model. It was a rest of that bug.

**How it showed.** Under 0.5.0, an index whose only `nested` field is named `type` takes `{"type.name": "shirt"}`, and then gets another nested field. A replay dropped those documents, with green health.
So it did with over 10,000 objects in such a field, and with too many inputs for a `completion` of that name.

**Cause.** 0.5.0 set the definition's `nests` and `copies` only for the second field. `EarlierVerdicts` tried past fields, but with the last flags, so every version refused the write.

**Fix.** `OverlookedFields` gives a past version only the checks that its own fields are sure to have turned on. A document with such a dotted name can be changed, and copied to an index with the earlier values, as a restore's is. A new one is still refused.

**Wrong guesses.** The version at which the definition was stored looked like better evidence. But a change of settings moves it, so two replicas could have judged one record differently. `NestedObjects` seemed to need a change, but already gives such a value to the document itself.

**Cost.** [loss-251](loss-251.md) has one more form: such a write that 0.5.0 refused after the second field can be taken. A restore that meets one of the documents past a limit fails, and names it.

**Tests.** In `LaterMappingTest`: `writesOutliveTheNoticingOfANestedFieldThatWasOverlooked` and the four after it.
