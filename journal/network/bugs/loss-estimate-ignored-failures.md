# A link's loss estimate ignored failed frames

A traced `field` run showed a loss of 0.04 on a link with 252 failed frames, so routing kept it.

**Cause.** Only a delivery updated the estimate.

**Fix.** Unanswered attempts count too, discounted by the channel's load as they are for the link's timeout. Routing avoids a lossy link
and so stops measuring it; each beacon on an idle link therefore moves the estimate back toward its initial value.

**A regression on the way.** The link to a dead relay now became three hops dearer before it failed. A route's grace period grows with
its cost, so one such route lasted over 25 s. The period now follows the lowest cost of the route's sequence number.

**Cost.** No bytes.

**Tests.** `test_failed_frames_raise_the_loss_estimate`, and `test_every_relay_learns_the_others_and_withdraws_a_dead_one`.
