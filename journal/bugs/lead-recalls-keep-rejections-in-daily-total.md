# After many recalls, rejected payments stayed in the daily total

Found by a model tester.

Each delivered recall kept an open charge of 0, and once there were 262,144, no payment's charge could be released. A message now has no charge, like an ending. There is no cost.
`TestOnlyAPaymentThatMayMoveMoneyKeepsACharge` shows it.
