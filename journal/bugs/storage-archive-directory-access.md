# A read-only or shared archive directory could not be read

- **Found by** a model's reading.
- **How it showed.** On a read-only mount, every archived read was `unavailable`. Objects had mode 600 and subdirectories 700, so a validator that ran as another user could read none.
- **Cause.** The archive used the data directory's calls, which open each file for writing and keep it private.
- **Fix.** Objects are opened read-only. They and the subdirectories inherit the group and permissions of the archive's root, which the operator sets, whatever the umask is. Objects are encrypted.
- **Cost.** Existing objects keep their mode until the operator changes it.
- **Tests.** `TestReadOnlyArchiveServesItsHistory`, `TestObjectsAreAsAccessibleAsTheRoot`.
