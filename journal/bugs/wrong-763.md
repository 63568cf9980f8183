# wrong-763: `stored_fields` dropped nested values

**Fixed.** **Found by** a tester, a model, on real processes.

**Cause and fix.** [wrong-622](wrong-622.md)'s fix overlooked `include_in_root`, `include_in_parent`, and `top_hits` within a `nested` aggregation. It heeds all three.

**Test.** Requests at the end of `typing.txt`.
