# A revoked key read at a cut-off node by adding `allow_stale=true`

**Symptom.** At an observer without its validator, a revoked access key read accounts and exported blocks, and a removed supervisor read every firm's data, for the whole outage.
Without the parameter both got `unavailable`. The diagnosis, versions, evidence and metrics needed no parameter. A model tester found it.

**Cause.** One error stood for two questions: whether the head may be shown, and whether the registry may authenticate. `allow_stale` cleared it. The monitoring routes were exempt on purpose.

**Fix.** `call.registryErr` depends only on the node's state. While it is set, no access key identifies a member, also not on `/v1/status`, and `recheckAccess` ends open requests.
`monitoring_keys` take the registry's place in every such state, as they did during catch-up. One whose revocation the ledger already has is refused.

**Cost.** `allow_stale` helps only the operator and the public routes. A firm that monitors over TLS needs its key in `monitoring_keys` to diagnose a cut-off node.
A statement over TLS breaks off if the node stops being current.

**Tests.** `TestRevokedKeyReadsOnlyWhatThePublicDoesInEveryState` compares both kinds of key with no key, for every route, parameter and header in four states.
`TestNoRouteAnswersAKeyOnceTheValidatorIsNoLongerCurrent` and `TestMonitoringKeyReplacesTheRegistryOfAValidatorThatIsNotCurrent` cover the rest.
