# hang-760: Java programs of 0.5.0 cannot write

**Kept, as an upgrade step.** **Found by** a tester, a model, on real processes.

[hang-202](hang-202.md)'s fix changed the message that appends. An old client would also go on resending in an overload. The changelog now says to build such programs again.
