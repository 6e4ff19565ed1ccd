# A refused model stayed open

An independent check of quotas found it. A model with an `--id` and a b of the wrong length was exit 2, and went on taking its user's only job.

**Cause.** Only the client cleared it away, and only under an id that it had made up.

**Fix.** The commit that refuses a model as bad input lets its upload expire at once, like a refused load case's. One that has been shared stays, since its client may come again with a complex b.
A load case in one request stayed open too, if its b had the wrong dtype or no scales. It is now refused before its job is made.

**Test.** `test_a_refused_model_gives_its_place_in_the_quota_back`.

**Cost.** The corrected submission may send the model again.
