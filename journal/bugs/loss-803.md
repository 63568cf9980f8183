# loss-803: a start deleted an operator's files at the top of a data folder

**Fixed.** **Found by** a tester, a model, on real processes. The fix of [loss-764](loss-764.md) caused it, so no release has it.

**How it showed.** A ballast file of 1 MiB in a broker's folder, and a copy of `metadata.log` in a member's, were gone after a restart.

**Cause.** A start opened every file there for writing, and took any that looked like the role's. So did the search for a misplaced label.

**Fix.** `TopFolder` lists only the names that a node uses. Other files and links are never opened, so their permissions do not matter.

**Test.** `DataFolderTest.aStartLeavesAnOperatorsFilesAndLinks`. It has no case for permissions, which do not bind root.

**Cost.** A role's file or a label under a name that no node uses is not found there.

**Outside the fix,** and no promise covers it. `state/` is the role's: the object store deletes any `*.draft` there, and the search for a label opens every file there. A link under one of the node's names counts as the node's file.

**Rejected.** Keeping a member's file that was set aside and has a successor: a later start could put that old file back.
