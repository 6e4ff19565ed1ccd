# A proxy in client.toml was ignored, or dropped

**Found by** an independent test of the office's settings.

**How it showed.** The client went round the proxy, with exit 0, if the key stood just before `[[endpoints]]` in the admin's file, if it was misspelt, or after `init` had run again.

**Cause.** TOML gives a key to the last table above it, which there is a node of the plan. The reader looked for two misplaced keys in one kind of table, and for no unknown ones. `init` wrote the file from nothing.

**Fix.** One table lists the keys of every table, and any other key is exit 2 with its line. That replaces the two special cases. `init` edits the parsed file, so the proxy, the cap and port forwards stay. A file that cannot be read no longer gets `local up` a new token.

A later test found that `user add -o` copied the admin's proxy password into the new file. It now copies only the proxy's address.

**Tests.** `test_a_new_user_gets_the_proxy_but_not_the_admins_password`, `test_no_key_of_the_file_is_ignored` and `test_the_admins_way_to_the_cluster_stays`.

**Cost.** A file with keys of the user's own is now refused. Comments do the same job.
