# The step that shares an archive directory left it unwritable

- **Found by** a model tester.
- **How it showed.** After the changelog's step, a second user's validator archived nothing: `rename ...: permission denied`.
- **Cause.** The step gave the subdirectories of 6024621 mode 750, and only their owner can change that.
- **Fix.** The step gives every subdirectory mode 2770.
- **Test.** The tester's script, which needs root and two users, passes with the new step. CI has no such test.
