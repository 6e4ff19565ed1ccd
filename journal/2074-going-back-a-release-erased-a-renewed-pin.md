# Going back a release erased a renewed pin

Found by an independent check of the fixes.

**How it showed.** 6eb1987f started on the new release's folders, and erased a matrix whose pin had been renewed.

**Cause.** It drops `Job.pin`, and both releases called their data format 3.

**Fix.** The format and the protocol are 4, so the earlier release refuses those folders and nodes.

**Test.** `test_a_node_leaves_a_later_releases_data_folder_as_it_is`, and 6eb1987f's disks in `test_nothing_is_lost_from_the_disks_of_an_earlier_release`.

**Cost.** The upgrade stops the cluster once, and only copies of the folders lead back.
