# A download replaced a FIFO or symbolic link

- **Found by:** A model's reading of the code, confirmed on a real cluster.
- **Symptom:** `--output` of a backup or export replaced a FIFO or symbolic link with a regular file, and the command reported success.
  The reader of the FIFO got nothing, and the link's target kept its old content. 3.1.0 does the same.
- **Cause:** The complete download was renamed to the given path, whatever was there.
- **Fix:** The rename goes to the target of a link. An existing file that is not a regular one is written directly.
- **Cost:** A dangling link is an error. A FIFO gets the first part of a download that fails, and only the exit code tells.
- **Test:** Both tests of `DownloadOutputTest` failed without the fix, and pass with it.
- **Rerun:** Those tests run the real CLI against a real cluster. No device was tried.
