# crash-2003: no node started with a `noexec` temporary folder

**Found by** a tester, a model.

**How it showed.** Every node stopped at once, with zstd's message that the platform is not supported.

**Cause.** Zstd unpacks its native library into the temporary folder, and runs it from there.

**Fix.** `NativeLibraries` tries the folder first. If no code can run from it, a node has zstd and Netty use its data folder, that one's parent or the home folder, and a command uses the home folder.
If none will do, the refusal names the temporary folder and the option that changes it. A Java client with a zone gets that refusal too, since a library should not choose folders for its program.

**Cost.** One empty file is made and deleted at each start.

**Test.** `NativeLibrariesTest`. It uses a missing folder, since a mount needs privileges.
