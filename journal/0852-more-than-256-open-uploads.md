# More than 256 open uploads

Found by an independent tester.

**How it showed.** One user opened 260 uploads through four workers at once, where docs/users.md allows 256.

**Cause.** They were counted before each was made, and from a hint.

**Fix.** A new upload is counted again once it is listed, by a confirmed read, and is withdrawn and refused if there are too many. Whichever counts last sees all that were granted.

**Test.** `Uploads.ThatAreOpenedAtTheSameMomentKeepTheBound`.

**Cost.** One more confirmed read for each new upload of a user who is no admin and has no `--max-jobs`. Uploads that race for the last places may all be refused.
