# wrong-1702: a reload turned a feed's new number into text

**Fixed** before any release. **Found by** a model as tester, by reading, and shown on real processes.

**How it showed.** During a reload, a feed brought a new field as `100`, and then as `"20"`. It was a `long` in the old index. In 3 of 5 runs it was `text` after the swap, and a range missed the first document. Without quoted values, it never was.

**Cause.** Writes are repeated in order only within a shard, so another could be the field's first. The swap does not compare dynamic numbers.

**Fix.** That of [wrong-1701](wrong-1701.md), which carries dynamic numbers over too. If the file has the field, the file still decides its type.

**Test.** `ReloadTest.aNumberThatLaterWritesBringStaysOne`.
