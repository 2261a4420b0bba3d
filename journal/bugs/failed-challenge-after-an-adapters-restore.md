# An order that waited for a card could only be cancelled after a restore of the adapter

**Found by** a model tester, on real processes.

**How it showed.** The Stripe adapter's database was restored to a time at which a challenge was open. That challenge had failed since, and the order waited for another card. Each replay left the letter "what its authorize must say has been lost", and a card got `no_card_needed`.

**Cause.** The adapter put the void back, but not the question that had found the challenge failed. Recovery took it for a challenge that was given up in an outage, and so tried the card again, whose token was gone.

**Fix.** An order's wait for a card names the payment that failed, so recovery adds that failure to the provider's records. The adapter could not do it, since Stripe clears an intent's last error when it is changed.

**Test.** `DisagreeingAdapterTest.anOrderWhoseFailedChallengeTheAdapterHasLostTakesAnotherCard`. The tester's script is `failed_challenge_after_an_adapters_restore.py`.

**Cost.** None. If the nodes are restored to before the failure too, nothing shows it, and the replay begins a new challenge.
