# A move of two signers with a changed signer setting stopped the network

**Found by** an independent tester, a model, with `moving_signers_with_setting_stops_network`.

**Cause.** The signers that stayed restarted before the policy listed the new addresses, so they waited for confirmations from
signers that they could not reach. It is a regression from the check of restarted signers.

**Fix.** `apply` refuses a move if a signer that stays must restart and too few others stay to confirm it.

**Test.** `tests/deploy/test_moves.py::test_signers_restart_during_a_move_only_if_enough_others_stay`.

**Cost.** Such a change takes two runs of `apply`.

The replacement of lost machines with a signer and a log member had the same effect (`replacing_lost_machine_stops_network`),
because a log member's new address restarts the signers. It is refused too: the signers are replaced first
(`test_lost_signers_are_replaced_before_a_log_member_moves`).
