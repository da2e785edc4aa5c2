# A move of two signers with a changed signer setting stopped the network

**Found by** an independent tester, a model, with `v3/moving_signers_with_setting_stops_network`.

**Cause.** The signers that stayed restarted before the policy listed the new addresses, so they waited for confirmations from
signers that they could not reach. It is a regression from the check of restarted signers.

**Fix.** `apply` refuses a move if a signer that stays must restart and too few others stay to confirm it.

**Test.** `tests/deploy/test_moves.py::test_signers_restart_during_a_move_only_if_enough_others_stay`.

**Cost.** Such a change takes two runs of `apply`.
