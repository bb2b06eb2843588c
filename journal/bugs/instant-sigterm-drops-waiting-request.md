# SIGTERM dropped an HTTP/2 request that waited for a payee

Found by a model tester.

A detached request waits only for its payment, and `followEnding` finished that only with an ending, which the stopped tracker never reports. It now finishes with the reservation's own status when the connector stops. There is no cost.
`TestWaitForAnEndingFinishesWhenTheConnectorStops` shows it.
