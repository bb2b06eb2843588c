# One invalid key file made a reload ignore every new key

- **Found by** a model tester's reading, beside [the late key](admin-late-rotated-key-keeps-halt.md).
- **How it showed.** With one file of mode 644 in its key directory, a running validator did not load its rotated key. It stopped voting at the boundary, and only its log said why.
- **Cause.** A reload stopped at the first invalid file, and discarded the others.
- **Fix.** A reload uses each valid file, keeps the earlier keys while any is invalid, and repeats every 5 s until none is. The diagnosis reports it. An internal reopening does the same, where it used to end the process. A start still refuses such a directory.
- **Test.** `TestInvalidKeyFileHidesNoOtherKey`.
