# The connector's systemd unit could not start

Found by a model tester.

**Symptom.** With its configuration directory read-only, as `ProtectSystem=strict` makes it, the connector exited at every start. Release 0.4 does too.

**Cause.** `EnsureFile` wrote a temporary file beside the token file before it found that one existed.

**Fix.** It looks first. There is no cost.

**Test.** `TestSystemdUnitsStartWithReadOnlyConfiguration` runs the command lines of both units, with the shipped `node.json`, in a mount namespace where only their state directories are writable. It does not run systemd.
