# A renewal overwrote the authority's key

Found by an independent tester of the operator's tools, by reading.

**How it showed.** In a folder that had `ca.key` but no `ca.pem`, `init --renew` founded another authority, and wrote its key over the old one.

**Cause.** Only the certificate was looked for.

**Fix.** It is refused, with the two ways on.

**Test.** `test_renewal_does_not_overwrite_the_authority_s_key_if_its_certificate_is_missing`, which fails without the fix.

**Cost.** None.
