# Adding a user was not one change

An independent check of the operator's tools found it. A `user add --models` that was refused for its label left that right to the next user of the name. Two `user add` of one name at once both succeeded, with tokens of one account.

**Cause.** The client looked, set the rights and added the token in three requests, and only it checked that the name was new.

**Fix.** The rights and the first token are one change of the accounts, which refuses a name that has had a token.

**Test.** `test_a_user_is_added_whole_or_not_at_all`.

**Cost.** None that we know of.
