# Acknowledging a recall settled the recalled payment

Found by model testers. Scripts: `instant-recall-acknowledgment-settles` and `field-recall-status-gets-payment-status`.

**Symptom.** A pacs.002 `ACTC` about a camt.056, with the payment's UETR, posted the reservation. A pacs.028 about a refused recall got the payment's `ACSC`.

**Cause.** `GetKind` gives "" for every name but a payment's, and the comparison took that for an absent element.

**Fix.** A stated `OrgnlMsgNmId` contradicts every payment unless it is a payment's name or a placeholder. The MT names of payments count as such, because gateways state them. If a message has several groups, and one is of another type,
that holds for each transaction without its own group. A camt.029 may name the camt.056 that it answers. Returns and recalls that release 0.5 sent are delivered as before.

**Rejected option.** Refusing only camt.056 would leave camt.029, pacs.028, MT192 and every other spelling.

**Cost.** A made-up name such as `UNKNOWN` no longer matches.

**Tests.** `TestMessageAboutARecallIsNotAboutItsPayment`, and the message types in `TestEachNamingOfEachSubjectGivesThatPaymentOrNoFinalStatus`.
