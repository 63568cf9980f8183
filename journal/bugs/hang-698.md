# hang-698: `bench` failed if the creation of its index got no answer

**Fixed.** **Found by** `RunTest` at a load of 175, with "index already exists".

**Cause,** by reading. `bench` forgives that answer after an attempt in doubt, by the error's label. The Java client dropped the label.

**Fix.** The client keeps it. **Test.** `HttpApiTest.aTakenNameKeepsItsLabel`.
