# `init` still lost the names of survivors

Found by an independent tester of [0911](0911-init-gave-the-survivors-new-names.md).

| how it showed | cause | fix |
|---|---|---|
| With a damaged `client.toml` in a new folder, `init` succeeded and numbered the workers from 1, so they had empty data folders. In the old folder, it replaced the admin's token. | A file that could not be read counted as none. | `init` refuses, and writes nothing. In a new folder it also refuses a file without endpoints, or with one that has no name. |
| A survivor that was added in a later run got a new name, and a new host could get a survivor's. | The first run wrote a `client.toml` with only the listed hosts. | That file keeps the others under `absent_workers`, through later runs and new folders. |

**Tests.** `test_a_damaged_client_file_is_refused_and_kept` and `test_a_survivor_that_is_listed_later_keeps_its_name`. Both fail without the fix.

**Cost.** `client.toml` has one more table, which clients ignore. Hosts that are lost for good stay in it, and their numbers are not used again.
