# crash-2002: one flipped bit in the file `members` stopped a node at every start

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes.

**How it showed.** A port in the file began with a 9 instead of a 1, and the broker died as it dialled.

**Cause.** The file had no checksum, and an address could have any port of five digits. A damaged file that kept its version was never written again.

**Fix.** From format 6 the file has a checksum. One that is damaged is ignored, and a file is written again whenever its bytes differ from the state. No address with a port over 65,535 is read from anywhere, which covers the old form too.

**Cost.** Four bytes. A node with a damaged file starts from its `node.yaml`, or waits until the leader calls it.

**Test.** `KnownMembersTest` flips every bit of both forms.
