# The same numbers in another form were refused

**Found by** independent tests of repeats. There were two bugs.

**A lost input.** A job lost its input before the acknowledgement, and its status said "submit it anew". The same files were then exit 4 if they went raw and had gone coded, or the reverse, which `--coding auto` chooses afresh.
The id stays bound to the input's digest, which has the manifest in it. Now a commit also notes a digest with the sender's fingerprint in its place, at a key of its own, since the release before compares the first key's whole value. A fingerprint can be forged, but only by the owner, and that id has yielded no x.
Several senders have no fingerprint, and the new key does not outlive the voters' disks. Then only the first form is taken, as before.

**Columns after coded senders.** A C handle put the whole matrix of a job that two senders had coded. The workers found it the same, but its commit could name nothing, since a coded job did not list its parts. It does now, and the handle names those.

**Tests.** `test_an_input_that_is_lost_before_its_acknowledgement_is_taken_in_the_other_form` and `test_columns_that_are_put_are_the_job_that_senders_have_coded`. Each also tries other numbers.

## On a real matrix

`test_real_matrix.py` has Capytaine make the complex system of a floating platform, n = 2,088. It is sent coded by rows, and the sender is killed. Either one worker is wiped during the upload, or both holders after the commit. Then it is sent by columns. x agrees with NumPy's and with Capytaine's own to 10⁻¹⁰. Both passed at the first try.
