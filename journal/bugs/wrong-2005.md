# wrong-2005: `load --replace` took a corrected file for the last one

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** A price was corrected from 19 to 29 in a file whose date is fixed, as in an image. The second reload found the first's job, and exited 0.

**Cause.** A file was known by its path, size and date.

**Fix.** It is known by its content too. The date stays, so that a file that is delivered again weeks later does not resume an old load.

**Cost.** One more pass over the file, and two with `--replace`. A load that 0.7.0 left unfinished starts over. **Test.** `LoaderTest.aCorrectedFileOfTheSameSizeAndDateIsAnother`.
