# A repeated pass got 202 for an address that the order never had

**Found by** a model tester (B92).

**How it showed.** After an erasure or a restore had removed an amendment's address, a pass with any other address got 202.

**Cause.** A receipt without the address's digest matched every address.

**Fix.** Such a pass gets 409 `address_not_kept`.

**Tests.** `AmendmentsTest.aPassWithAnotherAddressGetsNo202OnceTheFirstIsErased`.

**Cost.** A true repeat gets that answer too, since nothing is left to tell it by. A node of 0.6.0 that forwards the request says `wait_passed`.
