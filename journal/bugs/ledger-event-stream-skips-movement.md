# An event stream lost a movement when its validator stopped

**Symptom.** After a SIGTERM, 3 of 4 standard `EventSource` readers lacked one of 30,000 movements for good. A model tester found it.

**Cause.** A full buffer was sent in the middle of an event. The next write failed, and the `problem` event was appended to the incomplete one. The reader took that movement's ID for the problem's, and resumed after it.

**Fix.** The stream flushes before an event that does not fit, so each write has only whole events. It costs one copy of each event. No other program serves an event stream.

**Test.** `TestEventStreamHasOnlyWholeEventsWhereverItFails`.
