# Clones of one backup damaged verified objects

Scripts: `storage-cloned-backup-damages-archive`.

- **Found by** a model tester.
- **How it showed.** Two validators restored from one backup shared a directory archive. Objects that had passed their comparison were damaged.
- **Cause.** Both derived one temporary name from the copied secret, so one wrote to the file that the other had renamed.
- **Fix.** Each upload has a name with 128 random bits. A validator's first upload removes the temporary files with its prefix.
- **Cost.** That removal can fail one upload of a clone, which is repeated.
- **Tests.** `TestWritersWithOneNameDoNotDamageEachOthersObjects`.
